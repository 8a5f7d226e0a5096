package dev.waypost.catalog;

import dev.waypost.geo.ZoneCatalog;
import dev.waypost.geo.grid.IndexOptions;
import dev.waypost.geo.zone.Horizon;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.geo.zone.Survivors;
import dev.waypost.geo.zone.ZoneCodec;
import dev.waypost.model.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// A node's whole copy of the catalog, which is compacted by copying what is still needed to a new
/// [ZoneStore]. Safe for any thread. It has no threads or clocks of its own.
///
/// 1. Some node chooses a horizon, and each node may [#copyAhead] while edits go on.
/// 2. A logged [CatalogRecords#end] makes each node finish its copy, which takes later records.
/// 3. The earlier generation is kept for those who still read it, until [#releaseBefore].
///
/// A copy counts only once its last record is on disk, and is resumed after a kill at any point.
public final class Generations implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(Generations.class);

  /// A compaction is worth it once one part in this many can go. So each byte is copied about as
  /// many times, and the catalog is at most a third larger than it need be.
  private static final int WORTHWHILE_PART = 4;

  private final GenerationFolders folders;
  private final MemoryShare.Budget memory;
  private final IndexOptions options;
  private final NavigableMap<Integer, ZoneStore> stores = new ConcurrentSkipListMap<>();

  /// Held while the current generation takes a record. It is taken before this object's own lock,
  /// which is held while any other generation changes.
  private final Object appending = new Object();

  private final Object surveying = new Object();
  private volatile @Nullable Survivors survivors;
  private @Nullable CatalogSnapshot snapshot;
  private LongSupplier clockMillis = System::currentTimeMillis;
  private boolean closed;

  private Generations(Path folder, long memoryBytes, IndexOptions options) {
    folders = new GenerationFolders(folder);
    memory = new MemoryShare.Budget(memoryBytes);
    this.options = options;
  }

  /// Opens or creates a catalog, and finishes a compaction that was due.
  ///
  /// @param memoryBytes as for one [ZoneStore]. All generations share it
  public static Generations open(Path folder, long memoryBytes, IndexOptions options)
      throws IOException {
    return load(folder, memoryBytes, options).open(0);
  }

  /// The slow part of [#open], which changes no record.
  public static Loaded load(Path folder, long memoryBytes, IndexOptions options)
      throws IOException {
    var all = new Generations(folder, memoryBytes, options);
    try {
      for (Horizon horizon : all.folders.list()) {
        all.storeOf(horizon, ZoneStore::load);
      }
    } catch (IOException | RuntimeException e) {
      all.close();
      throw e;
    }
    return all.new Loaded();
  }

  /// A catalog that has been read, and is to be either opened or closed.
  public final class Loaded implements Closeable {
    private Loaded() {}

    /// It fails and changes no journal if it lacks a version that only it has had.
    ///
    /// @param onlyHereThrough the last version that no other node or log can give back
    public Generations open(long onlyHereThrough) throws IOException {
      try {
        requireVersion(onlyHereThrough);
        for (ZoneStore store : List.copyOf(stores.values())) {
          store.cut();
          if (store.storedCount() == 0 && store.cutEnds().isEmpty()) {
            delete(store);
          }
        }
        if (stores.values().stream().noneMatch(ZoneStore::isWhole)) {
          storeOf(Horizon.NONE);
        }
      } catch (IOException | RuntimeException e) {
        close();
        throw e;
      }
      try {
        finishIfEnded();
      } catch (IOException e) {
        LOG.warn("The zone catalog can take no edits until it is compacted: {}", e.toString());
      }
      return Generations.this;
    }

    @Override
    public void close() throws IOException {
      Generations.this.close();
    }
  }

  private void requireVersion(long version) throws IOException {
    if (held().stream().mapToLong(ZoneStore::version).max().orElse(0) < version) {
      ZoneStore last = stores.isEmpty() ? null : stores.lastEntry().getValue();
      throw new IOException(
          ("%s is damaged or cut short at byte %d, and no other copy has its zones. It is left as"
                  + " it is. Put a sound copy of that file in its place, or restore a backup into"
                  + " an empty folder")
              .formatted(
                  folders
                      .of(last == null ? Horizon.NONE : last.horizon())
                      .resolve(ZoneStore.JOURNAL),
                  last == null ? 0 : last.journalBytes()));
    }
  }

  /// The newest generation that is whole.
  public ZoneStore current() {
    while (true) {
      // A search may miss both a generation that becomes whole and the one that is then released.
      for (ZoneStore store : stores.descendingMap().values()) {
        if (store.isWhole()) {
          return store;
        }
      }
    }
  }

  /// The generations that are whole, oldest first.
  public List<ZoneStore> held() {
    return stores.values().stream().filter(ZoneStore::isWhole).toList();
  }

  /// The generation that logged a version, or will. That of version 0 is the first.
  public Optional<ZoneStore> logging(long version) {
    ZoneStore newest = current();
    long logged = Math.max(1, version);
    return logged >= newest.firstLogged()
        ? Optional.of(newest)
        : held().stream()
            .filter(store -> store.firstLogged() <= logged && version <= store.version())
            .findAny();
  }

  /// The first version from `version` on that an earlier generation logged, and that is not here.
  public OptionalLong firstMissed(long version) {
    long wanted = Math.max(1, version);
    for (ZoneStore store : held()) {
      if (wanted < store.firstLogged()) {
        return OptionalLong.of(wanted);
      }
      wanted = Math.max(wanted, store.version() + 1);
    }
    return OptionalLong.empty();
  }

  /// What the next generation keeps of a catalog. The last answer is shared, as it reads every row.
  public Survivors survivors(ZoneCatalog catalog, Horizon next) {
    synchronized (surveying) {
      Survivors known = survivors;
      if (known == null || !known.horizon().equals(next)) {
        known = new Survivors(catalog.revisions(), next);
        survivors = known;
      }
      return known;
    }
  }

  public long freeBytes() throws IOException {
    return Files.getFileStore(folders.root()).getUsableSpace();
  }

  /// The logged records from a version on, as [ZoneStore#records] gives them. There is none once
  /// the generation that logged it is released, and a node that needs it must [#receive] a later
  /// one.
  public List<byte[]> records(long from, int maxBytes) {
    return logging(from).map(store -> store.records(from, maxBytes)).orElse(List.of());
  }

  /// Adds the next logged record. One that ends a generation takes as long as copying what
  /// [#copyAhead] has not.
  ///
  /// @throws IOException as [ZoneStore#append]. If the version has risen all the same, only the
  ///   copying failed, and the next call tries that again first
  public EditOutcome append(byte[] record) throws IOException {
    synchronized (appending) {
      finishIfEnded();
      EditOutcome outcome = current().append(record);
      finishIfEnded();
      return outcome;
    }
  }

  /// The horizon that keeps all that is needed from a time on, if enough has passed that to be
  /// worth a compaction. It reads a row for each revision before that time.
  ///
  /// @param forgottenMillis the time of the newest horizon that all shards had moved to by
  ///   `timeMillis`
  public Optional<Horizon> worthwhileHorizon(long timeMillis, long forgottenMillis) {
    ZoneStore store = current();
    Horizon own = store.horizon();
    long newest = store.version();
    long version = store.catalog().versionAt(timeMillis, newest);
    var next = new Horizon(own.generation() + 1, version, timeMillis, forgottenMillis).withTraces();
    if (!next.follows(own)) {
      return Optional.empty();
    }
    var kept = new Survivors(store.catalog().revisions(), next);
    boolean worthwhile =
        kept.dropped() > store.catalog().revisions().endOf(newest) / WORTHWHILE_PART
            || (store.journalBytes(version) - store.journalBytes(own.version())
                    > store.journalBytes() / WORTHWHILE_PART
                && deadBytes(store, kept) > store.journalBytes() / WORTHWHILE_PART);
    return worthwhile ? Optional.of(next) : Optional.empty();
  }

  /// The journal up to a horizon, less the zones that are kept of it.
  private static long deadBytes(ZoneStore store, Survivors kept) {
    Revisions revisions = store.catalog().revisions();
    long version = kept.horizon().version();
    return store.journalBytes(version)
        - IntStream.range(0, revisions.endOf(version))
            .filter(kept::keeps)
            .mapToLong(each -> ZoneCodec.length(revisions.records(), revisions.record(each)))
            .sum();
  }

  /// Copies up to `versions` more to the generation that is expected to come next, in place of any
  /// other that was. Only a record that ends the current one waits for it.
  ///
  /// @return false if there is more to copy now
  public synchronized boolean copyAhead(Horizon next, long versions) throws IOException {
    ZoneStore source = current();
    if (!source.catalog().canMoveTo(next) || !source.successor().orElse(next).equals(next)) {
      return true;
    }
    // One that throws is of no more use, and its successor passes over what it has stored.
    CatalogSnapshot going = snapshot;
    snapshot = null;
    if (going == null || !going.horizon().equals(next)) {
      going =
          new CatalogSnapshot(
              source,
              survivors(source.catalog(), next),
              (place, record) -> offer(next, place, record));
    }
    try {
      boolean caughtUp = going.advance(versions);
      snapshot = source.equals(current()) ? going : null;
      return caughtUp;
    } catch (StaleCopyException _) {
      return false;
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /// The place of the record that [#receive] needs next for a generation.
  public long wanted(Horizon horizon) {
    ZoneStore store = stores.get(horizon.generation());
    return store == null || !store.horizon().equals(horizon) ? 1 : store.storedCount() + 1;
  }

  /// Takes a record that another node has [ZoneStore#stored] in a whole generation, if it is the
  /// one that is [#wanted]. That is how a node starts that cannot have the log from its beginning,
  /// and how it gets back a generation that was damaged.
  ///
  /// @param place to resume, start at [#wanted]
  public void receive(Horizon horizon, long place, byte[] record) throws IOException {
    synchronized (appending) {
      synchronized (this) {
        if (place == wanted(horizon)) {
          offer(horizon, place, record);
        }
      }
      finishIfEnded();
    }
  }

  /// Deletes the generations before this one, but never the current one.
  public synchronized void releaseBefore(int generation) throws IOException {
    ZoneStore current = current();
    current.sync();
    int first = Math.min(generation, current.horizon().generation());
    for (ZoneStore store : List.copyOf(stores.headMap(first).values())) {
      if (store.isWhole() && store.version() > 0 && store.successor().isEmpty()) {
        folders.setAside(store);
      }
      delete(store);
    }
  }

  /// Deletes the generations that ended before a version, and returns whether there were any.
  public boolean releaseEndedBefore(long version) throws IOException {
    List<ZoneStore> held = held();
    ZoneStore first =
        held.reversed().stream()
            .filter(store -> store.firstLogged() <= version)
            .findFirst()
            .orElse(held.getFirst());
    if (first.equals(held.getFirst())) {
      return false;
    }
    releaseBefore(first.horizon().generation());
    return true;
  }

  /// Takes back the generation whose journal was set aside, if the one after it is the oldest here.
  /// It gets a [RetoldEnd], so its records must not be given to other nodes.
  public synchronized void bringBack() throws IOException {
    ZoneStore next = held().getFirst();
    Optional<Horizon> aside = folders.setAsideHorizon().filter(next.horizon()::follows);
    if (aside.isPresent()) {
      Path draft = folders.draftFromSetAside();
      try (ZoneStore store = ZoneStore.open(draft, memory, options, aside.get())) {
        if (!RetoldEnd.add(store, next)) {
          return;
        }
        folders.adopt(draft, aside.get());
      } finally {
        DurableFiles.deleteTree(draft);
      }
      storeOf(aside.get());
    }
  }

  /// Deletes the journal that [#bringBack] would use.
  public synchronized void dropSetAside() throws IOException {
    folders.dropSetAside();
  }

  /// See [ZoneStore#tellTimeBy].
  public synchronized void tellTimeBy(LongSupplier millis) {
    clockMillis = millis;
    stores.values().forEach(store -> store.tellTimeBy(millis));
  }

  /// See [ZoneStore#tidy].
  public void tidy(long nowMillis) {
    stores.values().forEach(store -> store.tidy(nowMillis));
  }

  private void finishIfEnded() throws IOException {
    for (ZoneStore store = current(); store.successor().isPresent(); store = current()) {
      copyAhead(store.successor().orElseThrow(), Long.MAX_VALUE);
    }
  }

  private void offer(Horizon horizon, long place, byte[] record) throws IOException {
    ZoneStore store = storeOf(horizon);
    if (place <= store.storedCount()) {
      if (!store.holds(place, record)) {
        delete(store);
        throw new StaleCopyException();
      }
      return;
    }
    if (record[0] != CatalogRecords.SEAL) {
      store.store(record);
      return;
    }
    // Shards may need the end of the earlier generation for as long as this one exists. And once
    // this one is current, all its versions count as durable after a sync of it alone.
    current().sync();
    store.store(record);
    store.sync();
  }

  /// Opens or creates a generation, in place of an unfinished one with another horizon.
  private ZoneStore storeOf(Horizon horizon) throws IOException {
    return storeOf(horizon, ZoneStore::open);
  }

  private interface Opener {
    ZoneStore open(Path folder, MemoryShare.Budget budget, IndexOptions options, Horizon horizon)
        throws IOException;
  }

  private ZoneStore storeOf(Horizon horizon, Opener opener) throws IOException {
    if (closed) {
      throw new IOException("the zone catalog is closed");
    }
    ZoneStore store = stores.get(horizon.generation());
    if (store != null && store.horizon().equals(horizon)) {
      return store;
    }
    if (store != null && store.isWhole()) {
      throw new IOException("the catalog has " + store.horizon() + ", and so not " + horizon);
    }
    if (store != null) {
      delete(store);
    }
    store = opener.open(folders.of(horizon), memory, options, horizon);
    store.tellTimeBy(clockMillis);
    stores.put(horizon.generation(), store);
    return store;
  }

  private void delete(ZoneStore store) throws IOException {
    snapshot = null;
    survivors = null;
    stores.remove(store.horizon().generation());
    folders.delete(store);
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    for (ZoneStore store : stores.values()) {
      store.close();
    }
  }

  /// An unfinished copy was damaged, or had versions that were lost and made anew, so it was
  /// deleted.
  private static final class StaleCopyException extends IOException {
    private static final long serialVersionUID = 1;
  }
}
