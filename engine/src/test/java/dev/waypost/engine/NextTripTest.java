package dev.waypost.engine;

import static dev.waypost.model.Position.ABSENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.geo.zone.ZoneRules;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A van with a sound clock uploads round trips from its depot, and lone positions from its rests.
/// A trip that is newer than all that was heard is not late.
class NextTripTest {
  private static final int DAY = 86_400;

  private final Road road = new Road().zone("customer", 1_200, 1_600, ZoneRules.DEFAULT);
  private int uploads;

  @Test
  void afterALatePositionFromAnEarlierRest() {
    uploadTrip(false, 0, 0);
    uploadTrip(false, 3_600, 0);
    uploadRest(ABSENT, 1_800);
    uploadTrip(false, 7_200, 0);
    assertThat(road.visited()).containsExactly("customer", "customer", "customer");
  }

  @Test
  void afterALonePositionBetweenTwoReboots() {
    uploadTrip(true, 0, 0);
    uploadRest(1, 2_700);
    uploadTrip(true, 3_030, 0);
    uploadTrip(true, 8_820, 6);
    assertThat(road.visited()).containsExactly("customer", "customer", "customer");
  }

  /// The last trip ends where an earlier count began.
  @Test
  void alsoIfTheVanHasMovedByTheTimeItWakes() {
    uploadDrive(10, 1_165, -40, 9, 0);
    uploadDrive(150, 686, 120, 9, 3);
    uploadDrive(320, 1_766, 0, 0, 0);
    uploadDrive(2_000, 1_966, -200, 6, 5);
    assertThat(road.visited()).containsExactly("customer", "customer");
  }

  /// For a long run, add `-Dseeds=20000`.
  @Test
  void inGeneratedLogbooks() {
    assertThat(Story.seeds(200).filter(seed -> !new Logbook(seed).isJudgedRightly())).isEmpty();
  }

  @Test
  void evenIfItEndsAStepFromWhereAnEarlierOneBegan() {
    assertThat(new Logbook(2_932).isJudgedRightly()).isTrue();
  }

  /// In turn: two lone positions that pass for a stuck counter, and counts whose first parts come
  /// last.
  @ParameterizedTest
  @ValueSource(longs = {4_137, 2_369})
  void inEveryLogbook(long seed) {
    assertThat(new Logbook(seed).isJudgedRightly()).isTrue();
  }

  @Test
  void aLateTripThatDrivesOnFromTheLastPlaceIsNoNewOne() {
    assertThat(new Logbook(3_261).isJudgedRightly()).isTrue();
  }

  /// In the first three, two pauses between lone positions passed for the usual interval. In the
  /// others, an overtaken trip took as long as the silence before it came.
  @ParameterizedTest
  @ValueSource(longs = {61_000_276, 61_004_044, 61_004_316, 61_000_460, 61_005_160})
  void norDoPausesBetweenUploadsMislead(long seed) {
    assertThat(new Logbook(seed).isJudgedRightly()).isTrue();
  }

  @Test
  void norDoesAnOvertakenPositionWithTheNextNumber() {
    assertThat(new Logbook(6_093).isJudgedRightly()).isTrue();
  }

  private void uploadDrive(int second, double from, double stepMeters, int steps, int parked) {
    for (int i = 0; i <= steps + parked; i++) {
      double meters = from + stepMeters * Math.min(i, steps);
      road.arrives(7 * uploads, road.at(i + 1, second + 10 * i - DAY, meters));
    }
    uploads++;
  }

  private void uploadRest(long seq, int second) {
    road.arrives(7 * uploads++, road.at(seq, second - DAY, 0));
  }

  /// It ends so many metres from where it began.
  private void uploadTrip(boolean counted, int second, double offMeters) {
    for (int i = 0; i < 39; i++) {
      double meters = 140 * Math.clamp(13 - Math.abs(i - 19), 0, 10) + (i > 19 ? offMeters : 0);
      road.arrives(7 * uploads, road.at(counted ? i + 1 : ABSENT, second + 10 * i - DAY, meters));
    }
    uploads++;
  }
}
