package dev.waypost.cluster.backup;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.Table;
import dev.waypost.cluster.objects.ObjectStore;
import dev.waypost.cluster.objects.ObjectStore.Stat;
import dev.waypost.cluster.peer.Json;
import dev.waypost.model.Checksums;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.jspecify.annotations.Nullable;

/// The list of what a backup holds: `backup.json` in its store. It is written last, so a store
/// always holds one whole backup or none, and the files that it names lie beside it in
/// `backup-files`.
///
/// Each shard is as it was after one of its entries. The catalog is taken after them all, so it has
/// every version that they use.
///
/// @param id tells this backup from any other
/// @param clusterId absent if release 0.2.0 took it
/// @param catalog the catalog's records, each after its length in four big-endian bytes
/// @param catalogAdditions the records that follow those, in order
/// @param catalogEnd from where the next backup can go on, unless a release before 0.4.0 had a part
///   in this one
/// @param tables the rows of the control tables that belong to users, by table and key
/// @param stats those of its files when they were known to be sound
public record Backup(
    int format,
    String id,
    @Nullable String clusterId,
    String takenAt,
    List<ShardFiles> shards,
    Checked catalog,
    List<Checked> catalogAdditions,
    @Nullable String catalogEnd,
    Map<String, Map<String, JsonNode>> tables,
    Map<String, Stat> stats) {
  private static final int FORMAT = 1;

  /// Releases before 0.4.0 would overlook additions, and can read a backup that has none.
  private static final int FORMAT_WITH_ADDITIONS = 2;

  /// The headers of a catalog's answer: where it ends, and where it begins unless it is whole.
  public static final String CATALOG_END = "Catalog-End";

  public static final String CATALOG_AFTER = "Catalog-After";

  static final String LIST = "backup.json";
  static final String FILES = "backup-files";

  /// The member that has the checksum of all the others. Lists from before release 0.5.0 lack it.
  private static final String CHECKSUM = "list_checksum";

  private static final String RETENTION = "retention";
  private static final List<String> RESTORED_LIMITS = List.of("spool_bytes", "backlog_s");

  /// A file and its CRC-32C. Segments carry their own checksums.
  public record Checked(String name, int checksum) {
    /// Throws if the file is damaged, and then the copy is to be thrown away.
    public void copyTo(ObjectStore store, OutputStream out) throws IOException {
      try (var in = new CheckedInputStream(open(store, name), new CRC32C())) {
        in.transferTo(out);
        if ((int) in.getChecksum().getValue() != checksum) {
          throw damaged(store, path(name), "fails its checksum");
        }
      }
    }
  }

  public record ShardFiles(SlotRange slots, Checked state, List<String> segments) {}

  /// Lists of earlier releases have no additions and no stats.
  public Backup {
    catalogAdditions = Objects.requireNonNullElse(catalogAdditions, List.of());
    stats = Objects.requireNonNullElse(stats, Map.of());
  }

  /// @param catalog as [#catalogFiles] gives it
  public static Backup of(
      String id,
      @Nullable String clusterId,
      String takenAt,
      List<ShardFiles> shards,
      List<Checked> catalog,
      @Nullable String catalogEnd,
      Map<String, Map<String, JsonNode>> tables) {
    List<Checked> additions = List.copyOf(catalog.subList(1, catalog.size()));
    int format = additions.isEmpty() ? FORMAT : FORMAT_WITH_ADDITIONS;
    return new Backup(
        format,
        id,
        clusterId,
        takenAt,
        shards,
        catalog.getFirst(),
        additions,
        catalogEnd,
        tables,
        Map.of());
  }

  Backup withStats(Map<String, Stat> newStats) {
    return new Backup(
        format,
        id,
        clusterId,
        takenAt,
        shards,
        catalog,
        catalogAdditions,
        catalogEnd,
        tables,
        newStats);
  }

  /// This backup with other rows in one of its tables.
  Backup withTable(Table<?> table, Map<String, JsonNode> rows) {
    Map<String, Map<String, JsonNode>> changed = new TreeMap<>(tables);
    changed.put(table.name(), rows);
    return new Backup(
        format,
        id,
        clusterId,
        takenAt,
        shards,
        catalog,
        catalogAdditions,
        catalogEnd,
        changed,
        stats);
  }

  /// The files that make up the catalog, one after the other.
  public List<Checked> catalogFiles() {
    return Stream.concat(Stream.of(catalog), catalogAdditions.stream()).toList();
  }

  public Set<String> fileNames() {
    Set<String> names = new HashSet<>();
    catalogFiles().forEach(file -> names.add(file.name()));
    for (ShardFiles shard : shards) {
      names.add(shard.state().name());
      names.addAll(shard.segments());
    }
    return names;
  }

  /// Where a store keeps the backup's file of this name.
  public static String path(String name) throws IOException {
    if (!name.matches("\\w[\\w.-]*")) {
      throw new IOException("'" + name + "' is not the name of a backup's file");
    }
    return FILES + "/" + name;
  }

  /// Opens a file that a backup lists.
  public static InputStream open(ObjectStore store, String name) throws IOException {
    try {
      return store.open(path(name));
    } catch (NoSuchFileException _) {
      throw damaged(store, path(name), "is missing");
    }
  }

  /// Only its size tells a pack that is cut after its first part from a whole segment.
  public static void requireSize(ObjectStore store, String name, @Nullable Stat listed, long bytes)
      throws IOException {
    if (listed != null && listed.sizeBytes() != bytes) {
      throw damaged(store, path(name), "has " + bytes + " bytes instead of " + listed.sizeBytes());
    }
  }

  public static Backup read(ObjectStore store) throws IOException {
    try {
      return parse(store);
    } catch (NoSuchFileException e) {
      throw new IOException(store + " holds no finished backup: it has no " + LIST, e);
    } catch (UncheckedIOException _) {
      throw damaged(store, LIST, "cannot be read");
    }
  }

  /// Empty if the store has no list, or a damaged one, so that nothing could be restored from it.
  static Optional<Backup> usableIn(ObjectStore store) throws IOException {
    try {
      return Optional.of(parse(store));
    } catch (NoSuchFileException | UncheckedIOException _) {
      return Optional.empty();
    }
  }

  private static Backup parse(ObjectStore store) throws IOException {
    try (InputStream in = store.open(LIST)) {
      byte[] json = in.readAllBytes();
      var tree = Json.read(json, ObjectNode.class);
      JsonNode checksum = tree.remove(CHECKSUM);
      if (checksum != null && checksum.asLong() != checksumOf(tree)) {
        throw new UncheckedIOException(damaged(store, LIST, "fails its checksum"));
      }
      int known = Math.clamp(Json.formatOf(json), FORMAT, FORMAT_WITH_ADDITIONS);
      return Json.readVersioned(store, json, known, Backup.class);
    }
  }

  /// The list as it is stored.
  byte[] toBytes() {
    var tree = Json.read(Json.write(this), ObjectNode.class);
    return Json.write(tree.put(CHECKSUM, checksumOf(tree)));
  }

  private static long checksumOf(ObjectNode list) {
    byte[] json = Json.write(list);
    return Integer.toUnsignedLong(Checksums.of(json, 0, json.length));
  }

  private static IOException damaged(ObjectStore store, String path, String fault) {
    return new IOException("the backup is damaged: " + store + "/" + path + " " + fault);
  }

  /// Adds the saved rows to a new cluster's first change. Of the retention it takes only the limits
  /// on spools and backlogs: the history has aged since, and may now lie on fewer nodes, so the
  /// other limits would delete it as soon as it is restored.
  public void addTablesTo(Change change) {
    tables.forEach(
        (name, rows) ->
            rows.forEach(
                (key, row) ->
                    change.put(
                        new Table<>(name, JsonNode.class),
                        key,
                        name.equals(RETENTION) ? copyOf(row).retain(RESTORED_LIMITS) : row)));
  }

  /// The limits that [#addTablesTo] leaves out, if there are any.
  public Optional<ObjectNode> liftedRetention() {
    return tables.getOrDefault(RETENTION, Map.of()).values().stream()
        .map(row -> copyOf(row).remove(RESTORED_LIMITS))
        .filter(limits -> !limits.isEmpty())
        .findAny();
  }

  private static ObjectNode copyOf(JsonNode row) {
    return row.deepCopy();
  }
}
