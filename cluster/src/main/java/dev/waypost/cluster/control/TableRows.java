package dev.waypost.cluster.control;

import static java.util.stream.Collectors.groupingBy;

import dev.waypost.cluster.peer.Json;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// One control table at one version. Immutable. Its rows lie in buckets by their keys' hashes, and
/// the next version shares every bucket that it does not change.
final class TableRows {
  private static final int BUCKETS = 256;
  static final TableRows EMPTY =
      new TableRows(0, Collections.nCopies(BUCKETS, new Bucket(Map.of())).toArray(Bucket[]::new));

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

    String operator() {
      return row.value() == null ? "" : row.value().path("operator").asText();
    }

    long deletedAt() {
      return row.value() == null ? row.version() : Long.MAX_VALUE;
    }
  }

  private static final class Bucket {
    final Map<String, Cell> cells;
    final long version;
    final long oldestDeletion;
    volatile @Nullable Map<String, List<Cell>> byOperator;

    Bucket(Map<String, Cell> cells) {
      this.cells = cells;
      version = cells.values().stream().mapToLong(cell -> cell.row.version()).max().orElse(0);
      oldestDeletion =
          cells.values().stream().mapToLong(Cell::deletedAt).min().orElse(Long.MAX_VALUE);
    }

    Bucket with(List<Row> rows, long oldestRemembered) {
      if (rows.isEmpty() && oldestDeletion >= oldestRemembered) {
        return this;
      }
      Map<String, Cell> next = new HashMap<>(cells);
      next.values().removeIf(cell -> cell.deletedAt() < oldestRemembered);
      rows.forEach(row -> next.put(row.key(), new Cell(row)));
      return new Bucket(next);
    }

    @Nullable Row row(String key) {
      Cell cell = cells.get(key);
      return cell == null ? null : cell.row;
    }

    List<Cell> of(String operator) {
      Map<String, List<Cell>> known = byOperator;
      if (known == null) {
        known = cells.values().stream().collect(groupingBy(Cell::operator));
        byOperator = known;
      }
      return known.getOrDefault(operator, List.of());
    }
  }

  /// That of its last change.
  final long version;

  /// Kept here by [ControlView], for the table of placements.
  volatile @Nullable ShardMap shardMap;

  private final Bucket[] buckets;
  private volatile @Nullable SortedMap<String, ?> listed;

  private TableRows(long version, Bucket[] buckets) {
    this.version = version;
    this.buckets = buckets;
  }

  /// By the upper bits of a mixed hash, since a bucket's own map goes by the lower ones.
  private static int bucketOf(String key) {
    return (key.hashCode() * 0x9E3779B9) >>> Integer.numberOfLeadingZeros(BUCKETS - 1);
  }

  /// With these rows written in turn, and without the deletions from before a version.
  TableRows with(List<Row> rows, long oldestRemembered) {
    Map<Integer, List<Row>> byBucket =
        rows.stream().collect(groupingBy(row -> bucketOf(row.key())));
    Bucket[] next = new Bucket[BUCKETS];
    Arrays.setAll(
        next, i -> buckets[i].with(byBucket.getOrDefault(i, List.of()), oldestRemembered));
    return new TableRows(rows.stream().mapToLong(Row::version).reduce(version, Math::max), next);
  }

  /// Also one that has been deleted, while that is remembered.
  Optional<Row> row(String key) {
    return Optional.ofNullable(buckets[bucketOf(key)].row(key));
  }

  <T> Optional<T> get(String key, Class<T> type) {
    Cell cell = buckets[bucketOf(key)].cells.get(key);
    return cell == null ? Optional.empty() : cell.as(type);
  }

  int size() {
    return Stream.of(buckets).mapToInt(bucket -> bucket.cells.size()).sum();
  }

  Stream<Row> since(long known) {
    return Stream.of(buckets)
        .filter(bucket -> bucket.version > known)
        .flatMap(bucket -> bucket.cells.values().stream())
        .map(cell -> cell.row)
        .filter(row -> row.version() > known);
  }

  Set<String> keysThatDifferFrom(TableRows other) {
    Set<String> keys = new HashSet<>();
    for (int i = 0; i < BUCKETS; i++) {
      Bucket ours = buckets[i];
      Bucket theirs = other.buckets[i];
      if (!ours.equals(theirs)) {
        Stream.concat(ours.cells.keySet().stream(), theirs.cells.keySet().stream())
            .filter(key -> !Objects.equals(ours.row(key), theirs.row(key)))
            .forEach(keys::add);
      }
    }
    return keys;
  }

  @SuppressWarnings("unchecked") // A table's name determines its type.
  <T> SortedMap<String, T> list(Class<T> type) {
    SortedMap<String, ?> known = listed;
    if (known == null) {
      known = sorted(Stream.of(buckets).flatMap(bucket -> bucket.cells.values().stream()), type);
      listed = known;
    }
    return (SortedMap<String, T>) known;
  }

  <T> SortedMap<String, T> of(String operator, Class<T> type) {
    return sorted(
        Stream.of(buckets).mapMulti((bucket, all) -> bucket.of(operator).forEach(all)), type);
  }

  private static <T> SortedMap<String, T> sorted(Stream<Cell> cells, Class<T> type) {
    SortedMap<String, T> values = new TreeMap<>();
    cells.forEach(cell -> cell.as(type).ifPresent(value -> values.put(cell.row.key(), value)));
    return values.isEmpty()
        ? Collections.emptySortedMap()
        : Collections.unmodifiableSortedMap(values);
  }
}
