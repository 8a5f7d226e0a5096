import dev.waypost.fleet.sim.*;
import dev.waypost.fleet.world.*;
import dev.waypost.model.*;
import dev.waypost.store.SegmentFolder;
import dev.waypost.store.SegmentSizes;
import dev.waypost.store.ShardHistory;
import java.io.*;
import java.lang.management.ManagementFactory;
import java.nio.file.*;
import java.util.*;

/// What arrivals to the millisecond add to an archive of 167,000 devices and a segment of 48 s. Passes
/// take turns: whole seconds, milliseconds, and milliseconds after a stall.
/// `java -cp waypost.jar ArrivalCost.java FOLDER`. The rows are made once, and kept in the folder.
public class ArrivalCost {
  public static void main(String[] args) throws Exception {
    Path rowsFile = Path.of(args[0], "rows");
    if (!Files.exists(rowsFile)) {
      var fleet = new Fleet(new Territory(Scenario.of(Workload.DAY, 7, 1 / 24.0, 60_000)), FleetSlice.WHOLE, 8);
      var gateways = fleet.gateways();
      try (var out = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(rowsFile)))) {
        for (int tick = 1; tick <= 480; tick++) {
          var rows = new PositionWriter();
          for (var gateway : gateways) gateway.emit(tick * 100L, 1_800_000_000_000L, rows);
          out.writeInt(rows.size());
          out.write(rows.array(), 0, rows.size());
        }
      }
    }
    List<byte[]> entries = new ArrayList<>();
    try (var in = new DataInputStream(Files.newInputStream(rowsFile))) {
      for (int i = 0; i < 480; i++) entries.add(in.readNBytes(in.readInt()));
    }
    var cpu = ManagementFactory.getThreadMXBean();
    var jitter = new Random(1);
    var stalled = Map.of("", new Hindrance(4_000, 0, false));
    var batch = new PositionBatch();
    for (int pass = 0; pass < 9; pass++) {
      Path folder = Files.createTempDirectory(Path.of(args[0]), "h");
      var history = ShardHistory.open(new SegmentFolder(folder), SlotRange.ALL,
          dev.waypost.store.Manifest.empty(SlotRange.ALL), Runnable::run);
      long stamp = 1_800_000_000_000_000L, rows = 0, bytes = 0, append = 0;
      for (byte[] entry : entries) {
        batch.decode(entry, 0, entry.length);
        long start = cpu.getCurrentThreadCpuTime();
        Map<String, Hindrance> hindrances = pass % 3 == 0 ? null : pass % 3 == 1 ? Map.of() : stalled;
        history.append((stamp += 100_000) + jitter.nextInt(40_000), batch, new byte[0], 0,
            new ShardHistory.Context(1, 0, List.of(), List.of(), hindrances));
        append += cpu.getCurrentThreadCpuTime() - start;
        rows += batch.size();
        bytes += entry.length;
      }
      long start = cpu.getCurrentThreadCpuTime();
      history.cut();
      long code = cpu.getCurrentThreadCpuTime() - start;
      Path file = history.folder().file(history.segments().getLast());
      System.out.printf("%d rows of %.1f B: append %d ns, code %d ns, %.2f B, %d files, hash %x%n", rows, 1.0 * bytes / rows,
          append / rows, code / rows, 1.0 * Files.size(file) / rows, history.segments().size(), Arrays.hashCode(Files.readAllBytes(file)));
      DurableFiles.deleteTree(folder);
    }
  }
}
