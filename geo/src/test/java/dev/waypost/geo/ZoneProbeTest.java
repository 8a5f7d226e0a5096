package dev.waypost.geo;

import static dev.waypost.geo.zone.Revisions.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.geo.grid.Clearance;
import dev.waypost.geo.grid.IndexOptions;
import dev.waypost.geo.search.ZoneProbe;
import dev.waypost.geo.shape.Bounds;
import dev.waypost.geo.shape.Ground;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.shape.ShapeTests;
import dev.waypost.geo.zone.OperatorZones;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneRevision;
import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.geo.zone.ZoneView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.locationtech.jts.geom.Coordinate;

/// Holds the index, in every state of its caches, to testing every revision of every zone.
class ZoneProbeTest {
  private static final List<IndexOptions> OPTIONS =
      List.of(
          IndexOptions.DEFAULT,
          new IndexOptions(() -> Long.MAX_VALUE, 0, 0),
          new IndexOptions(() -> Long.MAX_VALUE, 3, 1),
          new IndexOptions(() -> 20_000, 0, 0));

  static LongStream seeds() {
    return Seeds.fresh(24);
  }

  /// A catalog under random edits, and a plain list of what it was given.
  private static final class Trial {
    final Scene scene;
    final Random random;
    final CatalogWriter writer;
    final OperatorZones operator;
    final ZoneProbe probe;
    final List<ZoneRevision> saved = new ArrayList<>();
    final int ids;

    Trial(long seed) {
      scene = new Scene(seed);
      random = scene.random;
      writer = CatalogWriter.inMemory(OPTIONS.get(random.nextInt(OPTIONS.size())));
      operator = writer.catalog().operator("acme");
      probe = writer.catalog().newProbe();
      ids = new int[] {2, 10, 150}[random.nextInt(3)];
    }

    long version() {
      return writer.catalog().version();
    }

    void edit() {
      List<Zone> zones = new ArrayList<>();
      for (int i = random.nextInt(8); i >= 0; i--) {
        String owner = random.nextInt(8) == 0 ? "other" : "acme";
        String id = "z" + random.nextInt(ids);
        Zone zone =
            random.nextInt(7) == 0 ? Zone.deletion(owner, id) : Zone.of(owner, id, scene.shape());
        zone = zone.withRules(ZoneRules.DEFAULT.withCrossings(random.nextBoolean()));
        zones.add(random.nextInt(4) == 0 ? zone.withEffectiveAt(time()) : zone);
      }
      writer.edit(version() * 10_000, zones);
      Revisions revisions = writer.catalog().revisions();
      while (saved.size() < revisions.endOf(version())) {
        saved.add(revisions.read(saved.size()));
        assertThat(zones).contains(saved.getLast().zone());
      }
    }

    long time() {
      return random.nextLong(version() * 10_000 + 30_000);
    }

    ZoneView view() {
      long version = random.nextBoolean() ? version() : random.nextLong(version() + 1);
      return random.nextBoolean()
          ? ZoneView.at(version, version * 10_000)
          : new ZoneView().set(version, random.nextLong(version + 1), time());
    }

    int[] point() {
      Shape shape = saved.isEmpty() ? null : saved.get(random.nextInt(saved.size())).zone().shape();
      return shape == null || shape.kind() == Shape.Kind.AREA ? scene.point() : scene.rim(shape);
    }

    Map<String, Integer> governing(ZoneView view) {
      Map<String, Integer> byId = new HashMap<>();
      for (int handle = 0; handle < saved.size(); handle++) {
        ZoneRevision revision = saved.get(handle);
        Long effective = revision.zone().effectiveAtMillis();
        boolean applies =
            effective == null
                ? revision.version() <= view.undatedVersion()
                : revision.version() <= view.version() && effective <= view.timeMillis();
        if (applies && revision.zone().operator().equals("acme")) {
          byId.put(revision.zone().id(), handle);
        }
      }
      return byId;
    }

    int[] select(ZoneView view, IntPredicate test) {
      IntStream handles = governing(view).values().stream().mapToInt(handle -> handle);
      return handles.filter(handle -> !zone(handle).deleted()).filter(test).sorted().toArray();
    }

    Zone zone(int handle) {
      return saved.get(handle).zone();
    }

    boolean holds(int handle, int[] p) {
      return handle != NONE && !zone(handle).deleted() && zone(handle).shape().contains(p[0], p[1]);
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void answersAsBruteForceDoes(long seed) {
    Trial trial = new Trial(seed);
    try {
      for (int round = 0; round < 30; round++) {
        trial.edit();
        for (int walk = 0; walk < 2; walk++) {
          int[] from = trial.point();
          long stepE7 = trial.scene.stepE7();
          for (int step = 0; step < 10; step++) {
            int[] to = step % 5 == 0 ? trial.point() : trial.scene.near(from, stepE7);
            checkStep(trial, trial.view(), from, to);
            checkEdits(trial, trial.view(), trial.view(), to);
            from = to;
          }
        }
      }
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("seed " + seed, e);
    }
  }

  private static void checkStep(Trial trial, ZoneView view, int[] from, int[] to) {
    ZoneProbe probe = trial.probe;
    probe.prefetch(trial.operator, to[0], to[1], to[0], to[1], Clearance.NONE);
    probe.loadAnnounced();
    probe.locate(trial.operator, view, to[0], to[1]);
    int[] holding = trial.select(view, zone -> trial.holds(zone, to));
    assertThat(probe.entered().toArray()).isEqualTo(holding);
    checkClearance(trial, view, to, probe.clearance());

    probe.locate(trial.operator, view, from[0], from[1]);
    long coarse = trial.random.nextBoolean() ? Clearance.NONE : probe.coarseClearance();
    boolean covered = Clearance.covers(probe.clearance(), from[0], from[1], to[0], to[1]);
    int announced = probe.prefetch(trial.operator, from[0], from[1], to[0], to[1], coarse);
    probe.loadAnnounced();
    checkClearance(trial, view, to, probe.clearanceAfter(announced));
    boolean uneventful = covered || probe.clearanceAfter(announced) != Clearance.NONE;
    probe.expect(announced);
    probe.move(trial.operator, view, to[0], to[1], from[0], from[1]);
    int[] enteredBackwards = probe.entered().toArray();
    probe.expect(trial.random.nextBoolean() ? announced : ZoneProbe.NO_STEP);
    probe.move(trial.operator, view, from[0], from[1], to[0], to[1], coarse);
    probe.expect(ZoneProbe.NO_STEP);
    assertThat(probe.left().toArray()).isEqualTo(enteredBackwards);
    assertThat(uneventful && probe.entered().size() + probe.left().size() > 0).isFalse();
    assertThat(probe.entered().toArray())
        .isEqualTo(trial.select(view, zone -> trial.holds(zone, to) && !trial.holds(zone, from)));
    assertThat(probe.left().toArray())
        .isEqualTo(trial.select(view, zone -> trial.holds(zone, from) && !trial.holds(zone, to)));
    checkClearance(trial, view, to, probe.clearance());

    if (Math.abs((long) to[0] - from[0]) <= Ground.HALF_TURN_E7) {
      probe.crossings(trial.operator, view, from[0], from[1], to[0], to[1]);
      IntPredicate crossed =
          zone ->
              trial.zone(zone).crossings()
                  && !trial.holds(zone, from)
                  && !trial.holds(zone, to)
                  && new ShapeTests(trial.zone(zone).shape().cursor())
                      .crossedBy(from[0], from[1], to[0], to[1]);
      assertThat(probe.crossed().toArray()).isEqualTo(trial.select(view, crossed));
      assertThat(uneventful && !probe.crossed().isEmpty()).isFalse();
    }

    Bounds box =
        new Bounds(from[0], from[1], from[0], from[1])
            .union(new Bounds(to[0], to[1], to[0], to[1]));
    if (trial.random.nextInt(20) == 0) {
      double meters = trial.scene.stepE7() / 10.0;
      IntPredicate small =
          zone -> {
            Bounds bounds = trial.zone(zone).shape().bounds();
            double width =
                ((double) bounds.eastE7() - bounds.westE7())
                    * Ground.metersPerLonE7(bounds.southE7());
            double depth =
                ((double) bounds.northE7() - bounds.southE7())
                    * Ground.metersPerLatE7(bounds.southE7());
            return bounds.intersects(box) && Math.max(width, depth) <= meters;
          };
      assertThat(
              Arrays.stream(trial.writer.catalog().smallInBox(trial.operator, view, box, meters))
                  .filter(small)
                  .sorted()
                  .toArray())
          .isEqualTo(trial.select(view, small));
      assertThat(trial.writer.catalog().inBox(trial.operator, view, box, 1000))
          .containsExactlyInAnyOrder(
              trial.select(view, zone -> trial.zone(zone).shape().bounds().intersects(box)));
    }
  }

  /// A corner of the clearance is in the same zones as its place.
  private static void checkClearance(Trial trial, ZoneView view, int[] at, long clearance) {
    int east = trial.random.nextInt(2);
    int north = trial.random.nextInt(2);
    int[] corner = {
      Math.clamp(
          Clearance.sideE7(clearance, 0, 2 * east, at[0]) - east,
          -Ground.HALF_TURN_E7,
          Ground.HALF_TURN_E7),
      Math.clamp(
          Clearance.sideE7(clearance, 0, 1 + 2 * north, at[1]) - north,
          -Ground.POLE_E7,
          Ground.POLE_E7)
    };
    if (Clearance.covers(clearance, at[0], at[1], corner[0], corner[1])) {
      assertThat(trial.select(view, zone -> trial.holds(zone, corner)))
          .isEqualTo(trial.select(view, zone -> trial.holds(zone, at)));
    }
  }

  private static void checkEdits(Trial trial, ZoneView before, ZoneView other, int[] at) {
    ZoneView after =
        new ZoneView()
            .set(
                Math.max(before.version(), other.version()),
                Math.max(before.undatedVersion(), other.undatedVersion()),
                Math.max(before.timeMillis(), other.timeMillis()));
    Map<String, Integer> was = trial.governing(before);
    Map<String, Integer> is = trial.governing(after);
    Revisions revisions = trial.writer.catalog().revisions();
    List<Integer> expected = new ArrayList<>();
    TreeSet<Integer> zones = new TreeSet<>();
    is.keySet().forEach(id -> zones.add(revisions.find("acme", id)));
    for (int zone : zones) {
      trial.probe.editsOf(zone, before, after);
      int[] steps = trial.probe.steps().toArray();
      int reached = was.getOrDefault(trial.zone(zone).id(), NONE);
      for (int i = 0; i < steps.length; i += 2) {
        assertThat(steps[i]).isEqualTo(reached).isLessThan(steps[i + 1]);
        reached = steps[i + 1];
      }
      assertThat(reached).isEqualTo(is.get(trial.zone(zone).id()));
      if (Arrays.stream(steps).anyMatch(revision -> trial.holds(revision, at))) {
        Arrays.stream(steps).forEach(expected::add);
      }
    }
    boolean changed = trial.probe.edits(trial.operator, before, after, at[0], at[1]);
    assertThat(Arrays.stream(trial.probe.steps().toArray()).boxed().toList()).isEqualTo(expected);
    assertThat(changed || expected.isEmpty()).isTrue();
    boolean here =
        is.keySet().stream()
            .anyMatch(
                id ->
                    !is.get(id).equals(was.get(id))
                        && (trial.holds(is.get(id), at)
                            || trial.holds(was.getOrDefault(id, NONE), at)));
    assertThat(
            trial.probe.change(trial.operator, before, after, at[0], at[1])
                == ZoneProbe.Change.HERE)
        .isEqualTo(here);
    assertThat(!trial.operator.settled(before) || was.equals(is)).isTrue();
  }

  @Test
  void aDeleteAndARecreationAreBothSteps() {
    CatalogWriter writer = CatalogWriter.inMemory();
    Zone dock = Zone.of("acme", "dock", Shape.box(10, 50, 10.002, 50.002));
    writer.edit(1, List.of(dock));
    writer.edit(2, List.of(Zone.deletion("acme", "dock")));
    writer.edit(3, List.of(dock));
    ZoneProbe probe = writer.catalog().newProbe();

    probe.edits(
        writer.catalog().operator("acme"),
        ZoneView.at(1, 1),
        ZoneView.at(3, 3),
        100_010_000,
        500_010_000);

    assertThat(probe.steps().toArray()).containsExactly(0, 1, 1, 2);
  }

  @Test
  void aNewZoneNearbyVoidsAClearance() {
    CatalogWriter writer = CatalogWriter.inMemory();
    OperatorZones acme = writer.catalog().operator("acme");
    ZoneProbe probe = writer.catalog().newProbe();
    probe.locate(acme, ZoneView.at(0, 0), 100_060_000, 499_970_000);
    assertThat(
            Clearance.covers(probe.clearance(), 100_060_000, 499_970_000, 100_065_000, 499_970_000))
        .isTrue();

    writer.edit(1, List.of(Zone.of("acme", "dock", Shape.circle(10.0065, 49.997, 10))));

    assertThat(probe.mayHaveEdits(acme, ZoneView.at(0, 0), 100_060_000, 499_970_000)).isTrue();
    assertThat(probe.mayHaveEdits(acme, ZoneView.at(1, 1), 100_060_000, 499_970_000)).isFalse();
    assertThat(probe.mayHaveEdits(acme, ZoneView.at(0, 0), 101_000_000, 499_970_000)).isFalse();
    assertThat(probe.edits(acme, ZoneView.at(0, 0), ZoneView.at(1, 1), 100_060_000, 499_970_000))
        .isTrue();
    assertThat(probe.steps().isEmpty()).isTrue();
  }

  @Test
  void aStepAcrossTheAntimeridianGoesTheShortWay() {
    CatalogWriter writer = CatalogWriter.inMemory();
    ZoneRules crossings = ZoneRules.DEFAULT.withCrossings(true);
    writer.edit(
        1,
        List.of(
            Zone.of("acme", "west", Shape.box(179.9995, 0, 179.9996, 1)).withRules(crossings),
            Zone.of("acme", "astride", Shape.circle(180, 0.5, 10)).withRules(crossings),
            Zone.of("acme", "greenwich", Shape.box(-1, 0, 1, 1)).withRules(crossings)));
    ZoneProbe probe = writer.catalog().newProbe();

    probe.crossings(
        writer.catalog().operator("acme"),
        ZoneView.at(1, 1),
        -1_799_990_000,
        5_000_000,
        1_799_990_000,
        5_000_000);

    assertThat(probe.crossed().toArray()).containsExactly(0, 1);
  }

  /// Each version moves a ring of zones so that exactly one holds the middle: the version's own.
  @ParameterizedTest
  @MethodSource("options")
  void readersSeeWholeVersionsWhileTheWriterWorks(IndexOptions options) {
    CatalogWriter writer = CatalogWriter.inMemory(options);
    ZoneCatalog catalog = writer.catalog();
    int versions = 1_500;
    Runnable reader =
        () -> {
          ZoneProbe probe = catalog.newProbe();
          for (long version = 0; version < versions; ) {
            version = catalog.version();
            probe.prefetch(
                catalog.operator("acme"),
                100_000_000,
                500_000_000,
                100_000_000,
                500_000_000,
                Clearance.NONE);
            probe.loadAnnounced();
            probe.locate(
                catalog.operator("acme"), ZoneView.at(version, 0), 100_000_000, 500_000_000);
            assertThat(
                    Arrays.stream(probe.entered().toArray())
                        .mapToObj(catalog.revisions()::version)
                        .toList())
                .isEqualTo(version == 0 ? List.of() : List.of(version));
          }
        };
    var first = CompletableFuture.runAsync(reader, Thread::startVirtualThread);
    var second = CompletableFuture.runAsync(reader, Thread::startVirtualThread);
    for (int version = 1; version <= versions; version++) {
      writer.edit(
          version,
          List.of(
              Zone.of("acme", "z" + version % 7, Shape.circle(10, 50, version)),
              Zone.of("acme", "z" + (version - 1) % 7, Shape.circle(10.001, 50, 20)),
              Zone.of("acme", "far" + version, Shape.circle(11 + version / 100.0, 50, 20))));
    }
    first.join();
    second.join();
  }

  static List<IndexOptions> options() {
    return OPTIONS;
  }

  @Test
  void aCombWeighsAsManyZonesUntilItIsDeletedAndARoundBorderAsOne() {
    int teeth = 20_000;
    Coordinate[] comb = new Coordinate[teeth];
    Coordinate[] round = new Coordinate[teeth];
    for (int i = 0; i < teeth; i++) {
      comb[i] = new Coordinate(10 + i / 1e5, i == 0 || i == teeth - 1 ? 49 : 50 + i % 2);
      round[i] =
          new Coordinate(
              10 + Math.cos(2 * Math.PI * i / teeth), 50 + Math.sin(2 * Math.PI * i / teeth));
    }
    CatalogWriter writer = CatalogWriter.inMemory();
    writer.edit(
        0,
        List.of(
            Zone.of(
                "comb", "z", Shape.of(Scene.FACTORY.createPolygon(Scene.closed(comb)), Double.NaN)),
            Zone.of(
                "round",
                "z",
                Shape.of(Scene.FACTORY.createPolygon(Scene.closed(round)), Double.NaN))));
    ZoneCatalog catalog = writer.catalog();

    assertThat(catalog.crowdedOperators()).containsExactly("comb");
    assertThat(catalog.newProbe().zonesNear(catalog.operator("round"), 101_000_000, 505_000_000))
        .isEqualTo(1);
    assertThat(catalog.newProbe().zonesNear(catalog.operator("comb"), 101_000_000, 505_000_000))
        .isBetween(teeth - 10, teeth + 10);
    writer.edit(1, List.of(Zone.deletion("comb", "z")));
    assertThat(catalog.newProbe().zonesNear(catalog.operator("comb"), 101_000_000, 505_000_000))
        .isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachOfManyPastJobsAtOnePlaceGovernsItsOwnTime(boolean dated) {
    CatalogWriter writer = CatalogWriter.inMemory();
    Shape site = Shape.circle(10.005, 50.005, 30);
    for (int job = 1; job <= 5_000; job++) {
      Zone zone = Zone.of("acme", "job" + job, site);
      Zone done = Zone.deletion("acme", "job" + (job - 1));
      long millis = 2_000L * job;
      writer.edit(
          millis,
          dated
              ? List.of(zone.withEffectiveAt(millis), done.withEffectiveAt(millis))
              : List.of(zone, done));
    }
    OperatorZones acme = writer.catalog().operator("acme");
    ZoneProbe probe = writer.catalog().newProbe();

    for (int job = 1; job < 5_000; job++) {
      probe.locate(acme, new ZoneView().set(5_000, job, 2_000L * job), 100_050_000, 500_050_000);
      assertThat(
              Arrays.stream(probe.entered().toArray()).mapToObj(writer.catalog().revisions()::id))
          .containsExactly("job" + job);
    }
  }
}
