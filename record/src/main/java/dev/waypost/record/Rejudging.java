package dev.waypost.record;

import dev.waypost.engine.query.DeviceScan;
import dev.waypost.engine.sequence.Times;
import dev.waypost.engine.tick.Limits;
import dev.waypost.geo.shape.Bounds;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.HeapPlan;
import dev.waypost.model.SlotRange;
import dev.waypost.store.GatheredTracks;
import dev.waypost.store.Selection;
import dev.waypost.store.SlotPiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// One shard's part in judging a [Recomputation], in short steps. It changes nothing.
///
/// A pass gathers the tracks of the period and of some time round it, and judges them device by
/// device. Those with a stay or a sleep that reaches beyond that get another pass, which reaches
/// further.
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
  /// @param unjudgedDevices with `unjudged`, its [Omissions]. A node of release 0.4.0 names none
  public record Counts(
      long positions,
      long added,
      long changed,
      long removed,
      long unjudgedDevices,
      List<Unjudged> unjudged) {
    public static final Counts NONE = new Counts(0, 0, 0, 0, 0, List.of());

    public Counts {
      unjudged = Objects.requireNonNullElse(unjudged, List.of());
    }

    private Counts(long positions, long added, long changed, long removed, Omissions omissions) {
      this(positions, added, changed, removed, omissions.devices(), omissions.named());
    }

    public Counts plus(Counts more) {
      return new Counts(
          positions + more.positions,
          added + more.added,
          changed + more.changed,
          removed + more.removed,
          omissions().plus(more.omissions()));
    }

    private Omissions omissions() {
      return new Omissions(unjudgedDevices, unjudged);
    }

    public Counts with(Omissions others) {
      return new Counts(positions, added, changed, removed, others);
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(Rejudging.class);
  private static final long LEAST_REACH_MILLIS = 4 * Limits.HOUR;
  private static final int REACH_GROWTH = 4;

  /// The second pass looks so far back for the last position of a device that slept, and any later
  /// one through all that is kept.
  private static final long SECOND_SEARCH_MILLIS = 30 * Limits.DAY;

  private static final Bounds EVERYWHERE =
      new Bounds(Integer.MIN_VALUE, Integer.MIN_VALUE, Integer.MAX_VALUE, Integer.MAX_VALUE);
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
  private final Set<String> met = new HashSet<>();

  /// The periods of the devices that are to have another pass.
  private final Map<String, Selection> cutShort = new HashMap<>();

  /// The devices of this pass, or null in the first, which is for all.
  private @Nullable Set<String> wanted;

  private GatheredTracks tracks;
  private long reachMillis;
  private int slot = -1;
  private int strayControls;
  private Omissions unproposed = Omissions.NONE;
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
    long fromMillis = Math.max(keptFromMillis, job.fromMillis() - reachMillis);
    Selection period =
        Selection.of(job.operator()).between(fromMillis, job.toMillis() + reachMillis);
    tracks = gather(device -> job.hasDevice(device) ? period : null, fromMillis);
  }

  private GatheredTracks gather(Function<String, @Nullable Selection> periods, long fromMillis) {
    return new GatheredTracks(
        host.archive().history().positions(),
        periods,
        slots,
        new GatheredTracks.Saved(
            job.operator(),
            job.firstStampOf(fromMillis),
            lateMillis,
            (row, savedMillis) -> job.counts(row.isImported(), savedMillis)),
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
      if (tracks.sizeBytes(slot)
          > Math.min(1 << 30, HeapPlan.HERE.bytes(HeapPlan.Part.REJUDGED_TRACKS))) {
        throw new IOException("it needs too much memory; choose a shorter period");
      }
      waiting.addAll(tracks.tracksAt(slot));
      advance(READING_SHARE + (1 - READING_SHARE) * (slot - slots.from()) / slots.size());
    } else if (!awaitSleepers()) {
      tracks.close();
      if (cutShort.isEmpty()) {
        return false;
      }
      beginNextPass();
    }
    return true;
  }

  /// Queues the devices that have no row in this pass's period, and returns whether there are any.
  /// They may have slept through it.
  private boolean awaitSleepers() {
    boolean mayHaveOlder = tracks.skipsSegments() || keptFromMillis != Long.MIN_VALUE;
    Stream<String> devices =
        wanted != null
            ? wanted.stream()
            : Stream.concat(tracks.heardOutside(), mayHaveOlder ? placedDevices() : Stream.empty());
    devices.filter(job::hasDevice).filter(met::add).map(tracks::emptyTrackOf).forEach(waiting::add);
    return !waiting.isEmpty();
  }

  private Stream<String> placedDevices() {
    var range = new DeviceScan.Range(job.operator(), slots, null);
    var scan =
        host.betweenEntries(
            now -> now.engine().scanBoxes(range, List.of(EVERYWHERE), Integer.MAX_VALUE));
    Optional<List<DeviceScan.Found>> found = Optional.empty();
    while (found.isEmpty()) {
      found = host.betweenEntries(_ -> Optional.ofNullable(scan.advance()));
    }
    return found.get().stream().map(DeviceScan.Found::device);
  }

  private void beginNextPass() {
    Map<String, Selection> periods = Map.copyOf(cutShort);
    long searchMillis = wanted == null ? job.fromMillis() - SECOND_SEARCH_MILLIS : 0;
    tracks =
        gather(
            periods::get,
            periods.values().stream()
                .mapToLong(Selection::fromMillis)
                .reduce(searchMillis, Math::min));
    wanted = periods.keySet();
    reachMillis = Math.min(Times.LONGEST_SILENCE_MILLIS, reachMillis * REACH_GROWTH);
    cutShort.clear();
    met.clear();
    slot = -1;
  }

  private synchronized void advance(double share) {
    progress = Math.max(progress, share);
  }

  private void judge(GatheredTracks.Track track) throws IOException {
    Archive archive = host.archive();
    var device = new Reviewer.Case(job.operator(), track.device());
    met.add(track.device());
    Present present = Reviewer.presentOf(host, device);
    // The shard is asked here, since its failure is not that of a device.
    long silentMillis =
        host.betweenEntries(now -> now.engine().unobservedMillis(job.operator(), track.device()));
    var run = new HindsightRun(job, track, archive, present);
    try {
      TrueVisits truth = visitsOf(run);
      var comparison = truth.compare(job, archive, present);
      comparison.needsEarlier |= comparison.size() > 0 && run.isCold();
      if (run.mayEndInAGap() && reachMillis < Limits.LATE_BACKLOG_MILLIS) {
        comparison.needsEarlier = true;
        comparison.needsLater = true;
      }
      noteLostSleep(truth, run, silentMillis, comparison);
      if (widens(track, comparison)) {
        return;
      }
      HindsightRun control = comparison.size() == 0 ? null : run.control();
      if (control != null) {
        int before = comparison.size();
        TrueVisits heard = visitsOf(control);
        truth = truth.controlledBy(heard, run.judgesOtherwise() ? asReviewed(run) : null);
        comparison = truth.compare(job, archive, present);
        noteLostSleep(truth, run, silentMillis, comparison);
        if (comparison.size() < before && truth.reviewed() == null) {
          // The control seldom holds a change back, so only then is a third run worth its cost.
          truth = truth.controlledBy(heard, asReviewed(run));
          comparison = truth.compare(job, archive, present);
          noteLostSleep(truth, run, silentMillis, comparison);
        }
        if (comparison.size() < before
            && run.knowsAll()
            && present.isSettled()
            && strayControls++ == 0) {
          LOG.warn(
              "Some visits of {} stay as they were judged live, though judging the same input again gives others",
              device);
        }
      }
      List<Difference> differences = comparison.findings.differences();
      var omissions =
          Omissions.ofOneDevice(
              Stream.concat(run.unjudged().stream(), comparison.unjudged.stream())
                  .distinct()
                  .toList());
      if (!differences.isEmpty()) {
        proposals.add(
            DeviceKey.slot(job.operator(), track.device()),
            new Proposals.Proposal(truth, differences, omissions, comparison.reachedMillis));
      }
      count(run.positions(), differences, omissions);
    } catch (UnreviewableException e) {
      giveUp(track.device(), e.why);
    } catch (IllegalStateException e) {
      LOG.error("The visits of {} stay as they are, because judging it failed", device, e);
      giveUp(track.device(), Unjudged.Cause.FAILED);
    }
  }

  /// Names the time before a device's first kept position, if it slept then and a revision has been
  /// dated back to there. Retention has dropped the place at which it stood. A visit shows that it
  /// was there at all, and so does a silence that the engine has counted and the track lacks.
  private void noteLostSleep(
      TrueVisits truth, HindsightRun run, long silentMillis, TrueVisits.Comparison comparison) {
    if (keptFromMillis == Long.MIN_VALUE || truth.stretches().isEmpty()) {
      return;
    }
    String device = truth.device();
    TrueVisits.Stretch first = truth.stretches().getFirst();
    long sleptMillis = first.firstMillis() - job.fromMillis();
    if (first.start() == TrueVisits.Edge.FAULT
        || !(comparison.hasVisitBeforeTrack
            || (sleptMillis > Limits.MINUTE
                && silentMillis >= run.unobservedMillis() + sleptMillis - Limits.SECOND))) {
      return;
    }
    Unjudged sleep =
        job.unjudged(device, job.fromMillis(), first.firstMillis(), Unjudged.Cause.NOT_KEPT);
    if (host.archive()
        .edits()
        .hasBackdated(
            job.operator(), device, job.catalogVersion(), sleep.fromMillis(), sleep.toMillis())) {
      comparison.unjudged.add(sleep);
      comparison.needsLater = true; // That silence may lie in the rest of the track.
    }
  }

  private TrueVisits visitsOf(HindsightRun run) throws IOException, UnreviewableException {
    return run.judge(room.rows, lateMillis, keptFromMillis);
  }

  private ReviewedRun asReviewed(HindsightRun run) throws IOException, UnreviewableException {
    HindsightRun other = run.asReviewed();
    return new ReviewedRun(visitsOf(other).visits(), run.judgesOtherwise(), other.backlogs());
  }

  /// Of how many sound tracks the [Control] has differed from what the live engine decided.
  int strayControls() {
    return strayControls;
  }

  /// Gives a device another pass if it needs more of its track, and there is more.
  private boolean widens(GatheredTracks.Track track, TrueVisits.Comparison comparison) {
    Selection period = track.period();
    boolean goesBack =
        comparison.needsEarlier && !track.isFromStart() && period.fromMillis() > keptFromMillis;
    boolean goesOn = !track.isToEnd() && (comparison.needsLater || goesBack);
    long reach = reachMillis * REACH_GROWTH;
    if (goesBack || goesOn) {
      cutShort.put(
          track.device(),
          period.between(
              goesBack
                  ? Math.max(keptFromMillis, track.earlierMillis() - reach)
                  : period.fromMillis(),
              goesOn ? track.laterMillis() + reach : period.toMillis()));
    }
    return goesBack || goesOn;
  }

  private void giveUp(String device, Unjudged.Cause cause) {
    Unjudged all = job.unjudged(device, job.fromMillis(), job.toMillis(), cause);
    count(0, List.of(), Omissions.ofOneDevice(List.of(all)));
  }

  private synchronized void count(
      long positions, List<Difference> differences, Omissions omissions) {
    unproposed = differences.isEmpty() ? unproposed.plus(omissions) : unproposed;
    ToLongFunction<Difference.Change> those =
        change -> differences.stream().filter(each -> each.change() == change).count();
    counts =
        counts.plus(
            new Counts(
                positions,
                those.applyAsLong(Difference.Change.ADDED),
                those.applyAsLong(Difference.Change.CHANGED),
                those.applyAsLong(Difference.Change.REMOVED),
                omissions));
  }

  /// Those of the devices that have no proposal.
  synchronized Omissions unproposed() {
    return unproposed;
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
