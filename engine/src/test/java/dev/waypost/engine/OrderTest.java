package dev.waypost.engine;

import static dev.waypost.engine.Trip.IN;
import static dev.waypost.engine.Trip.LINGER_300;
import static dev.waypost.engine.Trip.OUT;
import static dev.waypost.engine.Trip.at;
import static dev.waypost.engine.Trip.join;
import static dev.waypost.engine.Trip.timeOf;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.Trip.Place;
import dev.waypost.engine.query.DeviceStatus;
import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Delay;
import dev.waypost.engine.tick.Tick;
import dev.waypost.model.Alert;
import dev.waypost.model.Position;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/// Gaps and their waits.
class OrderTest {
  private final Trip trip = Trip.nearA(LINGER_300).strict();

  @Test
  void aWaitStartsWhenTheClockOfSendersThatAreBehindReachesIt() {
    Trip behind = Trip.nearA().strict().stay(OUT, 6);
    behind.record(OUT, 1);
    behind.delays = Map.of(Trip.OPERATOR, new Delay(0, 9_000, 4_000));
    behind.stay(IN, 1).seconds(6).expect().seconds(1).expect("enter A 8");
  }

  @Test
  void aSmallGapWaitsThreeSeconds() {
    trip.stay(OUT, 6).record(OUT, 3);
    trip.stay(IN, 1).pass(ofMillis(2_999)).expect();
    assertThat(trip.waits()).containsExactly("small_gap");
    assertThat(trip.engine.millisUntilDue()).isEqualTo(1);
    trip.pass(ofMillis(1)).expect("enter A 10");
    assertThat(trip.engine.queries().waiting(Trip.OPERATOR)).isZero();
  }

  @Test
  void aGapOfManyPositionsIsSmallIfItSpansUnderTwentySeconds() {
    trip.stepMillis = 1_000;
    trip.stay(OUT, 6).record(OUT, 15);
    trip.stay(IN, 1).seconds(3).expect("enter A 22");
  }

  @Test
  void aFilledGapEndsAtOnce() {
    List<Position> delayed = trip.stay(OUT, 6).record(IN, 1);
    trip.stay(IN, 1).seconds(1).send(delayed).expect("enter A 7");
    assertThat(trip.count(Counter.GAPS_GIVEN_UP)).isZero();
  }

  @Test
  void aDeviceFirstHeardAboveOneWaitsForEarlierPositions() {
    trip.seq = 500;
    List<Position> earlier = trip.record(IN, 1);
    trip.stay(IN, 1).seconds(2).expect();
    assertThat(trip.waits()).containsExactly("first_heard");
    trip.send(earlier).seconds(3).expect("enter A 500 first_seen");
  }

  @Test
  void aDeviceFirstHeardAtOneDoesNotWait() {
    trip.stay(IN, 1).expect("enter A 1 first_seen");
  }

  @Test
  void anOutageWaitsAMinuteWhateverLivePositionsCome() {
    trip.stay(OUT, 6).record(OUT, 10);
    trip.stay(IN, 12).expect();
    assertThat(trip.waits()).containsExactly("outage");
    assertThat(trip.status().held()).isEqualTo(12);
    trip.seconds(5).expect("enter A 17");
  }

  @Test
  void aBacklogGivesTheSameAlertsInAnyOrder() {
    List<Alert> inOrder = Trip.nearA(LINGER_300).stay(OUT, 6).stay(IN, 6).stay(OUT, 6).alerts();
    assertThat(inOrder.stream().map(Trip::line)).containsExactly("enter A 7", "exit A 13");
    for (int seconds : new int[] {0, 4, 59}) {
      Trip newestFirst = Trip.nearA(LINGER_300).stay(OUT, 6);
      List<Position> backlog = join(newestFirst.record(IN, 6), newestFirst.record(OUT, 6));
      assertThat(newestFirst.trickle(backlog.reversed(), seconds).alerts()).isEqualTo(inOrder);

      Trip liveFirst = Trip.nearA(LINGER_300).stay(OUT, 6);
      backlog = join(liveFirst.record(IN, 6), liveFirst.record(OUT, 5));
      assertThat(liveFirst.stay(OUT, 1).trickle(backlog, seconds).alerts()).isEqualTo(inOrder);
    }
  }

  @Test
  void aPositionThatAnUploadPassesOverIsASmallGapEvenInAStorm() {
    for (String order : List.of("oldest first", "live first", "newest first")) {
      Trip own = Trip.nearA().strict().stay(OUT, 6);
      List<Position> before = own.record(OUT, 20);
      own.record(OUT, 3);
      List<Position> backlog = join(before, own.record(IN, 20));
      own.seconds(44 * 5).stay(IN, order.equals("oldest first") ? 0 : 1).storm(5);
      own.send(order.equals("newest first") ? backlog.reversed() : backlog, true).storm(2).expect();
      assertThat(own.waits()).as(order).containsExactly("small_gap");
      own.storm(1).expect("enter A 30");
    }
  }

  @Test
  void oneThatIsMissingBetweenTwoUploadsMayBeInOneThatWeRefuse() {
    List<Position> before = trip.stay(OUT, 6).record(OUT, 20);
    trip.record(OUT, 1);
    List<Position> after = trip.record(IN, 20);
    trip.stay(IN, 1).send(before, true).storm(1).send(after, true).storm(100).seconds(59).expect();
    trip.seconds(1).expect("enter A 28");
  }

  @Test
  void fourThatABacklogLacksAreAnOutageStill() {
    List<Position> before = trip.stay(OUT, 6).record(OUT, 20);
    trip.record(OUT, 4);
    List<Position> backlog = join(before, trip.record(IN, 20));
    trip.stay(IN, 1).send(backlog, true).seconds(59).expect().seconds(1).expect("enter A 31");
  }

  @Test
  void aBacklogThatKeepsComingIsAwaitedForFifteenMinutesAtMost() {
    List<Position> backlog = trip.stay(OUT, 6).record(OUT, 100).reversed();
    trip.stay(IN, 1).trickle(backlog.subList(0, 17), 50).seconds(49).expect();
    trip.seconds(1).expect("enter A 107");
  }

  @Test
  void aRepeatDoesNotExtendTheWait() {
    List<Position> backlog = trip.stay(OUT, 6).record(OUT, 100);
    trip.stay(IN, 1).send(backlog.get(50)).seconds(50).send(backlog.get(50));
    trip.seconds(10).expect("enter A 107");
    assertThat(trip.count(Counter.DUPLICATES)).isEqualTo(1);
  }

  @Test
  void aFloorEndsTheWait() {
    List<Position> backlog = trip.stay(OUT, 6).record(OUT, 100);
    trip.stay(IN, 1).send(trip.record(IN, 1).getFirst().withFloor(106)).expect();
    trip.send(backlog.getLast()).expect("enter A 107");
  }

  @Test
  void aFloorSparesANewDeviceItsWait() {
    trip.send(at(IN, 500, trip.timeMillis).withFloor(500)).expect("enter A 500 first_seen");
  }

  @Test
  void waitsStandStillWhileTheDelayIsOurs() {
    List<Position> delayed = trip.stay(OUT, 6).record(IN, 1);
    trip.stay(IN, 1).pass(ofMinutes(20), Set.of(Trip.OPERATOR), Set.of()).seconds(2).expect();
    trip.send(delayed).expect("enter A 7");
  }

  @Test
  void whileOnlyBacklogIsRefusedOnlyWaitsForBacklogStandStill() {
    Set<String> everyone = Set.of(Tick.EVERYONE);
    trip.stay(OUT, 6).record(OUT, 1);
    trip.stay(IN, 1).pass(ofSeconds(3), Set.of(), everyone).expect("enter A 8");

    List<Position> backlog = trip.record(OUT, 100);
    trip.stay(OUT, 1).pass(ofMinutes(20), Set.of(), everyone).seconds(59);
    trip.send(backlog.getFirst()).expect("enter A 8", "exit A 9");

    trip.send(backlog).record(OUT, 1);
    List<Position> old = trip.record(IN, 1);
    trip.send(old)
        .pass(ofMinutes(1), Set.of(), everyone)
        .seconds(2)
        .expect("enter A 8", "exit A 9");
    trip.seconds(1).expect("enter A 8", "exit A 9", "enter A 111");
  }

  @Test
  void anotherOperatorsDelayHoldsNothingUp() {
    trip.stay(OUT, 6).record(IN, 1);
    trip.stay(IN, 1).pass(ofMinutes(1), Set.of("other"), Set.of()).expect("enter A 8");
  }

  @Test
  void aLatePositionIsCountedAndChangesNothing() {
    List<Position> late = trip.stay(IN, 6).record(OUT, 1);
    trip.stay(IN, 3).send(late).send(late).stay(IN, 3).expect("enter A 1 first_seen");
    assertThat(trip.count(Counter.LATE)).isEqualTo(1);
    assertThat(trip.count(Counter.DUPLICATES)).isEqualTo(1);
    assertThat(trip.status().late()).isEqualTo(1);
  }

  @Test
  void theFirstOfTwoCopiesIsJudged() {
    trip.stay(OUT, 6);
    trip.send(List.of(at(OUT, 8, timeOf(8)), at(IN, 8, timeOf(8)), at(OUT, 7, timeOf(7))));
    trip.send(at(IN, 7, timeOf(7))).seconds(60).expect();
  }

  @Test
  void sendingAgainIsHarmless() {
    List<Position> first = trip.record(IN, 70);
    trip.live(first).send(first.subList(50, 70)).stay(IN, 70).stay(OUT, 6).send(first);
    trip.expect("enter A 1 first_seen", "linger A 61", "exit A 141");
    assertThat(trip.count(Counter.DUPLICATES)).isEqualTo(90);
  }

  @Test
  void unusablePositionsFillTheirPlaceAndChangeNothing() {
    Trip filtered = Trip.nearA();
    filtered.stay(IN, 6).stay(new Place(0, 0), 4).stay(IN, 6).stay(new Place(0, 50.001), 2);
    filtered.live(filtered.record(OUT, 6).stream().map(p -> p.withAccuracy(2_000)).toList());
    filtered.stay(IN, 6).expect("enter A 1 first_seen");
    assertThat(filtered.count(Counter.UNUSABLE)).isEqualTo(12);
    assertThat(filtered.count(Counter.WAITED)).isZero();
  }

  @Test
  void anExitSaysHowMuchOfTheStayWasUnobserved() {
    trip.stay(IN, 6).record(IN, 19);
    trip.stay(IN, 20).stay(OUT, 1);
    Alert exit = trip.alerts().getLast();
    assertThat(exit.dwellMillis()).isEqualTo(225_000);
    assertThat(exit.unobservedMillis()).isEqualTo(100_000);
    assertThat(exit.enteredAtMillis()).isEqualTo(timeOf(1));
    assertThat(exit.lastInsideAtMillis()).isEqualTo(timeOf(45));
  }

  @Test
  void withNoSeqTimeIsTheOrderAndGapsAreCountedInUsualIntervals() {
    trip.live(bare(trip.record(OUT, 6))).seconds(3);
    List<Position> backlog = bare(join(trip.record(IN, 6), trip.record(OUT, 6)));
    trip.send(backlog.get(11)).seconds(2).send(backlog.get(10));
    trip.trickle(backlog.subList(0, 10).reversed(), 30)
        .expect("enter A " + timeOf(7), "exit A " + timeOf(13));

    trip.record(OUT, 1);
    trip.send(bare(trip.record(IN, 1)));
    assertThat(trip.waits()).containsExactly("small_gap");
  }

  @Test
  void withNoSeqAnIrregularTripWaitsOnlyBriefly() {
    trip.send(Trip.withoutSeq(at(OUT, 0, 1_000_000))).send(Trip.withoutSeq(at(IN, 0, 1_060_000)));
    trip.send(Trip.withoutSeq(at(OUT, 0, 9_000_000))).seconds(3);
    trip.expect("enter A 1060000", "exit A 9000000");
  }

  @Test
  void withNoSeqADeviceThatSlowsDownStopsWaiting() {
    trip.live(bare(trip.record(OUT, 10)));
    trip.stepMillis = ofHours(1).toMillis();
    trip.live(bare(trip.record(OUT, 4)));
    assertThat(trip.waits()).isEmpty();
  }

  @Test
  void withNoTimeTheArrivalIsTheTime() {
    trip.send(at(IN, 1, Position.ABSENT)).seconds(300).send(at(IN, 2, Position.ABSENT));
    trip.expect("enter A 1 first_seen", "linger A 2");
    assertThat(trip.alerts().getLast().timeMillis()).isEqualTo(trip.wallMillis);
  }

  /// Of each journey, up to some position after which nothing more comes.
  @Test
  void eachWaitEndsWhenTheDeviceSaidThatItWould() {
    Set<String> reasons = new HashSet<>();
    for (long seed : Story.seeds(400).toArray()) {
      Journey journey = new Journey(seed, Journey.Route.STRAIGHT);
      Trip own = Trip.nearA().strict();
      int count = seed % 10 == 0 ? 1 : journey.from + (int) (seed % 23);
      for (Journey.Sent each : journey.sent.subList(0, Math.min(count, journey.sent.size()))) {
        own.pass(ofMillis(each.arrivalMillis() - own.wallMillis)).send(each.position());
      }
      for (DeviceStatus.Wait wait : own.seconds(1).status().waits().stream().limit(1).toList()) {
        if (wait.endsInMillis() != null) {
          reasons.add(wait.reason());
          assertThat(own.pass(ofMillis(wait.endsInMillis() - 1)).status().waits())
              .as("seed %d", seed)
              .anyMatch(
                  later -> isSame(wait, later) && Long.valueOf(1).equals(later.endsInMillis()));
          assertThat(own.pass(ofMillis(1)).status().waits())
              .as("seed %d", seed)
              .noneMatch(later -> isSame(wait, later));
        }
      }
    }
    assertThat(reasons).contains("first_heard", "small_gap", "outage", "late_backlog");
  }

  /// The number of open gaps may fall meanwhile.
  private static boolean isSame(DeviceStatus.Wait one, DeviceStatus.Wait other) {
    return one.detail()
        .replaceFirst("gaps open.*", "")
        .equals(other.detail().replaceFirst("gaps open.*", ""));
  }

  /// Every tenth position is a straggler, from just before the last.
  @Test
  void aStragglerTakesNoLaterPositionsOfACounterThatSkipsByChanceIntoThePast() {
    Random random = new Random(1);
    int rounds = 90;
    long[][] seqs = new long[rounds][50_000];
    for (int round = 0; round < rounds; round++) {
      for (int i = 0; i < seqs[round].length; i++) {
        seqs[round][i] =
            (round == 0 ? 0 : seqs[round - 1][i]) + (round % 10 == 5 ? 0 : 5 + random.nextInt(50));
      }
    }
    for (int device : new int[] {133, 17_936}) {
      Trip own = Trip.nearA().strict();
      long start = own.wallMillis - 3_600_000;
      for (int round = 0; round < rounds; round++) {
        int back = round % 10 == 5 ? 1 : 0;
        Trip.Place place = round == rounds - 1 ? IN : OUT;
        own.send(
                Trip.at(
                    place, seqs[round][device] - back, start + round * 30_000L - back * 31_000L))
            .seconds(1);
      }
      own.seconds(600).expect("enter A " + seqs[rounds - 1][device]);
    }
  }

  /// While senders are behind, positions that came seconds apart may count as having come together.
  @Test
  void ourOwnDelaysChainNoFirstPositionsWithNoSeqOutOfOrder() {
    for (long seed : Story.seeds(200).toArray()) {
      Random random = new Random(seed);
      Trip own = Trip.nearA().strict();
      own.stepMillis = 500;
      List<String> expected = new ArrayList<>();
      for (int i = 0; i < 10; i++) {
        Position position = Trip.withoutSeq(own.record(i % 2 == 0 ? IN : OUT, 1).getFirst());
        long leadMillis = random.nextInt(3) == 0 ? random.nextInt(3_000) : 0;
        own.pass(ofMillis(random.nextInt(450, 550)));
        own.delays = Map.of(Trip.OPERATOR, new Delay(0, leadMillis, leadMillis));
        own.send(position).delays = Map.of();
        expected.add(position.timeMillis() + " in epoch 0");
      }
      assertThat(own.seconds(100).alerts())
          .as("seed %d", seed)
          .extracting(alert -> alert.timeMillis() + " in epoch " + alert.epoch())
          .isEqualTo(expected);
    }
  }

  private static List<Position> bare(List<Position> positions) {
    return positions.stream().map(Trip::withoutSeq).toList();
  }
}
