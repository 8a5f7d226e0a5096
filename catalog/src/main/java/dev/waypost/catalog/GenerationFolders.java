package dev.waypost.catalog;

import dev.waypost.geo.zone.Horizon;
import dev.waypost.model.DurableFiles;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/// Where each generation lies. The first is in the catalog's folder itself, and each later one in a
/// folder there that is named after its horizon.
record GenerationFolders(Path root) {
  private static final String DRAFT = "draft";
  private static final Pattern NAME =
      Pattern.compile("generation-(\\d+)_(\\d+)_(-?\\d+)_(-?\\d+)(_traced)?((?:_\\d+)*)");

  Path of(Horizon horizon) {
    return horizon.generation() == 0
        ? root
        : root.resolve(
            "generation-"
                + horizon.generation()
                + "_"
                + horizon.version()
                + "_"
                + horizon.timeMillis()
                + "_"
                + horizon.forgottenMillis()
                + (horizon.traced() ? "_traced" : "")
                + horizon.erased().stream().map(last -> "_" + last).collect(Collectors.joining()));
  }

  /// In no order.
  List<Horizon> list() throws IOException {
    List<Horizon> found = new ArrayList<>();
    if (ZoneStore.isIn(DurableFiles.createDirectories(root))) {
      found.add(Horizon.NONE);
    }
    for (Path path : DurableFiles.list(root)) {
      Matcher name = NAME.matcher(path.getFileName().toString());
      if (name.matches()) {
        found.add(
            new Horizon(
                Integer.parseInt(name.group(1)),
                Long.parseLong(name.group(2)),
                Long.parseLong(name.group(3)),
                Long.parseLong(name.group(4)),
                name.group(5) != null,
                Stream.of(name.group(6).split("_")).skip(1).map(Integer::valueOf).toList()));
      }
    }
    return found;
  }

  /// Keeps the journal of a generation that a snapshot has replaced before its end, in place of the
  /// last such. No other node could tell any more whether it has edits that they lost.
  void setAside(ZoneStore store) throws IOException {
    dropSetAside();
    Files.createLink(aside(), of(store.horizon()).resolve(ZoneStore.JOURNAL));
  }

  void dropSetAside() throws IOException {
    Files.deleteIfExists(aside());
    DurableFiles.deleteTree(root.resolve(DRAFT));
  }

  /// That of the journal which was set aside, if there is one.
  Optional<Horizon> setAsideHorizon() throws IOException {
    return Files.exists(aside())
        ? Journal.firstRecord(aside()).map(this::begunBy)
        : Optional.empty();
  }

  private Horizon begunBy(byte[] record) {
    return record[0] == CatalogRecords.HEAD
        ? CatalogRecords.horizon(MemorySegment.ofArray(record))
        : Horizon.NONE;
  }

  /// A folder that counts as no generation, with a copy of that journal.
  Path draftFromSetAside() throws IOException {
    Path draft = root.resolve(DRAFT);
    DurableFiles.deleteTree(draft);
    Files.copy(aside(), DurableFiles.createDirectories(draft).resolve(ZoneStore.JOURNAL));
    return draft;
  }

  void adopt(Path draft, Horizon horizon) throws IOException {
    DurableFiles.move(
        draft.resolve(ZoneStore.JOURNAL),
        DurableFiles.createDirectories(of(horizon)).resolve(ZoneStore.JOURNAL));
  }

  private Path aside() {
    return root.resolve("set-aside.journal");
  }

  void delete(ZoneStore store) throws IOException {
    store.delete();
    if (store.horizon().generation() > 0) {
      DurableFiles.deleteTree(of(store.horizon()));
    }
    DurableFiles.sync(root);
  }
}
