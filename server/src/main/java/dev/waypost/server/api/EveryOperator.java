package dev.waypost.server.api;

import dev.waypost.cluster.query.Page;
import dev.waypost.cluster.query.Stay;
import dev.waypost.cluster.query.Tokens;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// Pages through one operator's stays after another's.
///
/// @param operators in order
record EveryOperator(List<String> operators, Function<String, Pager.Query<List<Stay>>> queryOf)
    implements Pager.Query<List<Stay>> {
  /// A page ends after so many steps, so that it comes in time although most have nothing.
  private static final int MOST_STEPS = 200;

  /// @param cursor of that operator's own query, or empty at its start
  private record Place(String operator, String cursor) {}

  @Override
  public Page<List<Stay>> page(@Nullable String cursor, int limit) {
    Place from =
        cursor == null
            ? new Place("", "")
            : Tokens.OPERATORS.read(cursor, in -> new Place(in.text(), in.text()));
    List<Stay> stays = new ArrayList<>();
    int steps = 0;
    for (String operator : operators) {
      int order = operator.compareTo(from.operator);
      for (String next = order > 0 ? "" : order == 0 ? from.cursor : null; next != null; steps++) {
        String rest = next;
        if (stays.size() >= limit || steps >= MOST_STEPS) {
          return new Page<>(stays, Tokens.OPERATORS.write(out -> out.text(operator).text(rest)));
        }
        Page<List<Stay>> step =
            queryOf.apply(operator).page(rest.isEmpty() ? null : rest, limit - stays.size());
        stays.addAll(step.items());
        next = step.cursor();
      }
    }
    return new Page<>(stays, null);
  }
}
