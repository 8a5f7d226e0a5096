// Run it with the jar on the class path, after `waypost simulate day --scale 0.002 --duration 150m --out DIR`.
package dev.waypost.record;

import dev.waypost.catalog.UnsavedZones;
import dev.waypost.engine.Replay;
import dev.waypost.formats.position.*;
import dev.waypost.formats.zone.*;
import dev.waypost.model.*;
import java.lang.management.ManagementFactory;
import java.nio.file.*;
import java.util.*;

/// Plays a folder from `waypost simulate --out` with an owner's reviews, and prints what they cost.
/// Segments are cut each minute, as on a shard at full load. Arguments: the folder, and a Reviewer.Thrift.
/// `-Dfrom=60` counts from that second on, and `-Dto` leaves out the end, when all fall silent.
public class ReviewCost {
  public static void main(String[] args) throws Exception {
    var zones = UnsavedZones.create();
    zones.edit(0, ZoneReader.readAll(Files.newInputStream(Path.of(args[0], "zones.ndjson")), ZoneOptions.DEFAULT, _ -> {}));
    var replay = new Replay(zones.catalog());
    Path folder = Files.createTempDirectory(Path.of(args[0]), "cost");
    var record = new LocalRecord(zones.catalog(), replay::engine, folder);
    replay.setListener(record);
    var reviewer = new Reviewer(record);
    var history = record.archive().history();
    var cpu = ManagementFactory.getThreadMXBean();
    var out = new AlertWriter();
    Map<String, long[]> seen = new TreeMap<>();
    long second = 0, first = 0, lateBefore = 0;
    try (var reader = PositionReader.open(Files.newInputStream(Path.of(args[0], "positions.csv")), PositionOptions.DEFAULT, _ -> {})) {
      var rows = new PositionWriter();
      for (reader.fill(rows, 4096); rows.rows() > 0; reader.fill(rows, 4096)) {
        replay.add(rows.array(), 0, rows.size(), out);
        rows.clear();
        out.clear();
        long now = history.lastStamp() / 1000;
        first = first == 0 ? now : first;
        if (now / 1000 == second) continue;
        if (now / 60_000 != second / 60) history.cut();
        second = now / 1000;
        if (now - first < 1000L * Integer.getInteger("from", 90 * 60)) {
          seen.clear();
          lateBefore = replay.engine().count(dev.waypost.engine.tick.Counter.LATE);
        }
        if (now - first > 1000L * Integer.getInteger("to", 1_000_000)) break;
        long listed = cpu.getCurrentThreadCpuTime();
        var due = reviewer.due(now);
        long[] listing = seen.computeIfAbsent("listing", _ -> new long[3]);
        listing[0]++;
        listing[1] += cpu.getCurrentThreadCpuTime() - listed;
        for (var device : due) {
          Dossier d = record.dossiers().get(device.operator(), device.device());
          long began = cpu.getCurrentThreadCpuTime();
          var result = reviewer.review(device, now, Reviewer.Thrift.valueOf(args[1]));
          String kind = result.map(r -> r.outcome().name()).orElse("put off") + " " + d.need()
              + (d.mending() != null ? " mended" : !d.stragglers().isEmpty() ? " stragglers" : !d.latecomers().equals(Latecomers.NONE) ? " late" : "")
              + (d.progress() != Dossier.NONE ? ", again" : "") + (d.stays().isEmpty() ? "" : ", stays");
          long[] sums = seen.computeIfAbsent(kind, _ -> new long[3]);
          sums[0]++;
          sums[1] += cpu.getCurrentThreadCpuTime() - began;
          sums[2] += result.map(r -> r.verdict().corrections()).orElse(0);
          result.ifPresent(r -> record.log(r.verdict()));
        }
      }
    }
    long late = replay.engine().count(dev.waypost.engine.tick.Counter.LATE) - lateBefore;
    seen.forEach((kind, s) -> System.out.printf("%-42s %7d x %7.1f us, %d corrections%n", kind, s[0], s[1] / 1e3 / s[0], s[2]));
    System.out.printf("%d late positions, %.0f us each%n", late, seen.values().stream().mapToLong(s -> s[1]).sum() / 1e3 / late);
    System.out.println(record.dossiers().of(null).size() + " dossiers at the end");
    DurableFiles.deleteTree(folder);
  }
}
