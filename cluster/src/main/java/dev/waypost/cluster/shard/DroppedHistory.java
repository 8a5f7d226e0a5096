package dev.waypost.cluster.shard;

import dev.waypost.model.ClusterEvent;
import dev.waypost.model.DurableFiles;
import dev.waypost.model.SlotRange;
import dev.waypost.store.ArchiveReads;
import dev.waypost.store.PositionArchive;
import dev.waypost.store.PositionArchive.Place;
import dev.waypost.store.SegmentId;
import dev.waypost.store.Selection;
import dev.waypost.store.ShardHistory;
import dev.waypost.store.StampClock;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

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

  List<SegmentId> archived() {
    return preamble.manifest().archived();
  }

  /// Takes one page of rows.
  @FunctionalInterface
  public interface Taker {
    void take(long number, DroppedRows.Lot lot) throws IOException;
  }

  /// Passes on the positions, imported history and retirements that were logged after this history
  /// parted from the shard's.
  public void forEachBeyond(Lineage shards, ArchiveReads objects, Taker taker) throws IOException {
    long stamp = Lineage.of(preamble.ledger(), preamble.notes()).sharedThrough(shards);
    ShardHistory history =
        ShardHistory.open(
            ShardState.segments(folder, objects), slots(), preamble.manifest(), Runnable::run);
    long sinceMicros = StampClock.in(preamble.notes()).micros(stamp);
    long number = 0;
    // No one read gives both events and imported rows.
    for (boolean imported : new boolean[] {false, true}) {
      Selection all = Selection.of(Selection.ALL_OPERATORS).withEvents(!imported);
      for (Place next = placeOf(history, stamp); next != null; ) {
        PositionArchive.Page page = history.positions().read(all, slots(), next, PAGE_ROWS);
        taker.take(
            number++,
            new DroppedRows.Lot(sinceMicros, page.rows())
                .with(
                    row ->
                        row.isImported() == imported
                            && row.event() != ClusterEvent.RECLASSIFIED
                            && row.loggedAtMillis() >= sinceMicros / 1000));
        next = page.next();
      }
    }
  }

  /// The start of the segment of positions that has this stamp.
  public static Place placeOf(ShardHistory history, long stamp) {
    long before =
        history.segments().stream()
            .filter(id -> id.kind() == SegmentId.Kind.POSITIONS && id.lastStamp() < stamp)
            .mapToLong(SegmentId::lastStamp)
            .max()
            .orElse(0);
    return new Place(before, "", 0, 0, false);
  }
}
