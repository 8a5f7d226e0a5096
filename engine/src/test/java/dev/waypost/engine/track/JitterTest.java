package dev.waypost.engine.track;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.Replay;
import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.geo.zone.Zone;
import dev.waypost.model.Alert;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import dev.waypost.testing.KnownBug;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Each [Situation], many times over, under each kind of [Reception]. Noise has no bound, so some
/// runs must go wrong; the limits say how many. `-Djitter.runs=1000` prints the table of the docs.
class JitterTest {
  private static final int RUNS = Integer.getInteger("jitter.runs", 50);
  private static final long SEED = Long.getLong("jitter.seed", 7_000_000);

  static Stream<Arguments> receptions() {
    return Stream.of(
        Arguments.of(new Reception(5, 3, 1, 0), 0.005),
        Arguments.of(new Reception(5, 3, 1, 5), 0.005),
        Arguments.of(new Reception(5, 0, 3, 0), 0.005),
        Arguments.of(new Reception(1, 3, 1, 0), 0.005),
        Arguments.of(new Reception(10, 3, 1, 0), 0.005),
        Arguments.of(new Reception(60, 3, 1, 0), 0.02),
        Arguments.of(new Reception(3600, 3, 1, 0), 0.02),
        Arguments.of(new Reception(5, 8, 1, 12), 0.02),
        Arguments.of(new Reception(5, 8, 1, 3), 0.02),
        Arguments.of(new Reception(5, 8, 1, 0), 0.02),
        Arguments.of(new Reception(1, 8, 1, 0), 0.02),
        Arguments.of(new Reception(30, 10, 1, 0), 0.03),
        Arguments.of(new Reception(5, 20, 1, 30), 0.03),
        Arguments.of(new Reception(5, 20, 1, 0), 0.05),
        Arguments.of(new Reception(1, 20, 1, 0), 0.08),
        Arguments.of(new Reception(60, 20, 1, 30), 0.05),
        Arguments.of(new Reception(60, 20, 1, 0), 0.08),
        Arguments.of(new Reception(3600, 20, 1, 0), 0.1));
  }

  @ParameterizedTest
  @MethodSource("receptions")
  void visitsAreCountedRight(Reception reception, double mostWrong) {
    StringBuilder row = new StringBuilder(reception.toString());
    long wrong = 0;
    Set<Situation> situations = situations(reception);
    for (Situation situation : situations) {
      long own =
          IntStream.range(0, RUNS)
              .parallel()
              .filter(run -> isWrong(reception, situation, run))
              .count();
      row.append(' ').append(situation).append('=').append(own);
      wrong += own;
    }
    if (RUNS > 100) {
      System.out.println(row);
    }
    assertThat((double) wrong / RUNS / situations.size())
        .as("seed %d: %s", SEED, row)
        .isLessThanOrEqualTo(mostWrong);
  }

  @Test
  void aDefaultAccuracyKeepsAPoorReceiverThatReportsSeldomFromFlapping() {
    assertThat(flapsOfAPoorReceiver(0)).isBetween(30L, 150L);
    assertThat(flapsOfAPoorReceiver(300)).isLessThanOrEqualTo(10);
  }

  @Test
  @KnownBug("k7-noise-near-an-edge")
  void aPoorReceiverThatReportsSeldomAndClaimsNoAccuracyFlapsNoMoreThanOneThatDoes() {
    Reception reception = new Reception(60, 20, 1, 0);
    assertThat(IntStream.range(0, 300))
        .filteredOn(run -> isWrong(reception, Situation.PARKED_ON_THE_EDGE, run))
        .hasSizeLessThanOrEqualTo(15);
  }

  /// Of 1,000 stops on an edge.
  private static long flapsOfAPoorReceiver(int defaultAccuracyDm) {
    Reception reception = new Reception(60, 20, 1, 0);
    Situation parked = Situation.PARKED_ON_THE_EDGE;
    return IntStream.range(0, 1_000)
        .mapToObj(run -> reception.report(parked, "truck", new SplittableRandom(SEED + run)))
        .filter(positions -> episodes(parked, positions, defaultAccuracyDm) > 1)
        .count();
  }

  @ParameterizedTest
  @CsvSource({"20, 15", "30, 10"})
  void aPoorReceiversTurnsAreNotTakenForStreetCorners(int intervalS, double driftMeters) {
    Reception reception = new Reception(intervalS, driftMeters, 1, 0);
    assertThat(IntStream.range(0, 1_000))
        .filteredOn(run -> isWrong(reception, Situation.PARKED_ON_THE_EDGE, run))
        .hasSizeLessThanOrEqualTo(25);
  }

  /// Short moves with no noise round them, as someone might type them, or a receiver that holds its
  /// position while it stands might report them.
  @ParameterizedTest
  @ValueSource(ints = {5, 10, 30, 60, 300})
  void shortMovesBetweenExactStopsAreNotTakenForNoise(int intervalS) {
    for (int approach : new int[] {1, 9}) {
      for (int insideMeters : new int[] {10, 15, 30, 50}) {
        List<double[]> path = new ArrayList<>();
        for (int left = approach; left > 0; left--) {
          path.add(new double[] {-60 - 8.0 * intervalS * left, left * left % 3 * 0.7});
        }
        for (int visit = 0; visit < 3; visit++) {
          path.addAll(nCopies(6, new double[] {insideMeters, 10 * visit}));
          path.addAll(nCopies(6, new double[] {-25, 0}));
        }
        List<Position> positions =
            IntStream.range(0, path.size())
                .mapToObj(
                    i ->
                        Position.of(
                            "acme",
                            "truck",
                            i + 1,
                            1_800_000_000_000L + 1000L * i * intervalS,
                            Reception.LAT + path.get(i)[1] / Reception.METERS_PER_LAT,
                            Reception.LON + path.get(i)[0] / Reception.METERS_PER_LON))
                .toList();

        assertThat(episodes(Situation.PARKED_INSIDE, positions))
            .as("%d m inside, after %d positions, every %d s", insideMeters, approach, intervalS)
            .isEqualTo(3);
      }
    }
  }

  private static Set<Situation> situations(Reception reception) {
    Set<Situation> situations = EnumSet.allOf(Situation.class);
    if (reception.intervalS() > 5) {
      situations.remove(Situation.DRIVING_THROUGH);
    }
    if (reception.driftMeters() > 4) {
      situations.remove(Situation.PARKS_JUST_OUTSIDE_AND_RETURNS);
    }
    return situations;
  }

  private static boolean isWrong(Reception reception, Situation situation, int run) {
    long episodes =
        episodes(situation, reception.report(situation, "truck", new SplittableRandom(SEED + run)));
    return episodes < situation.leastEpisodes || episodes > situation.mostEpisodes;
  }

  private static long episodes(Situation situation, List<Position> positions) {
    return episodes(situation, positions, 0);
  }

  private static long episodes(
      Situation situation, List<Position> positions, int defaultAccuracyDm) {
    double halfWidth = situation.widthMeters / 2 / Reception.METERS_PER_LAT;
    double length = situation.lengthMeters / Reception.METERS_PER_LON;
    Shape shape =
        Shape.box(
            Reception.LON,
            Reception.LAT - halfWidth,
            Reception.LON + length,
            Reception.LAT + halfWidth);
    CatalogWriter zones = CatalogWriter.inMemory();
    zones.configure(new OperatorSettings("acme", false, defaultAccuracyDm));
    zones.edit(0, List.of(Zone.of("acme", "zone", shape)));
    PositionWriter rows = new PositionWriter();
    positions.forEach(rows::add);
    Replay replay = new Replay(zones.catalog());
    AlertWriter alerts = new AlertWriter();
    replay.add(rows.array(), 0, rows.size(), alerts);
    replay.finish(alerts);
    return alerts.cursor().drain().stream()
        .filter(alert -> alert.type() == Alert.Type.ENTER)
        .count();
  }
}
