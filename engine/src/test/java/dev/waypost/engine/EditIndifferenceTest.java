package dev.waypost.engine;

import static dev.waypost.engine.Trip.ELSEWHERE;
import static dev.waypost.engine.Trip.OPERATOR;
import static dev.waypost.engine.Trip.TRUCK;
import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.tick.Limits;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.model.Alert;
import dev.waypost.model.Position;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.junit.jupiter.api.Test;

/// What edits must not do to a seeded [Round] whose stops are near edges. For a long run, add
/// `-Dseeds=2000`.
class EditIndifferenceTest {
  @Test
  void savingAZoneAgainChangesNoVisitAndNoLinger() {
    IndifferenceTest.forEachRound(
        round ->
            compare(
                round, (trip, zone, number) -> trip.edit(SavedAgainTest.renamed(zone, number))));
  }

  @Test
  void norDoesAnEditThatIsCancelledBeforeItsDate() {
    IndifferenceTest.forEachRound(EditIndifferenceTest::compareWithCancelledEdits);
  }

  @Test
  void aBayThatIsPinnedForItsLingerIsStillTheNearest() {
    compareWithCancelledEdits(new Round(5_433));
  }

  private static void compareWithCancelledEdits(Round round) {
    compare(
        round,
        (trip, zone, number) -> {
          Zone deletion = Zone.deletion(OPERATOR, zone.id());
          Zone pending = number % 2 == 0 ? deletion : Trip.zone(zone.id(), ELSEWHERE);
          long date = trip.wallMillis + 1 + round.random.nextLong(Limits.MINUTE);
          trip.edit(pending.withEffectiveAt(date));
          SavedAgainTest.cancelPending(trip, zone);
        });
  }

  @Test
  void noPairGoesBackInTimeOrRevisionWhateverIsPresumed() {
    IndifferenceTest.forEachRound(
        round -> {
          Random random = round.random;
          List<Zone> zones = zones(round);
          Trip trip =
              play(
                  round,
                  zones,
                  random.nextLong(),
                  (each, number) -> {
                    if (random.nextInt(12) == 0) {
                      each.edit(redrawn(round, nearby(round, zones, number), each.wallMillis));
                    }
                    if (random.nextInt(40) == 0) {
                      each.engine.reclassify(OPERATOR, each.zones.catalog().version());
                    }
                  });
          trip.engine.retire(OPERATOR, TRUCK);
          List<Alert> alerts = trip.seconds(1).alerts();
          SimulationTest.checkPromises(alerts);
          Replica.byPair(alerts)
              .values()
              .forEach(
                  pair ->
                      assertThat(pair.stream().map(Alert::timeMillis))
                          .as("%s", pair.stream().map(Trip::line).toList())
                          .isSorted());
        });
  }

  private interface IdleEdit {
    void make(Trip trip, Zone zone, int number);
  }

  private static void compare(Round round, IdleEdit edit) {
    List<Zone> zones = zones(round);
    long links = round.random.nextLong();
    int rarity = 1 + round.random.nextInt(12);
    Trip edited =
        play(
            round,
            zones,
            links,
            (trip, number) -> {
              if (round.random.nextInt(rarity) == 0) {
                edit.make(trip, nearby(round, zones, number), number);
              }
            });
    List<String> found = outline(edited);
    List<String> wanted = outline(play(round, zones, links, (_, _) -> {}));
    assertThat(without(found, wanted)).as("instead of %s", without(wanted, found)).isEmpty();
    assertThat(without(wanted, found)).as("missing").isEmpty();
    assertThat(found).isNotEmpty().isEqualTo(wanted);
  }

  private static List<String> without(List<String> lines, List<String> others) {
    return lines.stream().filter(not(others::contains)).toList();
  }

  /// Each pair's alerts, without their revisions.
  private static List<String> outline(Trip trip) {
    return Replica.byPair(trip.alerts()).values().stream()
        .flatMap(List::stream)
        .map(a -> "%s %s %d at %d".formatted(a.type(), a.zone(), a.seq(), a.timeMillis()))
        .toList();
  }

  /// At each stop a corridor, a row of bays, and a dock that ends just before or beyond it.
  private static List<Zone> zones(Round round) {
    Random random = round.random;
    List<Zone> zones = new ArrayList<>();
    for (int stop = 1; stop <= Round.STOPS; stop++) {
      double middle = stop * Round.APART_METERS;
      double width = random.nextDouble(4, 11);
      double edge = middle + random.nextDouble(-12, 12);
      zones.add(
          Round.box("corridor-" + stop, middle + 120, middle + 130)
              .withRules(ZoneRules.DEFAULT.withCrossings(true)));
      zones.add(
          Round.box("dock-" + stop, random.nextBoolean() ? edge - 200 : edge, edge + 200)
              .withRules(rules(random)));
      zones.add(Round.box("apron-" + stop, edge - 200, edge).withRules(rules(random)));
      for (int bay = -1; bay <= 1; bay++) {
        double from = middle + (bay - 0.5) * width;
        zones.add(
            Round.box("bay-" + stop + "/" + bay, from, from + width).withRules(rules(random)));
      }
    }
    return zones;
  }

  private static ZoneRules rules(Random random) {
    return ZoneRules.DEFAULT
        .withLingerMillis(1_000L * random.nextInt(400))
        .withLingerWhenSilent(random.nextBoolean());
  }

  /// One of the zones at the stop that a position is nearest to.
  private static Zone nearby(Round round, List<Zone> zones, int number) {
    double degrees = round.samples.get(number).place().lon() - Trip.IN.lon();
    long stop = Math.round(degrees / (Trip.IN.east(Round.APART_METERS).lon() - Trip.IN.lon()));
    int each = zones.size() / Round.STOPS;
    return zones.get(each * Math.clamp(stop - 1, 0, Round.STOPS - 1) + round.random.nextInt(each));
  }

  private static Zone redrawn(Round round, Zone zone, long nowMillis) {
    Random random = round.random;
    double middle = Round.APART_METERS * Integer.parseInt(zone.id().split("[-/]", -1)[1]);
    double size = random.nextBoolean() ? 8 : 250;
    double from = middle + random.nextDouble(-1.5 * size, size / 2);
    Zone edit =
        switch (random.nextInt(4)) {
          case 0 -> Zone.deletion(OPERATOR, zone.id());
          case 1 -> zone;
          default -> Round.box(zone.id(), from, from + size).withRules(rules(random));
        };
    return random.nextInt(4) == 0
        ? edit.withEffectiveAt(nowMillis + random.nextInt(-200_000, 100_000))
        : edit;
  }

  /// The link is down now and then, and its backlog comes at once or after the live positions.
  /// `between` is called in each step, with the number of the position that ends it.
  private static Trip play(
      Round round, List<Zone> zones, long linkSeed, ObjIntConsumer<Trip> between) {
    Random link = new Random(linkSeed);
    Trip trip = new Trip();
    trip.edit(zones.toArray(Zone[]::new));
    List<Position> positions = round.positions();
    List<Position> backlog = new ArrayList<>();
    int upAt = 0;
    int backlogAt = 0;
    for (int i = 0; i < positions.size(); i++) {
      long stepMillis = positions.get(i).timeMillis() - trip.wallMillis;
      trip.pass(Duration.ofMillis(link.nextLong(Math.min(stepMillis, 200_000) + 1)));
      between.accept(trip, i);
      round.reach(trip, i);
      if (i > 10 && backlog.isEmpty() && link.nextInt(60) == 0) {
        upAt = i + link.nextInt(1, 60);
        backlogAt = upAt + (link.nextInt(3) == 0 ? link.nextInt(25) : 0);
      }
      if (i >= backlogAt) {
        trip.send(backlog);
        backlog.clear();
      }
      Consumer<Position> sender = i < upAt ? backlog::add : trip::send;
      sender.accept(positions.get(i));
    }
    return trip.send(backlog).pass(Duration.ofHours(2));
  }
}
