package dev.waypost.engine.edit;

import static dev.waypost.geo.zone.Revisions.NONE;
import static java.util.Objects.requireNonNull;

import dev.waypost.engine.episode.Margins;
import dev.waypost.engine.episode.Transitions;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Pace;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Episodes;
import dev.waypost.engine.state.PairTimes;
import dev.waypost.engine.state.Unobserved;
import dev.waypost.engine.state.World;
import dev.waypost.geo.grid.Clearance;
import dev.waypost.geo.memory.IntList;
import dev.waypost.geo.search.ZoneProbe;
import dev.waypost.geo.zone.OperatorZones;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.geo.zone.ZoneView;
import dev.waypost.model.Alert;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Reclassifies a device whose zones were edited, at its next position or where it stands.
///
/// What happens to each pair is decided by the new place and the new revision alone. If the old
/// place gives the same answer, the edit explains it, and the alert is the one that the sweep would
/// have logged. A delete always ends the episode, even if the zone has been made again since, and
/// so does a revision whose `only_devices` drop the device.
///
/// The sweep leaves the device's view alone, so that a backlog still meets the shapes of its time.
/// It pins only the pairs that it changes to their new revisions. Positions from before such a
/// pair's alert pass it by, and it is then brought into line with the last of them.
public final class Edits {
  /// What is to become of one pair. `exit` and `enter` are the revisions of alerts that an edit
  /// explains, `revision` is the one in force, and `old` the one that it was last judged by.
  public record Change(
      int zone,
      int old,
      int revision,
      int exit,
      int enter,
      boolean wasOpen,
      boolean stays,
      boolean inside,
      boolean revised) {
    public boolean byEdit() {
      return exit != NONE || enter != NONE;
    }
  }

  /// Changes, by zone, and the clearances of the place that they were worked out for.
  public record Plan(List<Change> changes, long clearance, long coarseClearance) {
    static final Plan EMPTY = new Plan(List.of(), Clearance.NONE, Clearance.NONE);

    public Plan only(Predicate<Change> which) {
      List<Change> kept = new ArrayList<>(0);
      for (Change change : changes) {
        if (which.test(change)) {
          kept.add(change);
        }
      }
      return new Plan(kept, clearance, coarseClearance);
    }
  }

  /// An alert that an edit explains, at a suspect or else at the believed position.
  private record Step(Alert.Type type, long timeMillis, int revision, @Nullable Fix suspect) {
    static final Comparator<Step> ORDER =
        Comparator.comparing(Step::type).thenComparingLong(Step::timeMillis);
  }

  private final World world;
  private final Revisions revisions;
  private final ZoneProbe probe;
  private final Margins margins;
  private final Transitions transitions;
  private final ZoneView before = new ZoneView();

  /// The revisions that hold the place being planned for, sorted.
  private int[] holding = {};

  public Edits(World world, Transitions transitions) {
    this.world = world;
    this.revisions = world.revisions;
    this.probe = world.catalog.newProbe();
    this.margins = new Margins(revisions, probe);
    this.transitions = transitions;
  }

  /// Whether a zone that holds the device's place, or keeps it in its margin, differs in `view`.
  public boolean touch(Device device, ZoneView view) {
    OperatorZones zones = device.operator().zones;
    device.view(before);
    ZoneProbe.Change change =
        probe.change(zones, before, view, device.placeLonE7(), device.placeLatE7());
    if (change != ZoneProbe.Change.NONE) {
      device.dropClearance();
    }
    if (change == ZoneProbe.Change.HERE || world.jobs.differHere(device, view)) {
      return true;
    }
    Episodes episodes = device.has(Device.IN_MARGIN) ? device.episodes() : null;
    for (int i = 0; episodes != null && i < episodes.inMarginCount(); i++) {
      int revision = episodes.inMargin(i);
      if (revisions.governing(revisions.zone(revision), view) > revision) {
        return true;
      }
    }
    return false;
  }

  /// Works out every pair for a device that is now at this place, changing nothing.
  public Plan plan(Device device, ZoneView view, int latE7, int lonE7, float noiseMeters) {
    device.view(before);
    probe.locate(device.operator().zones, view, lonE7, latE7);
    return planLocated(device, view, latE7, lonE7, noiseMeters, false);
  }

  /// As [#plan], for only the pairs whose zones were revised, which is all that an edit can
  /// explain.
  ///
  /// @param clearance the place's for the device's own view, or [Clearance#NONE]
  public Plan planRevised(
      Device device,
      ZoneView view,
      int latE7,
      int lonE7,
      float noiseMeters,
      long clearance,
      long coarseClearance) {
    probe.locateEdited(
        device.operator().zones,
        device.view(before),
        view,
        lonE7,
        latE7,
        clearance,
        coarseClearance);
    return planLocated(device, view, latE7, lonE7, noiseMeters, true);
  }

  /// The same, where no clearance is wanted.
  public Plan planRevised(Device device, ZoneView view, int latE7, int lonE7) {
    return planRevised(
        device, view, latE7, lonE7, device.marginMeters(), Clearance.NONE, Clearance.NONE);
  }

  private Plan planLocated(
      Device device, ZoneView view, int latE7, int lonE7, float noiseMeters, boolean onlyRevised) {
    List<Change> changes = new ArrayList<>(2);
    world.jobs.locate(device, view, latE7, lonE7, probe.entered());
    holding = probe.entered().toArray();
    for (int zone : candidates(device)) {
      int old = lastJudgedBy(device, zone);
      int governing = revisions.governing(zone, view);
      if (!onlyRevised || governing > old || wasPassedBy(device, zone)) {
        changes.add(change(device, zone, old, governing, view, latE7, lonE7, noiseMeters));
      }
    }
    return new Plan(changes, probe.clearance(), probe.coarseClearance());
  }

  /// The revised pairs of a device that stays where it is.
  public Plan planInPlace(Device device, ZoneView view) {
    return device.has(Device.PINS) || touch(device, view)
        ? planRevised(device, view, device.placeLatE7(), device.placeLonE7())
        : Plan.EMPTY;
  }

  private int[] candidates(Device device) {
    Episodes episodes = device.episodes();
    int[] open = episodes == null ? new int[0] : episodes.zones();
    int[] all = Arrays.copyOf(open, open.length + holding.length + pinCount(device));
    int count = open.length;
    for (int revision : holding) {
      all[count++] = revisions.zone(revision);
    }
    if (device.has(Device.PINS)) {
      for (int zone : device.pins().keySet()) {
        all[count++] = zone;
      }
    }
    Arrays.sort(all);
    int distinct = 0;
    for (int zone : all) {
      if (distinct == 0 || all[distinct - 1] != zone) {
        all[distinct++] = zone;
      }
    }
    return Arrays.copyOf(all, distinct);
  }

  private static int pinCount(Device device) {
    return device.has(Device.PINS) ? device.pins().size() : 0;
  }

  private Change change(
      Device device,
      int zone,
      int old,
      int governing,
      ZoneView view,
      int latE7,
      int lonE7,
      float noiseMeters) {
    Episodes episodes = device.episodes();
    boolean open = episodes != null && episodes.find(zone) != Episodes.NONE;
    int[] steps = stepsAfter(old, governing, zone, view);
    boolean revised = steps.length > 0;
    boolean passedBy = wasPassedBy(device, zone);
    if (passedBy) {
      steps = IntStream.concat(IntStream.of(old), Arrays.stream(steps)).toArray();
    }
    int revision = steps.length == 0 ? old : steps[steps.length - 1];
    int fromLat = device.placeLatE7();
    int fromLon = device.placeLonE7();

    boolean inside =
        revision == governing
            ? Arrays.binarySearch(holding, revision) >= 0
            : holds(device, revision, latE7, lonE7);
    int end = 0;
    while (end < steps.length && world.jobs.appliesTo(device, steps[end])) {
      end++;
    }
    boolean deleted = end < steps.length;
    boolean stays =
        open && !deleted && (inside || keeps(device, revision, latE7, lonE7, noiseMeters));
    int exit = NONE;
    if (open && !stays) {
      float noise = device.marginMeters();
      int upTo = deleted ? end + 1 : steps.length;
      exit = firstOfRun(steps, upTo, step -> !keeps(device, step, fromLat, fromLon, noise));
      if (exit != NONE && !deleted && !passedBy && drawsSameLine(old, exit)) {
        exit = NONE;
      }
    }
    boolean unmoved = latE7 == fromLat && lonE7 == fromLon;
    int enter =
        inside && !stays && !isOvertaken(device, zone)
            ? firstOfRun(
                steps,
                steps.length,
                step -> (unmoved && step == revision) || holds(device, step, fromLat, fromLon))
            : NONE;
    if (!open
        && revised
        && !passedBy
        && enter == steps[0]
        && isWithheld(device, old, fromLat, fromLon)) {
      enter = NONE;
    }
    return new Change(zone, old, revision, exit, enter, open, stays, inside, revised);
  }

  /// Whether one revision takes over from another with the same shape, so that the pair's waits
  /// carry over.
  public boolean keepsShape(int old, int revision) {
    return old == revision || revisions.haveSameShape(old, revision);
  }

  /// Whether the margin is the same too, so that the later one can explain no exit.
  private boolean drawsSameLine(int old, int revision) {
    return keepsShape(old, revision)
        && Double.compare(revisions.exitMarginMeters(old), revisions.exitMarginMeters(revision))
            == 0;
  }

  /// Whether a position is from before the revision that has opened or closed a pair already.
  public boolean passesBy(Device device, int zone, ZoneView view, long timeMillis) {
    if (timeMillis >= PairTimes.editMillis(device, zone)) {
      return false;
    }
    int governing = revisions.governing(zone, view);
    return device.pinnedOr(zone, governing) > governing;
  }

  /// The same for the last position of the device being planned for, unless the alert was at a
  /// later one.
  private boolean wasPassedBy(Device device, int zone) {
    return passesBy(device, zone, before, device.believedTimeMillis())
        && EarlyEdits.settledAt(device, zone) == null;
  }

  /// Whether a pair with no episode was inside before the edit too, so that the edit explains
  /// nothing. See `Borderline`.
  private boolean isWithheld(Device device, int old, int latE7, int lonE7) {
    return holds(device, old, latE7, lonE7);
  }

  /// Whether the pair may have a late visit after the device's last position, where an edit can
  /// then open no episode.
  private static boolean isOvertaken(Device device, int zone) {
    return device.has(Device.OVERTAKEN) && device.outages().lateRevisions.get(zone) != null;
  }

  /// The revision that a pair of the device being planned for was last judged by.
  int lastJudgedBy(Device device, int zone) {
    return device.pinnedOr(zone, revisions.governing(zone, before));
  }

  /// The revisions that a zone goes through after `old`, on its way to the one that governs `view`.
  private int[] stepsAfter(int old, int governing, int zone, ZoneView view) {
    if (governing <= old) {
      return new int[0];
    }
    if (revisions.previous(governing) == old) {
      return new int[] {governing};
    }
    probe.editsOf(zone, before, view);
    IntList pairs = probe.steps();
    int[] steps = new int[pairs.size() / 2];
    int first = steps.length;
    long cancelledAfterMillis = Long.MAX_VALUE;
    for (int i = pairs.size() - 1; i > 0 && pairs.get(i) > old; i -= 2) {
      int step = pairs.get(i);
      // An undated revision overrides those that were still pending when it was saved.
      if (revisions.effectiveMillis(step) <= cancelledAfterMillis) {
        steps[--first] = step;
      }
      if (!revisions.dated(step)) {
        cancelledAfterMillis = revisions.fromMillis(step);
      }
    }
    return Arrays.copyOfRange(steps, first, steps.length);
  }

  /// The earliest of the steps before `end` from which on the test always holds, if any.
  private static int firstOfRun(int[] steps, int end, IntPredicate test) {
    int first = end;
    while (first > 0 && test.test(steps[first - 1])) {
      first--;
    }
    return first < end ? steps[first] : NONE;
  }

  public boolean holds(Device device, int revision, int latE7, int lonE7) {
    return world.jobs.appliesTo(device, revision) && probe.contains(revision, lonE7, latE7);
  }

  public boolean keeps(Device device, int revision, int latE7, int lonE7, float noiseMeters) {
    return device.operator().strict
        ? holds(device, revision, latE7, lonE7)
        : world.jobs.appliesTo(device, revision)
            && margins.keeps(revision, latE7, lonE7, noiseMeters);
  }

  /// Logs the alerts that edits explain, which fall between the last position and `next`.
  public void reportEdits(Device device, Plan plan, Fix next, long decidedSeq, int flags) {
    report(device, plan, null, next.timeMillis, next.unobservedDs, decidedSeq, flags);
  }

  /// Logs the rest, at the position that [Transitions] is at, and brings every pair up to date.
  public void reportMovement(Device device, Plan plan, Fix fix, ZoneView view) {
    Episodes episodes = device.episodesToChange();
    for (Change change : plan.changes) {
      if (change.stays || change.enter != NONE) {
        update(device, episodes, change);
      } else if (change.inside) {
        transitions.enter(device, episodes, change.revision, 0);
      } else if (change.wasOpen && change.exit == NONE) {
        exit(device, episodes, change.zone, change.revision);
      }
    }
    device.episodesChanged();
    if (device.has(Device.PINS) && !EarlyEdits.isSettled(device, fix)) {
      device.pins().entrySet().removeIf(p -> revisions.governing(p.getKey(), view) >= p.getValue());
      if (PairTimes.catchUp(device, fix.timeMillis)) {
        world.late.addAfterSilence(device, fix);
      } else if (device.pins().isEmpty()) {
        device.drop(Device.PINS);
      }
    }
  }

  /// Reclassifies a silent device where it stands, dating no alert after `latestMillis`.
  public void sweep(Device device, ZoneView view, long latestMillis) {
    sweep(device, planInPlace(device, view), latestMillis, this::sweepActsOn);
  }

  /// The same for the view at a horizon. Every open pair is taken that far, also if it raises no
  /// alert, and also if the device has lost its place.
  public void sweepTo(Device device, ZoneView horizon, long latestMillis) {
    if (device.has(Device.PLACED)) {
      Plan plan = planInPlace(device, horizon).only(Change::revised);
      sweep(device, plan, latestMillis, change -> change.byEdit() || change.stays);
    }
    Episodes open = device.episodes();
    List<Change> left = new ArrayList<>(0);
    for (int zone : open == null ? new int[0] : open.zones()) {
      int old = requireNonNull(open).revision(open.find(zone));
      int revision = revisions.governing(zone, horizon);
      if (revision > old) {
        boolean stays = world.jobs.appliesTo(device, revision);
        boolean inside = holds(device, revision, device.placeLatE7(), device.placeLonE7());
        left.add(
            new Change(
                zone, old, revision, stays ? NONE : revision, NONE, true, stays, inside, true));
      }
    }
    sweep(device, new Plan(left, Clearance.NONE, Clearance.NONE), latestMillis, _ -> true);
  }

  private void sweep(Device device, Plan plan, long latestMillis, Predicate<Change> pinned) {
    if (plan.changes.isEmpty()) {
      return;
    }
    reportAhead(
        device,
        plan,
        null,
        clockAtEdits(device, plan, latestMillis),
        device.believedUnobservedDs(),
        device.believedSeq(),
        Alert.PRESUMED);
    pin(device, plan, pinned);
  }

  /// For a clock that is still short of some edits' times, what it showed when the last was made.
  /// That does not hang on how long they took to reach the shard, as `nowMillis` does.
  long clockAtEdits(Device device, Plan plan, long nowMillis) {
    long editMillis =
        plan.changes.stream()
            .flatMapToInt(change -> IntStream.of(change.exit, change.enter))
            .filter(revision -> revision != NONE)
            .mapToLong(revisions::fromMillis)
            .reduce(nowMillis, Math::max);
    if (editMillis == nowMillis || device.has(Device.KEEPS_TIME) || device.pace() == Pace.UNKNOWN) {
      return nowMillis;
    }
    return editMillis - Pace.lagMillis(device.pace(), world.wallMillis - nowMillis);
  }

  /// Takes some pairs ahead of the device's view, once their alerts are logged.
  public void pin(Device device, Plan plan, Predicate<Change> which) {
    Episodes episodes = device.episodesToChange();
    for (Change change : plan.changes) {
      if (which.test(change)) {
        if (change.stays || change.enter != NONE) {
          update(device, episodes, change);
        }
        device.pins().put(change.zone, change.revision);
      }
    }
    device.episodesChanged();
  }

  /// Whether a change brings an alert, now or as a linger by our clock.
  public boolean sweepActsOn(Change change) {
    return change.byEdit()
        || (change.stays
            && change.revised
            && revisions.lingerWhenSilent(change.revision)
            && !keepsSilentLinger(change.old, change.revision));
  }

  private boolean keepsSilentLinger(int old, int revision) {
    return old != NONE
        && revisions.lingerWhenSilent(old)
        && revisions.lingerMillis(old) == revisions.lingerMillis(revision);
  }

  /// Logs the alerts that edits explain, for pairs that are to be pinned. They are at `suspect`, if
  /// it is given, and otherwise at the pair's last position.
  public void reportAhead(
      Device device,
      Plan plan,
      @Nullable Fix suspect,
      long latestMillis,
      int latestUnobservedDs,
      long decidedSeq,
      int flags) {
    for (Step step :
        report(device, plan, suspect, latestMillis, latestUnobservedDs, decidedSeq, flags)) {
      PairTimes.noteEdit(device, revisions.zone(step.revision), step.timeMillis);
    }
  }

  private List<Step> report(
      Device device,
      Plan plan,
      @Nullable Fix suspect,
      long latestMillis,
      int latestUnobservedDs,
      long decidedSeq,
      int flags) {
    List<Step> steps = new ArrayList<>(2);
    for (Change change : plan.changes) {
      Fix at = suspect != null ? suspect : EarlyEdits.settledAt(device, change.zone);
      long earliest = at == null ? device.believedTimeMillis() : at.timeMillis;
      long latest = Math.max(earliest, latestMillis);
      long notBefore = Math.max(earliest, PairTimes.editMillis(device, change.zone));
      if (change.exit != NONE) {
        Episodes episodes = device.episodesToChange();
        notBefore = Math.max(notBefore, episodes.enteredAtMillis(episodes.find(change.zone)));
        notBefore = Math.max(notBefore, Math.min(revisions.fromMillis(change.exit), latest));
        steps.add(new Step(Alert.Type.EXIT, notBefore, change.exit, at));
      }
      if (change.enter != NONE) {
        long millis = Math.max(notBefore, Math.min(revisions.fromMillis(change.enter), latest));
        steps.add(new Step(Alert.Type.ENTER, millis, change.enter, at));
      }
    }
    steps.sort(Step.ORDER);
    LongSet versions = steps.size() < 8 ? new LongArraySet(steps.size()) : new LongRBTreeSet();
    int lastSinceDs = 0;
    for (Step step : steps) {
      Fix from = step.suspect;
      long fromMillis = from == null ? device.believedTimeMillis() : from.timeMillis;
      int gapDs =
          from == null
              ? latestUnobservedDs - device.believedUnobservedDs()
              : Math.max(0, latestUnobservedDs - from.unobservedDs);
      int sinceDs =
          Unobserved.partOf(
              device,
              gapDs,
              step.timeMillis - fromMillis,
              latestMillis - step.timeMillis,
              step.type == Alert.Type.ENTER);
      if (sinceDs != lastSinceDs) {
        transitions.end();
      }
      lastSinceDs = sinceDs;
      if (from == null) {
        transitions.atLastPlace(
            device, step.timeMillis, sinceDs, decidedSeq, flags | Alert.ZONE_EDIT);
      } else {
        Fix moment = from.copy();
        moment.timeMillis = step.timeMillis;
        moment.unobservedDs += sinceDs;
        transitions.at(moment, device.marginMeters(), decidedSeq, flags | Alert.ZONE_EDIT);
      }
      if (gapDs > 0 && Unobserved.isWhole(gapDs, latestMillis - fromMillis)) {
        transitions.inGap(device, latestUnobservedDs, Math.max(0, latestMillis - step.timeMillis));
      }
      Episodes episodes = device.episodesToChange();
      if (step.type == Alert.Type.EXIT) {
        exit(device, episodes, revisions.zone(step.revision), step.revision);
      } else {
        transitions.enter(device, episodes, step.revision, 0);
      }
      if (device.pinnedOr(revisions.zone(step.revision), NONE) != step.revision) {
        versions.add(revisions.version(step.revision));
      }
    }
    transitions.end();
    if (!world.aside) {
      versions.forEach(device.operator()::countReclassified);
    }
    return steps;
  }

  private void exit(Device device, Episodes episodes, int zone, int revision) {
    int pair = episodes.find(zone);
    episodes.removeInMargin(episodes.revision(pair));
    transitions.exit(device, episodes, pair, revision, 0);
  }

  private void update(Device device, Episodes episodes, Change change) {
    int pair = episodes.find(change.zone);
    episodes.removeInMargin(episodes.revision(pair));
    episodes.setRevision(pair, change.revision);
    if (!change.inside) {
      episodes.addInMargin(change.revision);
    }
    transitions.expectLinger(device, episodes, pair);
  }
}
