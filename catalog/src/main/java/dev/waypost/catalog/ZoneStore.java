package dev.waypost.catalog;

import com.sun.management.OperatingSystemMXBean;
import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.geo.grid.IndexOptions;
import dev.waypost.model.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/// A node's copy of the catalog's log, and the index over it. Safe for any thread.
///
/// Record n makes version n, with the same outcome on every node. Only the log is kept: the index
/// is built from it on opening, so there is no second state that a crash could leave out of step.
public final class ZoneStore implements Closeable {
  private final Journal journal;
  private final IndexMemory memory;
  private final CatalogWriter writer;
  private final RecordTable table;
  private final RecordApplier applier;
  private final ZoneCatalog catalog;
  private boolean halfApplied;

  private ZoneStore(Journal journal, IndexMemory memory, IndexOptions options) {
    this.journal = journal;
    this.memory = memory;
    writer = new CatalogWriter(journal.region(), memory, options);
    table = new RecordTable(memory.newRegion());
    applier = new RecordApplier(journal, table, writer);
    catalog = writer.catalog();
  }

  /// Opens or creates a store. A torn or damaged log is cut back to its last good record.
  public static ZoneStore open(Path folder) throws IOException {
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    return open(folder, system.getTotalMemorySize() / 5, IndexOptions.DEFAULT);
  }

  /// @param memoryBytes how much of the index may be held in memory; the rest goes to mapped files
  public static ZoneStore open(Path folder, long memoryBytes, IndexOptions options)
      throws IOException {
    Journal journal = journalIn(folder);
    // The regions take about two thirds as much as the records.
    long expectedBytes = journal.region().memory().byteSize() * 2 / 3;
    IndexMemory memory = new IndexMemory(folder, memoryBytes, expectedBytes);
    try {
      ZoneStore store = new ZoneStore(journal, memory, options);
      store.replay();
      return store;
    } catch (IOException | RuntimeException e) {
      journal.close();
      memory.close();
      throw e;
    }
  }

  /// Gives the store in a folder, which must not be open, those of these records that it lacks. It
  /// builds no index, and returns once they are durable.
  public static void fill(Path folder, Iterator<byte[]> records) throws IOException {
    try (Journal journal = journalIn(folder)) {
      journal.recover(
          _ -> {
            if (records.hasNext()) {
              records.next();
            }
          });
      while (records.hasNext()) {
        byte[] record = records.next();
        RecordApplier.checkKind(record[0]);
        journal.append(record);
      }
      journal.sync();
    }
  }

  private static Journal journalIn(Path folder) throws IOException {
    DurableFiles.createDirectories(folder);
    return new Journal(folder.resolve("zones.journal"));
  }

  private void replay() throws IOException {
    try (Lockstep second = new Lockstep("catalog-replay")) {
      writer.listOn(second);
      journal.recover(applier::apply);
    }
    writer.listOn(Runnable::run);
  }

  /// Adds a record from [CatalogRecords] and makes it visible. It is durable after [#sync].
  ///
  /// @throws IOException if the disk refuses. The record can be offered again, unless it was the
  ///   index that found no room: then all that was visible stays so, but writing needs a restart
  public synchronized EditOutcome append(byte[] record) throws IOException {
    if (halfApplied) {
      throw new IOException("the zone index could not grow; free some disk and restart this node");
    }
    RecordApplier.checkKind(record[0]);
    long address = journal.append(record);
    halfApplied = true;
    try {
      applier.apply(address);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    halfApplied = false;
    return table.outcome(table.version());
  }

  /// Makes durable every record appended before the call. It does not hold up appends.
  public void sync() throws IOException {
    journal.sync();
  }

  /// The number of records.
  public long version() {
    return table.version();
  }

  /// The records from version `from` on, up to about `maxBytes`, but at least one if there is any.
  public List<byte[]> records(long from, int maxBytes) {
    List<byte[]> records = new ArrayList<>();
    long bytes = 0;
    for (long version = from; table.has(version); version++) {
      long address = table.address(version);
      bytes += journal.length(address);
      if (bytes > maxBytes && !records.isEmpty()) {
        break;
      }
      records.add(journal.read(address));
    }
    return records;
  }

  /// For a version from 1 to [#version].
  public EditOutcome outcome(long version) {
    return table.outcome(version);
  }

  /// What the engine reads: all versions. It stays readable after [#close].
  public ZoneCatalog catalog() {
    return catalog;
  }

  /// The zones as they are now.
  public SavedZones saved() {
    return at(version());
  }

  /// The zones as saved by a version up to [#version].
  public SavedZones at(long version) {
    return new SavedZones(catalog, version, System.currentTimeMillis());
  }

  public synchronized long journalBytes() {
    return journal.bytes();
  }

  @Override
  public synchronized void close() throws IOException {
    try (journal) {
      memory.close();
    }
  }
}
