package dev.waypost.record;

import dev.waypost.engine.tick.Limits;
import dev.waypost.model.SlotRange;
import dev.waypost.store.GatheredTracks;
import dev.waypost.store.Selection;
import dev.waypost.store.SlotPiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/// One shard's part in judging a [Recomputation], in short steps. It changes nothing.
///
/// A pass gathers the tracks of the period and of some time round it, and judges them device by
/// device. Those with a stay that reaches beyond that get another pass, which reaches further.
public final class Rejudging implements AutoCloseable {
  /// How much is held in memory.
  ///
  /// @param pileBytes of coded tracks
  /// @param rows of one device's track
  public record Room(Path scratchFolder, BooleanSupplier isDiskFull, int pileBytes, int rows) {
    static final int ROWS = 250_000;

    public static Room in(Path scratchFolder, BooleanSupplier isDiskFull) {
      return new Room(scratchFolder, isDiskFull, 16 << 20, ROWS);
    }
  }

  /// What has been found so far.
  ///
  /// @param unjudgedDevices those of which some of the period could not be judged
  public record Counts(
      long positions, long added, long changed, long removed, long unjudgedDevices) {
    public static final Counts NONE = new Counts(0, 0, 0, 0, 0);

    public Counts plus(Counts more) {
      return new Counts(
          positions + more.positions,
          added + more.added,
          changed + more.changed,
          removed + more.removed,
          unjudgedDevices + more.unjudgedDevices);
    }
  }

  private static final long LEAST_REACH_MILLIS = 4 * Limits.HOUR;
  private static final long SECOND_REACH_MILLIS = 30 * Limits.DAY;

  /// Further than any two times lie apart.
  private static final long LAST_REACH_MILLIS = Long.MAX_VALUE / 4;

  private static final int RESULT_BYTES = 256 << 10;
  private static final double READING_SHARE = 0.2;

  final Recomputation job;
  final Reviewer.Host host;
  final SlotRange slots;
  final long lateMillis;
  private final long keptFromMillis;
  private final Room room;
  private final Proposals proposals;
  private final Deque<GatheredTracks.Track> waiting = new ArrayDeque<>();
  private final Set<String> cutShort = new HashSet<>();
  private GatheredTracks tracks;
  private long reachMillis;
  private int slot = -1;
  private volatile Counts counts = Counts.NONE;
  private volatile double progress;

  /// @param keptFromMillis from when on positions, visits and zones are all kept
  /// @param lateMillis late positions count if they were saved by then. No more may be to come
  ///   within that time
  public Rejudging(
      Recomputation job,
      Reviewer.Host host,
      SlotRange slots,
      long keptFromMillis,
      long lateMillis,
      Room room) {
    this.lateMillis = lateMillis;
    this.job = job;
    this.host = host;
    this.slots = slots;
    this.keptFromMillis = keptFromMillis;
    this.room = room;
    proposals =
        new Proposals(
            new SlotPiles(
                room.scratchFolder, Math.min(RESULT_BYTES, room.pileBytes), room.isDiskFull));
    reachMillis =
        Math.clamp((job.toMillis() - job.fromMillis()) / 8, LEAST_REACH_MILLIS, 4 * Limits.DAY);
    tracks = gather(job::hasDevice);
  }

  private GatheredTracks gather(Predicate<String> devices) {
    long fromMillis = Math.max(keptFromMillis, job.fromMillis() - reachMillis);
    return new GatheredTracks(
        host.archive().history().positions(),
        Selection.of(job.operator()).between(fromMillis, job.toMillis() + reachMillis),
        slots,
        devices,
        new GatheredTracks.Saved(job.firstStampOf(fromMillis), lateMillis, job::counts),
        new SlotPiles(room.scratchFolder, room.pileBytes, room.isDiskFull));
  }

  /// Reads a segment or judges a device, and returns whether there is more to do. For one thread at
  /// a time. After a failure it cannot go on.
  public boolean step() throws IOException {
    if (tracks.readSegment()) {
      advance(READING_SHARE * tracks.shareRead());
    } else if (!waiting.isEmpty()) {
      judge(waiting.removeFirst());
    } else if (tracks.nextSlot(slot + 1) < slots.to()) {
      slot = tracks.nextSlot(slot + 1);
      if (tracks.sizeBytes(slot) > Math.min(1 << 30, Runtime.getRuntime().maxMemory() / 16)) {
        throw new IOException("it needs too much memory; choose a shorter period");
      }
      waiting.addAll(tracks.tracksAt(slot));
      advance(READING_SHARE + (1 - READING_SHARE) * (slot - slots.from()) / slots.size());
    } else {
      tracks.close();
      if (cutShort.isEmpty()) {
        return false;
      }
      reachMillis = reachMillis < SECOND_REACH_MILLIS ? SECOND_REACH_MILLIS : LAST_REACH_MILLIS;
      tracks = gather(Set.copyOf(cutShort)::contains);
      cutShort.clear();
      slot = -1;
    }
    return true;
  }

  private synchronized void advance(double share) {
    progress = Math.max(progress, share);
  }

  private void judge(GatheredTracks.Track track) throws IOException {
    Archive archive = host.archive();
    var device = new Reviewer.Case(job.operator(), track.device());
    var run = new HindsightRun(job, track, archive);
    List<Difference> differences = List.of();
    try {
      Present present = Reviewer.presentOf(host, device);
      TrueVisits truth =
          run.judge(room.rows, present.status() != null, keptFromMillis == Long.MIN_VALUE);
      if (truth != null) {
        var comparison = truth.compare(job, archive, present);
        if (comparison.isCutShort() && reachMillis < LAST_REACH_MILLIS && !run.isUnsound()) {
          cutShort.add(track.device());
          return;
        }
        differences = comparison.findings().differences();
        if (!differences.isEmpty()) {
          proposals.add(slot, new Proposals.Proposal(truth, differences));
        }
      }
      count(run.positions(), differences, run.isUnsound());
    } catch (UnreviewableException _) {
      count(0, List.of(), true);
    }
  }

  private synchronized void count(
      long positions, List<Difference> differences, boolean isUnjudged) {
    ToLongFunction<Difference.Change> those =
        change -> differences.stream().filter(each -> each.change() == change).count();
    counts =
        counts.plus(
            new Counts(
                positions,
                those.applyAsLong(Difference.Change.ADDED),
                those.applyAsLong(Difference.Change.CHANGED),
                those.applyAsLong(Difference.Change.REMOVED),
                isUnjudged ? 1 : 0));
  }

  /// For any thread.
  public Counts counts() {
    return counts;
  }

  /// From 0 to 1. For any thread.
  public double progress() {
    return progress;
  }

  /// They are whole once [#step] has returned false, and last until [#close].
  public Proposals proposals() {
    return proposals;
  }

  @Override
  public void close() throws IOException {
    try (proposals) {
      tracks.close();
    }
  }
}
