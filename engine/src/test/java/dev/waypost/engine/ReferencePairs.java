package dev.waypost.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.ReferenceModel.Heard;
import dev.waypost.engine.Story.Edit;
import dev.waypost.engine.judge.Depths;
import dev.waypost.engine.track.Estimate;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.geo.search.ZoneProbe;
import dev.waypost.geo.shape.Ground;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneView;
import dev.waypost.model.Alert;
import dev.waypost.model.AlertIds;
import dev.waypost.model.Degrees;
import dev.waypost.model.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.GeometryFactory;

/// The second half of the [ReferenceModel]: every zone is tested at every position, with no index.
final class ReferencePairs {
  record Place(int latE7, int lonE7, float noise) {}

  record Stay(String episode, long index, long sinceMillis, long unobservedMillis) {}

  /// How a position finds a pair. It was last judged by `old`, and by `oldByPositions` but for the
  /// sweep. `wasInside` is of the last place and the new revision.
  record Step(
      Pair pair,
      int old,
      int oldByPositions,
      boolean wasOpen,
      boolean wasInside,
      boolean wasInMargin) {}

  /// Where and when an alert is said to have happened.
  record Moment(
      Heard at, long millis, long unobservedMillis, long decidedSeq, int flags, float noise) {}

  final List<Alert> alerts = new ArrayList<>();
  Place place;
  boolean travelled;

  /// The time of the last position taken, the second that the last usable one came, and the step.
  long lastMillis;

  int heardAt;
  long intervalMillis;
  long usualIntervalMillis;
  final ReferenceBorderline borderline;
  private final List<Pair> pairs;
  private final boolean strict;
  private final ZoneCatalog catalog;
  private final ZoneProbe probe;
  private final IntSupplier now;
  Heard previous;

  /// The last suspect at which some pair was reclassified.
  private Heard settled;

  ReferencePairs(List<List<Edit>> histories, boolean strict, ZoneCatalog catalog, IntSupplier now) {
    this.pairs = histories.stream().map(Pair::new).toList();
    this.strict = strict;
    this.catalog = catalog;
    this.probe = catalog.newProbe();
    this.borderline = new ReferenceBorderline(this, pairs, new Depths(catalog.revisions()));
    this.now = now;
  }

  void judge(Heard heard, Estimate estimate, long decidedSeq, int flags) {
    Place next = new Place(estimate.latE7, estimate.lonE7, estimate.noiseMeters);
    Moment moment =
        new Moment(
            heard, heard.timeMillis(), heard.unobservedMillis(), decidedSeq, flags, next.noise);
    long open = openCount();
    borderline.review(moment, estimate);
    boolean hasLeft = openCount() < open;
    List<Step> steps =
        pairs.stream()
            .filter(pair -> !pair.isSettledBeyond(heard, settled))
            .filter(pair -> !pair.letsPass(heard))
            .map(pair -> pair.revise(moment, next))
            .toList();
    List<Step> held = steps.stream().filter(step -> isHeld(step, heard, next, estimate)).toList();
    steps.stream()
        .filter(step -> !held.contains(step))
        .forEach(s -> s.pair.move(s, moment, next, estimate));
    for (Step step : steps) {
      Pair pair = step.pair;
      if (!strict
          && step.wasOpen
          && step.wasInside
          && !step.wasInMargin
          && pair.stay != null
          && !pair.holds(pair.number, next)) {
        borderline.noteLeft(pair, heard, previous.timeMillis(), estimate);
      }
    }
    for (Pair pair : pairs) {
      if (!pair.isPinned()
          && pair.editMillis <= Math.min(heard.timeMillis(), borderline.earliestMillis())) {
        pair.editMillis = Long.MIN_VALUE;
      }
    }
    Place old = place;
    place = next;
    borderline.prune();
    if (!strict && (estimate.looksAround || hasLeft)) {
      borderline.lookAround(moment, estimate);
    }
    if (!heard.isWild()) {
      pairs.forEach(pair -> pair.linger(moment));
    }
    if (previous != null) {
      double meters = Ground.meters(old.lonE7, old.latE7, next.lonE7, next.latE7);
      double seconds = (heard.timeMillis() - previous.timeMillis()) / 1000.0;
      travelled = meters > 1 + 3 * seconds || (meters > 20 && meters > seconds);
    }
    previous = heard;
  }

  private long openCount() {
    return pairs.stream().filter(pair -> pair.stay != null).count();
  }

  private boolean isHeld(Step step, Heard heard, Place next, Estimate estimate) {
    Pair pair = step.pair;
    return previous != null
        && pair.stay == null
        && pair.holds(pair.number, next)
        && (isWaitingAlready(step) || borderline.holdsEnter(pair, heard, estimate));
  }

  private boolean isWaitingAlready(Step step) {
    Pair pair = step.pair;
    return step.wasInside
        && (borderline.carryOver(pair, step.old)
            || (step.old == step.oldByPositions && pair.hasSameShape(step.old, pair.number)));
  }

  /// Settles what is tentative of a device that has gone quiet.
  void presume(long decidedSeq) {
    borderline.review(new Moment(previous, 0, 0, decidedSeq, Alert.PRESUMED, 0), null);
  }

  long believedSeq() {
    return previous.position().seq();
  }

  Pair pair(String zone) {
    return pairs.stream().filter(pair -> pair.zone(1).id().equals(zone)).findAny().orElseThrow();
  }

  /// Whether its place, or the position that gave it, is outside the zone of a stay.
  private boolean hasLeft(Pair pair) {
    var sent = new Place(previous.position().latE7(), previous.position().lonE7(), 0);
    return !pair.holds(pair.number, place) || !pair.holds(pair.number, sent);
  }

  boolean hasLeftAny() {
    return pairs.stream().anyMatch(pair -> pair.stay != null && hasLeft(pair));
  }

  boolean isWithinAny(Predicate<String> zones) {
    return pairs.stream()
        .anyMatch(pair -> pair.stay != null && !hasLeft(pair) && zones.test(pair.id()));
  }

  /// Drops the stays that are to wait, with no alert.
  void dropStays(Predicate<ReferenceLateVisits.OpenEnd> waits) {
    for (Pair pair : pairs) {
      if (pair.stay != null
          && waits.test(
              new ReferenceLateVisits.OpenEnd(
                  pair.id(), borderline.isLeaving(pair), place.noise))) {
        pair.stay = null;
      }
    }
  }

  /// Ends the stays in some zones that it has left, but for a margin or its average.
  void leaveMargins(Predicate<String> zones) {
    for (Pair pair : pairs) {
      if (pair.stay != null && hasLeft(pair) && zones.test(pair.id())) {
        long unobserved = previous.unobservedMillis();
        pair.exit(
            pair.number,
            new Moment(previous, previous.timeMillis(), unobserved, believedSeq(), 0, place.noise),
            0);
      }
    }
  }

  boolean isInside(String zone) {
    return pair(zone).stay != null;
  }

  int revisionByPositions(String zone) {
    return pair(zone).byPositions;
  }

  /// The zones that the sweep has taken ahead of the positions.
  Set<String> sweptAhead() {
    return pairs.stream()
        .filter(pair -> pair.number > pair.byPositions)
        .map(pair -> pair.zone(1).id())
        .collect(Collectors.toSet());
  }

  /// An episode that an edit opened in a gap has only the rest of that gap as unobserved.
  void skipUnobserved(long fromMillis, long toMillis) {
    for (Pair pair : pairs) {
      if (pair.stay != null) {
        long before = Math.clamp(pair.stay.sinceMillis, fromMillis, toMillis) - fromMillis;
        pair.stay =
            new Stay(
                pair.stay.episode,
                pair.stay.index,
                pair.stay.sinceMillis,
                pair.stay.unobservedMillis + before);
      }
    }
  }

  /// What a presumed alert has of a silence that is still going on.
  private long silentMillis(Moment moment, Stay stay) {
    long silence = Math.max(moment.millis - lastMillis, (now.getAsInt() + 1 - heardAt) * 1_000L);
    boolean silent = intervalMillis > 0 && silence > Math.max(60_000, 3 * intervalMillis);
    return silent && (moment.flags & Alert.PRESUMED) != 0
        ? Math.max(0, moment.millis - Math.max(stay.sinceMillis, lastMillis))
        : 0;
  }

  /// Applies the edits whose outcome does not hang on whether a suspect is believed.
  void anticipate(List<Heard> suspects, long decidedSeq) {
    for (int i = 0; i < suspects.size(); i++) {
      Heard suspect = suspects.get(i);
      List<Heard> earlier = suspects.subList(0, i);
      Moment moment =
          new Moment(
              suspect,
              suspect.timeMillis(),
              suspect.unobservedMillis(),
              decidedSeq,
              0,
              place.noise);
      Heard settledBefore = settled;
      if (earlier.stream()
          .filter(each -> !isAtOrBefore(each, settledBefore))
          .anyMatch(each -> pairs.stream().anyMatch(p -> p.isPinned() && !p.isLeftAloneBy(each)))) {
        continue;
      }
      for (Pair pair : pairs) {
        int number = pair.inForceAt(suspect);
        if (pair.isSettledBeyond(suspect, settledBefore)
            || pair.isPassedBy(suspect)
            || !earlier.stream().allMatch(each -> pair.isIdle(each, placeOf(suspect), number))) {
          continue;
        }
        int before = alerts.size();
        pair.applyEdits(number, placeOf(suspect), moment, i == 0 ? pair.last() : earlier.getLast());
        if (alerts.size() > before) {
          pair.pin(number);
          settled =
              i == 0 || isAtOrBefore(earlier.getLast(), settled) ? settled : earlier.getLast();
        }
      }
    }
  }

  private Place placeOf(Heard suspect) {
    return new Place(suspect.position().latE7(), suspect.position().lonE7(), place.noise);
  }

  private static boolean isAtOrBefore(Heard heard, Heard other) {
    return other != null && heard.arrival().index() <= other.arrival().index();
  }

  /// A wild time brings no dated revision into force.
  private long datedBy(Heard heard) {
    return (heard.isWild() && previous != null ? previous : heard).timeMillis();
  }

  private static long backlogBy(Heard heard) {
    return heard.keptTime() && !heard.isWild() ? heard.timeMillis() : Long.MAX_VALUE;
  }

  /// Applies the edits known when a second begins, where the device stands. `early` says that this
  /// was due a fraction of a second before.
  void sweep(int second, boolean early) {
    long dueMillis = Story.millis(second) - (early ? 1 : 0);
    for (Pair pair : pairs) {
      int number = pair.inForce(pair.number, second - 1, second - 1, dueMillis, Long.MAX_VALUE);
      int before = alerts.size();
      Moment latest =
          new Moment(
              previous,
              Story.millis(second),
              previous.unobservedMillis(),
              previous.position().seq(),
              Alert.PRESUMED,
              place.noise);
      pair.applyEdits(number, place, latest, pair.last());
      if (alerts.size() > before) {
        pair.pin(number);
      }
    }
  }

  /// The same for the pairs whose outcome does not hang on whether one suspect is believed.
  void sweepPast(Heard suspect, int second) {
    if (!isAtOrBefore(suspect, settled)
        && pairs.stream().anyMatch(pair -> pair.isPinned() && !pair.isLeftAloneBy(suspect))) {
      return;
    }
    long millis = Story.millis(second);
    long seq = suspect.position().seq();
    var latest =
        new Moment(suspect, millis, suspect.unobservedMillis(), seq, Alert.PRESUMED, place.noise);
    for (Pair pair : pairs) {
      int number = pair.inForce(pair.number, second - 1, second - 1, millis, Long.MAX_VALUE);
      int before = alerts.size();
      if (pair.isIdle(suspect, place, number)) {
        pair.applyEdits(number, place, latest, suspect);
      }
      if (alerts.size() > before) {
        pair.pin(number);
        settled = suspect;
      }
    }
  }

  /// Whether the edits in force at a second change anything where the device stands.
  boolean wouldAlert(int second) {
    return pairs.stream()
        .anyMatch(
            pair -> {
              int number =
                  pair.inForce(pair.number, second, second, Story.millis(second), Long.MAX_VALUE);
              boolean deleted =
                  IntStream.rangeClosed(pair.number + 1, number)
                      .anyMatch(each -> pair.zone(each).deleted());
              return (number > pair.number || pair.wasPassedBy())
                  && (pair.stay == null
                      ? pair.holds(number, place)
                      : deleted || !pair.keeps(number, place));
            });
  }

  /// Whether some edit has yet to reach the device's positions.
  boolean isBehind() {
    int at = now.getAsInt();
    return pairs.stream()
        .anyMatch(
            pair ->
                pair.inForce(0, at, at, Story.millis(at + 1), Long.MAX_VALUE) > pair.byPositions);
  }

  /// Whether the last position was taken shortly before an edit, and some edit has yet to reach it.
  boolean lastTakenJustBefore(int second) {
    return isBehind()
        && (previous.isWild() || previous.timeMillis() < Story.millis(second))
        && previous.timeMillis() >= Story.millis(second - 120);
  }

  /// Takes over the state of the same device's pairs in another model, without its alerts.
  void become(ReferencePairs other) {
    previous = other.previous;
    place = other.place;
    travelled = other.travelled;
    usualIntervalMillis = other.usualIntervalMillis;
    for (Pair theirs : other.pairs) {
      Pair pair = pair(theirs.id());
      pair.number = theirs.number;
      pair.byPositions = theirs.byPositions;
      pair.stay = theirs.stay;
      pair.lingered = theirs.lingered;
      pair.lateExitIndex = Math.max(pair.lateExitIndex, theirs.lateExitIndex);
    }
    borderline.become(other.borderline, theirs -> pair(theirs.id()));
  }

  /// The same for a twin that has seen `seenMillis` more. It must be in the same zones, whose stays
  /// keep the starts that they were logged with.
  void takeOver(ReferencePairs twin, long seenMillis, Predicate<String> keepsUnobserved) {
    for (Pair theirs : twin.pairs) {
      Pair pair = pair(theirs.id());
      Stay own = pair.stay;
      assertThat(theirs.stay != null).as("inside %s once mended", pair.id()).isEqualTo(own != null);
      if (own != null
          && (keepsUnobserved.test(own.episode)
              || !own.episode.equals(theirs.stay.episode)
              || own.sinceMillis != theirs.stay.sinceMillis)) {
        theirs.stay =
            new Stay(own.episode, own.index, own.sinceMillis, own.unobservedMillis - seenMillis);
      }
    }
    become(twin);
    intervalMillis = twin.intervalMillis;
  }

  /// Returns a way back to the present.
  Runnable undo() {
    Heard oldPrevious = previous;
    Place oldPlace = place;
    boolean oldTravelled = travelled;
    int alertCount = alerts.size();
    List<Runnable> parts = new ArrayList<>(pairs.stream().map(Pair::undo).toList());
    parts.add(borderline.undo());
    return () -> {
      previous = oldPrevious;
      place = oldPlace;
      travelled = oldTravelled;
      alerts.subList(alertCount, alerts.size()).clear();
      parts.forEach(Runnable::run);
    };
  }

  final class Pair {
    final List<Edit> history;

    /// The revision that the pair was last judged by, or 0.
    int number;

    /// The same, leaving out the sweep.
    int byPositions;

    /// The time of an alert that an edit brought ahead of the positions, until they catch up.
    long editMillis = Long.MIN_VALUE;

    /// Where its last late visit ended. A step that holds it is not taken for a crossing too.
    long lateExitIndex = -1;

    Stay stay;
    boolean lingered;

    Pair(List<Edit> history) {
      this.history = history;
    }

    Zone zone(int revision) {
      return history.get(revision - 1).zone();
    }

    Runnable undo() {
      int oldNumber = number;
      int oldByPositions = byPositions;
      long oldEditMillis = editMillis;
      Stay oldStay = stay;
      boolean oldLingered = lingered;
      return () -> {
        number = oldNumber;
        byPositions = oldByPositions;
        editMillis = oldEditMillis;
        stay = oldStay;
        lingered = oldLingered;
      };
    }

    String id() {
      return zone(1).id();
    }

    boolean isPinned() {
      return number > byPositions;
    }

    /// Follows an alert that was logged ahead of the positions.
    void pin(int revision) {
      number = revision;
      editMillis = alerts.getLast().timeMillis();
    }

    int byPositionsAt(Heard heard) {
      return inForce(
          byPositions, now.getAsInt(), heard.arrival().second(), datedBy(heard), backlogBy(heard));
    }

    boolean isPassedBy(Heard heard) {
      return heard.timeMillis() < editMillis && byPositionsAt(heard) < number;
    }

    /// The same, for a position that is believed.
    boolean letsPass(Heard heard) {
      boolean passes = isPassedBy(heard);
      byPositions = passes ? byPositionsAt(heard) : byPositions;
      return passes;
    }

    boolean wasPassedBy() {
      return isPinned() && previous.timeMillis() < editMillis && last().equals(previous);
    }

    boolean hasSameShape(int one, int other) {
      return one > 0 && !zone(one).deleted() && zone(one).shape().equals(zone(other).shape());
    }

    boolean isSmall(int revision) {
      return revision > 0
          && !zone(revision).deleted()
          && new Depths(catalog.revisions()).lengthMeters(handle(revision)) <= 60;
    }

    boolean owns(int handle) {
      return catalog.revisions().id(handle).equals(id());
    }

    int handle() {
      return handle(number);
    }

    /// The catalog's handle of a revision, for measuring.
    int handle(int revision) {
      Revisions revisions = catalog.revisions();
      int first = revisions.find(zone(1).operator(), id());
      int handle = revisions.governing(first, ZoneView.saved(catalog.version()));
      while (revisions.number(handle) > revision) {
        handle = revisions.previous(handle);
      }
      return handle;
    }

    long fromMillis(int revision) {
      Long effective = zone(revision).effectiveAtMillis();
      return effective != null ? effective : Story.millis(history.get(revision - 1).second());
    }

    int inForce(int least, int judgedAt, int arrivedAt, long takenMillis, long backlogMillis) {
      for (int revision = history.size(); revision > least; revision--) {
        int saved = history.get(revision - 1).second();
        if (zone(revision).effectiveAtMillis() != null
            ? saved <= judgedAt && fromMillis(revision) <= takenMillis
            : saved <= arrivedAt && fromMillis(revision) <= backlogMillis) {
          return revision;
        }
      }
      return least;
    }

    int inForceAt(Heard heard) {
      return inForce(
          number, now.getAsInt(), heard.arrival().second(), datedBy(heard), backlogBy(heard));
    }

    boolean isSettledBeyond(Heard heard, Heard settledAt) {
      return number > byPositions && isAtOrBefore(heard, settledAt);
    }

    /// The position that an edit's alerts are at.
    Heard last() {
      return number > byPositions && settled != null && !isAtOrBefore(settled, previous)
          ? settled
          : previous;
    }

    /// Whether a suspect changes nothing now, and under `revision` is where the later one is.
    boolean isIdle(Heard suspect, Place later, int revision) {
      Place at = placeOf(suspect);
      boolean same =
          holds(revision, later)
              ? holds(revision, at)
              : revision == 0 || zone(revision).deleted() || !keeps(revision, at);
      return same && isLeftAloneBy(suspect);
    }

    boolean isLeftAloneBy(Heard suspect) {
      Place at = placeOf(suspect);
      if (inForceAt(suspect) != number) {
        return false;
      }
      if (stay == null) {
        return !holds(number, at) && (number == 0 || !zone(number).crossings());
      }
      Long linger = zone(number).rules().lingerMillis();
      return keeps(number, at)
          && (lingered || linger == null || stay.sinceMillis + linger > suspect.timeMillis());
    }

    boolean holds(int revision, Place at) {
      return revision > 0
          && !zone(revision).deleted()
          && zone(revision).shape().contains(at.lonE7, at.latE7);
    }

    boolean keeps(int revision, Place at) {
      if (zone(revision).deleted()) {
        return false;
      }
      Double own = zone(revision).rules().exitMarginMeters();
      double margin = Math.max(own == null ? 15 : own, at.noise);
      return holds(revision, at)
          || (!strict
              && probe.metersOutside(handle(revision), at.lonE7, at.latE7, 1_000) <= margin);
    }

    /// Brings the pair up to the revision that governs a position.
    Step revise(Moment moment, Place next) {
      Heard heard = moment.at;
      int revision = inForceAt(heard);
      Stay old = stay;
      Step step =
          new Step(
              this,
              number,
              byPositions,
              old != null,
              previous != null && holds(revision, place),
              previous != null && !holds(number, place));
      if (previous != null) {
        applyEdits(revision, next, moment, last());
      }
      if ((old == null ? isPinned() : !old.equals(stay)) && borderline.mayDateBack(this)) {
        borderline.noteExit(heard);
      }
      byPositions = byPositionsAt(heard);
      number = revision;
      return step;
    }

    void move(Step step, Moment moment, Place next, Estimate estimate) {
      int revision = number;
      if (stay != null && !keeps(revision, next)) {
        exit(revision, moment, 0);
        borderline.noteExit(moment.at);
      } else if (stay == null && holds(revision, next)) {
        enter(revision, moment, previous == null ? Alert.FIRST_SEEN : 0);
      } else if (!step.wasOpen
          && !estimate.wayUnknown
          && (previous == null || lateExitIndex <= previous.arrival().index())
          && step.old == step.oldByPositions
          && passesOver(step.old, moment.at, next)
          && passesOver(revision, moment.at, next)
          && liesAcrossDetours(revision, next, estimate)) {
        enter(revision, moment, Alert.CROSSED);
        if (!keeps(revision, next)) {
          exit(revision, moment, Alert.CROSSED);
        }
      }
    }

    boolean isDueToLinger(long millis) {
      Long linger = stay == null ? null : zone(number).rules().lingerMillis();
      return linger != null && !lingered && millis >= stay.sinceMillis + linger;
    }

    void linger(Moment moment) {
      if (isDueToLinger(moment.millis) && !borderline.isLeaving(this)) {
        lingered = true;
        log(Alert.Type.LINGER, number, moment, 0, moment.millis);
      }
    }

    /// Logs what the revisions after [#number] alone explain, for a device now at `next`.
    void applyEdits(int revision, Place next, Moment latest, Heard at) {
      boolean wasOpen = stay != null;
      int deletion = 0;
      for (int each = revision; each > number; each--) {
        deletion = zone(each).deleted() ? each : deletion;
      }
      long notBefore = Math.max(at.timeMillis(), editMillis);
      int first = wasPassedBy() ? number : number + 1;
      if (stay != null && (deletion > 0 || !keeps(revision, next))) {
        int cause = since(first, deletion > 0 ? deletion : revision, each -> !keeps(each, place));
        if (cause > 0) {
          Moment moment = edited(cause, Math.max(notBefore, stay.sinceMillis), latest, at);
          exit(cause, moment, 0);
          notBefore = moment.millis;
        }
      }
      if (stay == null && holds(revision, next)) {
        int cause = since(first, revision, each -> holds(each, place));
        boolean wasWithheld = !wasOpen && cause == number + 1 && holds(number, place);
        if (cause > 0 && !wasWithheld) {
          enter(cause, edited(cause, notBefore, latest, at), 0);
        }
      }
    }

    /// The first revision from `least` on since which something has been true through to `last`, or
    /// 0.
    int since(int least, int last, IntPredicate test) {
      int first = 0;
      for (int each = last; each >= least && test.test(each); each--) {
        first = each;
      }
      return first;
    }

    Moment edited(int revision, long notBefore, Moment latest, Heard at) {
      long millis = Math.max(notBefore, Math.min(fromMillis(revision), latest.millis));
      long unobserved =
          Math.clamp(
              latest.unobservedMillis,
              at.unobservedMillis(),
              at.unobservedMillis() + millis - at.timeMillis());
      return new Moment(
          at, millis, unobserved, latest.decidedSeq, latest.flags | Alert.ZONE_EDIT, place.noise);
    }

    boolean passesOver(int revision, Heard heard, Place next) {
      if (strict || previous == null || revision == 0 || !zone(revision).crossings()) {
        return false;
      }
      Coordinate[] ends = {coordinate(place), coordinate(next)};
      return heard.timeMillis() - previous.timeMillis() <= 65_000
          && !ends[0].equals2D(ends[1])
          && !holds(revision, place)
          && !holds(revision, next)
          && zone(revision)
              .shape()
              .toGeometry()
              .intersects(new GeometryFactory().createLineString(ends));
    }

    boolean liesAcrossDetours(int revision, Place next, Estimate estimate) {
      return IntStream.range(0, estimate.mayDetour ? 2 : 0)
          .mapToObj(side -> new Place(estimate.detourLatE7[side], estimate.detourLonE7[side], 0))
          .map(via -> new Coordinate[] {coordinate(place), coordinate(via), coordinate(next)})
          .map(new GeometryFactory()::createLineString)
          .allMatch(zone(revision).shape().toGeometry()::intersects);
    }

    void enter(int revision, Moment moment, int flags) {
      Position p = moment.at.position();
      String episode =
          AlertIds.episode(
              p.operator(),
              p.device(),
              zone(revision).id(),
              revision,
              moment.at.arrival().epoch(),
              p.seq());
      stay = new Stay(episode, moment.at.arrival().index(), moment.millis, moment.unobservedMillis);
      lingered = false;
      log(Alert.Type.ENTER, revision, moment, flags, moment.millis);
    }

    void exit(int revision, Moment moment, int flags) {
      exit(revision, moment, flags, previous.timeMillis());
    }

    void exit(int revision, Moment moment, int flags, long insideMillis) {
      long lastInside = Math.min(moment.millis, Math.max(insideMillis, stay.sinceMillis));
      log(Alert.Type.EXIT, revision, moment, flags, lastInside);
      stay = null;
    }

    void log(Alert.Type type, int revision, Moment moment, int flags, long lastInsideMillis) {
      Position p = moment.at.position();
      long dwell = Math.max(0, moment.millis - stay.sinceMillis);
      alerts.add(
          new Alert(
              type,
              p.operator(),
              p.device(),
              zone(revision).id(),
              revision,
              stay.episode,
              moment.at.arrival().epoch(),
              p.seq(),
              moment.decidedSeq,
              moment.millis,
              p.latE7(),
              p.lonE7(),
              moment.flags | flags,
              stay.sinceMillis,
              lastInsideMillis,
              Math.clamp(
                  moment.unobservedMillis - stay.unobservedMillis + silentMillis(moment, stay),
                  0,
                  dwell),
              type == Alert.Type.EXIT ? Math.min(Math.round(moment.noise), 255) : 0,
              0));
    }
  }

  private static Coordinate coordinate(Place place) {
    return new Coordinate(Degrees.fromE7(place.lonE7), Degrees.fromE7(place.latE7));
  }
}
