package dev.waypost.engine.judge;

import static java.util.Objects.requireNonNull;

import dev.waypost.engine.episode.Margins;
import dev.waypost.engine.episode.Transitions;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Mark;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Episodes;
import dev.waypost.engine.state.LatePositions;
import dev.waypost.engine.state.Tentatives;
import dev.waypost.engine.state.Tentatives.Kind;
import dev.waypost.engine.state.World;
import dev.waypost.engine.tick.Limits;
import dev.waypost.engine.track.Estimate;
import dev.waypost.engine.track.TrackFilter;
import dev.waypost.geo.shape.Ground;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.geo.zone.ZoneView;
import dev.waypost.model.CloseCall;

/// Decides the transitions of a device that is within its error of an edge.
///
/// Such a transition is one of the device's [Tentatives] until a later place bears it out, and is
/// then dated to where it began. Meanwhile the pair stays as it was, so a device may be inside a
/// zone that it has no episode in. A stop among adjacent zones is left to [Bays].
public final class Borderline {
  /// A device that stays inside for this long has entered, however near the edge.
  private static final long STAY_MILLIS = 45 * Limits.SECOND;

  /// Or this long, if it has stopped there.
  private static final long STOP_MILLIS = 25 * Limits.SECOND;

  /// A device that has driven out has left once its average place is this many errors outside.
  private static final float LEFT_ERRORS = 2.75f;

  /// A device that has gone quiet will give no better average.
  private static final float PRESUMED_LEFT_ERRORS = 2;

  private static final float LEAST_LEFT_METERS = 6;

  /// It is parked on the edge if both its average and its position are no further out than this,
  /// and the average is so many errors short of being well outside.
  private static final float ON_EDGE_METERS = 2;

  private static final float ON_EDGE_ERRORS = 2.5f;
  private static final float WELL_OUTSIDE_METERS = 7;

  /// Or if, after this long, its average is still no further out than this.
  private static final long LONG_LEAVING_MILLIS = 20 * Limits.MINUTE;

  private static final float LONG_ON_EDGE_METERS = 4;

  /// Noise takes a device that has left back inside, by up to half its margin or this much.
  private static final float DEEPEST_STRAY_METERS = 10;

  /// A shorter stop within the margin is a pause.
  private static final int PARKED_MILLIS = 60_000;

  /// With a larger error, the margin is no wider than the average needs.
  private static final float GOOD_SIGMA_METERS = 16;

  /// The steps of a device that reports this often cannot tell a little white noise from much
  /// drift. Only its next standstill can, so it may seem twice as bad.
  private static final long BRISK_MILLIS = 2 * Limits.SECOND;

  /// A receiver that seems worse than this is often worse still, so its average proves nothing.
  private static final float SURE_SIGMA_METERS = 9;

  /// A position that enters or leaves more zones, or finds more tentative, has none added.
  private static final int MOST_AT_ONCE = 32;

  private static final int CROWD_EPISODES = 32;
  private static final float CROWD_SIGMA_METERS = 6;
  private static final float YARD_METERS = 300;

  private final Revisions revisions;
  private final Tentatives tentatives;
  private final Transitions transitions;
  private final Depths depths;
  private final Margins margins;
  private final Bays bays;
  private final LatePositions late;
  private final Fix since = new Fix();
  private final Estimate last = new Estimate();
  private final Estimate placed = new Estimate();
  private final ZoneView lastView = new ZoneView();

  Borderline(World world, Transitions transitions, Bays bays) {
    this.revisions = world.revisions;
    this.tentatives = world.rows.tentatives;
    this.transitions = transitions;
    this.depths = new Depths(revisions);
    this.margins = new Margins(revisions, world.probe);
    this.bays = bays;
    this.late = world.late;
  }

  /// Whether a position that enters or leaves so many zones may make them tentative.
  boolean hasRoom(Device device, int zones) {
    return zones <= MOST_AT_ONCE
        && (!device.has(Device.TENTATIVE) || tentatives.count(device.index()) <= MOST_AT_ONCE);
  }

  /// How long a zone may be for the device to be held to its fence. One that is in many zones
  /// crosses some edge at every step, and measuring to them all would triple its cost.
  static double longestFenceMeters(Device device, Estimate place) {
    if (!isCrowded(device)) {
      return Double.POSITIVE_INFINITY;
    }
    return place.leastSigmaMeters <= CROWD_SIGMA_METERS ? YARD_METERS : Bays.LONGEST_METERS;
  }

  boolean isFenced(int revision, double longestMeters) {
    return Double.isInfinite(longestMeters) || depths.recentLengthMeters(revision) <= longestMeters;
  }

  static boolean isCrowded(Device device) {
    return device.episodeCount() > CROWD_EPISODES;
  }

  /// Whether the enter must wait, for a zone that holds the device's new place and has no episode.
  boolean holdsEnter(Device device, int revision, Fix fix, Estimate place, ZoneView view) {
    float sureMeters = Depths.sureMeters(place);
    if (!(place.tracked || place.stoodMillis > 0)
        || revisions.crossings(revision)
        || depths.isDeeperThan(revision, place, sureMeters)) {
      return false;
    }
    double widthMeters = depths.widthMeters(revision);
    if (Bays.isNarrow(widthMeters, place) && bays.claims(device, revision, fix, place, view)) {
      return true;
    }
    if (!place.established || isDeepForItsWidth(revision, place, widthMeters)) {
      return false;
    }
    if (find(device, Kind.ENTER, revision) == Tentatives.NONE) {
      last.setExact(device.placeLatE7(), device.placeLonE7());
      last.sigmaMeters = place.sigmaMeters;
      tentatives.setPlace(tentatives.add(device, Kind.ENTER, revision, fix), last);
    }
    return true;
  }

  /// Whether an enter that is tentative under one revision goes on under the next, which holds the
  /// device's last place.
  boolean carryOver(Device device, int old, int revision) {
    int node = find(device, Kind.ENTER, old);
    if (node == Tentatives.NONE) {
      return false;
    }
    tentatives.since(node, since);
    boolean goesOn =
        revisions.haveSameShape(old, revision) || depths.holds(revision, since.latE7, since.lonE7);
    if (goesOn) {
      tentatives.setRevision(node, revision);
    }
    return goesOn;
  }

  /// No place is surely inside a narrow zone. Its middle half will do, or any stop in it.
  private boolean isDeepForItsWidth(int revision, Estimate place, double widthMeters) {
    return widthMeters / 4 < Depths.sureMeters(place)
        && (place.stoodMillis > 0 || depths.isDeeperThan(revision, place, widthMeters / 4));
  }

  /// Whether a device that is just outside at this place may have driven there, and not drifted.
  static boolean mayLeave(Device device, Estimate place) {
    boolean brisk =
        TrackFilter.usualIntervalMillis(device.row(), device.filterAt()) <= BRISK_MILLIS;
    return place.leastSigmaMeters <= (brisk ? 2 : 1) * GOOD_SIGMA_METERS
        && (place.arriving || place.settling);
  }

  /// Notes that a position has taken the device out of a zone's shape and into its margin. Drift
  /// alone takes an average that is settling out of a narrow zone.
  void noteLeft(Device device, int revision, Fix fix, Estimate place) {
    if (Double.isNaN(revisions.exitMarginMeters(revision))
        && !transitions.isLeaving(device, revisions.zone(revision))
        && (place.arriving || !Bays.isNarrow(depths.widthMeters(revision), place))) {
      int node = tentatives.add(device, Kind.EXIT, revision, fix);
      tentatives.setLastInsideMillis(node, device.believedTimeMillis());
      keepForSilence(node, place);
      if (revisions.lingerMillis(revision) >= 0) {
        noteCloseCall(device, node, true);
      }
    }
  }

  /// For an exit that is tentative: how nearly [#leavesWithLingerHeld] may come to hold or fail. A
  /// linger that has fired counts only as the exit `begins`.
  private void noteCloseCall(Device device, int node, boolean begins) {
    Episodes open = device.episodes();
    int pair = open == null ? Episodes.NONE : open.find(zone(node));
    if (open == null || pair == Episodes.NONE || (open.lingered(pair) && !begins)) {
      return;
    }
    long lingerMillis = revisions.lingerMillis(open.revision(pair));
    if (lingerMillis >= 0) {
      long leftMillis = open.enteredAtMillis(pair) + lingerMillis - device.believedTimeMillis();
      late.addCloseCall(device, Math.max(1, open.lingered(pair) ? -leftMillis : leftMillis));
    }
  }

  /// No more will be learned of a receiver that goes quiet, so it gets no allowance then.
  private void keepForSilence(int node, Estimate place) {
    last.setExact(place.latE7, place.lonE7);
    last.sigmaMeters = place.leastSigmaMeters;
    last.stoodMillis = place.stoodMillis;
    tentatives.setPlace(node, last);
  }

  /// Whether an enter may yet be logged that is dated no later than a mark.
  public static boolean mayEnterBy(Device device, Mark mark) {
    Tentatives all = device.rows.tentatives;
    for (int node = all.first(device.index()); node != Tentatives.NONE; node = all.next(node)) {
      if (all.kind(node) != Kind.EXIT && all.since(node, new Fix()).compareTo(mark) <= 0) {
        return true;
      }
    }
    return false;
  }

  /// The same for an enter or an exit.
  public static boolean mayAlertBy(Device device, Mark mark) {
    Tentatives all = device.rows.tentatives;
    int node = all.first(device.index());
    while (node != Tentatives.NONE && all.since(node, new Fix()).compareTo(mark) > 0) {
      node = all.next(node);
    }
    return node != Tentatives.NONE;
  }

  /// Logs what the device's next place bears out, before it goes there, and forgets what that place
  /// disproves. Returns whether a zone was left.
  boolean review(Device device, Fix fix, Estimate place, long decidedSeq, int flags) {
    int episodes = device.episodeCount();
    int node = first(device);
    while (node != Tentatives.NONE) {
      // An exit is pruned after each position, and only a standing device can be found to have
      // left.
      boolean passing = place.stoodMillis == 0 && tentatives.kind(node) == Kind.EXIT;
      boolean over =
          (!passing && lapses(device, node))
              || switch (tentatives.kind(node)) {
                case ENTER -> reviewEnter(device, node, fix, place, decidedSeq, flags);
                case EXIT -> reviewExit(device, node, fix, place, decidedSeq, flags);
                case BAY -> bays.follow(device, node, fix, place, decidedSeq, flags);
              };
      node = over ? tentatives.remove(device, node) : tentatives.next(node);
    }
    return device.episodeCount() < episodes;
  }

  private boolean reviewEnter(
      Device device, int node, Fix fix, Estimate place, long decidedSeq, int flags) {
    int revision = tentatives.revision(node);
    if (!depths.holds(revision, place.latE7, place.lonE7)) {
      // It passed through, and not along the edge, if its way in or out goes deep.
      tentatives.since(node, since);
      if (depths.isCrossed(revision, device.placeLatE7(), device.placeLonE7(), place)
          || depths.isCrossed(revision, since.latE7, since.lonE7, tentatives.place(node, last))) {
        enter(device, node, decidedSeq, flags);
      }
      return true;
    }
    if (fix.timeMillis - tentatives.since(node, since).timeMillis
            < (place.stoodMillis > 0 ? STOP_MILLIS : STAY_MILLIS)
        && !depths.isDeeperThan(revision, place, Depths.sureMeters(place))
        && !isDeepForItsWidth(revision, place, depths.widthMeters(revision))) {
      return false;
    }
    enter(device, node, decidedSeq, flags);
    return true;
  }

  private boolean reviewExit(
      Device device, int node, Fix fix, Estimate place, long decidedSeq, int flags) {
    keepForSilence(node, place);
    if (device.nextLingerMillis() <= device.believedTimeMillis() + CloseCall.REACH_MILLIS) {
      noteCloseCall(device, node, false);
    }
    if (leavesWithLingerHeld(device, node, place)) {
      if (revisions.lingerWhenSilent(tentatives.revision(node))) {
        late.addAfterSilence(device, fix); // In time, our clock may have fired that linger.
      }
      exit(device, node, decidedSeq, flags);
      return true;
    }
    if (place.stoodMillis > 0 && (place.tracked || staysPut(device, place))) {
      double leftMeters = leftMeters(place);
      double meters = metersOutside(device, node, place, leftMeters);
      if (meters >= leftMeters) {
        exit(device, node, decidedSeq, flags);
        return true;
      }
      return place.stoodMillis >= PARKED_MILLIS && isOnEdge(device, node, fix, place, meters);
    }
    return false;
  }

  /// How far outside a device that has driven out must be at a place, to have left.
  static double leftMeters(Estimate place) {
    return place.stoodMillis >= PARKED_MILLIS && place.leastSigmaMeters <= SURE_SIGMA_METERS
        ? Math.max(LEAST_LEFT_METERS, LEFT_ERRORS * place.errorMeters())
        : Math.max(Limits.EXIT_MARGIN_METERS, place.noiseMeters);
  }

  /// The same if it has gone quiet there.
  static double presumedLeftMeters(Estimate place) {
    return place.stoodMillis > 0
        ? Math.max(LEAST_LEFT_METERS, PRESUMED_LEFT_ERRORS * place.errorMeters())
        : Math.max(Limits.EXIT_MARGIN_METERS, Estimate.MARGIN_SIGMAS * place.sigmaMeters);
  }

  /// Whether a parked device whose average is so far outside has not left after all.
  private boolean isOnEdge(Device device, int node, Fix fix, Estimate place, double meters) {
    if (fix.timeMillis - tentatives.since(node, since).timeMillis >= LONG_LEAVING_MILLIS) {
      return meters < LONG_ON_EDGE_METERS;
    }
    last.setExact(fix.latE7, fix.lonE7);
    return meters
            <= Math.min(ON_EDGE_METERS, WELL_OUTSIDE_METERS - ON_EDGE_ERRORS * place.errorMeters())
        && metersOutside(device, node, last, LEAST_LEFT_METERS) <= ON_EDGE_METERS;
  }

  /// Whether a place is beyond the margin, and a linger fell due since the device drove out. Dated
  /// there, the exit would end a stay that had outlasted its linger without one.
  private boolean leavesWithLingerHeld(Device device, int node, Estimate place) {
    if (device.nextLingerMillis() > device.believedTimeMillis() || !stands(device, node)) {
      return false;
    }
    Episodes open = requireNonNull(device.episodes());
    int pair = open.find(zone(node));
    int revision = open.revision(pair);
    return transitions.lingerDueMillis(open, pair) <= device.believedTimeMillis()
        && Double.isNaN(revisions.exitMarginMeters(revision))
        && !margins.keeps(revision, place.latE7, place.lonE7, place.noiseMeters);
  }

  /// A made-up trip crawls from place to place, and stops only where it says so twice.
  private static boolean staysPut(Device device, Estimate place) {
    return Ground.meters(device.placeLonE7(), device.placeLatE7(), place.lonE7, place.latE7)
        <= LEAST_LEFT_METERS;
  }

  /// Settles all that is tentative of a device that has gone quiet, where it stands.
  void presume(Device device, long decidedSeq, int flags) {
    for (int node = first(device);
        node != Tentatives.NONE;
        node = tentatives.remove(device, node)) {
      if (!lapses(device, node)) {
        switch (tentatives.kind(node)) {
          case ENTER -> enter(device, node, decidedSeq, flags);
          case BAY -> bays.enter(device, node, decidedSeq, flags);
          case EXIT -> {
            double leftMeters = presumedLeftMeters(tentatives.place(node, last));
            if (metersOutside(device, node, last, leftMeters) >= leftMeters) {
              exit(device, node, decidedSeq, flags);
            }
          }
        }
      }
    }
    transitions.end();
  }

  /// Forgets what the position just judged has overtaken.
  void prune(Device device, Estimate place) {
    int node = first(device);
    while (node != Tentatives.NONE) {
      boolean over =
          tentatives.kind(node) == Kind.EXIT
              && (device.has(Device.PINS) || !isStillInMargin(device, node))
              && !stands(device, node, place);
      node = over ? tentatives.remove(device, node) : tentatives.next(node);
    }
  }

  private boolean isStillInMargin(Device device, int node) {
    Episodes open = device.episodes();
    return open != null && isInMargin(open, tentatives.revision(node));
  }

  private boolean lapses(Device device, int node) {
    boolean lapses = !stands(device, node);
    if (lapses && tentatives.kind(node) == Kind.ENTER) {
      device.set(Device.WITHHELD, true);
    }
    return lapses;
  }

  /// Whether the pair is still as it was when it became tentative, at the device's last place.
  private boolean stands(Device device, int node) {
    placed.setExact(device.placeLatE7(), device.placeLonE7());
    placed.noiseMeters = device.marginMeters();
    return stands(device, node, placed);
  }

  private boolean stands(Device device, int node, Estimate place) {
    if (device.operator().strict) {
      return false;
    }
    if (tentatives.kind(node) == Kind.BAY) {
      return true;
    }
    int zone = zone(node);

    Episodes open = device.episodes();
    int pair = open == null ? Episodes.NONE : open.find(zone);
    if (open == null || pair == Episodes.NONE) {
      int revision = device.pinnedOr(zone, revisions.governing(zone, device.view(lastView)));
      return tentatives.kind(node) == Kind.ENTER && revision == tentatives.revision(node);
    }
    tentatives.since(node, since);
    return tentatives.kind(node) == Kind.EXIT
        && (isInMargin(open, open.revision(pair)) || isBarelyInside(open.revision(pair), place))
        && Mark.compare(open.openingEpoch(pair), open.openingSeq(pair), since.epoch, since.seq) < 0;
  }

  /// A narrow zone has no deeper inside, so no place in it is barely so.
  private boolean isBarelyInside(int revision, Estimate place) {
    float meters = Math.min(place.noiseMeters / 2, DEEPEST_STRAY_METERS);
    return !depths.isDeeperThan(revision, place, meters)
        && depths.widthMeters(revision) / 4 >= meters;
  }

  public static boolean isInMargin(Episodes open, int revision) {
    for (int i = 0; i < open.inMarginCount(); i++) {
      if (open.inMargin(i) == revision) {
        return true;
      }
    }
    return false;
  }

  private void enter(Device device, int node, long decidedSeq, int flags) {
    transitions.atEarlier(tentatives.since(node, since), device.marginMeters(), decidedSeq, flags);
    transitions.enter(device, device.episodesToChange(), tentatives.revision(node), 0);
    transitions.lingerAtLastPlace(device, zone(node), decidedSeq, flags);
    device.episodesChanged();
  }

  private void exit(Device device, int node, long decidedSeq, int flags) {
    Episodes episodes = device.episodesToChange();
    int pair = episodes.find(zone(node));
    int revision = episodes.revision(pair);
    transitions.atEarlier(tentatives.since(node, since), device.marginMeters(), decidedSeq, flags);
    episodes.removeInMargin(revision);
    transitions.exit(device, episodes, pair, revision, 0, tentatives.lastInsideMillis(node));
    device.episodesChanged();
    bays.beginAfter(device, since);
  }

  /// From the pair's present revision, and negative inside. An edit may have given it a margin.
  private double metersOutside(Device device, int node, Estimate place, double limitMeters) {
    Episodes open = requireNonNull(device.episodes());
    int revision = open.revision(open.find(zone(node)));
    return Double.isNaN(revisions.exitMarginMeters(revision))
        ? -depths.metersInside(revision, place, limitMeters)
        : 0;
  }

  private int find(Device device, Kind kind, int revision) {
    int node = first(device);
    while (node != Tentatives.NONE
        && (tentatives.kind(node) != kind || tentatives.revision(node) != revision)) {
      node = tentatives.next(node);
    }
    return node;
  }

  private int first(Device device) {
    return device.has(Device.TENTATIVE) ? tentatives.first(device.index()) : Tentatives.NONE;
  }

  private int zone(int node) {
    return revisions.zone(tentatives.revision(node));
  }
}
