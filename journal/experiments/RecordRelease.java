package dev.waypost.legacy;

import dev.waypost.engine.Engine;
import dev.waypost.engine.pipeline.Pipeline;
import dev.waypost.engine.state.Device;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.Checksums;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.FileOutputStream;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.GZIPOutputStream;

/// Wrote engine-legacy/src/test/resources/release-0.3.0.bin.gz, as its forerunner wrote the others.
/// Compile it with the test classes Recital and Story against that release's waypost.jar, and name
/// the file and the number of seeds. It prints how untidy the checkpoints are.
public class RecordRelease {
  static final Map<String, Integer> SEEN = new TreeMap<>();

  public static void main(String[] args) throws Exception {
    try (var out = new DataOutputStream(new GZIPOutputStream(new FileOutputStream(args[0])))) {
      for (int seed = 0; seed < Integer.parseInt(args[1]); seed++) {
        Recital recital = new Recital(seed);
        Recital.Zones zones = recital.new Zones();
        Engine engine = new Engine(zones.at(0));
        AlertWriter log = new AlertWriter();
        var checkpoint = new ByteArrayOutputStream();
        for (int tick = 0; tick < Recital.TICKS; tick++) {
          if (tick == recital.checkpointTick()) {
            engine.capture().writeTo(checkpoint);
            survey(engine);
          }
          Recital.Entry entry = recital.entry(tick);
          zones.at(tick);
          if (entry.reclassifies()) {
            engine.reclassify(null, entry.tick().catalogVersion());
          }
          if (entry.retired() != null) {
            engine.retire(entry.retired().operator(), entry.retired().device());
          }
          engine.apply(entry.tick(), entry.rows(), 0, entry.rows().length, log);
        }
        out.writeInt(log.alerts());
        out.writeInt(Checksums.of(log.array(), 0, log.size()));
        out.writeLong(engine.digest());
        out.writeInt(checkpoint.size());
        checkpoint.writeTo(out);
        SEEN.merge("alerts", log.alerts(), Integer::sum);
      }
      System.out.println(SEEN);
    }
  }

  static void survey(Engine engine) throws Exception {
    var pipeline = (Pipeline) field(engine, "pipeline");
    Device device = new Device(pipeline.world);
    for (int i = 0; i < pipeline.table.size(); i++) {
      device.moveTo(i);
      for (String flag : "GAPS STRAYS LEAP OUTAGES SUSPECTS TENTATIVE PINS REPEATS EPOCHS".split(" ")) {
        note(flag, device.has(Device.class.getField(flag).getInt(null)));
      }
      note("unread backlog", device.has(Device.OUTAGES) && device.outages().unread);
      note("half-read backlog", dev.waypost.engine.order.LateVisits.isInterrupted(device));
    }
    for (var operator : pipeline.world.operators.select(null)) {
      note("arrears", operator.arrears.hasQueue());
      note("overdue", !operator.arrears.overdue.isEmpty());
      note("retired", !((Map<?, ?>) field(operator.retired, "ends")).isEmpty());
    }
  }

  static void note(String what, boolean seen) {
    SEEN.merge(what, seen ? 1 : 0, Integer::sum);
  }

  static Object field(Object of, String name) throws Exception {
    var field = of.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(of);
  }
}
