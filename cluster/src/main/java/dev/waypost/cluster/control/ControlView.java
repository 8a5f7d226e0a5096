package dev.waypost.cluster.control;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.waypost.cluster.peer.Json;
import dev.waypost.cluster.peer.NodeId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/// The control tables at one version. Immutable, and cheap enough to read on every request.
public final class ControlView {
  public static final ControlView EMPTY = new ControlView(0, Map.of());

  /// For how many versions a deletion is remembered. A node further behind gets the whole state.
  static final long HORIZON = 10_000;

  /// One table. Views share it until one of its rows changes.
  private static final class Rows {
    final SortedMap<String, Cell> cells;
    long version;
    volatile @Nullable SortedMap<String, ?> listed;
    volatile @Nullable ShardMap shardMap;

    Rows(SortedMap<String, Cell> cells) {
      this.cells = cells;
    }
  }

  /// A row, decoded at most once.
  private static final class Cell {
    final Row row;
    volatile @Nullable Object decoded;

    Cell(Row row) {
      this.row = row;
    }

    <T> Optional<T> as(Class<T> type) {
      if (decoded == null && row.value() != null) {
        decoded = Json.fromTree(row.value(), type);
      }
      return Optional.ofNullable(decoded).map(type::cast);
    }
  }

  private final long version;
  private final Map<String, Rows> tables;

  private ControlView(long version, Map<String, Rows> tables) {
    this.version = version;
    this.tables = tables;
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static ControlView of(Delta whole) {
    return EMPTY.with(whole);
  }

  @JsonValue
  Delta whole() {
    return since(0);
  }

  /// Rises with every committed change, to any table.
  public long version() {
    return version;
  }

  public <T> Optional<T> get(Table<T> table, String key) {
    Cell cell = rows(table.name()).cells.get(key);
    return cell == null ? Optional.empty() : cell.as(table.type());
  }

  /// The table by key. The same instance is returned until one of its rows changes.
  @SuppressWarnings("unchecked") // A table's name determines its type.
  public <T> SortedMap<String, T> list(Table<T> table) {
    Rows rows = rows(table.name());
    SortedMap<String, ?> listed = rows.listed;
    if (listed == null) {
      SortedMap<String, T> values = new TreeMap<>();
      rows.cells.forEach((key, cell) -> cell.as(table.type()).ifPresent(v -> values.put(key, v)));
      listed =
          values.isEmpty()
              ? Collections.emptySortedMap()
              : Collections.unmodifiableSortedMap(values);
      rows.listed = listed;
    }
    return (SortedMap<String, T>) listed;
  }

  /// In order of id.
  public Collection<Member> members() {
    return list(Member.TABLE).values();
  }

  /// A node and those that follow it among the members, `most` in all.
  public List<NodeId> membersFrom(NodeId first, int most) {
    List<NodeId> members = new ArrayList<>(members().stream().map(Member::id).toList());
    Collections.rotate(members, -members.indexOf(first));
    return members.subList(0, Math.min(most, members.size()));
  }

  public Optional<Member> member(NodeId id) {
    return get(Member.TABLE, id.text());
  }

  /// Every group's placement, the control and catalog groups' included.
  public Collection<GroupPlacement> placements() {
    return list(GroupPlacement.TABLE).values();
  }

  /// The other nodes that hold, or are to hold, a replica of one of `node`'s groups.
  public Set<NodeId> neighbours(NodeId node) {
    return placements().stream()
        .filter(placement -> placement.holders().contains(node))
        .flatMap(placement -> placement.holders().stream())
        .filter(other -> !other.equals(node))
        .collect(Collectors.toSet());
  }

  public GroupPlacement placement(String group) {
    return get(GroupPlacement.TABLE, group)
        .orElseThrow(() -> new IllegalArgumentException("there is no group " + group));
  }

  public ShardMap shardMap() {
    Rows rows = rows(GroupPlacement.TABLE.name());
    ShardMap map = rows.shardMap;
    if (map == null) {
      map = new ShardMap(rows.version, placements());
      rows.shardMap = map;
    }
    return map;
  }

  /// The next version, or nothing if one of the change's expectations fails.
  public Optional<ControlView> with(Change change) {
    return with(change.expectations, change.writes);
  }

  /// The same tables at a version that outranks all that can have followed this one, so that every
  /// mirror takes them whole.
  public ControlView leap() {
    return new ControlView(version + (1L << 42), tables);
  }

  Optional<ControlView> with(List<Change.Expectation> expectations, List<Row> writes) {
    if (!expectations.stream().allMatch(e -> versionOf(e.table(), e.key()) == e.version())) {
      return Optional.empty();
    }
    long next = version + 1;
    List<Row> rows =
        writes.stream().map(row -> new Row(row.table(), row.key(), next, row.value())).toList();
    return Optional.of(with(new Delta(version, next, rows)));
  }

  /// This view brought up to date, or this same view if the delta is not newer or starts later.
  ControlView with(Delta delta) {
    if (delta.version() <= version || delta.since() > version) {
      return this;
    }
    Map<String, Rows> next = new HashMap<>(delta.since() == 0 ? Map.of() : tables);
    Map<String, Rows> changed = new HashMap<>();
    for (Row row : delta.rows()) {
      Rows rows =
          changed.computeIfAbsent(
              row.table(), name -> copyWithoutOldDeletions(next.get(name), delta.version()));
      rows.cells.put(row.key(), new Cell(row));
      rows.version = Math.max(rows.version, row.version());
    }
    next.putAll(changed);
    return new ControlView(delta.version(), next);
  }

  Delta since(long known) {
    long since =
        known < version - HORIZON || VersionGaps.in(this).around(known).isPresent() ? 0 : known;
    return new Delta(
        since,
        version,
        tables.values().stream()
            .filter(rows -> rows.version > since)
            .flatMap(rows -> rows.cells.values().stream())
            .map(cell -> cell.row)
            .filter(row -> row.version() > since)
            .toList());
  }

  /// Also one that has been deleted, while that is remembered.
  Optional<Row> row(String table, String key) {
    return Optional.ofNullable(rows(table).cells.get(key)).map(cell -> cell.row);
  }

  long versionOf(String table, String key) {
    Cell cell = rows(table).cells.get(key);
    return cell == null || cell.row.value() == null ? 0 : cell.row.version();
  }

  private Rows rows(String table) {
    Rows rows = tables.get(table);
    return rows == null ? new Rows(Collections.emptySortedMap()) : rows;
  }

  private static Rows copyWithoutOldDeletions(@Nullable Rows old, long version) {
    Rows copy = new Rows(old == null ? new TreeMap<>() : new TreeMap<>(old.cells));
    copy.version = old == null ? 0 : old.version;
    copy.cells
        .values()
        .removeIf(cell -> cell.row.value() == null && cell.row.version() < version - HORIZON);
    return copy;
  }
}
