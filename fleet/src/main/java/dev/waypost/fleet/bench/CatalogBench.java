package dev.waypost.fleet.bench;

import com.sun.management.OperatingSystemMXBean;
import dev.waypost.catalog.CatalogRecords;
import dev.waypost.catalog.ZoneStore;
import dev.waypost.fleet.sim.Fleet;
import dev.waypost.fleet.sim.Slice;
import dev.waypost.fleet.world.World;
import dev.waypost.formats.ZoneOptions;
import dev.waypost.formats.ZoneReader;
import dev.waypost.geo.Revisions;
import dev.waypost.geo.Zone;
import dev.waypost.geo.ZoneRules;
import dev.waypost.model.DurableFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;

/// Measures one node's zone catalog with no cluster: loading, size, restart, look-ups and edits.
public final class CatalogBench {
  private static final int EDITS = 100_000;

  private final World world;
  private final Consumer<String> progress;
  private final Figures figures = new Figures("catalog");
  private long parseNanos;
  private long storeNanos;
  private long zones;

  public CatalogBench(World world, Consumer<String> progress) {
    this.world = world;
    this.progress = progress;
  }

  /// Works in a temporary folder, and prints the figures last.
  public void run(PrintStream out) throws IOException {
    Path folder = Files.createTempDirectory("waypost-catalog");
    try {
      load(folder);
      System.gc(); // Gives back the first store's mappings.
      long start = System.nanoTime();
      double cpuStart = processCpuSeconds();
      try (ZoneStore store = ZoneStore.open(folder)) {
        figures.decimal("restart_s", (System.nanoTime() - start) / 1e9);
        figures.decimal("restart_cpu_s", processCpuSeconds() - cpuStart);
        if (store.catalog().revisions().endOf(store.version()) != zones) {
          throw new IllegalStateException("zones went missing in the restart");
        }
        figures.whole("record_bytes_per_zone", store.journalBytes() / zones);
        figures.whole("index_bytes_per_zone", store.catalog().indexBytes() / zones);
        progress.accept("Restarted; looking up positions");
        var lookups = new LookupBench(world, store.catalog());
        figures.whole("cold_ns_per_position", lookups.nanosPerPosition());
        figures.whole("ns_per_position", lookups.bestNanosPerPosition(progress));
        figures.whole("tile_bytes_per_zone", store.catalog().tileBytes() / zones);
        edit(store);
        figures.whole("edited_ns_per_position", lookups.bestNanosPerPosition(progress));
      }
    } finally {
      DurableFiles.deleteTree(folder);
    }
    out.println(figures.line());
  }

  private void load(Path folder) throws IOException {
    try (ZoneStore store = ZoneStore.open(folder)) {
      new Fleet(world, Slice.WHOLE, 1).zones().forEach(batch -> loadBatch(store, batch));
      long start = System.nanoTime();
      store.sync();
      storeNanos += System.nanoTime() - start;
    }
    figures.whole("zones", zones);
    figures.decimal("parse_s", parseNanos / 1e9).decimal("store_s", storeNanos / 1e9);
  }

  private void loadBatch(ZoneStore store, byte[] geoJson) {
    try {
      long start = System.nanoTime();
      List<Zone> batch =
          ZoneReader.readAll(new ByteArrayInputStream(geoJson), ZoneOptions.DEFAULT, progress);
      List<byte[]> stages = CatalogRecords.stages(batch);
      long parsed = System.nanoTime();
      for (byte[] stage : stages) {
        save(store, stage);
      }
      parseNanos += parsed - start;
      storeNanos += System.nanoTime() - parsed;
      if ((zones + batch.size()) / 1_000_000 > zones / 1_000_000) {
        progress.accept("Loaded " + (zones + batch.size()) / 1_000_000 + "M zones");
      }
      zones += batch.size();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /// Revises random zones, one a version, without syncing.
  private void edit(ZoneStore store) throws IOException {
    Revisions revisions = store.catalog().revisions();
    Random random = new Random(world.scenario().seed());
    long start = System.nanoTime();
    for (int i = 1; i <= EDITS; i++) {
      Zone zone = revisions.read((int) random.nextLong(zones)).zone();
      Zone revised = zone.withRules(ZoneRules.DEFAULT.withLingerMillis(i));
      save(store, CatalogRecords.stages(List.of(revised)).getFirst());
    }
    figures.whole("edits_per_s", EDITS * 1e9 / (System.nanoTime() - start));
  }

  private static void save(ZoneStore store, byte[] stage) throws IOException {
    store.append(CatalogRecords.commit(System.currentTimeMillis(), new long[0], stage, null));
  }

  private static double processCpuSeconds() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime()
        / 1e9;
  }
}
