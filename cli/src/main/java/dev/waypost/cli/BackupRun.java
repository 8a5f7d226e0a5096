package dev.waypost.cli;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.waypost.catalog.CatalogStream.Mark;
import dev.waypost.client.HttpApi;
import dev.waypost.client.WaypostException;
import dev.waypost.cluster.backup.Backup;
import dev.waypost.cluster.backup.BackupHold;
import dev.waypost.cluster.backup.BackupWriter;
import dev.waypost.cluster.backup.Exports;
import dev.waypost.cluster.objects.ObjectStore;
import dev.waypost.cluster.shard.ShardCopy;
import dev.waypost.model.SlotRange;
import dev.waypost.store.LostSegments;
import dev.waypost.store.SegmentStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.http.HttpHeaders;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/// Takes one backup: asks a cluster for whatever the store lacks.
final class BackupRun {
  private static final JsonMapper JSON = new JsonMapper();
  private static final String CATALOG = "/v1/backup/catalog";
  private static final int COMPARED_BYTES = 1 << 20;
  private static final int SECONDS_BETWEEN_NOTICES = 60;

  /// So many tries in a row must fetch nothing before a failure counts as lasting. Each change of a
  /// shard's owner can break one.
  private static final int TRIES = 10;

  /// After a failure of the cluster's, each try waits this much longer than the one before.
  private static final Duration PAUSE_STEP = Duration.ofSeconds(1);

  /// A copy's node could not read one of its files, perhaps from the archive.
  private static final int UNREADABLE = 404;

  private static final int GONE = 410;
  private static final int SERVER_ERROR = 500;
  private static final int SMALL_BYTES = 1 << 20;
  private static final int MOST_SMALL_FILES = 16;

  private interface Step<T> {
    T run() throws IOException;
  }

  private final HttpApi http;
  private final ObjectStore store;
  private final BackupWriter writer;
  private final String id = UUID.randomUUID().toString();
  private final Set<String> sound = new HashSet<>();
  private final Set<String> lost = new TreeSet<>();
  private long fetchedBytes;

  /// The files of the newest sound catalog in the store, and where it ends if the cluster has said.
  private List<Backup.Checked> heldCatalog = List.of();

  private @Nullable String catalogEnd;

  private BackupRun(HttpApi http, ObjectStore store, BackupWriter writer) {
    this.http = http;
    this.store = store;
    this.writer = writer;
  }

  /// @param lost the segments that it lacks, because the archive has lost them
  record Outcome(Backup backup, Set<String> lost) {}

  static Outcome take(HttpApi http, ObjectStore store) throws IOException {
    try (var writer = BackupWriter.beginIn(store)) {
      var run = new BackupRun(http, store, writer);
      Backup backup;
      try {
        backup = run.fetchAll();
        awaitRestores(store);
      } catch (IOException | RuntimeException e) {
        try (Closeable _ = writer::abandon) {
          throw e;
        }
      }
      writer.finish(backup);
      return new Outcome(backup, run.lost);
    }
  }

  private static void awaitRestores(ObjectStore store) throws IOException {
    var holds = new BackupHold.Watch(store, System::nanoTime);
    for (int seconds = 0; holds.isHeld(); seconds++) {
      if (seconds % SECONDS_BETWEEN_NOTICES == 0) {
        System.err.println("Waiting for a restore that is reading the earlier backup in " + store);
      }
      pause(Duration.ofSeconds(1));
    }
  }

  private static void pause(Duration length) throws InterruptedIOException {
    try {
      Thread.sleep(length);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the backup was stopped");
    }
  }

  private Backup fetchAll() throws IOException {
    String takenAt = Instant.now().truncatedTo(ChronoUnit.SECONDS).toString();
    JsonNode status = JSON.readTree(http.get("/v1/cluster"));
    String clusterId = status.required("id").asText();
    writer.requireNoDamagedStranger(clusterId);
    Backup earlier = writer.earlier().orElse(null);
    if (earlier != null) {
      requireSameCluster(earlier, clusterId, status.hasNonNull("restored_from"));
      checkEarlierCatalog(earlier);
    }
    checkEarlierSegments();
    List<Backup.ShardFiles> shards = fetchPass(() -> {});
    while (anyOutdated(shards)) {
      // The cluster keeps the catalog of any copy that is held, so this pass is not outdated too.
      String held = pathOf(takeCopy(0));
      try {
        shards = fetchPass(() -> renew(held));
      } finally {
        release(held);
      }
    }
    var tables =
        JSON.readValue(
            http.get("/v1/backup/tables"),
            new TypeReference<Map<String, Map<String, JsonNode>>>() {});
    return Backup.of(id, clusterId, takenAt, shards, heldCatalog, catalogEnd, tables);
  }

  /// A cluster that was founded anew answers at the same address and to the same key, just when the
  /// earlier backup is all that is left.
  private void requireSameCluster(Backup earlier, String clusterId, boolean restored)
      throws IOException {
    boolean same =
        earlier.clusterId() != null
            ? earlier.clusterId().equals(clusterId)
            : !restored && retried("the catalog", () -> continuesCatalog(earlier.catalog()));
    if (!same) {
      throw new IOException(
          "%s holds a backup from %s that seems to be of another cluster; give another folder"
              .formatted(store, earlier.takenAt()));
    }
  }

  /// A catalog only grows, and its records are dated, so its beginning tells its cluster from any
  /// but those that were restored from it.
  private boolean continuesCatalog(Backup.Checked earlier) throws IOException {
    writer.checkFile(earlier);
    try (InputStream saved = Backup.open(store, earlier.name());
        InputStream live = http.stream(CATALOG)) {
      byte[] part = saved.readNBytes(COMPARED_BYTES);
      boolean same = part.length > 0;
      while (same && part.length > 0) {
        same = Arrays.equals(part, live.readNBytes(part.length));
        part = saved.readNBytes(COMPARED_BYTES);
      }
      return same;
    }
  }

  /// This may take hours, so it comes first: a node gives up a copy that nobody reads.
  private void checkEarlierSegments() throws IOException {
    for (String name : writer.foundSegments()) {
      try {
        writer.checkSegment(name);
        sound.add(name);
      } catch (IOException e) {
        System.err.println(e.getMessage() + ". It will be fetched again if it is still needed.");
      }
    }
  }

  private void checkEarlierCatalog(Backup earlier) {
    try {
      for (Backup.Checked file : earlier.catalogFiles()) {
        writer.checkFile(file);
      }
      heldCatalog = earlier.catalogFiles();
      catalogEnd = earlier.catalogEnd();
    } catch (IOException e) {
      System.err.println("The whole catalog will be fetched again: " + e.getMessage());
    }
  }

  /// Fetches what is new of the catalog, and returns all its files.
  private List<Backup.Checked> fetchCatalog() throws IOException {
    var answered = new AtomicReference<HttpHeaders>();
    try (InputStream in = http.stream(HttpApi.path(CATALOG, "after", catalogEnd), answered::set)) {
      HttpHeaders headers = requireNonNull(answered.get());
      if (catalogEnd != null && headers.firstValue(Backup.CATALOG_END).isEmpty()) {
        catalogEnd = null;
        throw new IOException("the answer does not say whether it is the whole catalog");
      }
      boolean continues = headers.firstValue(Backup.CATALOG_AFTER).isPresent();
      List<Backup.Checked> files = extended(continues ? heldCatalog : List.of(), in);
      catalogEnd = headers.firstValue(Backup.CATALOG_END).orElse(null);
      return files;
    }
  }

  /// Adds a file with the new records, if there are any. Once many small files have gathered at the
  /// end, it takes them in.
  private List<Backup.Checked> extended(List<Backup.Checked> held, InputStream records)
      throws IOException {
    byte[] first = records.readNBytes(1);
    if (first.length == 0 && !held.isEmpty()) {
      return held;
    }
    List<Backup.Checked> small =
        held.reversed().stream()
            .takeWhile(file -> writer.sizeBytes(file.name()) < SMALL_BYTES)
            .toList()
            .reversed();
    List<Backup.Checked> merged = small.size() < MOST_SMALL_FILES ? List.of() : small;
    List<Backup.Checked> files = new ArrayList<>(held.subList(0, held.size() - merged.size()));
    files.add(
        writer.write(
            UUID.randomUUID() + ".catalog",
            out -> {
              for (Backup.Checked file : merged) {
                file.copyTo(store, out);
              }
              out.write(first);
              fetchedBytes += first.length + records.transferTo(out);
            }));
    return files;
  }

  /// Whether a shard was copied before a compaction, and the catalog after it.
  private boolean anyOutdated(List<Backup.ShardFiles> shards) throws IOException {
    for (Backup.ShardFiles shard : shards) {
      try (InputStream state = Backup.open(store, shard.state().name())) {
        if (catalogEnd != null
            && !Mark.parse(catalogEnd).reachesBackTo(ShardCopy.catalogVersionOf(state))) {
          System.err.println(
              "The zone catalog was compacted meanwhile; going over the shards again.");
          return true;
        }
      }
    }
    return false;
  }

  /// A node gives up by itself a copy that nobody reads.
  private void release(String copy) {
    try {
      http.delete(copy);
    } catch (WaypostException e) {
      System.err.println("A shard's copy could not be released: " + e.getMessage());
    }
  }

  /// A copy goes with its node, and the backup does not depend on this one.
  private void renew(String copy) {
    try {
      http.get(copy + "/" + Exports.STATE + "/loss");
    } catch (WaypostException e) {
      System.err.println("The zone catalog may be compacted again: " + e.getMessage());
    }
  }

  /// Every shard, and then the catalog.
  private List<Backup.ShardFiles> fetchPass(Runnable afterEach) throws IOException {
    List<Backup.ShardFiles> shards = new ArrayList<>();
    lost.clear();
    for (int slot = 0; slot < SlotRange.SLOTS; slot = shards.getLast().slots().to()) {
      shards.add(fetchShard(slot));
      System.err.printf(
          "%d%% of the shards, %d MiB fetched%n",
          100L * shards.getLast().slots().to() / SlotRange.SLOTS, fetchedBytes >> 20);
      afterEach.run();
    }
    heldCatalog = retried("the catalog", this::fetchCatalog);
    return shards;
  }

  /// A copy is lost with the node that holds it, and then the shard's new owner makes another.
  private Backup.ShardFiles fetchShard(int slot) throws IOException {
    return retried("the shard of slot " + slot, () -> fetchNewCopy(slot));
  }

  private Exports.Export takeCopy(int slot) throws IOException {
    return JSON.readValue(http.post("/v1/backup/copies?slot=" + slot, "{}"), Exports.Export.class);
  }

  private static String pathOf(Exports.Export copy) {
    return "/v1/backup/copies/" + copy.node() + "/" + copy.id();
  }

  private Backup.ShardFiles fetchNewCopy(int slot) throws IOException {
    Exports.Export copy = takeCopy(slot);
    String path = pathOf(copy);
    try (Closeable _ = () -> release(path)) {
      List<String> segments = new ArrayList<>();
      for (String segment : copy.segments()) {
        if (fetchUnlessLost(path + "/" + segment, segment)) {
          segments.add(segment);
        } else {
          lost.add(segment);
          segments.addAll(LostSegments.standIns(segment, copy.slots(), sound));
        }
      }
      Backup.Checked state = fetchChecked(path + "/" + Exports.STATE, id + "-" + slot + ".state");
      return new Backup.ShardFiles(copy.slots(), state, segments);
    }
  }

  /// The client asks again only for an answer that has not begun.
  private <T> T retried(String what, Step<T> step) throws IOException {
    for (int tries = 1; ; tries++) {
      int segments = sound.size();
      try {
        return step.run();
      } catch (IOException | RuntimeException e) {
        tries = sound.size() > segments ? 0 : tries;
        if (tries == TRIES) {
          throw e;
        }
        System.err.println("Starting " + what + " again: " + e.getMessage());
        if (e instanceof WaypostException answer
            && (answer.status() == UNREADABLE || answer.status() >= SERVER_ERROR)) {
          pause(PAUSE_STEP.multipliedBy(tries));
        }
      }
    }
  }

  private boolean fetchUnlessLost(String path, String name) throws IOException {
    try {
      fetchSegment(path, name);
      return true;
    } catch (IOException | RuntimeException e) {
      if (!(e instanceof WaypostException refusal && refusal.status() == GONE) && isLost(path)) {
        return false;
      }
      throw e;
    }
  }

  /// Only the node can tell a lost object from a failure on the way here.
  private boolean isLost(String path) throws IOException {
    try {
      return JSON.readValue(http.get(path + "/loss"), Exports.Loss.class).lost();
    } catch (WaypostException _) {
      return false;
    }
  }

  private void fetchSegment(String path, String name) throws IOException {
    if (!sound.contains(name)) {
      try (InputStream in = http.stream(path)) {
        writer.write(name, out -> fetchedBytes += SegmentStream.copy(name, in, out));
      }
      sound.add(name);
    }
  }

  private Backup.Checked fetchChecked(String path, String name) throws IOException {
    try (InputStream in = http.stream(path)) {
      return writer.write(name, out -> fetchedBytes += in.transferTo(out));
    }
  }
}
