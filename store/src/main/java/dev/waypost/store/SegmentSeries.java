package dev.waypost.store;

import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// One kind of history: its segments, oldest first, and then its head. Together they cover every
/// stamp since the oldest, with no gap and no overlap.
///
/// Any thread may take a [#view], which never waits. To read the rows of its heads, it first takes
/// a [#lease].
final class SegmentSeries<H extends Head> {
  /// The series at one moment. The head holds what comes after `headAfterStamp`.
  record View<H extends Head>(List<Segment<H>> segments, H head, long headAfterStamp) {}

  @FunctionalInterface
  interface Heads<H> {
    /// An empty head for what comes after a stamp.
    H after(long stamp, @Nullable H previous);
  }

  private record Cut<H extends Head>(Segment<H> segment, H head) {}

  /// A replica that starts opens only so many files, the newest. The older are checked when read.
  private static final int FILES_OPENED = 64;

  private final SegmentId.Kind kind;
  private final SegmentFolder folder;
  private final Executor background;
  private final Heads<H> newHead;
  private final SpentHeads spent = new SpentHeads();

  /// The segments that were cut here and whose heads may still be read through a new view.
  private final List<Cut<H>> unspent = new ArrayList<>();

  private volatile SlotRange slots;
  private volatile View<H> view;
  private volatile boolean writesAtOnce = true;
  private @Nullable Segment<H> lastCut;
  private @Nullable Segment<H> lastWritten;

  /// The files of `checked` segments are known to be whole.
  SegmentSeries(
      SegmentId.Kind kind,
      SlotRange slots,
      Manifest.Series saved,
      Set<SegmentId> checked,
      SegmentFolder folder,
      Executor background,
      Heads<H> newHead)
      throws IOException {
    this.kind = kind;
    this.slots = slots;
    this.folder = folder;
    this.background = background;
    this.newHead = newHead;
    List<Segment<H>> segments = new ArrayList<>();
    H head = newHead.after(saved.headAfterStamp(), null);
    for (SegmentId id : saved.segments()) {
      if (id.afterStamp() == saved.headAfterStamp()) {
        try (PageReader file = folder.open(id)) {
          head.load(file);
        }
        continue;
      }
      if (!id.isArchived()
          && !checked.contains(id)
          && (saved.segments().size() - segments.size() <= FILES_OPENED
              || folder.sizeBytes(id) == 0)) {
        try (PageReader file = folder.open(id)) {
          file.root();
        }
      }
      segments.add(new Segment<>(id, null));
    }
    view = new View<>(List.copyOf(segments), head, saved.headAfterStamp());
  }

  SlotRange slots() {
    return slots;
  }

  View<H> view() {
    return view;
  }

  /// Until it is closed, no head is recycled that a view taken after this call can reach.
  SpentHeads.Lease lease() {
    return spent.lease();
  }

  /// Otherwise a segment stays in memory until it is fetched, or a checkpoint or the next cut needs
  /// it written.
  void setWritesAtOnce(boolean writesAtOnce) {
    this.writesAtOnce = writesAtOnce;
  }

  boolean writesAtOnce() {
    return writesAtOnce;
  }

  boolean hasHeadOlderThan(long stamp) {
    View<H> now = view;
    return now.headAfterStamp() < stamp && !now.head().isEmpty();
  }

  boolean isOnDisk(SegmentId id) {
    return !id.isArchived()
        && view.segments().stream()
            .anyMatch(segment -> segment.id().equals(id) && segment.draft() == null);
  }

  /// Cuts the head after the entry with this stamp if it is full.
  void cutIfFull(long stamp) {
    recycleHeads();
    if (view.head().isFull()) {
      cut(stamp);
    }
  }

  synchronized void recycleHeads() {
    for (Iterator<Cut<H>> all = unspent.iterator(); all.hasNext(); ) {
      Cut<H> cut = all.next();
      if (cut.segment.draft() == null || view.segments().lastIndexOf(cut.segment) < 0) {
        all.remove();
        lastCut = cut.segment.equals(lastCut) ? null : lastCut;
        spent.add(cut.head);
      }
    }
  }

  /// Cuts the head after the entry with `stamp` if it began before `oldStamp`.
  void cutIfOlder(long oldStamp, long stamp) {
    if (hasHeadOlderThan(oldStamp)) {
      cut(stamp);
    }
  }

  /// Turns the head into a segment, if it holds anything.
  synchronized void cut(long stamp) {
    H head = view.head();
    if (head.isEmpty()) {
      return;
    }
    if (lastCut != null && lastCut.draft() != null) {
      write(lastCut);
    }
    var draft = new Segment.Draft<>(head, null, out -> head.capture().writeTo(out));
    lastCut = new Segment<>(headId(stamp), draft);
    unspent.add(new Cut<>(lastCut, head));
    view =
        new View<>(
            Stream.concat(view.segments().stream(), Stream.of(lastCut)).toList(),
            newHead.after(stamp, head),
            stamp);
    if (writesAtOnce) {
      write(lastCut);
    }
  }

  /// Waits for the segment before it, so a slow disk slows the shard down and does not fill memory.
  private void write(Segment<H> segment) {
    if (lastWritten != null) {
      lastWritten.awaitWrite(folder);
    }
    lastWritten = segment;
    var _ = leasedUntil(lease(), segment.write(folder, background));
  }

  private static <T> CompletableFuture<T> leasedUntil(
      SpentHeads.Lease lease, CompletableFuture<T> work) {
    return work.whenComplete((_, _) -> lease.close());
  }

  /// From here on it holds only these slots.
  synchronized void narrow(SlotRange remaining, long stamp) {
    cut(stamp);
    slots = remaining;
  }

  /// Replaces each segment that ends at or before `throughStamp` by what `fate` gives, null for
  /// nothing.
  synchronized void expire(long throughStamp, Function<Segment<H>, @Nullable Segment<H>> fate) {
    List<Segment<H>> kept = new ArrayList<>();
    for (Segment<H> segment : view.segments()) {
      Segment<H> rest = segment.id().lastStamp() <= throughStamp ? fate.apply(segment) : segment;
      if (rest != null) {
        kept.add(rest);
      }
    }
    view = new View<>(List.copyOf(kept), view.head(), view.headAfterStamp());
  }

  /// Whether a checkpoint's head began where one began here.
  boolean canAdopt(Manifest.Series saved) {
    long boundary = saved.headAfterStamp();
    View<H> now = view;
    return now.headAfterStamp() >= boundary
        && now.segments().stream().noneMatch(each -> each.id().straddles(boundary));
  }

  /// Takes a checkpoint's finished segments, which are on disk, in place of those that hold the
  /// same entries. What has expired here since stays out.
  synchronized void adopt(Manifest.Series saved) {
    View<H> now = view;
    long oldest =
        now.segments().isEmpty()
            ? now.headAfterStamp()
            : now.segments().getFirst().id().afterStamp();
    long boundary = saved.headAfterStamp();
    Stream<Segment<H>> adopted =
        saved.segments().stream()
            .filter(id -> id.lastStamp() > oldest && id.afterStamp() < boundary)
            .map(id -> new Segment<>(id, null));
    Stream<Segment<H>> later =
        now.segments().stream().filter(each -> each.id().afterStamp() >= boundary);
    view = new View<>(Stream.concat(adopted, later).toList(), now.head(), now.headAfterStamp());
    if (lastCut != null && lastCut.id().lastStamp() <= boundary) {
      lastCut = null;
    }
    recycleHeads();
  }

  /// Completes once all that the series holds now, as of `stamp`, is on disk.
  CompletableFuture<Manifest.Series> checkpoint(long stamp) {
    return leasedUntil(lease(), writeAll(stamp));
  }

  private CompletableFuture<Manifest.Series> writeAll(long stamp) {
    View<H> now = view;
    List<Segment<H>> all = new ArrayList<>(now.segments());
    if (!now.head().isEmpty()) {
      all.add(
          new Segment<>(
              headId(stamp), new Segment.Draft<>(now.head(), null, now.head().capture())));
    }
    var saved = new Manifest.Series(all.stream().map(Segment::id).toList(), now.headAfterStamp());
    return CompletableFuture.allOf(
            all.stream()
                .map(segment -> segment.write(folder, background))
                .toArray(CompletableFuture[]::new))
        .thenApply(_ -> saved);
  }

  private SegmentId headId(long lastStamp) {
    return SegmentId.whole(kind, slots, view.headAfterStamp(), lastStamp);
  }
}
