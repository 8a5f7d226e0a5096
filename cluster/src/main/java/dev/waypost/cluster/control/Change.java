package dev.waypost.cluster.control;

import dev.waypost.cluster.peer.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/// Writes that take effect together, and only if every expectation holds.
public final class Change {
  private static final int LARGE_BYTES = 128 << 10;

  /// The row must still have this version. 0 means that it must be absent.
  record Expectation(String table, String key, long version) {}

  final List<Expectation> expectations = new ArrayList<>();
  final List<Row> writes = new ArrayList<>();
  @Nullable String refusalMark;

  private String id = UUID.randomUUID().toString();
  private int weighed;
  private long bytes;

  /// Of the changes with one id, only the first is tried. The others get its outcome.
  public Change identifiedAs(String newId) {
    id = newId;
    return this;
  }

  public String id() {
    return id;
  }

  /// Expects the row to be as it is in `seen`, or still absent.
  public Change ifUnchanged(ControlView seen, Table<?> table, String key) {
    expectations.add(new Expectation(table.name(), key, seen.versionOf(table.name(), key)));
    return this;
  }

  /// Makes it fail, unless an earlier change with its id has succeeded.
  public Change onlyAsRepeat() {
    expectations.add(new Expectation("", "", -1));
    return this;
  }

  /// As [#onlyAsRepeat]. If it is the first with its id, the id `mark` counts as having succeeded,
  /// which tells a refusal from a failed expectation.
  public Change asRefusal(String mark) {
    refusalMark = mark;
    return onlyAsRepeat();
  }

  public <T> Change put(Table<T> table, String key, T value) {
    writes.add(new Row(table.name(), key, 0, Json.toTree(value)));
    return this;
  }

  public Change delete(Table<?> table, String key) {
    writes.add(new Row(table.name(), key, 0, null));
    return this;
  }

  /// Whether more writes had better wait for another change, since one log entry must hold it.
  public boolean isLarge() {
    for (; weighed < writes.size(); weighed++) {
      bytes += Json.write(writes.get(weighed)).length;
    }
    return bytes > LARGE_BYTES;
  }

  public boolean isEmpty() {
    return writes.isEmpty();
  }
}
