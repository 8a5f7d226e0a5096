package dev.waypost.record;

import static dev.waypost.engine.tick.Limits.SECOND;
import static dev.waypost.record.Town.OPERATOR;
import static dev.waypost.record.Van.minute;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.geo.zone.Zone;
import dev.waypost.model.Position;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A dock was drawn so wide that it took in the street. The period that is recomputed ends at
/// minute 25, while the van is in that street, and the van drives on.
class ApplyingTest extends WithVan {
  private static final int DOCK = 0;
  private static final int STREET = 300;
  private static final int AWAY = 900;

  private final List<Position> rows = new ArrayList<>();
  private int sent;

  @BeforeEach
  void drawItTooWide() throws IOException {
    shard.zones.configure(new OperatorSettings(OPERATOR, true));
    shard.edit(Zone.of(OPERATOR, "dock", Town.box(-100, -100, 500, 100)));
    stay(AWAY, 10).stay(DOCK, 20).stay(STREET, 30);
  }

  @Test
  void aStayThatEndedWithTheLastJudgedPositionIsCorrectedWhileTheNextWaits() throws IOException {
    stay(AWAY, 41).driveUntil(31);
    van.drive(rows.subList(40, 41));
    Recomputation job = correctTheDock();

    Jobs.Preview preview = Jobs.preview(shard, job);
    assertThat(preview.differences()).hasSize(1);
    assertThat(preview.unjudged()).isEmpty();
    assertThat(Jobs.apply(shard, job)).isEqualTo(Omissions.NONE);
    assertThat(van.visits()).containsExactly("10 to 20");
  }

  @Test
  void soIsOneWhoseExitWasPresumedBeforeTheVanWasHeardAgain() throws IOException {
    shard.zones.configure(new OperatorSettings(OPERATOR, false));
    stay(AWAY, 41).driveUntil(31);
    shard.passUntil(Van.minute(39));
    Recomputation job = correctTheDock();
    van.drive(List.of(rows.get(40).withFloor(41)));
    assertThat(van.visits()).containsExactly("10 to 30");

    Jobs.Preview preview = Jobs.preview(shard, job);
    assertThat(preview.unjudged()).isEmpty();
    assertThat(preview.differences()).hasSize(1);
  }

  @Test
  void staysThatEndJustAsOneThatGoesOnBeginsAreCorrected() throws IOException {
    rows.clear();
    stay(AWAY, 5).stay(STREET, 8).stay(-STREET, 10).stay(STREET, 12).stay(-STREET, 30);
    driveUntil(30);
    shard.edit(
        Zone.of(OPERATOR, "dock", Town.box(-500, -100, 100, 100)).withEffectiveAt(minute(0)));

    assertThat(Jobs.apply(shard, Jobs.begin(shard, minute(0), minute(25))).named())
        .map(Unjudged::fromMillis)
        .containsExactly(minute(12));
    assertThat(van.visits()).containsExactly("8 to 10");
  }

  @Test
  void aStayThatANewerEditEndsMeanwhileStillGetsItsStart() throws IOException {
    stay(DOCK, 32).driveUntil(31);
    shard.edit(
        Zone.of(OPERATOR, "dock", Town.box(-100, -100, 1_000, 100)).withEffectiveAt(minute(5)));
    Recomputation job = Jobs.begin(shard, minute(0), minute(40));
    shard.edit(Zone.deletion(OPERATOR, "dock").withEffectiveAt(minute(20)));
    driveUntil(32);
    assertThat(van.visits()).containsExactly("10 to 30");

    Jobs.Preview preview = Jobs.preview(shard, job);
    assertThat(preview.unjudged()).isEmpty();
    assertThat(preview.differences())
        .map(difference -> Trial.times(difference.visit()))
        .containsExactly("dock 300000-1800000");
  }

  /// A run without the overtaken positions waits for them, and meets the revision as it waits.
  @Test
  void aStayIsRemovedThoughItsControlWouldStillHaveWaitedAtTheEdit() throws IOException {
    List<Position> passing = new ArrayList<>();
    for (int second = 0; second < 60; second++) {
      double east = second == 36 || second == 37 ? STREET : AWAY;
      passing.add(
          Position.of(
              OPERATOR,
              Story.DEVICE,
              second + 1L,
              minute(0) + SECOND * second,
              Town.lat(0),
              Town.lon(east)));
    }
    van.drive(passing.subList(0, 30));
    shard.deliver(
        passing.subList(30, 38).reversed().stream()
            .map(position -> new Delivery(position, minute(0) + 37_200))
            .toList());
    shard.edit(Van.DOCK.withEffectiveAt(minute(0) + 31_500));
    van.drive(passing.subList(38, 60));
    assertThat(shard.settle().visits()).hasSize(1);

    assertThat(van.recompute()).isEmpty();
    assertThat(shard.visits()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {AWAY, STREET})
  void aVanThatLeavesWhileItIsAppliedGetsWhatThePreviewListed(int next) throws IOException {
    stay(DOCK, 40).driveUntil(40);
    Recomputation job = correctTheDock();
    assertThat(Jobs.preview(shard, job).differences()).hasSize(2);

    Jobs.note(shard, job);
    try (Rejudging judged = Jobs.judged(shard, job, shard.nowMillis())) {
      stay(next, 42).driveUntil(42);
      assertThat(Jobs.publish(shard, judged)).isEmpty();
    }
    assertThat(van.visits()).containsExactly("10 to 20", "30 to 40");
  }

  @Test
  void theLastEnterThatBothAgreeOnWillDoWhileTheWrongStayGoesOn() throws IOException {
    stay(DOCK, 35).stay(STREET, 40).driveUntil(40);

    assertThat(Jobs.apply(shard, correctTheDock())).isEqualTo(Omissions.NONE);
    assertThat(van.visits()).containsExactly("10 to 20", "30 to now");
  }

  @Test
  void aSleeperThatWakesWhileItIsAppliedIsJudgedAgain() throws IOException {
    driveUntil(15);
    shard.passUntil(minute(200));
    shard.edit(Zone.of(OPERATOR, "gate", Van.DOCK.shape()).withEffectiveAt(minute(16)));
    shard.edit(Zone.deletion(OPERATOR, "gate").withEffectiveAt(minute(18)));
    shard.passUntil(minute(300));
    Recomputation job = Jobs.begin(shard, minute(0), minute(25));
    assertThat(Jobs.preview(shard, job).differences()).hasSize(1);

    Jobs.note(shard, job);
    try (Rejudging judged = Jobs.judged(shard, job, shard.nowMillis())) {
      van.drive(List.of(Story.copy(rows.get(15), 16, minute(301))));
      assertThat(Jobs.publish(shard, judged)).isEqualTo(Set.of(Story.DEVICE));
    }
    Jobs.apply(shard, job);
    assertThat(van.visits()).containsExactlyInAnyOrder("10 to now", "16 to 18");
  }

  @Test
  void applyingNamesWhatItLeavesAndNotWhatThePreviewLeft() throws IOException {
    driveUntil(30);
    Recomputation job = correctTheDock();
    List<Unjudged> goingOn = Jobs.preview(shard, job).unjudged();
    assertThat(goingOn).map(Unjudged::cause).containsExactly(Unjudged.Cause.STAY_GOES_ON);
    assertThat(Jobs.apply(shard, job)).isEqualTo(new Omissions(1, goingOn));

    stay(AWAY, 32).driveUntil(32);
    assertThat(Jobs.apply(shard, job)).isEqualTo(Omissions.NONE);
    assertThat(van.visits()).containsExactly("10 to 20");
  }

  @Test
  void theNoteOfWhatItLeftLosesAnErasedStretch() throws IOException {
    driveUntil(30);
    Recomputation job = correctTheDock();
    var whole = new Recomputed.Note(job, true, Jobs.apply(shard, job));
    shard.record.dossiers().recomputing(shard.history().lastStamp(), whole);

    shard.erase(Story.DEVICE, minute(1), minute(2));
    assertThat(shard.archive().recomputed().whole(job)).contains(whole);
    shard.erase(Story.DEVICE, minute(21), minute(22));
    assertThat(shard.archive().recomputed().whole(job))
        .contains(new Recomputed.Note(job, true, Omissions.NONE));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSecondCorrectionAfterRetentionBlamesNothingOnIt(boolean isImported) throws IOException {
    shard.zones.configure(new OperatorSettings(OPERATOR, !isImported));
    stay(AWAY, 70).stay(DOCK, 75).stay(200, 85).stay(STREET, 90).stay(AWAY, 100);
    for (int until : new int[] {40, 100}) {
      if (isImported) {
        shard.passUntil(minute(until));
        shard.importHistory(rows.subList(sent, until));
        sent = until;
      }
      driveUntil(until);
      shard.passUntil(minute(until) - 1);
    }
    shard.dropPositions(minute(65));
    assertThat(shard.keptFromMillis).isGreaterThan(minute(0));

    for (int eastMeters : new int[] {250, 100}) {
      shard.edit(
          Zone.of(OPERATOR, "dock", Town.box(-100, -100, eastMeters, 100))
              .withEffectiveAt(minute(0)));
      Recomputation job = Jobs.begin(shard, minute(65), minute(100));
      assertThat(Jobs.apply(shard, job)).isEqualTo(Omissions.NONE);
    }
    assertThat(van.visits()).endsWith("70 to 75");
  }

  /// The stay has a gap that retention drops, and one in the street.
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStayWhoseStartIsDroppedIsLengthenedIntoThePeriod(boolean isImported) throws IOException {
    shard.edit(Van.DOCK);
    stay(DOCK, 70).stay(STREET, 90).stay(AWAY, 100);
    List<Position> heard = Van.without(Van.without(rows, 74, 78), 34, 36);
    for (List<Position> part : List.of(heard.subList(30, 40), heard.subList(40, heard.size()))) {
      if (isImported) {
        shard.passUntil(part.getLast().timeMillis());
        shard.importHistory(part);
      } else {
        van.drive(part);
      }
      shard.history().cut();
    }
    Jobs.apply(shard, van.job());
    assertThat(van.visits()).containsExactly("30 to 70");
    shard.dropPositions(minute(60));
    assertThat(shard.keptFromMillis).isGreaterThan(minute(40));

    shard.edit(
        Zone.of(OPERATOR, "dock", Town.box(-100, -100, 500, 100)).withEffectiveAt(minute(0)));
    Recomputation job = Jobs.begin(shard, minute(80), minute(100));
    assertThat(Jobs.apply(shard, job)).isEqualTo(Omissions.NONE);
    assertThat(van.visits()).containsExactly("30 to 90");
    assertThat(shard.visits().getFirst().unobservedMillis()).isEqualTo(minute(8) - minute(0));
    assertThat(Jobs.preview(shard, Jobs.begin(shard, minute(80), minute(100))))
        .isEqualTo(Jobs.Preview.NOTHING);
  }

  private ApplyingTest stay(int eastMeters, int untilMinute) {
    for (int i = rows.size(); i < untilMinute; i++) {
      rows.add(
          Position.of(
              OPERATOR, Story.DEVICE, i + 1L, minute(i), Town.lat(0), Town.lon(eastMeters)));
    }
    return this;
  }

  private void driveUntil(int minute) throws IOException {
    van.drive(rows.subList(sent, minute));
    sent = minute;
  }

  private Recomputation correctTheDock() throws IOException {
    shard.edit(Van.DOCK.withEffectiveAt(minute(0)));
    return Jobs.begin(shard, minute(0), minute(25));
  }
}
