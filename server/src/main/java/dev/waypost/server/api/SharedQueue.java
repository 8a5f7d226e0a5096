package dev.waypost.server.api;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;

import dev.waypost.cluster.query.Page;
import dev.waypost.cluster.query.Stay;
import dev.waypost.cluster.query.Tokens;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/// The devices of several operators that are in one site, in the order in which they entered.
record SharedQueue(List<String> operators, Function<String, Pager.Query<List<Stay>>> occupantsOf)
    implements Pager.Query<List<Stay>> {
  private record Turn(long enteredAtMillis, String operator, String device) {
    static final Comparator<Turn> ORDER =
        comparingLong(Turn::enteredAtMillis)
            .thenComparing(Turn::operator)
            .thenComparing(Turn::device);

    static Turn of(Stay stay) {
      return new Turn(stay.first().enteredAtMillis(), stay.operator(), stay.first().device());
    }
  }

  static final Comparator<Stay> ARRIVAL = comparing(Turn::of, Turn.ORDER);

  private static final int OPERATORS_AT_ONCE = 8;
  private static final int STEP_STAYS = 5_000;

  @Override
  public Page<List<Stay>> page(@Nullable String cursor, int limit) {
    Turn after =
        cursor == null
            ? new Turn(Long.MIN_VALUE, "", "")
            : Tokens.QUEUE.read(cursor, in -> new Turn(in.i64(), in.text(), in.text()));
    var first = new TreeMap<Turn, Stay>(Turn.ORDER);
    operators.stream()
        .gather(
            Gatherers.mapConcurrent(
                OPERATORS_AT_ONCE, operator -> firstOf(operator, after, limit + 1)))
        .forEach(some -> some.forEach(stay -> keep(stay, first, limit + 1)));
    if (first.size() <= limit) {
      return new Page<>(List.copyOf(first.values()), null);
    }
    first.pollLastEntry();
    Turn last = first.lastKey();
    return new Page<>(
        List.copyOf(first.values()),
        Tokens.QUEUE.write(
            out -> out.i64(last.enteredAtMillis).text(last.operator).text(last.device)));
  }

  private List<Stay> firstOf(String operator, Turn after, int most) {
    var first = new TreeMap<Turn, Stay>(Turn.ORDER);
    String cursor = null;
    do {
      Page<List<Stay>> step = occupantsOf.apply(operator).page(cursor, STEP_STAYS);
      step.items().stream()
          .filter(stay -> Turn.ORDER.compare(Turn.of(stay), after) > 0)
          .forEach(stay -> keep(stay, first, most));
      cursor = step.cursor();
    } while (cursor != null);
    return List.copyOf(first.values());
  }

  private static void keep(Stay stay, TreeMap<Turn, Stay> first, int most) {
    first.put(Turn.of(stay), stay);
    if (first.size() > most) {
      first.pollLastEntry();
    }
  }
}
