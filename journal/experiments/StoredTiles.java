package dev.waypost.geo;

import dev.waypost.catalog.CatalogRecords;
import dev.waypost.catalog.ZoneStore;
import dev.waypost.fleet.sim.Fleet;
import dev.waypost.fleet.sim.Route;
import dev.waypost.fleet.sim.Slice;
import dev.waypost.fleet.world.Device;
import dev.waypost.fleet.world.Scenario;
import dev.waypost.fleet.world.Workload;
import dev.waypost.fleet.world.World;
import dev.waypost.formats.zone.ZoneOptions;
import dev.waypost.formats.zone.ZoneReader;
import dev.waypost.model.DurableFiles;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/// Tiles compiled on demand from RocksDB, against the index over the mapped journal. Both get the
/// same shuffled zones, cells, exact tests and points. The journal's index also works out a clearance
/// and the governing revision each time, which the RocksDB side does not; no position is skipped.
///
/// With J the jars of waypost and of org.rocksdb:rocksdbjni:
///
///     javac -cp $J -d out StoredTiles.java
///     java -cp out:$J dev.waypost.geo.StoredTiles SCALE rocksdb|memory|mapped|tiles|ahead
public final class StoredTiles {
  private static final int STEPS = 12;

  private interface Index {
    int count(OperatorZones operator, int lonE7, int latE7);
  }

  /// A cell's zones on the heap: bounds and the address of a shape for each.
  private record Compiled(int[] entries, MemorySegment shapes) {}

  private static final ZoneCatalog NAMES = CatalogWriter.inMemory().catalog();
  private static final ShapeCursor SHAPE = new ShapeCursor();
  private static final ShapeTests TESTS = new ShapeTests(SHAPE);

  public static void main(String[] args) throws Exception {
    World world = new World(Scenario.of(Workload.DAY, 5, Double.parseDouble(args[0]), 3_600_000));
    List<Zone> zones = new ArrayList<>();
    for (byte[] batch : (Iterable<byte[]>) new Fleet(world, Slice.WHOLE, 1).zones()::iterator) {
      zones.addAll(ZoneReader.readAll(new ByteArrayInputStream(batch), ZoneOptions.DEFAULT, _ -> {}));
    }
    Collections.shuffle(zones, new Random(1));
    Path folder = Files.createTempDirectory("stored-tiles");
    boolean rocks = args[1].equals("rocksdb");
    long memory = args[1].equals("mapped") ? 0 : 8L << 30;
    var options = new IndexOptions(8L << 30, args[1].equals("tiles") ? 0 : 96, 40);
    long start = System.nanoTime();
    if (rocks) {
      loadRocks(folder, zones);
    } else {
      try (ZoneStore store = ZoneStore.open(folder, memory, options)) {
        for (byte[] stage : CatalogRecords.stages(zones)) {
          store.append(CatalogRecords.commit(1, new long[0], stage, null));
        }
        store.sync();
      }
    }
    long loaded = System.nanoTime();
    RocksDB db = rocks ? RocksDB.open(folder.toString()) : null;
    ZoneStore store = rocks ? null : ZoneStore.open(folder, memory, options);
    long opened = System.nanoTime();
    long diskBytes =
        rocks
            ? DurableFiles.list(folder).stream().mapToLong(f -> f.toFile().length()).sum()
            : store.journalBytes();
    int count = zones.size();
    zones.clear();
    System.out.printf(
        "%s: %d zones, load %.1f s, open %.2f s, disk %d B/zone",
        args[1], count, (loaded - start) / 1e9, (opened - loaded) / 1e9, diskBytes / count);
    long heap = liveHeap();
    Index index = rocks ? onDemand(db) : probing(store);
    ZoneProbe ahead = args[1].equals("ahead") ? store.catalog().newProbe() : null;
    measure(world, rocks ? NAMES : store.catalog(), index, ahead);
    System.out.printf(", heap %d B/zone%n", (liveHeap() - heap) / count);
    java.lang.ref.Reference.reachabilityFence(index);
    DurableFiles.deleteTree(folder);
  }

  private static void loadRocks(Path folder, List<Zone> zones) throws Exception {
    try (RocksDB db = RocksDB.open(new Options().setCreateIfMissing(true), folder.toString())) {
      WriteBatch batch = new WriteBatch();
      int number = 0;
      for (Zone zone : zones) {
        OperatorZones operator = NAMES.operator(zone.operator());
        Bounds bounds = zone.shape().bounds();
        int level = Grid.levelOf(bounds);
        operator.noteLevel(level, false);
        batch.put(("\1" + zone.operator() + "\0" + zone.id()).getBytes(), ZoneCodec.encode(zone));
        for (long key : Grid.keys(operator, level, bounds)) {
          batch.put(ByteBuffer.allocate(12).putLong(key).putInt(number).array(), zone.shape().bytes());
        }
        if (++number % 10_000 == 0 || number == zones.size()) {
          db.write(new WriteOptions(), batch);
          batch.clear();
        }
      }
      db.flush(new FlushOptions());
      db.compactRange();
    }
  }

  private static Index onDemand(RocksDB db) {
    var cache = new Long2ObjectOpenHashMap<Compiled>();
    RocksIterator stored = db.newIterator();
    return (operator, lon, lat) -> {
      int count = 0;
      for (int levels = operator.levels(); levels != 0; levels &= levels - 1) {
        long key = Grid.key(operator, Integer.numberOfTrailingZeros(levels), lon, lat);
        Compiled tile = cache.get(key);
        if (tile == null) {
          tile = compile(stored, key);
          cache.put(key, tile);
        }
        int[] e = tile.entries;
        for (int i = 0; i < e.length; i += 5) {
          if (lon >= e[i] && lat >= e[i + 1] && lon <= e[i + 2] && lat <= e[i + 3]) {
            SHAPE.open(tile.shapes, e[i + 4]);
            count += TESTS.contains(lon, lat) ? 1 : 0;
          }
        }
      }
      return count;
    };
  }

  private static Compiled compile(RocksIterator stored, long key) {
    IntList entries = new IntList();
    var shapes = new ByteArrayOutputStream();
    stored.seek(ByteBuffer.allocate(8).putLong(key).array());
    for (; stored.isValid() && ByteBuffer.wrap(stored.key()).getLong() == key; stored.next()) {
      byte[] shape = stored.value();
      Bounds b = SHAPE.open(MemorySegment.ofArray(shape), 0).bounds();
      entries.addAll(new int[] {b.westE7(), b.southE7(), b.eastE7(), b.northE7(), shapes.size()});
      shapes.writeBytes(shape);
    }
    return new Compiled(entries.toArray(), MemorySegment.ofArray(shapes.toByteArray()));
  }

  private static Index probing(ZoneStore store) {
    ZoneProbe probe = store.catalog().newProbe();
    ZoneView view = ZoneView.saved(store.version());
    return (operator, lon, lat) -> {
      probe.locate(operator, view, lon, lat);
      return probe.entered().size();
    };
  }

  private static void measure(World world, ZoneCatalog names, Index index, ZoneProbe ahead) {
    List<Device> devices = new ArrayList<>(world.devices().toList());
    Collections.shuffle(devices, new Random(2));
    int n = devices.size();
    OperatorZones[] operators = new OperatorZones[n];
    int[][] points = new int[STEPS][2 * n];
    for (int i = 0; i < n; i++) {
      Device device = devices.get(i);
      operators[i] = names.operator(device.operator());
      Route route = new Route(device);
      for (int step = 0; step < STEPS; step++) {
        route.advanceTo(device.takenMillis(step + 1));
        points[step][2 * i] = device.district().town().lonE7(route.x());
        points[step][2 * i + 1] = device.district().town().latE7(route.y());
      }
    }
    long hits = 0;
    for (int round = 0; round < 2 * STEPS; round++) {
      int[] at = points[round % STEPS];
      long start = System.nanoTime();
      for (int i = 0; i < n; i++) {
        if (ahead != null && i % 64 == 0) {
          for (int j = i; j < Math.min(n, i + 64); j++) {
            ahead.prefetch(operators[j], at[2 * j], at[2 * j + 1], at[2 * j], at[2 * j + 1], 0);
          }
          ahead.loadAnnounced();
        }
        hits += index.count(operators[i], at[2 * i], at[2 * i + 1]);
      }
      if (round == 0 || round == STEPS - 1 || round == 2 * STEPS - 1) {
        String name = round == 0 ? "first" : round < STEPS ? "after a minute" : "repeated";
        System.out.printf(", %s %d ns", name, (System.nanoTime() - start) / n);
      }
    }
    System.out.printf(", %d hits", hits);
  }

  private static long liveHeap() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
