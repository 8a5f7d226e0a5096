package dev.waypost.engine;

import static dev.waypost.engine.Trip.IN;
import static dev.waypost.engine.Trip.OUT;
import static dev.waypost.engine.Trip.join;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.Alert;
import dev.waypost.model.Position;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Messages with no fix, in and around outages.
class NoFixTest {
  private static final Trip.Place NOWHERE = new Trip.Place(0, 0);
  private static final long GPS_EPOCH_MILLIS = 315_964_800_000L;

  private final Trip trip = Trip.nearA().strict();

  private List<Position> uncounted(Trip.Place place, int count) {
    return trip.record(place, count).stream().map(Trip::withoutSeq).toList();
  }

  /// Has a tracker with no `seq` show that its outages are worth waiting for.
  private void uploadABacklog() {
    trip.live(uncounted(OUT, 10));
    List<Position> backlog = uncounted(OUT, 20);
    trip.live(uncounted(OUT, 1)).send(backlog).live(uncounted(OUT, 10));
  }

  private void coldStart(int messages) {
    trip.seq = 501;
    trip.stay(OUT, 10).seq = 1;
    for (Position p : trip.record(NOWHERE, messages)) {
      trip.seconds(5).send(Trip.with(p, p.seq(), GPS_EPOCH_MILLIS + p.seq() * 5_000));
    }
  }

  @Test
  void withNoSeqAStretchOfThemIsNoOutage() {
    uploadABacklog();
    trip.live(uncounted(NOWHERE, 20)).live(uncounted(IN, 1)).seconds(3);
    assertThat(trip.alerts()).extracting(Alert::type).containsExactly(Alert.Type.ENTER);
  }

  @Test
  void anOutageBeforeThemIsStillAwaited() {
    uploadABacklog();
    List<Position> backlog = join(uncounted(IN, 10), uncounted(OUT, 10));
    trip.live(uncounted(NOWHERE, 3)).live(uncounted(OUT, 3)).send(backlog).seconds(100);
    assertThat(trip.alerts()).hasSize(2).noneMatch(alert -> alert.has(Alert.LATE));
  }

  @Test
  void theyFillTheirPlacesInABacklog() {
    uploadABacklog();
    List<Position> backlog = join(uncounted(OUT, 5), uncounted(NOWHERE, 10), uncounted(OUT, 5));
    trip.live(uncounted(IN, 1)).send(backlog).seconds(3);
    assertThat(trip.alerts()).extracting(Alert::type).containsExactly(Alert.Type.ENTER);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 8, 30})
  void anOutageAfterAColdStartGivesItsLateVisit(int messages) {
    coldStart(messages);
    List<Position> backlog = join(trip.record(OUT, 10), trip.record(IN, 10), trip.record(OUT, 10));
    trip.stay(OUT, 20).send(backlog).stay(OUT, 20);
    assertThat(trip.alerts())
        .extracting(Alert::seq)
        .containsExactly(messages + 11L, messages + 21L);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 8, 30})
  void aColdStartIsNoOutage(int messages) {
    coldStart(messages);
    trip.stay(IN, 3).seconds(3);
    assertThat(trip.alerts()).extracting(Alert::seq).containsExactly(messages + 1L);
  }

  @ParameterizedTest
  @ValueSource(longs = {GPS_EPOCH_MILLIS, 3_471_552_000_000L})
  void aColdStartWithinALateBacklogHidesNoVisit(long dateMillis) {
    trip.seq = 501;
    trip.stay(OUT, 10).seq = 1;
    List<Position> blind =
        trip.record(NOWHERE, 6).stream()
            .map(p -> Trip.with(p, p.seq(), dateMillis + p.seq() * 5_000))
            .toList();
    List<Position> backlog =
        join(blind, trip.record(OUT, 10), trip.record(IN, 10), trip.record(OUT, 10));
    trip.stay(OUT, 20).send(backlog).stay(OUT, 20);
    trip.expect("enter A 1:17 late", "exit A 1:27 late");
  }

  @Test
  void norIsOneWhoseTimesRunALittleAhead() {
    uploadABacklog();
    for (Position p : uncounted(NOWHERE, 20)) {
      trip.seconds(5).send(Trip.with(p, Position.ABSENT, p.timeMillis() + 10_000));
    }
    trip.live(uncounted(IN, 1)).seconds(3);
    assertThat(trip.alerts()).extracting(Alert::type).containsExactly(Alert.Type.ENTER);
  }

  @Test
  void anOutageBeforeWrongDatesIsStillAwaited() {
    uploadABacklog();
    List<Position> backlog = join(uncounted(IN, 10), uncounted(OUT, 10));
    trip.seconds(100);
    for (Position p : uncounted(NOWHERE, 3)) {
      trip.seconds(5).send(Trip.with(p, Position.ABSENT, GPS_EPOCH_MILLIS));
    }
    trip.live(uncounted(OUT, 3)).send(backlog).seconds(100);
    assertThat(trip.alerts()).hasSize(2).noneMatch(alert -> alert.has(Alert.LATE));
  }

  @Test
  void aRetryOfMessagesWithWrongDatesIsNoColdStart() {
    Trip own = Trip.nearA().stay(OUT, 20);
    List<Position> undated =
        own.record(OUT, 6).stream()
            .map(p -> Trip.with(p, p.seq(), GPS_EPOCH_MILLIS + p.seq() * 5_000).withAccuracy(2_000))
            .toList();
    List<Position> batch = join(undated, own.record(IN, 6), own.record(OUT, 6));
    own.seconds(90).send(batch).seconds(1).send(batch).stay(OUT, 6).seconds(100);
    own.expect("enter A 27", "exit A 33");
  }

  @Test
  void withNoSeqAStretchWithWrongDatesIsNoOutage() {
    uploadABacklog();
    for (Position p : uncounted(NOWHERE, 20)) {
      trip.seconds(5).send(Trip.with(p, Position.ABSENT, GPS_EPOCH_MILLIS));
    }
    trip.live(uncounted(IN, 1)).seconds(3);
    assertThat(trip.alerts()).extracting(Alert::type).containsExactly(Alert.Type.ENTER);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theFirstFixAfterAnOutageEndsAVisitInItsLateBacklog(boolean backlogFirst) {
    trip.stay(OUT, 10);
    List<Position> backlog = join(trip.record(OUT, 10), trip.record(IN, 10));
    trip.stay(NOWHERE, 20).send(backlogFirst ? backlog : List.of()).stay(NOWHERE, 20);
    trip.stay(OUT, 1).send(backlog).seconds(100).expect("enter A 21 late", "exit A 71 late");
  }

  @Test
  void aLateBacklogThatIsResentBeforeTheNextFixChangesNothing() {
    trip.stay(OUT, 12);
    List<Position> backlog = join(trip.record(OUT, 10), trip.record(IN, 10), trip.record(OUT, 10));
    trip.seconds(155).send(Trip.at(NOWHERE, 43, GPS_EPOCH_MILLIS)).seconds(100);
    trip.send(backlog).seconds(100).send(backlog).seconds(100);
    trip.expect("enter A 23 late", "exit A 33 late");
  }
}
