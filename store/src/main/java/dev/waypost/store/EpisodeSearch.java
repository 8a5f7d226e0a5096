package dev.waypost.store;

import dev.waypost.model.AlertCursor;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// Finds whose an episode is by its enter, exit or correction, from the newest alerts back through
/// the segments that are indexed and on disk. For one use.
final class EpisodeSearch {
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private final Selection selection;
  private @Nullable String device;

  EpisodeSearch(String operator, String episode) {
    selection = Selection.of(operator).withEpisode(episode);
  }

  /// Empty if it has not been found, which proves nothing.
  Optional<String> in(AlertLog log) throws IOException {
    long endNanos = System.nanoTime() + PATIENCE.toNanos();
    log.forEachPartBackwards(
        records ->
            records.isIndexed()
                && System.nanoTime() - endNanos < 0
                && records.forEach(
                    records.list(selection.operator(), selection), AlertPlace.START, this::look));
    return Optional.ofNullable(device);
  }

  private boolean look(AlertRecords.Stored record) {
    AlertCursor group = AlertCursor.over(record.bytes());
    group.next();
    if (group.isAttachment()
        ? selection.picks(Correction.at(group).visit())
        : group.alerts().stream().anyMatch(each -> each.episode().equals(selection.episode()))) {
      device = group.device();
    }
    return device == null;
  }
}
