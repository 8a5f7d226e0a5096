// Compile and run it with the jar on the class path, after `waypost simulate day --scale 0.0002 --duration 6h --out DIR`.
package dev.waypost.record;

import dev.waypost.model.AlertWriter;
import java.nio.file.Files;
import dev.waypost.record.LocalRecord;
import java.nio.file.Path;
import dev.waypost.formats.position.PositionOptions;
import dev.waypost.formats.position.PositionReader;
import dev.waypost.model.PositionWriter;
import dev.waypost.record.Recomputation;
import dev.waypost.record.Rejudging;
import java.util.Set;
import dev.waypost.formats.zone.ZoneOptions;
import dev.waypost.formats.zone.ZoneReader;
import dev.waypost.catalog.UnsavedZones;
import dev.waypost.engine.Replay;
import dev.waypost.formats.position.*;
import dev.waypost.formats.zone.*;
import dev.waypost.model.*;
import java.lang.management.ManagementFactory;
import java.nio.file.*;
import java.util.*;
import dev.waypost.model.SlotRange;

/// Plays a folder from `waypost simulate --out`, with a segment each minute, and then recomputes all
/// of it by the same zones. Prints the processor time, and the differences, which should be none.
public class RecomputeCost {
  public static void main(String[] args) throws Exception {
    var zones = UnsavedZones.create();
    zones.edit(0, ZoneReader.readAll(Files.newInputStream(Path.of(args[0], "zones.ndjson")), ZoneOptions.DEFAULT, _ -> {}));
    var replay = new Replay(zones.catalog());
    Path folder = Files.createTempDirectory(Path.of(args[0]), "cost");
    var record = new LocalRecord(zones.catalog(), replay::engine, folder);
    replay.setListener(record);
    var history = record.archive().history();
    var out = new AlertWriter();
    try (var reader = PositionReader.open(Files.newInputStream(Path.of(args[0], "positions.csv")), PositionOptions.DEFAULT, _ -> {}).forReplay()) {
      long minute = 0;
      var rows = new PositionWriter();
      while (reader.fill(rows, 16 << 10)) {
        replay.add(rows.array(), 0, rows.size(), out);
        rows.clear();
        out.clear();
        if (minute != (minute = history.lastStamp() / 60_000_000)) history.cut();
      }
    }
    replay.finish(out);
    record.settle();
    var cpu = ManagementFactory.getThreadMXBean();
    for (int round = 0; round < 3; round++) {
      long began = cpu.getCurrentThreadCpuTime(), wall = System.nanoTime();
      var counts = Rejudging.Counts.NONE;
      for (String operator : replay.engine().queries().operators()) {
        var job = new Recomputation(operator, 0, Long.MAX_VALUE / 8, Set.of(), Set.of(), zones.catalog().version(), history.lastStamp() / 1000);
        try (var run = new Rejudging(job, record, SlotRange.ALL, Long.MIN_VALUE, job.throughMillis(), Rejudging.Room.in(folder, () -> false))) {
          while (run.step()) {}
          counts = counts.plus(run.counts());
          if (round == 0) run.proposals().read(dev.waypost.store.Selection.of(operator), SlotRange.ALL, "", 3).differences().forEach(System.out::println);
        }
      }
      System.out.printf("%s: %d ns of CPU and %d of wall time a position%n", counts,
          (cpu.getCurrentThreadCpuTime() - began) / counts.positions(), (System.nanoTime() - wall) / counts.positions());
    }
  }
}
