package dev.waypost.cluster.control;

import com.fasterxml.jackson.databind.JsonNode;
import dev.waypost.cluster.identity.CheckedFile;
import dev.waypost.cluster.identity.NotRestored;
import dev.waypost.cluster.peer.Json;
import dev.waypost.model.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Rows of the control tables that this node had, and that the group went on without: see
/// [VersionGaps]. They wait in files until they have been written again. Safe for any thread.
public final class LostRows {
  private static final Logger LOG = LoggerFactory.getLogger(LostRows.class);
  private static final String SUFFIX = ".rows";

  /// For each row that was written again, its version when it was lost. Another node may have a
  /// later state of it.
  private static final Table<Long> RESTORED = new Table<>("restored", Long.class);

  /// What the cluster works out for itself.
  private static final Set<String> DERIVED =
      Set.of(
          VersionGaps.TABLE.name(),
          RESTORED.name(),
          "counted-sets",
          "slowness",
          "sure-time",
          "source-trouble");

  /// @param shared the last version that both sides had
  private record Lot(long shared, List<Row> rows) {}

  private final Path folder;
  private final NotRestored notRestored;
  private final List<Lot> unsaved = new CopyOnWriteArrayList<>();

  LostRows(Path stateFolder) {
    folder = stateFolder.resolve("lost-rows");
    notRestored = new NotRestored(stateFolder);
  }

  /// Notes what `old` has that `next` went on without. Does not block.
  void compare(ControlView old, ControlView next) {
    VersionGaps.in(next)
        .around(old.version())
        .ifPresent(gap -> unsaved.add(new Lot(gap.after(), changes(gap.after(), old, next))));
  }

  private static List<Row> changes(long shared, ControlView old, ControlView next) {
    Stream<Row> longDeleted =
        next.whole().rows().stream()
            .filter(row -> row.version() <= shared && old.row(row.table(), row.key()).isEmpty())
            .map(row -> new Row(row.table(), row.key(), old.version(), null));
    return Stream.concat(old.whole().rows().stream(), longDeleted)
        .filter(row -> row.version() > shared && !DERIVED.contains(row.table()))
        .toList();
  }

  /// Must come before the view that lacks them is saved. For one thread at a time.
  void save() throws IOException {
    while (!unsaved.isEmpty()) {
      Path file = DurableFiles.createDirectories(folder).resolve(UUID.randomUUID() + SUFFIX);
      CheckedFile.write(file, unsaved.getFirst());
      unsaved.removeFirst();
    }
  }

  /// Keeps another cluster's changes after a version, for an administrator to make again. Its
  /// erasures are seen to otherwise.
  public static void keepUnrestored(ControlView view, long after, Path stateFolder)
      throws IOException {
    Set<String> erasures =
        Set.of(ErasureOrders.ALL.name(), ErasureOrders.OPEN.name(), ErasureOrders.KEY_IDS.name());
    List<Row> rows =
        changes(after, view, ControlView.EMPTY).stream()
            .filter(row -> !erasures.contains(row.table()))
            .toList();
    if (!rows.isEmpty()) {
      new NotRestored(stateFolder).keep("settings.json", out -> out.write(Json.write(rows)));
    }
  }

  void keepUnconfirmed(List<Row> dropped) throws IOException {
    List<Row> rows = dropped.stream().filter(row -> !DERIVED.contains(row.table())).toList();
    if (!rows.isEmpty()) {
      notRestored.keepUnconfirmed(".json", out -> out.write(Json.write(rows)));
    }
  }

  public static boolean isAnyIn(Path stateFolder) throws IOException {
    return !new LostRows(stateFolder).files().isEmpty();
  }

  private List<Path> files() throws IOException {
    return DurableFiles.list(folder).stream()
        .filter(file -> file.toString().endsWith(SUFFIX))
        .toList();
  }

  /// Each step may be repeated.
  void restoreTo(Control control) throws IOException {
    for (Path file : files()) {
      Lot lot = CheckedFile.read(file, Lot.class).orElseThrow();
      ControlView view = control.refresh();
      Set<String> erased = ErasureOrders.operatorsErasedBy(ErasureOrders.open(view));
      List<Row> left =
          lot.rows.stream()
              .filter(row -> !revivesAny(erased, row, view) && !restore(row, lot.shared, control))
              .toList();
      if (!left.isEmpty()) {
        notRestored.keep(file.getFileName() + ".json", out -> out.write(Json.write(left)));
      }
      Files.delete(file);
    }
  }

  /// Whether it is a key, a sink or the like that an operator's erasure did not know of.
  private static boolean revivesAny(Set<String> erasedOperators, Row lost, ControlView view) {
    return lost.value() != null
        && erasedOperators.contains(lost.value().path("operator").asText())
        && !lost.table().equals(ErasureOrders.ALL.name())
        && view.row(lost.table(), lost.key()).isEmpty();
  }

  /// Returns false if that might undo a later change.
  private static boolean restore(Row lost, long shared, Control control) {
    var table = new Table<>(lost.table(), JsonNode.class);
    String name = lost.table() + "/" + lost.key();
    while (true) {
      ControlView view = control.view();
      Optional<Row> now = view.row(lost.table(), lost.key());
      long version = now.map(Row::version).orElse(0L);
      boolean restored = version > shared && version == view.versionOf(RESTORED.name(), name);
      if (String.valueOf(lost.value()).equals(String.valueOf(now.map(Row::value).orElse(null)))
          || (restored && view.get(RESTORED, name).orElseThrow() >= lost.version())) {
        return true;
      }
      if (lost.table().equals(GroupPlacement.TABLE.name())) {
        return isPlacedAlike(lost, view);
      }
      if (version > shared && !restored) {
        return false;
      }
      Change change = new Change().ifUnchanged(view, table, lost.key());
      change.writes.add(lost);
      if (control.commit(change.put(RESTORED, name, lost.version()))) {
        LOG.warn("Restored a change to {} that the cluster had lost", name);
        return true;
      }
    }
  }

  /// A placement is never written again, as its shard may have lost the same move or split.
  private static boolean isPlacedAlike(Row lost, ControlView view) {
    GroupPlacement now = view.get(GroupPlacement.TABLE, lost.key()).orElse(null);
    if (now == null || lost.value() == null) {
      return false;
    }
    GroupPlacement was = Json.fromTree(lost.value(), GroupPlacement.class);
    return now.slots().equals(was.slots()) && now.holders().containsAll(was.replicas());
  }
}
