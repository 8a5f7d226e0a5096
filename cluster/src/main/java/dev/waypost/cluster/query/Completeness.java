package dev.waypost.cluster.query;

import dev.waypost.cluster.peer.Method;
import dev.waypost.cluster.upkeep.DroppedPeriods;
import dev.waypost.model.DeviceKey;
import dev.waypost.store.SegmentId.Kind;
import dev.waypost.store.Selection;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/// Asks the shards from when on retention has left a selection's history whole.
public final class Completeness {
  record Question(Kind kind, @Nullable String operator) {}

  private static final Method<Question, Long> METHOD =
      new Method<>("complete-from/1", Question.class, Long.class);

  private final Scatter scatter;

  Completeness(Scatter scatter) {
    this.scatter = scatter;
    scatter.serve(
        METHOD,
        (shard, question) ->
            new DroppedPeriods(shard.history(), shard.notes())
                .completeFromMillis(question.kind(), question.operator()));
  }

  /// Empty if nothing has been dropped. It vouches for all that was read before the call.
  public OptionalLong fromMillis(Kind kind, Selection selection) {
    String operator = selection.operator();
    var question = new Question(kind, operator.equals(Selection.ALL_OPERATORS) ? null : operator);
    List<Long> answers =
        selection.device() == null || question.operator() == null
            ? scatter.all(METHOD, question)
            : List.of(
                scatter.at(DeviceKey.slot(operator, selection.device()), METHOD, question).value());
    return answers.stream()
        .mapToLong(Long::longValue)
        .filter(millis -> millis != DroppedPeriods.ALWAYS)
        .max();
  }
}
