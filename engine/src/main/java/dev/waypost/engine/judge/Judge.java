package dev.waypost.engine.judge;

import dev.waypost.engine.edit.EarlyEdits;
import dev.waypost.engine.edit.Edits;
import dev.waypost.engine.episode.Margins;
import dev.waypost.engine.episode.Transitions;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Mark;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Episodes;
import dev.waypost.engine.state.JobZones;
import dev.waypost.engine.state.Operator;
import dev.waypost.engine.state.PairTimes;
import dev.waypost.engine.state.World;
import dev.waypost.engine.tick.Limits;
import dev.waypost.engine.track.Estimate;
import dev.waypost.engine.track.TrackFilter;
import dev.waypost.geo.grid.Clearance;
import dev.waypost.geo.memory.IntList;
import dev.waypost.geo.search.ZoneProbe;
import dev.waypost.geo.zone.OperatorZones;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.geo.zone.ZoneView;
import dev.waypost.model.Alert;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntRBTreeSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/// Turns believed positions into transitions. While the zones round a device stay as they are, a
/// position costs only the edges crossed since the last. When they have not, [Edits] takes over.
public final class Judge {
  private static final int UNUSUAL = Device.PINS | Device.OVERTAKEN | Device.TENTATIVE;

  private final World world;
  private final Revisions revisions;
  private final ZoneProbe probe;
  private final JobZones jobs;
  private final Transitions transitions;
  private final Margins margins;
  private final Edits edits;
  private final EarlyEdits earlyEdits;
  private final Bays bays;
  private final Borderline borderline;
  private final Docks docks;
  private final Speeding speeding;
  private final Sleepers sleepers;
  private final ZoneView before = new ZoneView();
  private final ZoneView view = new ZoneView();

  /// The revisions that the present position enters.
  private int[] entering = new int[16];

  /// And those that it exits.
  private int[] leaving = new int[16];

  private int[] leavingPairs = new int[16];

  /// Keeps early reads from being optimised away.
  long readSum;

  public Judge(World world, Transitions transitions) {
    this.world = world;
    this.revisions = world.revisions;
    this.probe = world.probe;
    this.jobs = world.jobs;
    this.transitions = transitions;
    this.margins = new Margins(revisions, probe);
    this.edits = new Edits(world, transitions);
    this.earlyEdits = new EarlyEdits(world, edits, transitions);
    this.bays = new Bays(world, transitions);
    this.borderline = new Borderline(world, transitions, bays);
    this.docks = new Docks(world, transitions, bays);
    this.speeding = new Speeding(world, transitions);
    this.sleepers = new Sleepers(edits);
  }

  /// Judges a position if it is plain that no alert can come of it, and returns whether it did.
  public boolean believeIfUneventful(Device device, Fix fix, Place place) {
    setView(device, fix);
    UnseenSilence.amidDates(world, device, fix, edits);
    if ((device.flags() & (Device.PLACED | UNUSUAL)) != Device.PLACED
        || (isRevisedForAll(device, device.operator()) && mayMeetEdit(device))
        || jobs.workOfStep(device, place.latE7, place.lonE7) > 0
        || jobs.areRevised(device, view)
        || (place.looksAround && docks.mayBeInReach(device, place))
        || fix.timeMillis >= device.nextLingerMillis()
        || (world.erasedSteps != null && world.erasedSteps.endsStays(device, fix.timeMillis))
        || speeding.mayConcern(device, fix, place)
        || (moves(device, place) && (device.has(Device.IN_MARGIN) || !staysClear(device, place)))) {
      return false;
    }
    remember(device, fix, place);
    return true;
  }

  /// Judges a position, which `decidedSeq` settled.
  public void believe(Device device, Fix fix, Place place, long decidedSeq, int flags) {
    if (world.erasedSteps != null) {
      setView(device, fix);
      world.erasedSteps.endStays(
          device, fix.timeMillis, revision -> isEndedByEdit(device, revision));
    }
    int latE7 = place.latE7;
    int lonE7 = place.lonE7;
    float noiseMeters = place.noiseMeters;
    Operator operator = device.operator();
    setView(device, fix);
    UnseenSilence.amidDates(world, device, fix, edits);
    jobs.chargeStep(device, latE7, lonE7);
    boolean wasTentative = device.has(Device.TENTATIVE);
    boolean hasLeft = wasTentative && borderline.review(device, fix, place, decidedSeq, flags);
    transitions.at(fix, noiseMeters, decidedSeq, flags);
    if (!device.has(Device.PLACED)) {
      appear(device, latE7, lonE7);
    } else if (isRevised(device, operator) || device.has(Device.PINS)) {
      if (place.fromRest && Sleepers.wakes(device, fix, place.wasHeld)) {
        reclassifyAsleep(device, fix, place, decidedSeq, flags);
        transitions.at(fix, noiseMeters, decidedSeq, flags);
      }
      moveAmongEdits(device, fix, place, decidedSeq, flags, wasTentative);
    } else if (moves(device, place)) {
      move(device, fix, place, staysClear(device, place), wasTentative);
    }
    if (device.has(Device.TENTATIVE)) {
      borderline.prune(device, place);
    }
    if ((place.looksAround || hasLeft) && !operator.strict) {
      docks.enterNearest(device, fix, place, view);
    }
    if (fix.timeMillis >= device.nextLingerMillis() && fix.trusted) {
      Episodes episodes = device.episodes();
      if (episodes != null) {
        transitions.lingerByEvidence(device, episodes);
      }
    }
    transitions.end();
    speeding.judge(device, fix, place, decidedSeq, flags);
    if (device.has(Device.OVERTAKEN)) {
      device.set(Device.OVERTAKEN, false);
      if (device.outages().isEmpty()) {
        device.drop(Device.OUTAGES);
      }
    }
    remember(device, fix, place);
  }

  /// Notes a position that is not believed.
  void passOver(Device device, Fix fix) {
    speeding.passOver(device, fix);
  }

  /// For a position that has just been taken, and is held as the first suspect.
  void suspect(Device device, Fix fix) {
    if (Sleepers.wakes(device, fix, false)
        && device.has(Device.PLACED)
        && (!device.has(Device.MOVING)
            || TrackFilter.mayHaveStopped(device.row(), device.filterAt()))) {
      setView(device, fix);
      var raw = new Estimate();
      raw.setExact(fix.latE7, fix.lonE7);
      raw.noiseMeters = device.marginMeters();
      reclassifyAsleep(device, fix, raw, fix.seq, 0);
    }
    anticipate(device, fix, fix.seq);
  }

  private void reclassifyAsleep(
      Device device, Fix fix, Estimate place, long decidedSeq, int flags) {
    Edits.Plan stood = touchedBy(device, fix, edits.planInPlace(device, view));
    if (!stood.changes().isEmpty()) {
      Edits.Plan woken = edits.plan(device, view, place.latE7, place.lonE7, place.noiseMeters);
      sleepers.reclassify(device, stood, woken, fix, decidedSeq, flags);
    }
  }

  private boolean isEndedByEdit(Device device, int revision) {
    int now = world.revisions.governing(world.revisions.zone(revision), view);
    return now > revision && !edits.keeps(device, now, device.placeLatE7(), device.placeLonE7(), 0);
  }

  /// For a device some of whose operator's zones have changed, perhaps elsewhere.
  private void moveAmongEdits(
      Device device, Fix fix, Place place, long decidedSeq, int flags, boolean wasTentative) {
    // If the step meets no edge of the old zones, only the revised ones can change.
    boolean clear =
        !wasTentative
            && (device.flags() & (UNUSUAL | Device.IN_MARGIN | Device.WITHHELD)) == 0
            && staysClear(device, place);
    long clearance = device.clearance();
    long coarseClearance = device.coarseClearance();
    if (!meetsEdit(device, device.operator())) {
      if (moves(device, place)) {
        move(device, fix, place, staysClear(device, place), wasTentative);
      }
      return;
    }
    UnseenSilence.amidEdit(world, device, fix, edits, view);
    Edits.Plan plan =
        clear
            ? edits.planRevised(
                device,
                view,
                place.latE7,
                place.lonE7,
                place.noiseMeters,
                clearance,
                coarseClearance)
            : edits.plan(device, view, place.latE7, place.lonE7, place.noiseMeters);
    plan = touchedBy(device, fix, plan);
    if (device.has(Device.TENTATIVE) && hasLeftBayByEdit(device, plan)) {
      bays.beginAfter(device, fix);
    }
    edits.reportEdits(device, plan, fix, decidedSeq, flags);
    transitions.at(fix, place.noiseMeters, decidedSeq, flags);
    if (!clear) {
      cross(device, fix, place);
    }
    reportMovement(device, plan, fix, place);
    device.setClearance(plan.clearance(), plan.coarseClearance());
  }

  /// The plan for a position, without the pairs that edits have taken beyond it.
  private Edits.Plan touchedBy(Device device, Fix fix, Edits.Plan plan) {
    return device.has(Device.PINS)
        ? EarlyEdits.withoutSettled(device, fix, plan)
            .only(change -> !edits.passesBy(device, change.zone(), view, fix.timeMillis))
        : plan;
  }

  /// Whether an edit ends an episode, or has ended one ahead, that a stop among bays may not
  /// overlap.
  private boolean hasLeftBayByEdit(Device device, Edits.Plan plan) {
    Predicate<Edits.Change> leaves =
        change ->
            (change.wasOpen() ? change.exit() != Revisions.NONE : device.isPinned(change.zone()))
                && bays.mayDateBack(device, change.zone());
    return plan.changes().stream().anyMatch(leaves);
  }

  /// Settles what is tentative of a device that has gone quiet.
  void presume(Device device, long decidedSeq) {
    borderline.presume(device, decidedSeq, Alert.PRESUMED);
  }

  /// Does for a plan what [#move] does for a step.
  private void reportMovement(Device device, Edits.Plan plan, Fix fix, Place place) {
    if (!doubts(device) || plan.only(change -> isMoved(device, change)).changes().isEmpty()) {
      edits.reportMovement(device, plan, fix, view);
      return;
    }
    Episodes open = device.episodesToChange();
    Predicate<Edits.Change> comesIn =
        change -> change.inside() && !change.stays() && change.enter() == Revisions.NONE;
    double longest = Borderline.longestFenceMeters(device, place);
    boolean holds = borderline.hasRoom(device, plan.only(comesIn).changes().size());
    List<Edits.Change> left =
        plan.only(change -> change.stays() && isMoved(device, change))
            .only(change -> !Borderline.isInMargin(open, open.revision(open.find(change.zone()))))
            .changes();
    boolean notes = Borderline.mayLeave(device, place) && borderline.hasRoom(device, left.size());
    Predicate<Edits.Change> waits =
        change ->
            isWaitingAlready(device, change)
                || (holds
                    && borderline.isFenced(change.revision(), longest)
                    && borderline.holdsEnter(device, change.revision(), fix, place, view));
    edits.reportMovement(device, plan.only(comesIn.and(waits).negate()), fix, view);
    for (int i = 0; notes && i < left.size(); i++) {
      if (borderline.isFenced(left.get(i).revision(), longest)) {
        borderline.noteLeft(device, left.get(i).revision(), fix, place);
      }
    }
    if (plan.changes().stream().anyMatch(c -> c.wasOpen() && !c.stays() && !c.byEdit())) {
      bays.beginAfter(device, fix);
    }
  }

  /// Whether a pair with no episode was inside at the last place too, and an edit has changed
  /// nothing about that. If its enter is tentative, it goes on under the new revision.
  private boolean isWaitingAlready(Device device, Edits.Change change) {
    if (!wasInside(device, change)) {
      return false;
    }
    return borderline.carryOver(device, change.old(), change.revision())
        || (!device.isPinned(change.zone())
            && jobs.appliesTo(device, change.old())
            && edits.keepsShape(change.old(), change.revision()));
  }

  private boolean wasInside(Device device, Edits.Change change) {
    return edits.holds(device, change.revision(), device.placeLatE7(), device.placeLonE7());
  }

  /// Whether the position itself may take a pair across an edge.
  private boolean isMoved(Device device, Edits.Change change) {
    if (change.stays()) {
      return !change.inside() && wasInside(device, change);
    }
    return (change.inside() && change.enter() == Revisions.NONE)
        || (change.wasOpen() && !change.byEdit());
  }

  /// Whether transitions near an edge are left to [Borderline].
  private static boolean doubts(Device device) {
    return !device.operator().strict;
  }

  private void remember(Device device, Fix fix, Place place) {
    device.setBelieved(fix, place.latE7, place.lonE7, place.noiseMeters);
    device.set(Device.PLACED, true);
    device.setView(world.version, view.undatedVersion(), view.timeMillis());
  }

  /// Whether the device's place changes, or its margin narrows.
  private static boolean moves(Device device, Place place) {
    return place.latE7 != device.placeLatE7()
        || place.lonE7 != device.placeLonE7()
        || place.noiseMeters < device.marginMeters();
  }

  /// Whether the step to a place is known to cross no edge. If so, the device must go there.
  private boolean staysClear(Device device, Place place) {
    if (jobs.mayMeetStep(device, place.latE7, place.lonE7)) {
      return false;
    }
    // An edit may have voided the coarse clearance that the place's own rests on.
    if (place.clearance != Clearance.NONE && device.coarseClearance() != Clearance.NONE) {
      device.setClearance(place.clearance, device.coarseClearance());
      return true;
    }
    return device.isClear(place.latE7, place.lonE7);
  }

  /// For a position that is held as a possible glitch: logs at once what edits explain both there
  /// and at the last place, since that stands whether or not it is believed.
  private void anticipate(Device device, Fix suspect, long newestSeq) {
    setView(device, suspect);
    if (device.has(Device.PLACED) && meetsEdit(device, device.operator())) {
      Edits.Plan plan = planAhead(device, suspect);
      edits.reportAhead(device, plan, null, suspect.timeMillis, suspect.unobservedDs, newestSeq, 0);
      edits.pin(device, plan, Edits.Change::byEdit);
    }
  }

  /// The same for the suspects from `first` up to `end`. See [EarlyEdits].
  void anticipate(Device device, Fix[] suspects, int first, int end) {
    long newestSeq = suspects[end - 1].seq;
    anticipate(device, suspects[first], newestSeq);
    for (int i = first + 1; i < end && device.has(Device.PLACED); i++) {
      Fix next = suspects[i];
      setView(device, next);
      if (meetsEdit(device, device.operator())) {
        Edits.Plan plan = planAhead(device, next);
        List<Fix> earlier = Arrays.asList(suspects).subList(first, i);
        earlyEdits.report(device, plan, earlier, next, newestSeq);
      }
    }
  }

  private Edits.Plan planAhead(Device device, Fix suspect) {
    return touchedBy(
        device, suspect, edits.planRevised(device, view, suspect.latE7, suspect.lonE7));
  }

  private void setView(Device device, Fix fix) {
    view.set(
        world.version,
        Math.max(device.viewUndatedVersion(), fix.undatedVersion),
        Math.max(device.viewTimeMillis(), fix.trusted ? device.viewTimeAt(fix.timeMillis) : 0));
  }

  private void appear(Device device, int latE7, int lonE7) {
    probe.locate(device.operator().zones, view, lonE7, latE7);
    device.setClearance(probe.clearance(), probe.coarseClearance());
    jobs.locate(device, view, latE7, lonE7, probe.entered());
    int[] inside = withPins(device, probe.entered().toArray(), latE7, lonE7);
    if (device.episodes() != null) {
      relocate(device, inside);
      return;
    }
    if (inside.length > 0) {
      Episodes episodes = device.episodesToChange();
      episodes.reserve(inside.length);
      for (int revision : inside) {
        transitions.enter(device, episodes, revision, Alert.FIRST_SEEN);
      }
      device.episodesChanged();
    }
  }

  /// Among the revisions that hold a place, puts those that are pinned for those that govern.
  private int[] withPins(Device device, int[] governing, int latE7, int lonE7) {
    if (!device.has(Device.PINS)) {
      return governing;
    }
    return IntStream.concat(
            Arrays.stream(governing).filter(each -> !device.isPinned(revisions.zone(each))),
            device.pins().keySet().stream()
                .mapToInt(zone -> device.pinnedOr(zone, revisions.governing(zone, view)))
                .filter(each -> edits.holds(device, each, latE7, lonE7)))
        .toArray();
  }

  /// Brings the episodes of a device that has lost its place into line with the zones it is in.
  private void relocate(Device device, int[] inside) {
    Episodes episodes = device.episodesToChange();
    while (episodes.inMarginCount() > 0) {
      episodes.removeInMargin(episodes.inMargin(0));
    }
    IntSet left = new IntRBTreeSet(episodes.zones());
    for (int revision : inside) {
      int zone = revisions.zone(revision);
      if (left.remove(zone)) {
        episodes.setRevision(episodes.find(zone), revision);
        transitions.expectLinger(device, episodes, episodes.find(zone));
      } else {
        transitions.enter(device, episodes, revision, 0);
      }
    }
    for (int zone : left) {
      int pair = episodes.find(zone);
      int revision = Math.max(episodes.revision(pair), revisions.governing(zone, view));
      transitions.exit(device, episodes, pair, revision, 0);
    }
    device.episodesChanged();
  }

  /// Whether the new view may differ from the device's last.
  private boolean isRevised(Device device, Operator operator) {
    return isRevisedForAll(device, operator) || jobs.areRevised(device, view);
  }

  /// The same for the zones of all the operator's devices, anywhere.
  private boolean isRevisedForAll(Device device, Operator operator) {
    return (device.viewUndatedVersion() < operator.lastUndatedVersion()
            && device.viewUndatedVersion() < view.undatedVersion())
        || device.viewVersion() < operator.lastDatedVersion()
        || (operator.lastDatedVersion() > 0
            && operator.zones.nextEffectiveAfter(device.viewTimeMillis()) <= view.timeMillis());
  }

  /// False if it is plain that [Edits#touch] would find nothing among those zones.
  public boolean mayMeetEdit(Device device) {
    return device.has(Device.IN_MARGIN)
        || probe.mayHaveEdits(
            device.operator().zones, device.view(before), device.placeLonE7(), device.placeLatE7());
  }

  /// Whether the new view changes a zone at the device's place.
  private boolean meetsEdit(Device device, Operator operator) {
    if (!isRevised(device, operator) && !device.has(Device.PINS)) {
      return false;
    }
    if (device.has(Device.PINS) || edits.touch(device, view)) {
      device.dropClearance();
      return true;
    }
    return false;
  }

  private void move(Device device, Fix fix, Place place, boolean clear, boolean wasTentative) {
    int latE7 = place.latE7;
    int lonE7 = place.lonE7;
    if (clear) {
      if (device.has(Device.IN_MARGIN)) {
        Episodes episodes = device.episodesToChange();
        exitBeyondMargins(device, episodes, fix, place);
        device.episodesChanged();
      }
      return;
    }
    OperatorZones zones = device.operator().zones;
    probe.move(
        zones,
        view,
        device.placeLonE7(),
        device.placeLatE7(),
        lonE7,
        latE7,
        device.coarseClearance());
    device.setClearance(probe.clearance(), probe.coarseClearance());
    IntList entered = probe.entered();
    IntList left = probe.left();
    jobs.move(device, view, latE7, lonE7, entered, left);
    boolean changes = !entered.isEmpty() || !left.isEmpty() || device.has(Device.IN_MARGIN);
    // A zone that is left here was not passed over, so crossings are found while it is still open.
    changes |= cross(device, fix, place);
    if (!changes) {
      return;
    }
    Episodes episodes = device.episodesToChange();
    if (entered.size() > 1) {
      readSum += episodes.touchPairs() + revisions.touchIds(entered);
    }
    boolean doubts = doubts(device);
    double longest = Borderline.longestFenceMeters(device, place);
    boolean holds = doubts && borderline.hasRoom(device, entered.size());
    boolean notes =
        doubts && Borderline.mayLeave(device, place) && borderline.hasRoom(device, left.size());
    entering = IntArrays.grow(entering, entered.size());
    int count = 0;
    for (int i = 0; i < entered.size(); i++) {
      int revision = entered.get(i);
      if (!holds
          || !borderline.isFenced(revision, longest)
          || Borderline.isInMargin(episodes, revision)
          || !borderline.holdsEnter(device, revision, fix, place, view)) {
        entering[count++] = revision;
      }
    }
    for (int i = 0; i < count; i++) {
      if (transitions.enterUnlessOpen(device, episodes, entering[i], 0) == Episodes.NONE) {
        episodes.removeInMargin(entering[i]);
      }
    }
    boolean wasInAll = !wasTentative && !device.has(Device.WITHHELD);
    for (int i = 0; i < left.size(); i++) {
      if (wasInAll || episodes.find(revisions.zone(left.get(i))) != Episodes.NONE) {
        episodes.addInMargin(left.get(i));
      }
    }
    exitBeyondMargins(device, episodes, fix, place);
    for (int i = 0; notes && i < left.size(); i++) {
      if (borderline.isFenced(left.get(i), longest)
          && Borderline.isInMargin(episodes, left.get(i))) {
        borderline.noteLeft(device, left.get(i), fix, place);
      }
    }
    device.episodesChanged();
  }

  /// Closes the episodes that are listed as in the margin, unless it holds this place.
  private void exitBeyondMargins(Device device, Episodes episodes, Fix fix, Place place) {
    int listed = episodes.inMarginCount();
    if (listed == 0) {
      return;
    }
    int[] kept =
        margins.keepOutside(
            device.operator(),
            episodes.inMargin(),
            listed,
            place.latE7,
            place.lonE7,
            place.noiseMeters);
    leaving = IntArrays.grow(leaving, listed);
    int count = episodes.keepInMargin(kept, leaving);
    leavingPairs = IntArrays.grow(leavingPairs, count);
    if (count > 1) {
      readSum += revisions.touchIds(leaving, count);
    }
    for (int i = 0; i < count; i++) {
      leavingPairs[i] = episodes.find(revisions.zone(leaving[i]));
      if (leavingPairs[i] == Episodes.NONE) {
        throw new IllegalStateException("left " + revisions.id(leaving[i]) + " without entering");
      }
    }
    if (count > 1) {
      readSum += episodes.touchOpenings(leavingPairs, count);
    }
    for (int i = 0; i < count; i++) {
      transitions.exit(device, episodes, leavingPairs[i], leaving[i], 0);
    }
    if (count > 0 && device.has(Device.TENTATIVE)) {
      bays.beginAfter(device, fix);
    }
  }

  /// Reports the zones that lie wholly between the last place and this one. One whose margin still
  /// holds the device stays open, so that wandering across a thin zone is one episode.
  private boolean cross(Device device, Fix fix, Place place) {
    int latE7 = place.latE7;
    int lonE7 = place.lonE7;
    Operator operator = device.operator();
    if (operator.strict
        || !(operator.zones.hasCrossings() || device.has(Device.JOBS))
        || place.wayUnknown
        || fix.timeMillis - device.believedTimeMillis() > Limits.CROSSING_SPAN_MILLIS) {
      return false;
    }
    probe.crossings(operator.zones, view, device.placeLonE7(), device.placeLatE7(), lonE7, latE7);
    IntList crossed = probe.crossed();
    jobs.crossings(device, view, latE7, lonE7, crossed);
    for (int i = 0; i < crossed.size(); i++) {
      int zone = revisions.zone(crossed.get(i));
      int revision = device.pinnedOr(zone, crossed.get(i));
      Episodes episodes = device.episodesToChange();
      if (episodes.find(zone) == Episodes.NONE
          && !hasLateVisitInStep(device, zone)
          && isCrossedThroughout(device, crossed.get(i), place)
          && isCrossedByDetours(device, crossed.get(i), place)) {
        int pair = transitions.enter(device, episodes, revision, Alert.CROSSED);
        if (margins.keepsOutside(revision, latE7, lonE7, place.noiseMeters)) {
          episodes.addInMargin(revision);
        } else {
          transitions.exit(device, episodes, pair, revision, Alert.CROSSED);
        }
      }
    }
    return !crossed.isEmpty();
  }

  /// Whether a revision lies across every way that the device may have taken.
  private boolean isCrossedByDetours(Device device, int revision, Place place) {
    for (int side = 0; place.mayDetour && side < 2; side++) {
      int latE7 = place.detourLatE7[side];
      int lonE7 = place.detourLonE7[side];
      if (!probe.contains(revision, lonE7, latE7)
          && !probe.isCrossed(revision, device.placeLonE7(), device.placeLatE7(), lonE7, latE7)
          && !probe.isCrossed(revision, lonE7, latE7, place.lonE7, place.latE7)) {
        return false;
      }
    }
    return true;
  }

  /// Whether a late backlog has already shown what happened in a zone during this step.
  private static boolean hasLateVisitInStep(Device device, int zone) {
    return device.has(Device.OVERTAKEN)
        && Mark.ofNote(device.outages().lateExits.get(zone)).compareTo(device.believedMark()) > 0;
  }

  /// Whether a step that passes over a revision does so too by the one that it began under, and by
  /// any that the pair is pinned to, unless an edit has closed the pair ahead of this step.
  private boolean isCrossedThroughout(Device device, int revision, Place place) {
    int zone = revisions.zone(revision);
    int old = revisions.governing(zone, device.view(before));

    IntPredicate agrees =
        other ->
            other == revision
                || (jobs.appliesTo(device, other)
                    && probe.isCrossed(
                        other, device.placeLonE7(), device.placeLatE7(), place.lonE7, place.latE7));
    return agrees.test(old)
        && agrees.test(device.pinnedOr(zone, revision))
        && !(device.isPinned(zone) && PairTimes.editMillis(device, zone) != PairTimes.NONE);
  }
}
