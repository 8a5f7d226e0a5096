package dev.waypost.catalog;

import com.sun.management.OperatingSystemMXBean;
import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.geo.grid.IndexOptions;
import dev.waypost.geo.memory.Image;
import dev.waypost.geo.zone.Horizon;
import dev.waypost.model.Checksums;
import dev.waypost.model.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// A node's copy of one of the catalog's [Generations], and the index over it. Safe for any thread.
///
/// The journal holds a [CatalogSnapshot], except in generation 0, and then the log. Each logged
/// record makes one version, with the same outcome on every node. The index is built from the log
/// on opening, from where its last checkpoint ends. Once most revisions are history, the index is
/// read from that file too, so that history takes disk and not memory.
public final class ZoneStore implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(ZoneStore.class);
  static final String JOURNAL = "zones.journal";
  private static final String CHECKPOINT = "zones.index";
  private static final String DRAFT = "zones.index.new";

  /// Less [#work] than this is quicker to do again than to save: about a twentieth of a second.
  private static final long LEAST_UNSAVED_WORK = 50_000;

  /// A large import pauses for a second or two between its requests.
  private static final long CALM_MILLIS = 8_000;

  /// Well above a thousand edits a second, and well below an import.
  private static final long MOST_CALM_WORK = 100_000;

  private static final int JOURNAL_BYTES_PER_WORK = 512;

  /// Long enough for live positions to have passed a revision's date.
  private static final long RETIRE_AFTER_MILLIS = 60_000;

  private final Path folder;
  private final Object checkpointing = new Object();
  private final Journal journal;
  private final IndexMemory memory;
  private final CatalogWriter writer;
  private final RecordTable table;
  private final Outcomes outcomes;
  private final RecordApplier applier;
  private final ZoneCatalog catalog;
  private volatile LongSupplier clockMillis = System::currentTimeMillis;
  private boolean halfApplied;
  private boolean closed;

  /// The [#work] at the last checkpoint or attempt at one.
  private long savedWork;

  /// The work at the start of the present spell of few edits, and when that was.
  private long calmWork;

  private long calmSinceMillis;
  private long recovered;

  private ZoneStore(
      Path folder, Journal journal, IndexMemory memory, IndexOptions options, Horizon horizon) {
    this.folder = folder;
    this.journal = journal;
    this.memory = memory;
    writer = new CatalogWriter(journal.region(), memory, options, horizon);
    catalog = writer.catalog();
    table = new RecordTable(memory.newRegion());
    outcomes = new Outcomes(memory.newRegion(), catalog);
    applier = new RecordApplier(journal, table, outcomes, writer);
  }

  /// Opens or creates a store. A torn or damaged log is cut back to its last good record.
  public static ZoneStore open(Path folder) throws IOException {
    return open(folder, defaultMemoryBytes(), IndexOptions.DEFAULT);
  }

  public static long defaultMemoryBytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize()
        / 5;
  }

  /// @param memoryBytes how much of the index may be held in memory; the rest goes to mapped files.
  ///   A journal up to this size is held in memory too
  public static ZoneStore open(Path folder, long memoryBytes, IndexOptions options)
      throws IOException {
    return open(folder, new MemoryShare.Budget(memoryBytes), options, Horizon.NONE);
  }

  static ZoneStore open(
      Path folder, MemoryShare.Budget budget, IndexOptions options, Horizon horizon)
      throws IOException {
    ZoneStore store = load(folder, budget, options, horizon);
    try {
      store.cut();
      return store;
    } catch (IOException e) {
      store.close();
      throw e;
    }
  }

  /// Leaves a damaged journal as it is. The store takes no record before [#cut].
  static ZoneStore load(
      Path folder, MemoryShare.Budget budget, IndexOptions options, Horizon horizon)
      throws IOException {
    Journal journal = journalIn(folder, new MemoryShare(budget.forJournals(), 0));
    Files.deleteIfExists(folder.resolve(DRAFT));
    try (IndexFile saved = IndexFile.open(folder.resolve(CHECKPOINT))) {
      // The regions take about two thirds as much as the records.
      long expectedBytes = journal.region().memory().byteSize() * 2 / 3;
      long mappedBytes = saved != null && saved.header().mapped() ? saved.bytes() : 0;
      var share = new MemoryShare(budget.forIndexes(), 2 * mappedBytes);
      var memory = new IndexMemory(folder, share, mappedBytes > 0 ? 0 : expectedBytes);
      try {
        ZoneStore store = new ZoneStore(folder, journal, memory, options, horizon);
        store.replay(saved);
        return store;
      } catch (IOException | RuntimeException e) {
        memory.close();
        throw e;
      }
    } catch (IOException | RuntimeException e) {
      journal.close();
      throw e;
    }
  }

  /// Gives the store in a folder, which must not be open, those of these records that it lacks. It
  /// builds no index, and returns their number once they are durable.
  public static long fill(Path folder, Iterator<byte[]> records) throws IOException {
    try (Journal journal = journalIn(folder, MemoryShare.none())) {
      long[] count = {0};
      journal.recover(
          _ -> {
            if (records.hasNext()) {
              records.next();
              count[0]++;
            }
          });
      while (records.hasNext()) {
        byte[] record = records.next();
        RecordApplier.checkKind(record[0]);
        journal.append(record);
        count[0]++;
      }
      journal.sync();
      return count[0];
    }
  }

  /// See [Journal#cut].
  void cut() throws IOException {
    journal.cut();
  }

  List<Path> cutEnds() throws IOException {
    return new CutEnds(folder.resolve(JOURNAL)).files();
  }

  static boolean isIn(Path folder) {
    return Files.exists(folder.resolve(JOURNAL));
  }

  /// Closes the store and deletes its files. Its [#catalog] stays readable, and holds their space
  /// for as long as it is in use.
  void delete() throws IOException {
    synchronized (checkpointing) {
      close();
      for (Path end : cutEnds()) {
        Files.delete(end);
      }
      Files.deleteIfExists(folder.resolve(CHECKPOINT));
      Files.deleteIfExists(folder.resolve(JOURNAL));
    }
  }

  private static Journal journalIn(Path folder, MemoryShare share) throws IOException {
    DurableFiles.createDirectories(folder);
    return new Journal(folder.resolve(JOURNAL), share);
  }

  /// Every record is checked, but those that the checkpoint covers are not applied.
  private void replay(@Nullable IndexFile saved) throws IOException {
    long covered = saved == null ? 0 : saved.header().records();
    try (Lockstep second = new Lockstep("catalog-replay")) {
      writer.listOn(second);
      journal.load(
          address -> {
            if (++recovered > covered) {
              applier.apply(address);
            } else if (saved != null
                && recovered == covered
                && journal.digest() == saved.header().journalDigest()) {
              Image.In image = saved.image();
              writer.load(image);
              table.load(image);
              outcomes.load(image);
              applier.load(image);
              savedWork = work(address);
            } else if (recovered == covered) {
              journal.revisit(covered, applier::apply);
            }
          });
      if (recovered < covered) {
        journal.revisit(recovered, applier::apply);
      }
    }
    writer.listOn(Runnable::run);
    if (saved != null && saved.header().mapped()) {
      journal.release();
    }
  }

  /// Call it every second or two. It writes a checkpoint if the last is well behind, and edits have
  /// slowed to where this one will last a while. History is saved each time it doubles, however
  /// busy.
  public void tidy(long nowMillis) {
    synchronized (checkpointing) {
      synchronized (this) {
        if (closed || halfApplied) {
          return;
        }
        writer.retireDue(nowMillis - RETIRE_AFTER_MILLIS);
        long work = work(journal.bytes());
        long unsaved = work - savedWork;
        if (work - calmWork > Math.min(unsaved / 20, MOST_CALM_WORK)) {
          calmWork = work;
          calmSinceMillis = nowMillis;
        }
        boolean calm = nowMillis - calmSinceMillis >= CALM_MILLIS;
        if (unsaved < Math.max(LEAST_UNSAVED_WORK, work / (calm ? 16 : 2))
            || !(calm || isMostlyHistory(nowMillis))) {
          return;
        }
        savedWork = work;
      }
      try {
        checkpoint(nowMillis);
      } catch (IOException e) {
        LOG.warn("Cannot save the zone index; the next start will take longer: {}", e.toString());
      }
    }
  }

  /// Edits wait only while the chunks that changed during a first copy are written again.
  void checkpoint(long nowMillis) throws IOException {
    if (Files.getFileStore(folder).getUsableSpace() < 4 * catalog.indexBytes()) {
      throw new IOException("the disk is too full");
    }
    try (IndexFile file = IndexFile.draft(folder.resolve(DRAFT), image().blocks())) {
      synchronized (this) {
        boolean mostlyHistory = isMostlyHistory(nowMillis);
        var header = new IndexFile.Header(table.count(), journal.digest(), mostlyHistory);
        if (closed || halfApplied || !file.finish(header, image())) {
          return;
        }
        if (mostlyHistory) {
          journal.release();
        }
      }
      journal.sync();
      file.publish(folder.resolve(CHECKPOINT));
    } finally {
      Files.deleteIfExists(folder.resolve(DRAFT));
    }
  }

  private boolean isMostlyHistory(long nowMillis) {
    return 2 * catalog.zoneCount(nowMillis) < catalog.revisions().count();
  }

  private synchronized Image.Out image() {
    Image.Out image = new Image.Out();
    writer.save(image);
    table.save(image);
    outcomes.save(image);
    applier.save(image);
    return image;
  }

  /// About the microseconds that applying the journal takes.
  private long work(long journalBytes) {
    return table.count() + catalog.revisions().count() + journalBytes / JOURNAL_BYTES_PER_WORK;
  }

  /// Adds a record from [CatalogRecords] and makes it visible. It is durable after [#sync].
  ///
  /// @throws IOException if the disk refuses. The record can be offered again, unless it was the
  ///   index that found no room: then all that was visible stays so, but writing needs a restart
  public synchronized EditOutcome append(byte[] record) throws IOException {
    store(record);
    return outcomes.of(version());
  }

  /// The same for any record that may come next, also one of a snapshot.
  synchronized void store(byte[] record) throws IOException {
    if (halfApplied) {
      throw new IOException("the zone index could not grow; free some disk and restart this node");
    }
    applier.check(MemorySegment.ofArray(record));
    long address = journal.append(record);
    halfApplied = true;
    try {
      applier.apply(address);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    halfApplied = false;
  }

  /// Makes durable every record appended before the call. It does not hold up appends.
  public void sync() throws IOException {
    journal.sync();
  }

  public long version() {
    return outcomes.version();
  }

  /// Whether a version has been made, and is still kept.
  public boolean has(long version) {
    return outcomes.has(version);
  }

  public Horizon horizon() {
    return catalog.horizon();
  }

  /// Whether it has all of its snapshot. Until then only [#stored] may be read.
  public boolean isWhole() {
    return applier.firstLogged() > 0;
  }

  /// The first version that [#records] has, or will have.
  public long firstLogged() {
    return applier.firstLogged();
  }

  /// The horizon of the next generation, once a record has ended this one.
  public Optional<Horizon> successor() {
    return applier.successor();
  }

  /// The logged records from version `from` on, up to about `maxBytes`, but at least one if there
  /// is any. There is none if `from` is before [#firstLogged].
  public List<byte[]> records(long from, int maxBytes) {
    return isWhole() && from >= firstLogged() && has(from)
        ? stored(outcomes.place(from), maxBytes)
        : List.of();
  }

  /// The place of a logged version, which need not have been made yet.
  long placeOfLogged(long version) {
    long snapshot = firstLogged() == 1 ? 0 : outcomes.place(firstLogged() - 1) + 1;
    return snapshot + 1 + version - firstLogged();
  }

  /// Of the record that made a version and of its address, or 0 for version 0.
  int checksum(long version) {
    return version == 0 ? 0 : journal.checksum(address(version));
  }

  /// The number of records in the journal, with those of its snapshot.
  public long storedCount() {
    return table.count();
  }

  /// As [#records], for all of them, by their places in the journal. Those count from 1, and are
  /// the same on every node.
  public List<byte[]> stored(long from, int maxBytes) {
    List<byte[]> records = new ArrayList<>();
    long bytes = 0;
    for (long place = from; place <= table.count(); place++) {
      long address = table.address(place);
      bytes += journal.length(address);
      if (bytes > maxBytes && !records.isEmpty()) {
        break;
      }
      records.add(journal.read(address));
    }
    return records;
  }

  /// What tells this copy at a version from one that has had other edits: a checksum of that record
  /// and of the last that has a time. Empty if either is missing or damaged here.
  public OptionalLong mark(long version) {
    if (version < firstLogged() || !has(version)) {
      return OptionalLong.empty();
    }
    long timed = version;
    while (timed > firstLogged() && isStage(timed)) {
      timed--;
    }
    if (!journal.intact(address(version)) || !journal.intact(address(timed))) {
      return OptionalLong.empty();
    }
    return OptionalLong.of(
        Checksums.of(
            journal.record(address(timed)).asByteBuffer(),
            journal.record(address(version)).asByteBuffer()));
  }

  private boolean isStage(long version) {
    return journal.region().memory().get(ValueLayout.JAVA_BYTE, address(version))
        == CatalogRecords.STAGE;
  }

  /// Whether it has a sound copy of this record at a place up to [#storedCount].
  boolean holds(long place, byte[] record) {
    long address = table.address(place);
    return journal.intact(address)
        && journal.record(address).mismatch(MemorySegment.ofArray(record)) < 0;
  }

  /// Starts to look after the journal, with the help of other copies.
  public JournalCheck newCheck(JournalCheck.Spares spares) {
    var check = new JournalCheck(journal, table, spares, catalog::dropTiles);
    journal.mendWith(check::mend);
    return check;
  }

  /// For a version that it [#has].
  public EditOutcome outcome(long version) {
    return outcomes.of(version);
  }

  /// Who made a version, if its record says.
  public Optional<Editor> editor(long version, JournalCheck check) {
    long address = address(version);
    check.require(address);
    return CatalogRecords.editor(journal.record(address));
  }

  /// The same, but it throws if the record is damaged.
  Optional<Editor> editor(long version) {
    return CatalogRecords.editor(MemorySegment.ofArray(journal.read(address(version))));
  }

  private long address(long version) {
    return table.address(outcomes.place(version));
  }

  /// What the engine reads: all versions. It stays readable after [#close].
  public ZoneCatalog catalog() {
    return catalog;
  }

  /// Gives [#saved] and [#at] a better clock than this machine's.
  public void tellTimeBy(LongSupplier millis) {
    clockMillis = millis;
  }

  /// The zones as they are now.
  public SavedZones saved() {
    return at(version());
  }

  /// The zones as saved by a version up to [#version].
  public SavedZones at(long version) {
    return new SavedZones(catalog, version, clockMillis.getAsLong());
  }

  /// Up to the end of a version that it has, or of version 0.
  long journalBytes(long version) {
    return version == 0 ? 0 : address(version) + journal.length(address(version));
  }

  /// Of the journal and the index together. It does not wait for an edit.
  public long sizeBytes() {
    return journalBytes(version()) + catalog.indexBytes();
  }

  /// What the journal and the index's regions take of their budgets of memory.
  long heldBytes() {
    return journal.heldBytes() + memory.heldBytes();
  }

  public synchronized long journalBytes() {
    return journal.bytes();
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    try (journal) {
      memory.close();
    }
  }
}
