package dev.waypost.engine;

import dev.waypost.engine.Story.Arrival;
import dev.waypost.engine.track.Estimate;
import dev.waypost.engine.track.TrackFilter;
import dev.waypost.engine.track.Undecided;
import dev.waypost.model.Alert;
import dev.waypost.model.Mending;
import dev.waypost.model.Position;
import dev.waypost.model.Rules;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/// The rules for one device, written slowly and plainly: a wait for each missing position, and a
/// look at everything each second. It is told each position's true place and time, and shares only
/// the track filter with the engine.
final class ReferenceModel {
  /// A position, with what was known when it came.
  record Heard(Arrival arrival, boolean keptTime, long unobservedMillis) {
    Position position() {
      return arrival.position();
    }

    boolean isWild() {
      return arrival.wildMillis() > 0;
    }

    /// The time of a position with no fix is ignored.
    boolean leaps() {
      return isWild() && position().latE7() != 0;
    }

    long timeMillis() {
      return position().timeMillis();
    }
  }

  /// A gap as it opened. Each of its positions refers to it.
  private static final class Missing {
    final int since;
    boolean outage;
    boolean touched;

    Missing(int since, boolean outage) {
      this.since = since;
      this.outage = outage;
    }
  }

  /// The stragglers that the engine has mended in this second. The model is told which and when,
  /// since the engine may leave hard ones to a review, and works out for itself what comes of them.
  final List<Mending> mendings = new ArrayList<>();

  /// The stragglers that the model finds too plain for that, and whether each was mended at once.
  final Map<Long, Boolean> plainStragglers = new TreeMap<>();

  /// The times of the plain ones that were not mended, as a mending had changed a visit after them.
  final List<Long> leftToReviews = new ArrayList<>();

  private final Map<Long, Heard> stragglers = new HashMap<>();

  /// How the device stood before each gap, by the index of its last position then.
  private final TreeMap<Long, ReferenceModel> beforeGaps = new TreeMap<>();

  private final TreeMap<Long, Heard> taken = new TreeMap<>();
  private final Supplier<ReferenceModel> twins;
  private final boolean strict;
  private final ReferencePairs pairs;
  private final TreeMap<Long, Heard> waiting = new TreeMap<>();
  private final Map<Long, Missing> missing = new HashMap<>();
  // When each position came that has a gap above it, or below it, if that was in a backlog.
  private final Map<Long, Integer> belowGaps = new HashMap<>();
  private final Map<Long, Integer> aboveGaps = new HashMap<>();

  private final List<Heard> suspects = new ArrayList<>();
  private final TrackFilter filter = new TrackFilter(Rules.CURRENT::has);
  private final long[] track = new long[TrackFilter.LONGS];
  final ReferenceLateVisits late;
  private final List<Long> firstSteps = new ArrayList<>();

  /// Mending has changed a visit before this position, so any more stragglers there need a review.
  private long correctedUpTo = Long.MIN_VALUE;

  private int unfilled;
  private int skips;
  private int unbroken;
  private long shortestMillis = Long.MAX_VALUE;
  private Heard last;
  private Heard lastWithFix;
  private int firstHeardAt;
  private int filledAt;
  private int heardAt;
  private int second;
  private boolean keepsTime;
  private boolean sendsBacklog;

  /// The second before whose start, but after the last, its doubts were ended.
  private int presumedEarlyAt;

  private boolean quiet;
  private boolean sweepSoon;

  /// `blank` makes pairs with no past.
  ReferenceModel(boolean strict, Supplier<ReferencePairs> blank) {
    this.strict = strict;
    pairs = blank.get();
    twins = () -> new ReferenceModel(strict, blank);
    late = new ReferenceLateVisits(pairs, twins, this::wouldStay);
  }

  List<Alert> alerts() {
    return pairs.alerts;
  }

  /// Starts from where another model stood, or afresh at its believed position if an edit had
  /// reached it ahead of its positions.
  void begin(ReferenceModel other) {
    if (other.pairs.sweptAhead().isEmpty()) {
      pairs.become(other.pairs);
      suspects.addAll(other.suspects);
      last = other.last;
    } else {
      take(other.pairs.previous);
      last = new Heard(other.last.arrival, other.last.keptTime, 0);
    }
    System.arraycopy(other.track, 0, track, 0, track.length);
    pairs.lastMillis = last.timeMillis();
  }

  /// Takes what [#begin] needs of another model.
  ReferenceModel copy(ReferenceModel other) {
    pairs.become(other.pairs);
    suspects.addAll(other.suspects);
    last = other.last;
    System.arraycopy(other.track, 0, track, 0, track.length);
    return this;
  }

  /// Judges positions that are in order, for a model that has had no others. Those that follow only
  /// serve to rule on them, and to end its stays in the `unknown` zones. Returns whether that was
  /// enough.
  boolean judgeAlone(List<Heard> positions, List<Heard> following, Predicate<String> unknown) {
    positions.forEach(this::take);
    int first = last.position().latE7() == 0 ? Math.min(1, following.size()) : 0;
    following.subList(0, first).forEach(this::take);
    long end = last.arrival.index();
    for (int i = first;
        i < following.size() && (hasSuspectBy(end) || pairs.isWithinAny(unknown));
        i++) {
      take(following.get(i));
    }
    if (!hasSuspectBy(end)) {
      suspects.clear();
    }
    return suspects.isEmpty();
  }

  private boolean hasSuspectBy(long index) {
    return !suspects.isEmpty() && suspects.getFirst().arrival.index() <= index;
  }

  /// The device knows nothing of the stays in the `unknown` zones, and so will never end them. One
  /// that is only presumed to have begun is not ended here either, nor is one that `waits`.
  void endAlone(
      ReferencePairs device,
      Predicate<String> unknown,
      Predicate<ReferenceLateVisits.OpenEnd> waits,
      LongConsumer defer) {
    int shown = alerts().size();
    Predicate<String> mayEnd =
        unknown.and(
            zone ->
                alerts().stream()
                    .skip(shown)
                    .noneMatch(
                        alert -> alert.type() == Alert.Type.ENTER && alert.zone().equals(zone)));
    Runnable setAside = () -> pairs.dropStays(end -> mayEnd.test(end.zone()) && waits.test(end));
    if (hasDoubts()) {
      believe(setAside);
    } else {
      setAside.run();
    }
    if (pairs.previous == null || !pairs.hasLeftAny()) {
      return;
    }
    long end = pairs.previous.arrival.index();
    if (device.borderline.firstEntering() > end) {
      pairs.leaveMargins(mayEnd);
    } else {
      defer.accept(end);
    }
  }

  /// Whether a stay in a zone would go on where the device is, had it known of that stay.
  private boolean wouldStay(ReferenceLateVisits.OpenEnd end) {
    ReferencePairs.Pair pair = pairs.pair(end.zone());
    var at = pairs.place;
    float noise = Math.max(at.noise(), end.noise());
    int stoodMillis = TrackFilter.stoodMillis(track, 0);
    return pair.number > 0
        && pair.keeps(pair.number, new ReferencePairs.Place(at.latE7(), at.lonE7(), noise))
        && !(end.droveOut()
            && pairs.borderline.wouldHaveLeft(pair, noise, stoodMillis, second >= heardAt + 60));
  }

  /// Ends the waits of late visits, as at the end of a file.
  void finish() {
    late.waitsForMargins = false;
    settleLate();
  }

  private void mendWhatIsDue() {
    while (!mendings.isEmpty()
        && stragglers.containsKey(mendings.getFirst().timeMillis())
        && mendings.getFirst().throughMillis() == last.timeMillis()) {
      Mending due = mendings.removeFirst();
      mend(stragglers.get(due.timeMillis()), due);
    }
  }

  /// Whether it is all that is missing of a sound and recent stretch, in which nothing has happened
  /// with it or without it.
  private boolean mustBeMended(Heard straggler, int now) {
    long index = straggler.arrival.index();
    ReferenceModel before = beforeGaps.get(index - 1);
    TreeMap<Long, Heard> stretch = new TreeMap<>(taken.tailMap(index - 40));
    if (before == null
        || stretch.put(index, straggler) != null
        || stretch.size() != last.arrival.index() - index + 41
        || Story.millis(now) - straggler.timeMillis() > 15_000
        || !waiting.isEmpty()
        || !pairs.sweptAhead().isEmpty()
        || stretch.values().stream()
            .anyMatch(
                each ->
                    each.isWild()
                        || each.position().latE7() == 0
                        || each.arrival.epoch() != straggler.arrival.epoch())) {
      return false;
    }
    ReferenceModel twin = twins.get().copyAll(before);
    boolean edited = twin.pairs.isBehind();
    stretch.tailMap(index).values().forEach(twin::take);
    return !edited
        && !hasDoubts()
        && !twin.hasDoubts()
        && !before.hasDoubts()
        && twin.alerts().isEmpty()
        && alerts().stream().allMatch(alert -> alert.timeMillis() < before.last.timeMillis());
  }

  /// Goes on as if a straggler had come in time. A stay that the record corrects keeps its count.
  private void mend(Heard straggler, Mending due) {
    taken.put(straggler.arrival.index(), straggler);
    long from = beforeGaps.floorKey(straggler.arrival.index());
    ReferenceModel twin = twins.get().copyAll(beforeGaps.get(from));
    boolean edited = twin.pairs.isBehind();
    taken.tailMap(from, false).values().forEach(twin::take);
    beforeGaps.tailMap(from).clear();
    beforeGaps.putAll(twin.beforeGaps);
    if (!due.wasReported()
        && !edited
        && waiting.isEmpty()
        && !twin.mayHaveEnteredBy(straggler, alerts())) {
      late.forgetIfOnlyFor(straggler);
    }
    correctedUpTo = due.changesVisits() ? last.arrival.index() : correctedUpTo;
    pairs.takeOver(
        twin.pairs,
        last.unobservedMillis - twin.last.unobservedMillis,
        episode ->
            due.wasReported()
                || due.logged().stream().anyMatch(stay -> stay.episode().equals(episode)));
    suspects.clear();
    suspects.addAll(twin.suspects);
    last = twin.last;
    System.arraycopy(twin.track, 0, track, 0, track.length);
    quiet = false;
  }

  private boolean mayHaveEnteredBy(Heard heard, List<Alert> known) {
    return hasSuspectBy(heard.arrival.index())
        || pairs.borderline.firstEntering() <= heard.arrival.index()
        || alerts().stream()
            .filter(alert -> !known.contains(alert))
            .anyMatch(
                alert ->
                    alert.type() == Alert.Type.ENTER && alert.timeMillis() <= heard.timeMillis());
  }

  private ReferenceModel copyAll(ReferenceModel other) {
    shortestMillis = other.shortestMillis;
    pairs.intervalMillis = other.pairs.intervalMillis;
    return copy(other);
  }

  /// @param previous the row just before it in its batch, if that is of the same device
  void arrive(Arrival arrival, Arrival previous, int now) {
    Heard heard = new Heard(arrival, keepsTime, 0);
    keepsTime |= isPunctual(heard);
    long index = arrival.index();
    sendsBacklog = isBacklog(heard, now);
    boolean straggles =
        last != null
            && index < last.arrival.index()
            && stragglers.putIfAbsent(heard.timeMillis(), heard) == null;
    boolean plain = straggles && mustBeMended(heard, now);
    boolean isBesideACorrection = index < correctedUpTo;
    mendWhatIsDue();
    if (plain && isBesideACorrection && !taken.containsKey(index)) {
      leftToReviews.add(heard.timeMillis());
    } else if (plain) {
      plainStragglers.put(index, taken.containsKey(index));
    }
    if (late.collect(heard, now)) {
      unfilled = 0;
    }
    if (last != null && index <= last.arrival.index()) {
      settle(now);
    }
    if ((last != null && index <= last.arrival.index()) || waiting.containsKey(index)) {
      return;
    }
    Heard top = waiting.isEmpty() ? last : waiting.lastEntry().getValue();
    if (last == null && (top == null || index < waiting.firstKey())) {
      firstHeardAt = now;
      filledAt = top == null ? filledAt : now;
      noteMissing(heard, top == null ? heard : waiting.firstEntry().getValue(), now);
    } else if (index > top.arrival.index()) {
      if (sendsBacklog) {
        aboveGaps.put(index, now);
      }
      noteMissing(top, heard, now);
      noteFirstSteps(top, heard, now);
      noteShortSpan(heard);
      boolean held = !waiting.isEmpty() || index > top.arrival.index() + 1;
      sweepSoon &= !held || heard.position().latE7() == 0;
    } else if (missing.get(index).outage) {
      filledAt = now;
      unfilled = 0;
      missing.get(index).touched = true;
      belowGaps.put(index, now);
      aboveGaps.put(index, now);
      if (previous != null && Math.abs(previous.index() - index) <= 4) {
        (previous.index() < index ? belowGaps : aboveGaps).put(previous.index(), now);
      }
    } else if (last != null && index + 1 < waiting.firstKey() && isSilence(last, heard, now)) {
      noteMissing(last, heard, now);
    }
    waiting.put(index, heard);
    settle(now, false);
  }

  /// An old position is only a straggler if it is from the last minute of a live device.
  private boolean isBacklog(Heard heard, int now) {
    long liveMillis = Story.millis(now) - 30_000;
    long aheadMillis = last == null ? heard.timeMillis() : heard.timeMillis() - last.timeMillis();
    return heard.timeMillis() < liveMillis
        && (sendsBacklog
            || Math.abs(aheadMillis) > 60_000
            || (aheadMillis > 0 && heard.timeMillis() + pairs.intervalMillis < liveMillis));
  }

  private void noteMissing(Heard before, Heard after, int now) {
    Missing gap = new Missing(now, isSilence(before, after, now) || isOutage(before, after));
    for (long index = before.arrival.index() + 1; index < after.arrival.index(); index++) {
      missing.put(index, gap);
    }
  }

  /// A gap before positions with no fix is small after all, if the next with a time shows that.
  private void noteShortSpan(Heard heard) {
    if (last != null
        && last.position().latE7() != 0
        && heard.position().latE7() != 0
        && !heard.leaps()
        && heard.timeMillis() - last.timeMillis() < 20_000
        && !waiting.isEmpty()
        && heard.arrival.index() == waiting.firstKey() + waiting.size()
        && waiting.values().stream().allMatch(each -> each.position().latE7() == 0)) {
      Missing gap = missing.get(waiting.firstKey() - 1);
      if (gap != null && !gap.touched) {
        gap.outage = false;
      }
    }
  }

  /// A counter that goes by twos at its first three steps is taken to have lost nothing.
  private void noteFirstSteps(Heard top, Heard heard, int now) {
    long steps = heard.arrival.index() - top.arrival.index();
    if (firstSteps.size() < 3 && firstSteps.add(steps) && firstSteps.equals(List.of(2L, 2L, 2L))) {
      missing.replaceAll((_, _) -> new Missing(now - 3, false));
    }
  }

  private Heard newestWithFix() {
    return waiting.reversed().values().stream()
        .filter(heard -> heard.position().latE7() != 0)
        .findFirst()
        .orElse(lastWithFix == null ? last : lastWithFix);
  }

  /// A position with no fix has no time to go by, so the silence before it counts instead. So does
  /// the one after it, if it followed a gap.
  private boolean isSilence(Heard before, Heard after, int now) {
    boolean adrift =
        before.position().latE7() == 0
            && taken.containsKey(before.arrival.index())
            && !taken.containsKey(before.arrival.index() - 1);
    return (adrift || after.position().latE7() == 0)
        && areMany(before, after)
        && now - before.arrival.second() >= 20;
  }

  private static boolean areMany(Heard before, Heard after) {
    return after.arrival.index() - before.arrival.index() > 4;
  }

  static boolean isOutage(Heard before, Heard after) {
    return areMany(before, after) && after.timeMillis() - before.timeMillis() >= 20_000;
  }

  /// Does whatever is due.
  void settle(int now) {
    settle(now, true);
  }

  private void settle(int now, boolean byOurClock) {
    second = now;
    boolean soon = sweepSoon;
    while (!waiting.isEmpty() && mayGoOn(waiting.firstKey(), now) && !awaitsProof(now)) {
      take(waiting.pollFirstEntry().getValue());
      if (!waiting.isEmpty()) {
        late.readWhatWasLeft(second, undecidedIndex());
      }
    }
    mendWhatIsDue();
    sweepSoon |= soon && byOurClock;
    if (!quiet && waiting.isEmpty() && hasDoubts()) {
      presumeAfter((now - heardAt) * 1_000L);
    }
    settleLate();
  }

  private void settleLate() {
    late.settle(second, undecidedIndex());
  }

  private long undecidedIndex() {
    long suspected = suspects.isEmpty() ? Long.MAX_VALUE : suspects.getFirst().arrival.index();
    return Math.min(suspected, pairs.borderline.firstEntering() - 1);
  }

  /// A wild time waits for the next position, which shows it up. One with no fix does so only if it
  /// shows our time and the leap has no room for a new count, or once a better one is overdue.
  private boolean awaitsProof(int now) {
    Heard first = waiting.firstEntry().getValue();
    boolean overdue = (now - first.arrival.second() - 3) * 1_000L >= pairs.intervalMillis * 3 / 2;
    boolean mayHaveRestarted =
        first.arrival.wildMillis() > first.position().seq() * pairs.intervalMillis / 2;
    return first.leaps()
        && waiting.size() < 3
        && waiting.values().stream()
            .skip(1)
            .noneMatch(
                next ->
                    overdue
                        || next.position().latE7() != 0
                        || (!mayHaveRestarted && isPunctual(next)));
  }

  private static boolean isPunctual(Heard heard) {
    return Math.abs(heard.timeMillis() - Story.millis(heard.arrival.second())) <= 60_000;
  }

  /// Believes the suspects and goes on, then takes it all back unless there was an alert.
  private void presume(Runnable then) {
    presume(then, true);
    settleLate();
  }

  /// Returns whether there was an alert, which is taken back too unless it is to be kept.
  private boolean presume(Runnable then, boolean keep) {
    int alerts = pairs.alerts.size();
    long[] oldTrack = track.clone();
    List<Heard> oldSuspects = List.copyOf(suspects);
    Runnable undo = pairs.undo();
    believe(() -> {});
    then.run();
    boolean alerted = pairs.alerts.size() > alerts;
    if (!alerted || !keep) {
      System.arraycopy(oldTrack, 0, track, 0, track.length);
      suspects.addAll(oldSuspects);
      undo.run();
    }
    return alerted;
  }

  private void believe(Runnable beforeTentatives) {
    long newestSeq = suspects.isEmpty() ? pairs.believedSeq() : suspects.getLast().position().seq();
    review(true);
    beforeTentatives.run();
    pairs.presume(newestSeq);
  }

  private boolean mayGoOn(long index, int now) {
    if (last == null) {
      return index <= 1 || now >= firstHeardAt + 3;
    }
    if (index == last.arrival.index() + 1) {
      return true;
    }
    Missing gap = missing.get(index - 1);
    Integer below = belowGaps.get(last.arrival.index());
    Integer above = aboveGaps.get(index);
    boolean isLoss = below != null && below.equals(above) && index - last.arrival.index() <= 4;
    if (gap.outage && isLoss && isNearlyWhole()) {
      return now >= Math.min(below + 3, gap.since + 900);
    }
    boolean patient = gap.outage && (gap.touched || unfilled < 2);
    return patient
        ? now >= Math.min(Math.max(gap.since, filledAt) + 60, gap.since + 900)
        : now >= gap.since + 3;
  }

  /// Whether the waiting positions come to eight for each gap among them, but for those after the
  /// last.
  private boolean isNearlyWhole() {
    List<Long> afterGaps =
        waiting.keySet().stream().filter(index -> !waiting.containsKey(index - 1)).toList();
    return waiting.headMap(afterGaps.getLast()).size() >= 8 * (afterGaps.size() - 1);
  }

  /// Whether positions are missing before this one. A counter that skips at its first three steps
  /// is taken to do so by habit, until it skips just as many as there was time for, or none in 32.
  private boolean showsLoss(Heard next) {
    long steps = next.arrival.index() - last.arrival.index();
    long span = next.timeMillis() - last.timeMillis();
    long intervals = Math.round((double) span / shortestMillis);
    unbroken = steps == 1 ? unbroken + 1 : 0;
    if ((steps > 1 && steps == intervals) || unbroken == 32) {
      unfilled = skips == 3 ? 0 : unfilled;
      skips = 0;
    } else if (steps > 1 && shortestMillis == Long.MAX_VALUE && ++skips == 3) {
      unfilled = 2;
    }
    boolean lost = steps > 1 && (skips < 3 || intervals > 1);
    shortestMillis = lost ? shortestMillis : Math.min(shortestMillis, span);
    return lost;
  }

  private void take(Heard next) {
    if (next.position().latE7() != 0) {
      late.follow(next);
    }
    long unobserved = last == null ? 0 : last.unobservedMillis;
    boolean lost = last != null && showsLoss(next);
    taken.put(next.arrival.index(), next);
    if (lost) {
      beforeGaps.put(last.arrival.index(), twins.get().copyAll(this));
      unobserved += next.timeMillis() - last.timeMillis();
      pairs.skipUnobserved(last.timeMillis(), next.timeMillis());
      Missing gap = missing.get(next.arrival.index() - 1);
      unfilled += gap != null && gap.outage && !gap.touched ? 1 : 0;
      late.giveUp(last, next, this, second);
    }
    if (last != null && !lost) {
      pairs.intervalMillis = next.timeMillis() - last.timeMillis();
    }
    last = new Heard(next.arrival, next.keptTime, unobserved);
    pairs.lastMillis = last.timeMillis();
    Position p = last.position();
    if (p.latE7() == 0 && p.lonE7() == 0) {
      return;
    }
    lastWithFix = last;
    if (!strict && isPassedOver(p)) {
      return;
    }
    heardAt = Math.max(heardAt, last.arrival.second());
    pairs.heardAt = heardAt;
    sweepSoon = false;
    if (strict) {
      Estimate exact = new Estimate();
      exact.setExact(p.latE7(), p.lonE7());
      pairs.judge(last, exact, p.seq(), 0);
    } else {
      suspects.add(last);
      quiet = false;
      review(false);
    }
  }

  /// Whether the filter finds a position stale, which ends no silence.
  private boolean isPassedOver(Position p) {
    Undecided window = window();
    window.add(p.timeMillis(), p.latE7(), p.lonE7(), p.accuracyDm(), p.speedDmps());
    if (!suspects.isEmpty()) {
      return filter.screenNewest(track, 0, window) != TrackFilter.Verdict.WAIT;
    }
    return isStale(track.clone(), window) && isStale(track, window);
  }

  private boolean isStale(long[] state, Undecided window) {
    return filter.review(state, 0, window, false, new Estimate()) == TrackFilter.Verdict.STALE;
  }

  private Undecided window() {
    Undecided window = new Undecided();
    for (Heard each : suspects) {
      Position p = each.position();
      window.add(p.timeMillis(), p.latE7(), p.lonE7(), p.accuracyDm(), p.speedDmps());
    }
    return window;
  }

  private void review(boolean presumed) {
    while (!suspects.isEmpty()) {
      Estimate place = new Estimate();
      TrackFilter.Verdict verdict = filter.review(track, 0, window(), presumed, place);
      long decidedSeq = suspects.getLast().position().seq();
      if (verdict == TrackFilter.Verdict.WAIT) {
        pairs.anticipate(suspects, decidedSeq);
        return;
      }
      Heard first = suspects.removeFirst();
      if (verdict == TrackFilter.Verdict.BELIEVE) {
        stayUnlessBudged(place);
        pairs.usualIntervalMillis = TrackFilter.usualIntervalMillis(track, 0);
        pairs.judge(first, place, decidedSeq, presumed ? Alert.PRESUMED : 0);
        if (!suspects.isEmpty()) {
          late.readWhatWasLeft(second, undecidedIndex());
        }
      }
    }
  }

  private void stayUnlessBudged(Estimate next) {
    var old = pairs.place;
    if (old != null
        && pairs.borderline.isEmpty()
        && !TrackFilter.isMoving(track, 0)
        && Math.max(Math.abs(old.latE7() - next.latE7), Math.abs(old.lonE7() - next.lonE7)) < 150
        && next.noiseMeters > old.noise() - 2) {
      next.latE7 = old.latE7();
      next.lonE7 = old.lonE7();
      next.noiseMeters = Math.max(old.noise(), next.noiseMeters);
    }
  }

  private boolean hasDoubts() {
    return !suspects.isEmpty() || !pairs.borderline.isEmpty();
  }

  private void presumeAfter(long silentMillis) {
    long usual = Math.max(1_000, TrackFilter.usualIntervalMillis(track, 0));
    boolean loneJump = suspects.size() == 1 && TrackFilter.isStanding(track, 0);
    boolean tooSoon = (loneJump || pairs.borderline.hasStop()) && silentMillis < 60_000 + usual;
    if (silentMillis >= 3 * usual) {
      quiet = !presume(() -> {}, !tooSoon) || !tooSoon;
      long dueMillis = Math.max(silentMillis >= 60_000 + usual ? 60_000 + usual : 0, 3 * usual);
      boolean early = silentMillis > dueMillis && silentMillis < dueMillis + 1_000;
      presumedEarlyAt = early ? second : 0;
    }
  }

  private boolean isMoving() {
    return pairs.travelled || TrackFilter.isMoving(track, 0);
  }

  private boolean hasOnlyJumped() {
    return waiting.isEmpty()
        && suspects.size() == 1
        && suspects.getFirst().position().speedDmps() < 15
        && !isMoving()
        && TrackFilter.isStanding(track, 0);
  }

  private boolean isMovingOnlyByItsJump() {
    return hasOnlyJumped() && onceBelieved(this::isMoving);
  }

  private boolean onceBelieved(BooleanSupplier test) {
    boolean[] holds = {false};
    presume(() -> holds[0] = test.getAsBoolean(), false);
    return holds[0];
  }

  /// Ten seconds after an edit came into force at `second`: sweeps the device if it is due.
  void sweepAfter(int second) {
    if (!waiting.isEmpty() && pairs.place != null && pairs.isBehind()) {
      Heard top = newestWithFix();
      sweepSoon |= !top.isWild() && top.timeMillis() < Story.millis(second);
    }
    if (waiting.isEmpty() && hasDoubts() && (!isSilent() || isMovingOnlyByItsJump())) {
      Heard top = newestWithFix();
      long earlierMillis = Story.millis(second) - top.timeMillis();
      boolean wasOnTheWay = !top.isWild() && earlierMillis > 0 && earlierMillis <= 120_000;
      sweepSoon |= heardAt >= second - 120 && (heardAt <= second + 2 || wasOnTheWay);
    }
    if (isSilent() && heardAt >= second - 120) {
      presume(
          () -> {
            if (!isMoving() && heardAt <= second) {
              if (pairs.wouldAlert(second)) {
                pairs.sweep(second + 10, false);
              }
            } else if (!isMoving()
                && (heardAt <= second + 2 || pairs.lastTakenJustBefore(second))) {
              sweepSoon = true;
            }
          });
    }
  }

  /// Sweeps a device that has been silent for long enough.
  void sweepIfSilent(int now) {
    long usual = Math.max(1_000, TrackFilter.usualIntervalMillis(track, 0));
    if (sweepSoon
        && (now - heardAt) * 1_000L >= Math.max(10_000, 3 * usual)
        && (quiet ? isMovingOnlyByItsJump() : hasOnlyJumped())
        && (quiet ? onceBelieved(() -> pairs.wouldAlert(now - 10)) : pairs.wouldAlert(now - 10))) {
      pairs.sweepPast(suspects.getFirst(), now);
      settleLate();
    }
    if (isSilent() && (now - heardAt == 3_600 || (now - heardAt >= 10 && sweepSoon))) {
      sweepSoon = false;
      presume(
          () -> {
            if (now - heardAt == 3_600 || (!isMoving() && pairs.wouldAlert(now - 10))) {
              pairs.sweep(now, now == presumedEarlyAt && now - heardAt > 10);
            }
          });
    }
  }

  private boolean isSilent() {
    return pairs.place != null && waiting.isEmpty() && (quiet || !hasDoubts());
  }
}
