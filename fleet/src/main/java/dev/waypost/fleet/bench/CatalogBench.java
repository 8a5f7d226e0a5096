package dev.waypost.fleet.bench;

import com.sun.management.OperatingSystemMXBean;
import dev.waypost.catalog.CatalogRecords;
import dev.waypost.catalog.StagedZones;
import dev.waypost.catalog.ZoneStore;
import dev.waypost.fleet.sim.Fleet;
import dev.waypost.fleet.sim.FleetSlice;
import dev.waypost.fleet.world.Territory;
import dev.waypost.formats.zone.ZoneOptions;
import dev.waypost.formats.zone.ZoneReader;
import dev.waypost.geo.EditRules;
import dev.waypost.geo.search.ZoneProbe;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.OperatorZones;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.geo.zone.ZoneView;
import dev.waypost.model.Degrees;
import dev.waypost.model.DurableFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.GeometryFactory;

/// Measures one node's zone catalog with no cluster: loading, size, restart, look-ups and edits.
public final class CatalogBench {
  private static final int EDITS = 100_000;
  private static final int PARSING_THREADS = 4;
  private static final int DETAILED_LOOKUPS = 1_000_000;

  private final Territory world;
  private final FleetSlice slice;
  private final Consumer<String> progress;
  private final Figures figures = new Figures("catalog");
  private long parseNanos;
  private long storeNanos;
  private long zones;

  /// @param slice the devices that are looked up; the catalog is always whole
  public CatalogBench(Territory world, FleetSlice slice, Consumer<String> progress) {
    this.world = world;
    this.slice = slice;
    this.progress = progress;
  }

  /// Works in a temporary folder, and prints the figures last.
  public void run(PrintStream out) throws IOException {
    Path folder = Files.createTempDirectory("waypost-catalog");
    try {
      load(folder);
      rebuild(folder);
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
        var lookups = new LookupBench(world, slice, store.catalog());
        start = System.nanoTime();
        figures.whole("cold_ns_per_position", lookups.nanosPerPosition());
        figures.decimal("cold_pass_s", (System.nanoTime() - start) / 1e9);
        start = System.nanoTime();
        figures.whole("ns_per_position", lookups.bestNanosPerPosition());
        figures.decimal("pass_s", (System.nanoTime() - start) / 1e9 / LookupBench.PASSES);
        figures.decimal("changes_per_position", lookups.changesPerPosition());
        figures.whole("tile_bytes_per_zone", store.catalog().tileBytes() / zones);
        edit(store);
        figures.whole("edited_ns_per_position", lookups.nanosPerPosition());
        drawDetailedZone(store);
      }
    } finally {
      DurableFiles.deleteTree(folder);
    }
    out.println(figures.line());
  }

  private void load(Path folder) throws IOException {
    try (ZoneStore store = ZoneStore.open(folder)) {
      new Fleet(world, FleetSlice.WHOLE, 1)
          .zones()
          .gather(Gatherers.mapConcurrent(PARSING_THREADS, geoJson -> parse(store, geoJson)))
          .forEach(batch -> store(store, batch));
      long start = System.nanoTime();
      store.sync();
      storeNanos += System.nanoTime() - start;
    }
    figures.whole("zones", zones);
    figures.decimal("parse_s", parseNanos / 1e9).decimal("store_s", storeNanos / 1e9);
  }

  /// Opens the store from its journal alone, and has it write the checkpoint that a node would.
  private void rebuild(Path folder) throws IOException {
    System.gc();
    long start = System.nanoTime();
    try (ZoneStore store = ZoneStore.open(folder)) {
      figures.decimal("rebuild_s", (System.nanoTime() - start) / 1e9);
      start = System.nanoTime();
      store.tidy(System.currentTimeMillis());
      store.tidy(System.currentTimeMillis() + 10_000); // It now sees that edits have stopped.
      figures.decimal("checkpoint_s", (System.nanoTime() - start) / 1e9);
    }
  }

  private record Batch(int zones, List<byte[]> stages, long parseNanos) {}

  private Batch parse(ZoneStore store, byte[] geoJson) {
    try {
      long start = System.nanoTime();
      List<Zone> batch =
          ZoneReader.readAll(new ByteArrayInputStream(geoJson), ZoneOptions.DEFAULT, progress);
      StagedZones staged = stage(store, batch);
      List<byte[]> stages = new ArrayList<>(staged.earlierStages());
      stages.add(staged.lastStage());
      return new Batch(batch.size(), stages, System.nanoTime() - start);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void store(ZoneStore store, Batch batch) {
    long start = System.nanoTime();
    batch.stages.forEach(stage -> save(store, stage));
    storeNanos += System.nanoTime() - start;
    parseNanos += batch.parseNanos;
    if ((zones + batch.zones) / 1_000_000 > zones / 1_000_000) {
      progress.accept("Loaded " + (zones + batch.zones) / 1_000_000 + "M zones");
    }
    zones += batch.zones;
  }

  /// Saves a wavy ring of the most vertices allowed, 100 km wide, and looks up points along its
  /// edge.
  private void drawDetailedZone(ZoneStore store) {
    Coordinate[] ring = new Coordinate[Shape.MAX_VERTICES + 1];
    for (int i = 0; i < ring.length; i++) {
      double angle = 2 * Math.PI * (i % Shape.MAX_VERTICES) / Shape.MAX_VERTICES;
      double degrees = 0.5 + 0.02 * Math.sin(50 * angle) + 0.001 * Math.sin(2_000 * angle);
      ring[i] = new Coordinate(10 + degrees * Math.cos(angle), 50 + degrees * Math.sin(angle));
    }
    long start = System.nanoTime();
    Shape shape = Shape.of(new GeometryFactory().createPolygon(ring), Double.NaN);
    save(store, stage(store, List.of(Zone.of("detailed", "ring", shape))).lastStage());
    figures.whole("detailed_save_ms", (System.nanoTime() - start) / 1e6);
    OperatorZones operator = store.catalog().operator("detailed");
    ZoneView view = ZoneView.saved(store.version());
    ZoneProbe probe = store.catalog().newProbe();
    Random random = new Random(world.scenario().seed());
    start = System.nanoTime();
    for (int i = 0; i < DETAILED_LOOKUPS; i++) {
      Coordinate vertex = ring[random.nextInt(ring.length)];
      int lonE7 = Degrees.toE7(vertex.x + random.nextDouble(-0.01, 0.01));
      int latE7 = Degrees.toE7(vertex.y + random.nextDouble(-0.01, 0.01));
      probe.locate(operator, view, lonE7, latE7);
      if (i % 1_000 == 0 && probe.entered().isEmpty() == shape.contains(lonE7, latE7)) {
        throw new IllegalStateException("the index and the shape disagree");
      }
    }
    figures.whole("detailed_ns_per_lookup", (System.nanoTime() - start) / DETAILED_LOOKUPS);
  }

  /// Revises random zones, one a version, without syncing.
  private void edit(ZoneStore store) {
    Revisions revisions = store.catalog().revisions();
    Random random = new Random(world.scenario().seed());
    long start = System.nanoTime();
    for (int i = 1; i <= EDITS; i++) {
      Zone zone = revisions.read((int) random.nextLong(zones)).zone();
      Zone revised = zone.withRules(ZoneRules.DEFAULT.withLingerMillis(i));
      save(store, stage(store, List.of(revised)).lastStage());
    }
    figures.whole("edits_per_s", EDITS * 1e9 / (System.nanoTime() - start));
  }

  private static void save(ZoneStore store, byte[] stage) {
    try {
      store.append(
          CatalogRecords.commit(
              System.currentTimeMillis(), new long[0], stage, null, EditRules.KEEP_PENDING));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static double processCpuSeconds() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime()
        / 1e9;
  }

  private static StagedZones stage(ZoneStore store, List<Zone> zones) {
    return new StagedZones(store.catalog(), System.currentTimeMillis()).addAll(zones);
  }
}
