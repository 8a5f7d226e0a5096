package dev.waypost.engine;

import static java.util.stream.Collectors.groupingBy;

import dev.waypost.engine.Story.Arrival;
import dev.waypost.engine.tick.Tick;
import dev.waypost.geo.grid.IndexOptions;
import dev.waypost.geo.zone.Zone;
import dev.waypost.model.Alert;
import dev.waypost.model.Position;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.LongStream;

/// `SplitCensus FROM TO` prints each pair that has a late visit, as it is logged and in time.
public final class SplitCensus {
  public record Row(Position position, int second, int inTime) {}

  public record Save(Zone zone, int second) {}

  public static List<Row> rows(long seed) {
    return new Story(seed, Story.Trouble.LATENESS)
        .arrivals.stream().map(a -> new Row(Boolean.getBoolean("sound") ? a.position() : a.sent(), a.second(), inTime(a))).toList();
  }

  public static List<Save> saves(long seed) {
    return new Story(seed, Story.Trouble.LATENESS)
        .edits.stream().map(e -> new Save(e.zone(), e.second())).toList();
  }

  public static void main(String[] args) {
    LongStream.range(Long.parseLong(args[0]), Long.parseLong(args[1]))
        .parallel()
        .forEach(SplitCensus::count);
  }

  private static int inTime(Arrival arrival) {
    return Story.secondOf(arrival.position().timeMillis());
  }

  private static void count(long seed) {
    Story story = new Story(seed, Story.Trouble.LATENESS);
    var whole = play(story, SplitCensus::inTime);
    play(story, Arrival::second)
        .forEach(
            (pair, alerts) -> {
              List<Alert> wanted = whole.getOrDefault(pair, List.of());
              long late = alerts.stream().filter(a -> a.has(Alert.LATE) && a.type() == Alert.Type.EXIT).count();
              boolean surplus = enters(alerts) > enters(wanted);
              if (late > 0 || surplus) {
                System.out.printf(
                    "%d %s late=%d %s |%s |%s%n",
                    seed, pair, late, surplus ? "SURPLUS" : "-", text(alerts), text(wanted));
              }
            });
  }

  private static long enters(List<Alert> alerts) {
    return alerts.stream().filter(a -> a.type() == Alert.Type.ENTER).count();
  }

  private static String text(List<Alert> alerts) {
    StringBuilder out = new StringBuilder();
    for (Alert a : alerts) {
      if (a.type() != Alert.Type.LINGER) {
        out.append(a.type() == Alert.Type.ENTER ? " [" : "..").append(Story.secondOf(a.timeMillis()));
        out.append(a.has(Alert.LATE) ? "L" : "").append(a.has(Alert.PRESUMED) ? "p" : "");
        out.append(a.has(Alert.ZONE_EDIT) ? "e" : "").append(a.has(Alert.CROSSED) ? "x" : "");
        out.append(a.type() == Alert.Type.EXIT ? "]" : "");
      }
    }
    return out.toString();
  }

  private static Map<String, List<Alert>> play(Story story, Function<Arrival, Integer> when) {
    Replica replica = new Replica(story, IndexOptions.DEFAULT);
    var bySecond = story.arrivals.stream().collect(groupingBy(when));
    for (int second = 0; second < Story.SECONDS + 4_200; second++) {
      replica.apply(
          Tick.of(Story.millis(second), 1_000, replica.versionAt(second)),
          bySecond.getOrDefault(second, List.of()));
    }
    return Replica.byPair(replica.finish());
  }
}
