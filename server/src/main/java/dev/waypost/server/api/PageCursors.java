package dev.waypost.server.api;

import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.feed.Restores;
import dev.waypost.cluster.query.Page;
import dev.waypost.server.problem.Problem;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// Keeps one list from being made of pages from both sides of a restore, since the earlier ones may
/// hold what is gone. A restored cluster's cursors end with its [branch][Restores#branch].
public record PageCursors(Control control) {
  private static final Pattern MARKED = Pattern.compile("(.*)\\.([0-7]?[0-9a-f]{1,7})");

  <T> Pager.Query<T> guarding(Pager.Query<T> query) {
    Restores restores = Restores.in(control.view());
    return (cursor, limit) -> {
      Page<T> page = query.page(cursor == null ? null : admit(cursor, restores), limit);
      return page.cursor() == null || restores.branch() == 0
          ? page
          : new Page<>(page.items(), page.cursor() + "." + Integer.toHexString(restores.branch()));
    };
  }

  private static String admit(String cursor, Restores restores) {
    Matcher marked = MARKED.matcher(cursor.strip());
    boolean isMarked = marked.matches();
    List<Restores.Restore> later =
        restores.since(isMarked ? Integer.parseInt(marked.group(2), 16) : 0);
    if (!later.isEmpty()) {
      String takenAt = later.getFirst().takenAt();
      throw new Problem(
              410,
              "this cursor is from before the cluster was restored from the backup taken at %s; begin again at the first page"
                  .formatted(takenAt))
          .with("backup_taken_at", takenAt);
    }
    return isMarked ? marked.group(1) : cursor;
  }
}
