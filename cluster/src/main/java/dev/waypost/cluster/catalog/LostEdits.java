package dev.waypost.cluster.catalog;

import dev.waypost.catalog.SavedZones;
import dev.waypost.catalog.ZoneStore;
import dev.waypost.cluster.identity.CheckedFile;
import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneCodec;
import dev.waypost.geo.zone.ZoneRevision;
import dev.waypost.model.DurableFiles;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;

/// The edits that this node's copy had and the catalog group went on without, in files beside the
/// copy, until [EditRescue] has seen to them.
///
/// ```
/// catalog-forked/     the edits, while the copy that has them is still in use
/// lost-edits/         the same afterwards
/// catalog-set-aside/  the last such copy
/// ```
final class LostEdits {
  private static final String WAITING = "lost-edits";
  private static final String SUFFIX = ".edits";
  private static final int FILE_BYTES = 4 << 20;

  /// A zone's lost revisions, from the one with that number on, as [ZoneCodec] has them.
  ///
  /// @param editMillis when the last was saved, or 0 if an earlier release kept them
  record Revised(int firstNumber, List<byte[]> encoded, long editMillis) {
    List<Zone> states() {
      return decode(encoded);
    }
  }

  record Configured(OperatorSettings before, OperatorSettings after) {}

  /// @param unconfirmed zones from entries whose commit this node never heard of
  /// @param untrusted whether only an administrator may make them again
  record Lot(
      List<Configured> operators,
      List<Revised> zones,
      List<byte[]> unconfirmed,
      boolean untrusted) {}

  private final Path copy;
  private final Path forked;
  private final Path waiting;
  private final Path aside;

  LostEdits(Path copyFolder) {
    copy = copyFolder;
    forked = copy.resolveSibling("catalog-forked");
    waiting = copy.resolveSibling(WAITING);
    aside = copy.resolveSibling("catalog-set-aside");
  }

  /// Returns once all that the store has after version `shared` is on disk.
  void keep(ZoneStore store, long shared, boolean untrusted) throws IOException {
    Path draft = copy.resolveSibling("catalog-forked.tmp");
    DurableFiles.deleteTree(draft);
    write(
        DurableFiles.createDirectories(draft),
        new Lot(settings(store, shared), List.of(), List.of(), untrusted));

    Revisions revisions = store.catalog().revisions();
    int first = revisions.endOf(shared);
    int end = revisions.endOf(store.version());
    List<Revised> zones = new ArrayList<>();
    int bytes = 0;
    for (int revision = first; revision < end; revision++) {
      if (revisions.previous(revision) < first) {
        List<ZoneRevision> lost =
            IntStream.iterate(revision, r -> r != Revisions.NONE && r < end, revisions::next)
                .mapToObj(revisions::read)
                .toList();
        List<byte[]> states = lost.stream().map(each -> ZoneCodec.encode(each.zone())).toList();
        zones.add(new Revised(revisions.number(revision), states, lost.getLast().editTimeMillis()));
        bytes += states.stream().mapToInt(state -> state.length).sum();
      }
      if (bytes >= FILE_BYTES || revision == end - 1) {
        write(draft, new Lot(List.of(), zones, List.of(), untrusted));
        zones.clear();
        bytes = 0;
      }
    }
    DurableFiles.move(draft, forked);
  }

  void keepUnconfirmed(List<Zone> zones) throws IOException {
    List<byte[]> encoded = zones.stream().map(ZoneCodec::encode).toList();
    write(DurableFiles.createDirectories(waiting), new Lot(List.of(), List.of(), encoded, false));
  }

  static List<Zone> decode(List<byte[]> zones) {
    return zones.stream().map(zone -> ZoneCodec.decode(MemorySegment.ofArray(zone), 0)).toList();
  }

  private static List<Configured> settings(ZoneStore store, long shared) {
    SavedZones before = store.at(shared);
    return store.saved().operators().stream()
        .filter(after -> !before.operator(after.name()).equals(Optional.of(after)))
        .map(after -> new Configured(settingsIn(before, after.name()), after))
        .toList();
  }

  static OperatorSettings settingsIn(SavedZones saved, String operator) {
    return saved.operator(operator).orElse(new OperatorSettings(operator, false));
  }

  private static void write(Path folder, Lot lot) throws IOException {
    CheckedFile.write(folder.resolve(UUID.randomUUID() + SUFFIX), lot);
  }

  void dropSetAside() throws IOException {
    DurableFiles.deleteTree(aside);
  }

  /// Called before the copy is opened. One that has lost edits makes way for a new one.
  void setAsideIfForked() throws IOException {
    if (!isForked()) {
      return;
    }
    if (Files.exists(copy)) {
      dropSetAside();
      DurableFiles.move(copy, aside);
    }
    for (Path file : DurableFiles.list(forked)) {
      DurableFiles.move(file, DurableFiles.createDirectories(waiting).resolve(file.getFileName()));
    }
    DurableFiles.deleteTree(forked);
  }

  boolean isForked() {
    return Files.exists(forked);
  }

  /// Each holds a [Lot]. Whoever has seen to one deletes it.
  List<Path> files() throws IOException {
    return filesIn(waiting.resolveSibling(""));
  }

  static List<Path> filesIn(Path stateFolder) throws IOException {
    return DurableFiles.list(stateFolder.resolve(WAITING)).stream()
        .filter(file -> file.toString().endsWith(SUFFIX))
        .toList();
  }
}
