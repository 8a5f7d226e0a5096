package dev.waypost.catalog;

import dev.waypost.geo.EditRules;
import dev.waypost.geo.grid.IndexOptions;
import dev.waypost.geo.zone.Horizon;
import dev.waypost.geo.zone.Zone;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/// One node's catalog, and what tests do to it.
final class OpenGenerations implements Closeable {
  final Path folder;
  Generations all;
  private final long memoryBytes;

  OpenGenerations(Path folder, long memoryBytes) throws IOException {
    this.folder = folder;
    this.memoryBytes = memoryBytes;
    open();
  }

  void open() throws IOException {
    all = Generations.open(folder, memoryBytes, IndexOptions.DEFAULT);
  }

  void reopen() throws IOException {
    close();
    open();
  }

  ZoneStore store() {
    return all.current();
  }

  byte[] edit(long timeMillis, Zone... zones) {
    byte[] stage = stage(timeMillis, List.of(zones)).lastStage();
    return CatalogRecords.commit(timeMillis, new long[0], stage, null, EditRules.SCHEDULE);
  }

  StagedZones stage(long timeMillis, List<Zone> zones) {
    return new StagedZones(store().catalog(), timeMillis).addAll(zones);
  }

  EditOutcome save(long timeMillis, Zone... zones) throws IOException {
    return all.append(edit(timeMillis, zones));
  }

  Horizon horizonAt(long timeMillis) {
    return horizonAt(timeMillis, timeMillis);
  }

  Horizon horizonAt(long timeMillis, long forgottenMillis) {
    long version = store().catalog().versionAt(timeMillis);
    return new Horizon(store().horizon().generation() + 1, version, timeMillis, forgottenMillis)
        .withTraces();
  }

  void compactAt(long timeMillis) throws IOException {
    all.append(CatalogRecords.end(horizonAt(timeMillis)));
  }

  /// Takes what it lacks of another node's generation.
  void fetch(ZoneStore theirs) throws IOException {
    Horizon horizon = theirs.horizon();
    for (long place = all.wanted(horizon); place <= theirs.storedCount(); ) {
      for (byte[] record : theirs.stored(place, 1 << 20)) {
        all.receive(horizon, place++, record);
      }
    }
  }

  Path journal(Horizon horizon) {
    return new GenerationFolders(folder).of(horizon).resolve("zones.journal");
  }

  /// Starts again with only so many bytes of one generation, as after a loss of power.
  void crash(Horizon horizon, long keptBytes) throws IOException {
    close();
    try (var file = new RandomAccessFile(journal(horizon).toFile(), "rw")) {
      file.setLength(Math.min(keptBytes, file.length()));
    }
    open();
  }

  long diskBytes() throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      return files.filter(Files::isRegularFile).mapToLong(file -> file.toFile().length()).sum();
    }
  }

  @Override
  public void close() throws IOException {
    all.close();
  }
}
