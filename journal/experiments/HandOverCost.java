import dev.waypost.engine.ShardEngine;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.Tick;
import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Zone;
import dev.waypost.legacy.LegacyEngine;
import dev.waypost.model.*;
import java.io.*;
import java.lang.management.ManagementFactory;
import java.util.*;

/// How long a shard of 333,000 devices, a third of them in a zone, pauses for its hand-over, in a cold JVM.
/// `java -cp waypost.jar HandOverCost.java`
public class HandOverCost {
  public static void main(String[] args) throws Exception {
    var zones = CatalogWriter.inMemory();
    long version = zones.edit(0, List.of(Zone.of("acme", "A", Shape.circle(10, 50, 500))));
    ShardEngine engine = new LegacyEngine(zones.catalog(), Spill.HEAP).under(Rules.V3);
    for (int seq = 1; seq <= 6; seq++) {
      long millis = 1_800_000_000_000L + 5_000 * seq;
      var rows = new PositionWriter();
      for (int i = 0; i < 333_000; i++) rows.add(Position.of("acme", "d" + i, seq == 6 && i % 50 == 0 ? 8 : seq, millis, i % 3 == 0 ? 50 : 51, 10));
      engine.apply(Tick.of(millis, 5_000, version), new PositionBatch().decode(rows.array(), 0, rows.size()), new AlertWriter());
    }
    var cpu = ManagementFactory.getThreadMXBean();
    long start = cpu.getCurrentThreadCpuTime();
    engine.under(Rules.CURRENT);
    System.out.println((cpu.getCurrentThreadCpuTime() - start) / 1_000_000 + " ms of CPU");
  }
}
