package dev.waypost.fleet.truth;

import dev.waypost.fleet.world.Fence;

/// Gathers what a track does while it is near one zone, and says what visit that amounts to.
final class Approach {
  private static final long CLEAR_MILLIS = 30_000;
  private static final long DOCK_MILLIS = 300_000;

  /// A path has turned towards or away from a zone once its distance has changed by this much.
  private static final double TURN_METERS = 5;

  private final Fence fence;
  private final Tolerances tolerances;
  private final long fromMillis;

  private long lastNearMillis;
  private long enteredMillis = TrueVisit.NEVER;
  private long leftMillis = TrueVisit.NEVER;
  private boolean inside;
  private boolean edited;

  private int lobes;
  private boolean closing = true;
  private double extremeMeters = Double.NEGATIVE_INFINITY;

  private final Streak deep = new Streak();
  private final Streak standingInside = new Streak();

  Approach(Fence fence, Tolerances tolerances, long fromMillis) {
    this.fence = fence;
    this.tolerances = tolerances;
    this.fromMillis = fromMillis;
    lastNearMillis = fromMillis;
  }

  /// Any point of the path, in time order.
  void pass(long timeMillis, double depthMeters) {
    if (depthMeters >= -tolerances.awayMeters()) {
      lastNearMillis = timeMillis;
    }
    if (inside != depthMeters >= 0) {
      inside = !inside;
      leftMillis = inside ? TrueVisit.NEVER : timeMillis;
      enteredMillis = enteredMillis == TrueVisit.NEVER ? timeMillis : enteredMillis;
    }
    if (closing && depthMeters < Math.min(0, extremeMeters - TURN_METERS)) {
      lobes += reachedLobe();
      closing = false;
    } else if (!closing && depthMeters > extremeMeters + TURN_METERS) {
      closing = true;
    } else if (closing != depthMeters > extremeMeters) {
      return;
    }
    extremeMeters = depthMeters;
  }

  /// A point at which the device takes a position, with the least depth that any revision gives.
  void report(long timeMillis, double depthMeters, boolean standing) {
    if (timeMillis <= tolerances.horizonMillis()) {
      deep.note(timeMillis, depthMeters >= tolerances.noiseMeters());
      standingInside.note(timeMillis, standing && depthMeters >= 0);
    }
  }

  /// A reporting time that tells nothing of the device's place. An episode may stay open over it,
  /// and what the device does while it moves unseen cannot be owed.
  void passUnseen(long timeMillis, boolean moving) {
    lastNearMillis = timeMillis;
    standingInside.note(timeMillis, false);
    if (moving) {
      deep.note(timeMillis, false);
    }
  }

  /// An edit can end an episode and begin another although the device has not moved.
  void noteEdit() {
    edited = true;
  }

  boolean isOver(long timeMillis) {
    return timeMillis - lastNearMillis > tolerances.settleMillis();
  }

  /// Whether noise could have put any position inside.
  boolean reached() {
    return lobes + reachedLobe() > 0;
  }

  TrueVisit visit(boolean exitDue) {
    int mostEpisodes = lobes + reachedLobe() + (edited ? fence.revisions().size() - 1 : 0);
    return new TrueVisit(
        fence.zone(),
        kind(),
        fromMillis,
        lastNearMillis,
        enteredMillis,
        leftMillis,
        mostEpisodes,
        exitDue,
        linger());
  }

  private int reachedLobe() {
    return closing && extremeMeters >= -tolerances.noiseMeters() ? 1 : 0;
  }

  private TrueVisit.Kind kind() {
    if (deep.longestMillis >= 0 && edited) {
      return TrueVisit.Kind.REDRAWN;
    } else if (deep.longestMillis >= CLEAR_MILLIS) {
      return TrueVisit.Kind.CLEAR;
    } else if (deep.longestMillis >= 0) {
      return TrueVisit.Kind.BRIEF;
    } else if (fence.kind() == Fence.Kind.DOCK && standingInside.longestMillis >= DOCK_MILLIS) {
      return TrueVisit.Kind.DOCK;
    }
    return TrueVisit.Kind.GRAZE;
  }

  private TrueVisit.Linger linger() {
    long lingerMillis = fence.lingerSeconds() * 1000L;
    if (lingerMillis == 0 || lastNearMillis - fromMillis < lingerMillis) {
      return TrueVisit.Linger.FORBIDDEN;
    }
    return deep.longestMillis >= lingerMillis + tolerances.settleMillis()
        ? TrueVisit.Linger.DUE
        : TrueVisit.Linger.ALLOWED;
  }

  /// The longest unbroken run of positions at which something held, or -1 if it never did.
  private static final class Streak {
    private long sinceMillis = TrueVisit.NEVER;
    long longestMillis = -1;

    void note(long timeMillis, boolean holds) {
      if (!holds) {
        sinceMillis = TrueVisit.NEVER;
        return;
      }
      sinceMillis = sinceMillis == TrueVisit.NEVER ? timeMillis : sinceMillis;
      longestMillis = Math.max(longestMillis, timeMillis - sinceMillis);
    }
  }
}
