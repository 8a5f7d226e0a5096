package dev.waypost.engine.track;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.lane.Formula;
import dev.waypost.engine.lane.Frame;
import dev.waypost.engine.lane.Kernel;
import dev.waypost.engine.track.TrackFilter.Verdict;
import dev.waypost.model.Rules;
import dev.waypost.testing.Seeds;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FilterLanesTest {
  private static final int FLEETS = 60;
  private static final int POSITIONS = 800;

  private final long seed = Seeds.ofThisRun();
  private final Random random = new Random(seed);
  private final TrackFilter filter = new TrackFilter(Rules.CURRENT::has);
  private final Frame frame = new Frame();
  private final Foresight foresight = new Foresight(frame);
  private final Estimate foreseen = new Estimate();
  private final Estimate filtered = new Estimate();
  private long believed;

  @Test
  void whatIsForeseenIsWhatTheFilterDoesToTheLastBit() {
    var formula = new Formula();
    var _ = new FilterLanes(formula);
    Kernel kernel = formula.compile().orElseThrow();
    int[] starts = IntStream.range(0, Frame.LANES).map(lane -> lane * TrackFilter.LONGS).toArray();

    for (int i = 0; i < FLEETS; i++) {
      List<Wanderer> fleet = Stream.generate(this::anywhere).limit(Frame.LANES).toList();
      long[] tracks = new long[Frame.LANES * TrackFilter.LONGS];
      for (int position = 0; position < POSITIONS; position++) {
        for (int lane = 0; lane < Frame.LANES; lane++) {
          Wanderer at = fleet.get(lane);
          at.advance();
          foresight.ask(
              lane,
              at.timeMillis - Foresight.timeMillis(tracks, starts[lane]),
              at.latE7,
              at.lonE7,
              at.accuracyDm,
              at.speedDmps);
        }
        foresight.askTracks(tracks, starts, Frame.LANES);
        kernel.run(frame, Frame.LANES);
        for (int lane = 0; lane < Frame.LANES; lane++) {
          long[] track = Arrays.copyOfRange(tracks, starts[lane], starts[lane] + TrackFilter.LONGS);
          compare(lane, track, fleet.get(lane));
          System.arraycopy(track, 0, tracks, starts[lane], track.length);
        }
      }
    }

    assertThat(believed).as("seed %d", seed).isGreaterThan(FLEETS * POSITIONS * Frame.LANES / 3);
  }

  private Wanderer anywhere() {
    double lon =
        random.nextInt(10) == 0 ? random.nextDouble(178.8, 180) : random.nextDouble(-180, 180);
    return new Wanderer(random, 1_800_000_000_000L, random.nextDouble(-89, 89), lon);
  }

  private void compare(int lane, long[] track, Wanderer at) {
    long[] copy = track.clone();
    Verdict verdict =
        filter.review(
            track, 0, at.timeMillis, at.latE7, at.lonE7, at.accuracyDm, at.speedDmps, filtered);
    if (foresight.moveTo(lane).believes(copy, 0, at.timeMillis, at.accuracyDm, foreseen)) {
      believed++;
      if (verdict != Verdict.BELIEVE
          || !Arrays.equals(copy, track)
          || !fieldsOf(foreseen).equals(fieldsOf(filtered))) {
        assertThat(List.of(Verdict.BELIEVE, Arrays.toString(copy), fieldsOf(foreseen)))
            .as("seed %d", seed)
            .isEqualTo(List.of(verdict, Arrays.toString(track), fieldsOf(filtered)));
      }
    } else if (verdict == Verdict.WAIT) {
      var window = new Undecided();
      window.add(at.timeMillis, at.latE7, at.lonE7, at.accuracyDm, at.speedDmps);
      filter.review(track, 0, window, true, filtered);
    }
    if (random.nextInt(2_000) == 0) {
      TrackFilter.forgetPlaces(track, 0);
    }
  }

  private static List<Object> fieldsOf(Estimate of) {
    return List.of(
        of.latE7,
        of.lonE7,
        of.sigmaMeters,
        of.leastSigmaMeters,
        of.noiseMeters,
        of.stoodMillis,
        of.wayUnknown,
        of.mayDetour,
        of.arriving,
        of.settling,
        of.established,
        of.tracked,
        of.looksAround,
        of.parked);
  }
}
