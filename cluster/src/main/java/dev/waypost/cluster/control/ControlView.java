package dev.waypost.cluster.control;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.waypost.cluster.peer.Address;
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
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/// The control tables at one version. Immutable, and cheap enough to read on every request.
public final class ControlView {
  public static final ControlView EMPTY = new ControlView(0, Map.of());

  /// For how many versions a deletion is remembered. A node further behind gets the whole state.
  static final long HORIZON = 10_000;

  private final long version;
  private final Map<String, TableRows> tables;

  private ControlView(long version, Map<String, TableRows> tables) {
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
    return rows(table.name()).get(key, table.type());
  }

  /// The table by key. The same instance is returned until one of its rows changes.
  public <T> SortedMap<String, T> list(Table<T> table) {
    return rows(table.name()).list(table.type());
  }

  /// The rows whose field `operator` is this one, or all for null, in order of key.
  public <T> Collection<T> ofOperator(Table<T> table, @Nullable String operator) {
    return (operator == null ? list(table) : rows(table.name()).of(operator, table.type()))
        .values();
  }

  /// The keys of the rows that may differ in another view. It costs about what has changed.
  public Set<String> keysThatDifferFrom(ControlView other, Table<?> table) {
    return rows(table.name()).keysThatDifferFrom(other.rows(table.name()));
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

  public boolean hasMemberAt(Address address) {
    return members().stream().map(Member::address).anyMatch(address::equals);
  }

  public GroupPlacement placement(String group) {
    return get(GroupPlacement.TABLE, group)
        .orElseThrow(() -> new IllegalArgumentException("there is no group " + group));
  }

  public ShardMap shardMap() {
    TableRows rows = rows(GroupPlacement.TABLE.name());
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
    Map<String, TableRows> next = new HashMap<>(delta.since() == 0 ? Map.of() : tables);
    delta.rows().stream()
        .collect(Collectors.groupingBy(Row::table))
        .forEach(
            (table, rows) ->
                next.put(
                    table,
                    next.getOrDefault(table, TableRows.EMPTY)
                        .with(rows, delta.version() - HORIZON)));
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
            .flatMap(rows -> rows.since(since))
            .toList());
  }

  /// Also one that has been deleted, while that is remembered.
  Optional<Row> row(String table, String key) {
    return rows(table).row(key);
  }

  public long versionOf(String table, String key) {
    return row(table, key).filter(row -> row.value() != null).map(Row::version).orElse(0L);
  }

  /// With the deletions that are remembered.
  int rowCount() {
    return tables.values().stream().mapToInt(TableRows::size).sum();
  }

  private TableRows rows(String table) {
    return tables.getOrDefault(table, TableRows.EMPTY);
  }
}
