package dev.waypost.cluster.shard;

import dev.waypost.model.DurableFiles;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import dev.waypost.store.ArchiveReads;
import dev.waypost.store.PositionArchive;
import dev.waypost.store.Selection;
import dev.waypost.store.ShardHistory;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Predicate;

/// The segments of a checkpoint that a replica gave up although its shard may lack some of their
/// positions. They are linked, not copied, beside the [DroppedRows].
public final class DroppedHistory {
  static final String SUFFIX = ".history";

  private static final String PREAMBLE = "preamble";
  private static final int PAGE_ROWS = 50_000;

  private final Path folder;
  private final Preamble preamble;

  private DroppedHistory(Path folder, Preamble preamble) {
    this.folder = folder;
    this.preamble = preamble;
  }

  /// Keeping the same checkpoint again changes nothing.
  static void keep(Preamble preamble, Path replica, Path folder) throws IOException {
    if (!Files.exists(folder)) {
      Path draft = folder.resolveSibling(folder.getFileName() + ".tmp");
      DurableFiles.deleteTree(draft);
      DurableFiles.write(
          DurableFiles.createDirectories(draft).resolve(PREAMBLE), preamble::writeTo);
      ShardState.segments(draft).linkFrom(ShardState.segments(replica), preamble.manifest());
      DurableFiles.move(draft, folder);
    }
  }

  public static DroppedHistory read(Path folder) throws IOException {
    try (InputStream in = Files.newInputStream(folder.resolve(PREAMBLE))) {
      return new DroppedHistory(folder, Preamble.readFrom(in));
    }
  }

  public SlotRange slots() {
    return preamble.ledger().slots();
  }

  /// Offers `save` the positions that were logged after this history parted from the shard's, and
  /// returns whether it took them all.
  public boolean offerBeyond(Lineage shards, ArchiveReads objects, Predicate<DroppedRows.Lot> save)
      throws IOException {
    long stamp = Lineage.of(preamble.ledger(), preamble.notes()).sharedThrough(shards);
    PositionArchive archive =
        ShardHistory.open(
                ShardState.segments(folder, objects), slots(), preamble.manifest(), Runnable::run)
            .positions();
    Selection all = Selection.of(Selection.ALL_OPERATORS);
    boolean saved = true;
    for (var page = archive.readSince(all, stamp, PAGE_ROWS); ; ) {
      saved &= save.test(new DroppedRows.Lot(stamp, loggedSince(stamp / 1000, page.rows())));
      if (page.next() == null) {
        return saved;
      }
      page = archive.read(all, SlotRange.ALL, page.next(), PAGE_ROWS);
    }
  }

  /// Earlier ones may have expired on the shard, and must not come back.
  private byte[] loggedSince(long millis, byte[] rows) {
    PositionWriter later = new PositionWriter();
    for (PositionCursor row = PositionCursor.over(rows); row.next(); ) {
      if (row.loggedAtMillis() >= millis && slots().contains(row.slot())) {
        later.add(row.toPosition());
      }
    }
    return later.toByteArray();
  }
}
