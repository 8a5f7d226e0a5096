package dev.waypost.engine;

import static java.util.stream.Collectors.groupingBy;

import dev.waypost.engine.Story.Arrival;
import dev.waypost.engine.tick.Tick;
import dev.waypost.geo.grid.IndexOptions;
import dev.waypost.model.Alert;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.LongStream;

/// `LateCensus FROM TO` lists every late visit of those seeds, and what the track in time has there.
/// `LateCensus SEED OPERATOR DEVICE` prints one device's arrivals and alerts, late and in time.
final class LateCensus {
  public static void main(String[] args) {
    long seed = Long.parseLong(args[0]);
    if (args.length == 2) {
      LongStream.range(seed, Long.parseLong(args[1])).parallel().forEach(LateCensus::count);
      return;
    }
    Story story = new Story(seed, Story.Trouble.LATENESS);
    story.arrivals.removeIf(
        a -> !a.position().operator().equals(args[1]) || !a.position().device().equals(args[2]));
    play(story, Arrival::second, true);
    System.out.println("IN TIME");
    play(story, LateCensus::inTime, true);
  }

  private static int inTime(Arrival arrival) {
    return Story.secondOf(arrival.position().timeMillis());
  }

  private static void count(long seed) {
    Story story = new Story(seed, Story.Trouble.LATENESS);
    var whole = play(story, LateCensus::inTime, false);
    play(story, Arrival::second, false)
        .forEach(
            (pair, alerts) -> {
              List<Alert> wanted = whole.getOrDefault(pair, List.of());
              boolean surplus = of(alerts, Alert.Type.ENTER).size() > of(wanted, Alert.Type.ENTER).size();
              for (Alert exit : of(alerts, Alert.Type.EXIT)) {
                if (exit.has(Alert.LATE)) {
                  boolean real =
                      of(wanted, Alert.Type.EXIT).stream().anyMatch(other -> overlap(exit, other))
                          || (!wanted.isEmpty()
                              && wanted.getLast().type() != Alert.Type.EXIT
                              && of(wanted, Alert.Type.ENTER).getLast().timeMillis() <= exit.timeMillis());
                  System.out.printf(
                      "%d %s %d..%d %s %s%n",
                      seed,
                      pair,
                      Story.secondOf(exit.enteredAtMillis()),
                      Story.secondOf(exit.timeMillis()),
                      real ? "real" : "false",
                      surplus ? "surplus" : "-");
                }
              }
            });
  }

  private static boolean overlap(Alert one, Alert other) {
    return one.enteredAtMillis() <= other.timeMillis() && other.enteredAtMillis() <= one.timeMillis();
  }

  private static List<Alert> of(List<Alert> alerts, Alert.Type type) {
    return alerts.stream().filter(alert -> alert.type() == type).toList();
  }

  private static Map<String, List<Alert>> play(
      Story story, Function<Arrival, Integer> when, boolean print) {
    Replica replica = new Replica(story, IndexOptions.DEFAULT);
    var bySecond = story.arrivals.stream().collect(groupingBy(when));
    int printed = 0;
    for (int second = 0; second < Story.SECONDS + 4_200; second++) {
      List<Arrival> arrivals = bySecond.getOrDefault(second, List.of());
      replica.apply(Tick.of(Story.millis(second), 1_000, replica.versionAt(second)), arrivals);
      if (print) {
        for (Arrival a : arrivals) {
          var p = a.position();
          System.out.printf(
              "%d seq %d t %d at %d %d acc %d speed %d wild %d%n",
              second, p.seq(), inTime(a), p.latE7(), p.lonE7(), p.accuracyDm(), p.speedDmps(), a.wildMillis());
        }
        var outcome = replica.engine.takeOutcome();
        outcome.mended().forEach(m -> System.out.println("   mended " + Story.secondOf(m.timeMillis())));
        outcome.late().forEach(m -> System.out.println("   review " + Story.secondOf(m.fromMillis())));
        List<Alert> log = replica.log.cursor().drain();
        for (Alert a : log.subList(printed, log.size())) {
          System.out.printf(
              "%d    %s %s seq %d decided %d t %d flags %d noise %d%n",
              second, a.type(), a.zone(), a.seq(), a.decidedSeq(), Story.secondOf(a.timeMillis()), a.flags(), a.noiseMeters());
        }
        printed = log.size();
      }
    }
    return Replica.byPair(replica.finish());
  }
}
