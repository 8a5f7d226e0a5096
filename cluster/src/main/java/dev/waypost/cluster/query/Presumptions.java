package dev.waypost.cluster.query;

import dev.waypost.cluster.limit.ReadTurns;
import dev.waypost.cluster.peer.Method;
import dev.waypost.model.DeviceKey;
import dev.waypost.store.LastPresumed;
import dev.waypost.store.Selection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// Asks the shards for their [LastPresumed], so that an export can say how far its replay must run.
public final class Presumptions {
  record Found(@Nullable LastPresumed last) {}

  private static final Method<Selection, Found> METHOD =
      new Method<>("last-presumed/1", Selection.class, Found.class);

  private final Scatter scatter;

  Presumptions(Scatter scatter, ReadTurns turns) {
    this.scatter = scatter;
    scatter.serve(
        METHOD,
        turns,
        Selection::operator,
        (shard, selection) ->
            new Found(
                LastPresumed.in(shard.history().alerts(), shard.history().slots(), selection)));
  }

  /// The selection's period is one of logging.
  public Optional<LastPresumed> last(Selection selection) {
    if (selection.fromMillis() >= selection.toMillis()) {
      return Optional.empty();
    }
    String device = selection.device();
    List<Found> answers =
        device == null
            ? scatter.all(METHOD, selection)
            : List.of(
                scatter
                    .at(DeviceKey.slot(selection.operator(), device), METHOD, selection)
                    .value());
    return answers.stream().map(Found::last).filter(Objects::nonNull).max(LastPresumed.ORDER);
  }
}
