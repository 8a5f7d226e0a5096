package dev.waypost.record;

import static dev.waypost.engine.tick.Limits.HOUR;
import static dev.waypost.engine.tick.Limits.MINUTE;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import dev.waypost.engine.query.DeviceStatus;
import dev.waypost.engine.sequence.Times;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.FilterState;
import dev.waypost.model.Mending;
import dev.waypost.model.Provision;
import dev.waypost.record.Dossier.Need;
import dev.waypost.record.TimelyRun.Ending;
import dev.waypost.store.Correction;
import dev.waypost.store.Selection;
import dev.waypost.store.Visit;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// One attempt to judge a dossier's stretch again, within a [Window] round it.
///
/// The filter has memory, so the run begins well before the stretch and its first positions only
/// warm it up. Late positions can change what was decided just before them, so the comparison
/// begins a little before the stretch. It goes on until the filter has forgotten the stretch.
final class Review {
  private static final long LEAST_REACH_MILLIS = 15 * MINUTE;
  static final int REACH_GROWTH = 8;

  /// The run goes no further back than this only to find more positions to warm up on.
  static final long WARM_UP_MILLIS = 4 * HOUR;

  /// An alert can be dated back by five minutes among bays, and by a few positions anywhere.
  static final long DATED_BACK_MILLIS = 6 * MINUTE;

  static final int DATED_BACK_POSITIONS = 8;

  /// For so many positions the filter remembers one. See `journal/correcting-visits.md`.
  static final int REMEMBERED_POSITIONS = 512;

  static final int MOST_VISITS = 50_000;

  /// For so long, the engine may hold late positions before it knows their gap.
  private static final long UNREAD_MILLIS = Limits.OUTAGE_WAIT_MILLIS + 10 * Limits.SECOND;

  private final Archive archive;
  private final Present present;
  private final Dossier dossier;
  private final Window window;
  private final long reachMillis;
  private final long liveMillis;
  private final SavedTrack track;
  private final Ending ending;

  /// Whether positions may have come since the present was taken.
  private final boolean isOvertaken;

  /// Whether some late positions lie beyond all that the engine has judged, and so must wait.
  private final boolean leavesSomeOut;

  /// @param defer puts the review off if it still may be. The verdict then changes nothing
  static ReviewVerdict of(Archive archive, Present present, BooleanSupplier defer)
      throws IOException, UnreviewableException {
    Mending mending = present.dossier().mending();
    ReviewVerdict mended = mending == null ? null : MendedVisits.of(archive, present, mending);
    if (mended != null) {
      return mended;
    }
    ClockDoubts.Doubt doubt = present.doubt();
    ReviewVerdict sound = doubt == null ? null : overruling(doubt, archive, present, defer);
    if (sound != null) {
      return sound;
    }
    try {
      ReviewVerdict verdict = inParts(archive, present, defer);
      return doubt != null || verdict.blamesTheClock()
          ? ReviewAcrossFaults.of(archive, present, defer).orElse(verdict)
          : verdict;
    } catch (UnreviewableException e) {
      if (e.why != Unjudged.Cause.CLOCK) {
        throw e;
      }
      return ReviewAcrossFaults.of(archive, present, defer).orElseThrow(() -> e);
    }
  }

  /// The engine had to guess at a clock from the positions so far. So a stretch in which it doubted
  /// one is first judged as if it were sound. That gives null if the whole track says otherwise.
  private static @Nullable ReviewVerdict overruling(
      ClockDoubts.Doubt doubt, Archive archive, Present present, BooleanSupplier defer)
      throws IOException {
    if (Times.isWild(doubt.fromMillis(), doubt.toMillis())) {
      return null;
    }
    try {
      Present sound = present.overruling(doubt);
      ReviewVerdict verdict = widening(archive, sound, sound.dossier().toMillis(), defer);
      if (verdict.leavesUnjudged()) {
        return null;
      }
      return verdict.changes(sound.dossier())
          ? verdict.overruling()
          : ReviewVerdict.of(present.dossier(), List.of());
    } catch (UnreviewableException unsound) {
      return null;
    }
  }

  /// Judges as much of the stretch as fits in memory. The next review goes on from there.
  private static ReviewVerdict inParts(Archive archive, Present present, BooleanSupplier defer)
      throws IOException, UnreviewableException {
    long fromMillis = present.dossier().fromMillis();
    for (long span = present.dossier().toMillis() - fromMillis; ; span /= 2) {
      try {
        return widening(archive, present, fromMillis + span, defer);
      } catch (UnreviewableException.TooLong e) {
        if (span < WARM_UP_MILLIS || span > Times.LONGEST_SILENCE_MILLIS) {
          throw e;
        }
      } catch (UnreviewableException.InPart e) {
        Dossier dossier = present.dossier();
        if (e.restMillis > dossier.toMillis()) {
          throw e;
        }
        return ReviewVerdict.of(dossier.restFrom(e.restMillis, dossier.stays()), List.of())
            .leaving(fromMillis, e.restMillis - 1, e.why);
      }
    }
  }

  /// Widens the window until the stretch can be spliced in, up to `toMillis`.
  private static ReviewVerdict widening(
      Archive archive, Present present, long toMillis, BooleanSupplier defer)
      throws IOException, UnreviewableException {
    Dossier dossier = present.dossier();
    DeviceStatus status = present.status();
    if (status != null && status.episodes().size() > MOST_VISITS) {
      throw new UnreviewableException(Unjudged.Cause.TOO_MANY_VISITS);
    }
    long liveMillis = Present.judgedMillis(status);
    long lastMillis = Math.max(dossier.fromMillis(), toMillis);
    Window last = null;
    long reachBack = 0;
    boolean mayGoBack = true;
    for (long reach = firstReachMillis(status);
        ;
        reach = reach < WARM_UP_MILLIS ? WARM_UP_MILLIS : reach * REACH_GROWTH) {
      boolean toPresent =
          status == null
              || Dossier.diverge(dossier.stays())
              || lastMillis + 2 * reach >= liveMillis;
      long back = mayGoBack ? reach : reachBack;
      Selection period =
          Selection.of(dossier.operator())
              .withDevice(dossier.device())
              .between(
                  dossier.fromMillis() - back, toPresent ? Long.MAX_VALUE : lastMillis + reach);
      Window window;
      try {
        window = Window.read(archive, period, present.leadMillis());
      } catch (UnreviewableException tooLong) {
        ReviewVerdict best =
            last == null ? null : new Review(archive, present, last.asLongest(), reach).verdict();
        if (best != null) {
          return best;
        }
        if (last == null || !mayGoBack) {
          throw tooLong;
        }
        mayGoBack = false; // What comes after the stretch may still fit.
        continue;
      }
      if (last == null && window.hasUntimedSince(dossier.latecomers().firstCameMillis())) {
        long fromMillis = UntimedRows.earliestMillis(archive, present);
        if (fromMillis < dossier.fromMillis()) {
          return ReviewVerdict.of(dossier.restFrom(fromMillis, dossier.stays()), List.of());
        }
      }
      if (window.endsInQuestion() && defer.getAsBoolean()) {
        return ReviewVerdict.of(dossier, List.of());
      }
      last = mayGoBack ? window : window.asLongest();
      reachBack = back;
      ReviewVerdict verdict = new Review(archive, present, last, reach).verdict();
      if (verdict != null) {
        return verdict;
      }
    }
  }

  /// A backlog can change what the filter has learnt, so its review looks beyond a night's sleep.
  private static long warmUpMillis(Dossier dossier) {
    boolean hasBacklog =
        dossier.stragglers().isEmpty() && !dossier.latecomers().equals(Latecomers.NONE);
    return hasBacklog ? REACH_GROWTH * WARM_UP_MILLIS : WARM_UP_MILLIS;
  }

  private static long firstReachMillis(@Nullable DeviceStatus status) {
    long millis = DATED_BACK_MILLIS + (status == null ? 0 : rememberedMillis(status));
    return Math.clamp(millis, LEAST_REACH_MILLIS, WARM_UP_MILLIS);
  }

  /// How long a device's filter remembers a position, even if some others are lost.
  static long rememberedMillis(DeviceStatus status) {
    return REMEMBERED_POSITIONS * status.usualIntervalMillis() * 9 / 8;
  }

  private Review(Archive archive, Present present, Window read, long reachMillis)
      throws UnreviewableException {
    this.archive = archive;
    this.present = present;

    this.reachMillis = reachMillis;
    dossier = present.dossier();
    ClockDoubts.Doubt doubt = present.doubt();
    // A wild time shows in the track itself.
    boolean isDoubted =
        doubt != null
            && archive.history().clock().stampAt(doubt.micros()) >= read.fromStamp()
            && !Times.isWild(doubt.fromMillis(), doubt.toMillis());
    long fromMillis = dossier.fromMillis();
    SavedTrack saved =
        SoundStretches.of(archive, read, isDoubted ? doubt : null).stream()
            .filter(stretch -> stretch.soundUntilMillis() > fromMillis)
            .findFirst()
            .orElseThrow();
    window = read.until(saved.soundUntilMillis());
    // A retired device that is back, but has no place yet, has been judged up to its retirement.
    OptionalLong retiredMillis =
        present.status() != null && present.place() == null && !present.isEnd()
            ? saved.lastMillisBeforeRetirement()
            : OptionalLong.empty();
    long judgedMillis = Present.judgedMillis(present.status());
    liveMillis =
        retiredMillis.orElse(
            judgedMillis == Long.MIN_VALUE
                ? ErasedStretches.in(archive, read.period()).judgedMillis()
                : judgedMillis);
    isOvertaken =
        archive.history().lastStamp() > present.stamp()
            && saved.rows().stream().anyMatch(this::mayBeNewer);
    boolean isAllJudged =
        window.isToPresent()
            && retiredMillis.isEmpty()
            && (present.isEnd() || (Present.isDecided(present.status()) && !isOvertaken));
    track = isAllJudged ? saved : saved.only(row -> row.timeMillis() <= liveMillis);
    leavesSomeOut =
        !isAllJudged
            && saved
                    .withoutOvertaken(row -> row.timeMillis() > liveMillis && dossier.cameLate(row))
                    .rows()
                    .size()
                < saved.rows().size();
    boolean isCut = !isAllJudged && retiredMillis.isEmpty();
    ending = isCut ? Ending.CUT : present.ending();
  }

  /// Release 0.3.0 noted arrivals only to the second.
  private boolean mayBeNewer(SavedRow row) {
    return row.timeMillis() > liveMillis && row.arrivalMillis() + 1000 > present.nowMillis();
  }

  /// Null if a wider window is needed.
  private @Nullable ReviewVerdict verdict() throws IOException, UnreviewableException {
    List<SavedRow> rows = track.rows();
    boolean isSound = !track.beginsAtFault();
    boolean canGoBack = isSound && !window.isLongest();
    boolean canGoOn = !window.isToPresent() && !isPart() && !track.endsAtFault();
    if (track.soundFromMillis() >= dossier.fromMillis()) {
      throw new UnreviewableException.InPart(Unjudged.Cause.CLOCK, track.soundFromMillis() + 1);
    }
    if (window.period().fromMillis() > dossier.fromMillis()) {
      throw new UnreviewableException.InPart(Unjudged.Cause.NOT_KEPT, window.period().fromMillis());
    }
    if (rows.isEmpty() && !canGoBack) {
      if (isSound
          && !Dossier.diverge(dossier.stays())
          && !ErasedStretches.in(archive, window.period()).holes().isEmpty()) {
        return ReviewVerdict.of(dossier.done(), List.of()); // Its late positions have been erased.
      }
      throw new UnreviewableException(
          isSound && !window.isFromFirstPosition()
              ? Unjudged.Cause.NOT_KEPT
              : Unjudged.Cause.CLOCK);
    }
    if (track.endsAtFault() && !track.hasDelays()) {
      throw new UnreviewableException.InPart(Unjudged.Cause.CLOCK, track.soundUntilMillis());
    }
    if (!isSound && !track.hasDelays()) {
      throw new UnreviewableException(
          Unjudged.Cause.CLOCK); // It would be judged by less than the engine knew.
    }
    long after = firstCompared();
    boolean isWarm = track.countBefore(after) > REMEMBERED_POSITIONS;
    int since = rows.size() - track.countBefore(dossier.toMillis() + 1);
    if (rows.isEmpty()
        || (canGoBack && !isWarm && reachMillis < warmUpMillis(dossier))
        || (canGoOn && since < REMEMBERED_POSITIONS + 2 * DATED_BACK_POSITIONS)) {
      return null;
    }
    var runs = new ReviewRuns(archive, present, window, ending);
    if (track.isLive() && !runs.isRecomputed() && !Dossier.diverge(dossier.stays())) {
      long until = ending == Ending.CUT ? liveMillis : Splice.PRESENT;
      return conclude(
          new Findings(present, List.of()), since, until, until, Latecomers.NONE, false);
    }
    boolean hasAllPast = isSound && window.isFromFirstPosition();
    boolean lacksPast = !isWarm && !canGoBack && !hasAllPast;
    FilterState state = lacksPast ? dossier.filter().firstIn(track).orElse(null) : null;
    if (lacksPast) {
      runs.know(state != null ? state : present.filter());
    }
    FilterCourse course = runs.course((state != null || !lacksPast) && mayNeedFilterStates());
    TimelyRun run = runs.of(track, course);
    if (run.lastDoubtMillis() > after) {
      throw new UnreviewableException.InPart(
          Unjudged.Cause.CLOCK,
          Math.max(dossier.fromMillis(), run.lastDoubtMillis()) + DATED_BACK_MILLIS);
    }
    List<Correction> versions = versions(archive, present, window);
    long until = lastCompared(run, versions);
    ErasedStretches erased = ErasedStretches.in(archive, window.period()).along(track);
    List<Visit> standing = erased.without(published(archive, present, window.period(), versions));
    Map<String, List<Visit>> published = byZone(standing);
    List<Visit> found = erased.restOf(run.visits(), standing, archive, present);
    if (isTooSoonToSubtract(standing, found)) {
      return ReviewVerdict.of(dossier, List.of());
    }
    boolean hasOtherRules = track.hasOlderRules() || (track.hasTies() && !hasAllPast);
    var merging =
        new ReviewMerge(archive, present, track, erased, lacksPast, state, hasOtherRules, standing);
    Merge merge = null;
    long settled = after;
    if (merging.isNeededAfter(after)) {
      List<Visit> earlier = runs.of(uncorrected(Set.of())).visits();
      merge = merging.of(found, earlier, runs.controlOf(track));
      found = merge.visits();
      settled = lacksPast ? Math.max(after, lastSettled(run.visits(), earlier)) : after;
    }
    List<Visit> awaited = awaited(found, standing);
    Map<String, List<Visit>> truth =
        byZone(found.stream().filter(visit -> !awaited.contains(visit)).toList());
    var zones = new TreeSet<>(published.keySet());
    zones.addAll(truth.keySet());
    var findings = new Findings(present, versions).after(erased);
    var joinery =
        new Joinery(
            archive,
            present,
            run,
            knowsWhatIsPublished()
                && !runs.isRecomputed()
                && (merge == null || !merge.hasRecounted()),
            counted -> runs.of(uncorrected(counted)));
    long rightUntil =
        awaited.stream().mapToLong(visit -> visit.enteredAtMillis() - 1).reduce(until, Math::min);
    long disputedUntil = Long.MIN_VALUE;
    for (String zone : zones) {
      List<Visit> theirs = published.getOrDefault(zone, List.of());
      long earliest =
          isWarm && !(isSound && window.isFromFirstPosition())
              ? rows.get(REMEMBERED_POSITIONS).timeMillis()
              : earliestWhenCold(theirs, isSound);
      List<Visit> ours = truth.getOrDefault(zone, List.of());
      boolean agree = (Splice.at(theirs, settled) == null) == (Splice.at(ours, settled) == null);
      long first = Math.max(agree ? settled : after, earliest);
      long last = track.endsAtFault() ? Splice.clearOfFault(theirs, ours, until) : until;
      Splice splice =
          Splice.of(theirs, ours, earliest, first, staysAtGate(zone, ours) ? Splice.PRESENT : last);
      if ((canGoBack && splice.afterMillis() > after)
          || (canGoOn && splice.untilMillis() < until)) {
        return null;
      }
      if (lacksPast && splice.untilMillis() < earliest - 1 && mayWaitToSubtract()) {
        // The end of a stay from before the track is in dispute, so its gaps cannot come off yet.
        return ReviewVerdict.of(dossier, List.of());
      }
      if (!isSound && splice.afterMillis() > first) {
        disputedUntil = Math.max(disputedUntil, splice.afterMillis());
      }
      rightUntil = Math.min(rightUntil, splice.untilMillis());
      findings.replace(splice.replaced(), joinery.visitsOf(splice));
    }
    if (canGoBack && (reachMillis < WARM_UP_MILLIS || !isWarm) && findings.movesAnyVisit()) {
      return null; // Few reviews get here, so these can afford to be surer of the filter's state.
    }
    long countedMillis = countedMillis(standing);
    Latecomers uncounted = dossier.latecomers().after(countedMillis);
    rightUntil =
        uncounted.equals(Latecomers.NONE) ? rightUntil : Math.min(rightUntil, countedMillis);
    boolean isRunWaiting = ending == Ending.SILENCE && !Present.isDecided(run.status());
    ReviewVerdict verdict =
        conclude(findings, since, until, rightUntil, uncounted, isRunWaiting)
            .withFilter(course.passed());
    if (disputedUntil >= dossier.fromMillis() && !verdict.leavesUnjudged()) {
      // No joint lies between the fault and the late positions, so those have changed nothing.
      long toMillis = Math.min(disputedUntil, rows.getLast().timeMillis());
      return verdict.leaving(dossier.fromMillis(), toMillis, Unjudged.Cause.CLOCK);
    }
    if (lacksPast && merge != null && findings.movesAnyVisit()) {
      verdict = naming(merge.guesses(), settled, until, verdict);
    }
    Unjudged.Cause doubt = joinery.doubt();
    return doubt != null && !verdict.leavesUnjudged() && guessesWhatCameLate()
        ? verdict.leaving(dossier.fromMillis(), dossier.toMillis(), doubt)
        : verdict;
  }

  /// More may have come between the parts of a review. And a dossier that has too many late
  /// positions for their times takes every overtaken one for late.
  private boolean guessesWhatCameLate() {
    Latecomers late = dossier.latecomers();
    return late.equals(Latecomers.IN_PART)
        || (late.isVague() && track.mayHaveAwaited(dossier::cameLate));
  }

  /// A stay that began before the track has its filled gaps taken off what was published. An engine
  /// adds a gap to a stay only with a position inside after it, so that is worth a short wait.
  private boolean isTooSoonToSubtract(List<Visit> published, List<Visit> found) {
    if (!mayWaitToSubtract()) {
      return false;
    }
    Set<String> zones = openFromBefore(published).map(Visit::zone).collect(toSet());
    return Stream.concat(published.stream(), found.stream())
        .filter(visit -> visit.exitedAtMillis() == null && zones.contains(visit.zone()))
        .anyMatch(visit -> visit.lastInsideAtMillis() <= dossier.toMillis());
  }

  private boolean mayWaitToSubtract() {
    DeviceStatus status = present.status();
    long cameMillis = dossier.latecomers().firstCameMillis();
    return status != null
        && !present.isEnd()
        && cameMillis != Long.MAX_VALUE
        && present.nowMillis() - cameMillis
            <= Math.min(MINUTE, MINUTE / 2 + 2 * status.usualIntervalMillis());
  }

  /// Up to when the engine has added gaps to the open stays whose start the next review may lack.
  /// That review takes off the later ones, unless the device has stood in a margin for long.
  private long countedMillis(List<Visit> published) {
    if (present.nowMillis() - Limits.LONGEST_WAIT_MILLIS > dossier.latecomers().firstCameMillis()) {
      return Long.MAX_VALUE;
    }
    return (present.hasRetention()
            ? published.stream().filter(visit -> visit.exitedAtMillis() == null)
            : openFromBefore(published))
        .mapToLong(Visit::lastInsideAtMillis)
        .max()
        .orElse(Long.MAX_VALUE);
  }

  private Stream<Visit> openFromBefore(List<Visit> published) {
    long firstMillis = track.rows().getFirst().timeMillis();
    return published.stream()
        .filter(visit -> visit.enteredAtMillis() < firstMillis && visit.exitedAtMillis() == null);
  }

  /// Whether the next review may lack this one's first positions. Older rules cannot log states.
  private boolean mayNeedFilterStates() {
    return present.hasRetention()
        && track.rows().getLast().rules().has(Provision.DOSSIERS_KEEP_FILTER_STATES);
  }

  /// Names the guesses that lie in the period which has been compared.
  private ReviewVerdict naming(
      List<Merge.Period> guesses, long after, long until, ReviewVerdict verdict) {
    List<Merge.Period> made =
        guesses.stream()
            .filter(guess -> guess.toMillis() > after && guess.fromMillis() <= until)
            .toList();
    return made.isEmpty() || verdict.leavesUnjudged()
        ? verdict
        : verdict.leaving(
            made.stream().mapToLong(Merge.Period::fromMillis).min().orElseThrow(),
            Math.min(
                made.stream().mapToLong(Merge.Period::toMillis).max().orElseThrow(),
                track.rows().getLast().timeMillis()),
            track.beginsAtFault() ? Unjudged.Cause.CLOCK : Unjudged.Cause.NOT_KEPT);
  }

  /// The new visits that the engine may yet log as late, and that would then be there twice. They
  /// are left to the next review.
  private List<Visit> awaited(List<Visit> found, List<Visit> published) {
    if (!present.awaitsBacklog()) {
      return List.of();
    }
    LongPredicate isUnread =
        track
            .inGapsFilledSince(present.nowMillis() - UNREAD_MILLIS)
            .or(present.backlogs()::isUnreadAt);
    return found.stream()
        .filter(visit -> visit.exitedAtMillis() != null && isUnread.test(visit.enteredAtMillis()))
        .filter(visit -> Merge.isNew(visit, published))
        .toList();
  }

  /// Whether the engine too has a late visit that ends in a zone's margin, with the device still
  /// there. The run may be unable to tell for hours whether it has left, and lists it as open.
  private boolean staysAtGate(String zone, List<Visit> ours) {
    return window.isToPresent()
        && present.backlogs().openZones().contains(zone)
        && !ours.isEmpty()
        && ours.getLast().exitedAtMillis() == null;
  }

  /// Whether the stretch goes on beyond the window.
  private boolean isPart() {
    return window.period().toMillis() <= dossier.toMillis();
  }

  private long firstCompared() {
    long millis = dossier.fromMillis() - DATED_BACK_MILLIS;
    return track.rows().isEmpty() ? millis : Math.min(millis, justBeforeStretch());
  }

  /// Up to when the late positions change nothing. Earlier reviews knew more of the past than a
  /// cold run does, so what they have settled before then stands.
  private long lastSettled(List<Visit> found, List<Visit> earlier) {
    return Math.min(Control.lastAgreedMillis(found, earlier), justBeforeStretch());
  }

  private long justBeforeStretch() {
    int number = Math.max(0, track.countBefore(dossier.fromMillis()) - DATED_BACK_POSITIONS);
    return track.rows().get(number).timeMillis() - 1;
  }

  /// A run knows nothing of a stay that was under way before its first position.
  private long earliestWhenCold(List<Visit> published, boolean isSound) {
    long firstMillis = track.rows().getFirst().timeMillis();
    boolean knowsAll =
        isSound
            && (window.isFromFirstPosition()
                || published.stream()
                    .noneMatch(
                        visit ->
                            visit.enteredAtMillis() < firstMillis
                                && visit.endMillis() >= firstCompared()));
    return knowsAll ? window.period().fromMillis() : firstMillis;
  }

  /// Up to when both engines have decided.
  private long lastCompared(TimelyRun run, List<Correction> versions) {
    long runMillis = Present.judgedMillis(run.status());
    if (track.endsAtFault()) {
      return Math.min(track.rows().getLast().timeMillis(), run.decidedMillis());
    }
    if (!window.isToPresent()) {
      List<SavedRow> rows = track.rows();
      return Math.min(
          rows.getLast().timeMillis() - DATED_BACK_MILLIS,
          Math.min(
              runMillis, rows.get(Math.max(0, rows.size() - DATED_BACK_POSITIONS)).timeMillis()));
    }
    boolean isDecided =
        ending == Ending.END_OF_FILE
            || (ending == Ending.SILENCE
                && Present.isDecided(run.status())
                && !awaitsSweep(versions));
    return isDecided ? Splice.PRESENT : Math.min(liveMillis, runMillis);
  }

  /// Whether what follows the last position is best left to the live engine, which may yet get more
  /// of a backlog. It is not, once the record has been taken beyond that position.
  private boolean awaitsSweep(List<Correction> versions) {
    return Present.awaitsEdit(present.status())
        && !Dossier.diverge(dossier.stays())
        && versions.stream()
            .filter(version -> version.kind() == Correction.Kind.STANDS)
            .map(Correction::visit)
            .noneMatch(visit -> visit.amended() && visit.endMillis() > liveMillis);
  }

  /// The newest of each closed visit in a window.
  static List<Correction> versions(Archive archive, Present present, Window window)
      throws IOException, UnreviewableException {
    List<Correction> versions =
        archive
            .visits()
            .newestVersions(window.period(), window.fromStamp(), present.stamp(), MOST_VISITS);
    if (versions.size() == MOST_VISITS) {
      throw new UnreviewableException(Unjudged.Cause.TOO_MANY_VISITS);
    }
    return versions;
  }

  /// The open visits of a period, and those of its `versions` that stand.
  static List<Visit> published(
      Archive archive, Present present, Selection period, List<Correction> versions)
      throws IOException {
    var open = new OpenVisits(period);
    DeviceStatus status = present.status();
    open.add(present.dossier(), status == null ? List.of() : status.episodes());
    List<Visit> visits = new ArrayList<>(open.read(archive.visits()));
    versions.stream()
        .filter(version -> version.kind() == Correction.Kind.STANDS)
        .forEach(version -> visits.add(version.visit()));
    return visits;
  }

  static Map<String, List<Visit>> byZone(List<Visit> visits) {
    return visits.stream()
        .sorted(Comparator.comparingLong(Visit::enteredAtMillis))
        .collect(groupingBy(Visit::zone));
  }

  /// Whether it is clear which of the window's positions the published visits lack. Of several gaps
  /// that were filled, some may have been filled in time.
  private boolean knowsWhatIsPublished() {
    Latecomers late = dossier.latecomers();
    return !isPart()
        && !late.equals(Latecomers.IN_PART)
        && !late.equals(Latecomers.LEFT_OUT)
        && (!late.isVague() || track.gapsIn(track.withoutOvertaken(dossier::cameLate)) <= 1);
  }

  /// The track without the positions that have just come late, but for those at `counted` times.
  private SavedTrack uncorrected(Set<Long> counted) {
    return track.withoutOvertaken(
        row ->
            dossier.cameLate(row)
                && row.timeMillis() >= dossier.fromMillis()
                && !counted.contains(row.timeMillis()));
  }

  /// What lies beyond the fault is for the next review.
  private ReviewVerdict concludeAtFault(Findings findings, long rightUntil) {
    long faultMillis = track.soundUntilMillis();
    Dossier rest = dossier.restFrom(faultMillis, findings.stays());
    boolean goesOn = isPart() || Dossier.diverge(findings.stays());
    var verdict = ReviewVerdict.of(goesOn ? rest : rest.done(), findings.corrections());
    return rightUntil >= dossier.toMillis()
        ? verdict
        : verdict.leaving(
            Math.max(dossier.fromMillis(), rightUntil),
            Math.min(dossier.toMillis(), faultMillis),
            Unjudged.Cause.CLOCK);
  }

  /// @param isRunWaiting whether the run has yet to decide what the live engine has. Another review
  ///   is then needed even if the device is never heard again
  private ReviewVerdict conclude(
      Findings findings,
      int positionsSince,
      long until,
      long rightUntil,
      Latecomers uncounted,
      boolean isRunWaiting)
      throws UnreviewableException {
    if (track.endsAtFault()) {
      return concludeAtFault(findings, rightUntil);
    }
    long lastMillis = Math.min(liveMillis, track.rows().getLast().timeMillis());
    if (isPart()) {
      long nextMillis = Math.min(rightUntil, lastMillis);
      if (nextMillis <= dossier.fromMillis()) {
        throw new UnreviewableException(Unjudged.Cause.TOO_MANY_POSITIONS);
      }
      return ReviewVerdict.of(
          dossier.restFrom(nextMillis, findings.stays()), findings.corrections());
    }
    DeviceStatus status = present.status();
    boolean inDoubt =
        Dossier.diverge(findings.stays())
            || rightUntil < until
            || until < dossier.toMillis()
            || positionsSince < DATED_BACK_POSITIONS;
    Need need;
    if (present.isEnd() || (status == null && until == Splice.PRESENT)) {
      need = Need.NOTHING;
    } else if (inDoubt) {
      need = ending == Ending.SILENCE && until != Splice.PRESENT ? Need.TIME : Need.NEXT_POSITION;
    } else {
      need = positionsSince < REMEMBERED_POSITIONS ? Need.WATCH : Need.NOTHING;
    }
    return ReviewVerdict.of(
        dossier.reviewed(
            need,
            Math.clamp(rightUntil, Math.min(dossier.fromMillis(), lastMillis), lastMillis),
            leavesSomeOut ? Latecomers.LEFT_OUT : uncounted,
            isOvertaken || isRunWaiting ? Dossier.NONE : Present.progressOf(status),
            findings.stays()),
        findings.corrections());
  }
}
