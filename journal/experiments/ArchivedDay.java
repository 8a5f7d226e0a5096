import dev.waypost.cluster.objects.NodeBuckets;
import dev.waypost.model.*;
import dev.waypost.store.*;
import java.io.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/// One truck's day from a bucket. The shard has as many parts and packs as at scale 1, but 3,000 devices where that has 333,000.
/// `java -cp waypost.jar ArchivedDay.java FOLDER s3://BUCKET/PATH`. The archive is made once.
public class ArchivedDay {
  static final long START = 1_800_000_000_000L;

  public static void main(String[] args) throws Exception {
    var buckets = new NodeBuckets();
    var folder = new SegmentFolder(Path.of(args[0], "history"), buckets.newReads());
    Path list = Path.of(args[0], "manifest");
    if (!Files.exists(list)) Files.write(list, archive(folder, args[1]).toBytes());
    Manifest manifest = Manifest.fromBytes(Files.readAllBytes(list));
    System.out.printf("%d objects, %d MB%n", manifest.archived().size(), manifest.archived().stream().mapToLong(id -> id.object().sizeBytes()).sum() / 1_000_000);
    for (int[] run : new int[][] {{64, 0}, {64, 0}, {64, 0}, {64, 0}, {64, 0}, {64, 20}, {64, 20}, {128, 20}, {128, 20}, {256, 20}, {0, 0}}) {
      var requests = new AtomicLong();
      var bytes = new AtomicLong();
      Buckets delayed = new Buckets() {
        public byte[] read(String place, String name, long offset, int length) throws IOException {
          requests.incrementAndGet();
          bytes.addAndGet(length);
          try { Thread.sleep(run[1]); } catch (InterruptedException e) { throw new IOException(e); }
          return buckets.read(place, name, offset, length);
        }

        public void write(String place, String name, DurableFiles.Content content) {}
      };
      try (var pool = Executors.newFixedThreadPool(Math.max(1, run[0]))) {
        var reads = new ArchiveReads(delayed, run[0] == 0 ? task -> {} : pool);
        var history = ShardHistory.open(new SegmentFolder(Path.of(args[0], "empty"), reads), SlotRange.ALL, manifest, Runnable::run);
        Selection day = Selection.of("operator-7").withDevice("truck-7").between(START, START + 86_400_000);
        long began = System.nanoTime();
        int rows = 0;
        for (var at = PositionArchive.Place.START; at != null; ) {
          var page = history.positions().read(day, SlotRange.ALL, at, 50_000);
          rows += page.count();
          at = page.next();
        }
        System.out.printf("%d threads, %d ms added: %d rows in %d ms, %d requests, %d MB%n", run[0], run[1], rows, (System.nanoTime() - began) / 1_000_000, requests.get(), bytes.get() / 1_000_000);
      }
    }
  }

  static Manifest archive(SegmentFolder folder, String place) throws IOException {
    var history = ShardHistory.open(folder, SlotRange.ALL, Manifest.empty(SlotRange.ALL), Runnable::run);
    var random = new Random(1);
    Manifest saved = null;
    for (int tick = 0; tick < 18_000; tick++) {
      long millis = START + tick * 4_800L;
      var rows = new PositionWriter();
      for (int truck = 0; truck < 3_000; truck++) {
        rows.add(Position.of("operator-" + truck % 1_000, "truck-" + truck, tick, millis, 52 + random.nextDouble(0.001), 21 + random.nextDouble(0.001)));
      }
      history.append(millis * 1000, new PositionBatch().decode(rows.array(), 0, rows.size()), new byte[0], 0);
      if (tick % 10 == 9) history.cut();
      if (tick == 9) history.setPacking(new Packing(5 * history.sizeBytes(history.segments().getFirst()) / 2, Long.MAX_VALUE));
      if (tick % 3_000 == 2_999) {
        save(history);
        save(history);
        long began = System.nanoTime();
        history.archiving().sendThrough(Long.MAX_VALUE, place, () -> random.nextLong(1, Long.MAX_VALUE));
        System.out.printf("Sent at %d ns a position%n", (System.nanoTime() - began) / 9_000_000);
        saved = save(history);
      }
    }
    return saved;
  }

  static Manifest save(ShardHistory history) throws IOException {
    history.append(history.lastStamp() + 1, new PositionBatch(), new byte[0], 0);
    Manifest saved = history.repack(history.checkpoint().join());
    history.adopt(saved);
    history.keepOnly(saved);
    return saved;
  }
}
