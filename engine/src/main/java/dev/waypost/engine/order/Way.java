package dev.waypost.engine.order;

import dev.waypost.engine.order.Steps.Step;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// A beam search for the likeliest way through some legs, by the cost of its [Steps]. It passes the
/// judged ones in their order, and may leave out any other as a copy or as wild.
final class Way {
  /// A set of legs and one more leg fit in a word.
  static final int MOST_LEGS = 40;

  /// So many ways are followed at once.
  private static final int WIDTH = 24;

  /// None is followed that costs so much more than the best.
  private static final double MARGIN = 20;

  private static final double COPY = 3;
  private static final double LIVE_COPY = 8;
  private static final double WILD = 45;

  private static final Start ORIGIN = new Start(1, 0, 1, 0, null);

  /// A leg of the way, and whether it is a short step from the one before.
  record Stop(Leg leg, boolean isNear) {}

  /// The beginning of a way. Its cost counts each leg that it has not passed at the least possible.
  private record Start(long passed, int last, int judged, double cost, @Nullable Start before) {}

  private final List<Leg> legs;
  private final int judged;
  private final Steps steps;
  private final Int2ObjectOpenHashMap<Step> known = new Int2ObjectOpenHashMap<>();

  /// The least that it costs to reach each leg, or to leave it out.
  private final double[] least;

  private int tried;

  /// The judged legs come first, and there is one at least.
  Way(List<Leg> legs, Steps steps) {
    this.legs = legs;
    this.steps = steps;
    judged = (int) legs.stream().filter(Leg::isJudged).count();
    least = new double[legs.size()];
  }

  long work() {
    return Effort.ofSearching(known.size(), tried);
  }

  List<Stop> find() {
    for (int to = 1; to < legs.size(); to++) {
      least[to] = ofLeavingOut(legs.get(to));
      for (int from = 0; from < legs.size(); from++) {
        least[to] = from == to ? least[to] : Math.min(least[to], step(from, from, to).cost());
      }
    }
    List<Start> starts = List.of(ORIGIN);
    Start best = starts.getFirst();
    double bestCost = Double.MAX_VALUE;
    for (; !starts.isEmpty(); starts = extend(starts, bestCost + MARGIN / 2)) {
      for (Start start : starts) {
        double cost = start.judged == judged ? ofEnding(start) : Double.MAX_VALUE;
        if (cost < bestCost) {
          best = start;
          bestCost = cost;
        }
      }
    }
    for (int leg = judged; leg < legs.size(); leg++) {
      best = isStray(best, leg) ? withBestPlace(best, leg) : best;
    }
    List<Stop> way = new ArrayList<>();
    for (Start at = best; at != null; at = at.before) {
      way.add(new Stop(legs.get(at.last), at.before != null && step(at.before, at.last).isShort()));
    }
    return way.reversed();
  }

  /// Whether a way leaves out one position, or reaches it by no short step. The beam favours a way
  /// that skips an awkward one, since that is paid for only at the end.
  private boolean isStray(Start way, int leg) {
    if (!legs.get(leg).isOnePosition()) {
      return false;
    }
    for (Start at = way; at.before != null; at = at.before) {
      if (at.last == leg) {
        return !step(at.before, leg).isShort();
      }
    }
    return true;
  }

  /// Moves a leg to where the whole way costs least.
  private Start withBestPlace(Start way, int leg) {
    IntArrayList others = new IntArrayList();
    for (Start at = way; at.before != null; at = at.before) {
      others.add(0, at.last);
    }
    others.rem(leg);
    Start best = way;
    Start head = ORIGIN;
    for (int place = 0; place <= others.size(); place++) {
      head = place == 0 ? head : onTo(head, others.getInt(place - 1));
      if (hasRoom(head)) {
        Start moved = onTo(head, leg);
        for (int i = place; i < others.size(); i++) {
          moved = onTo(moved, others.getInt(i));
        }
        best = ofEnding(moved) < ofEnding(best) ? moved : best;
      }
    }
    return best;
  }

  /// Whether a held leg may come next, ahead of the judged ones that are left.
  private boolean hasRoom(Start start) {
    return start.judged == judged || legs.get(start.judged).first().outage != 0;
  }

  private Start onTo(Start start, int next) {
    tried++;
    double cost = start.cost + step(start, next).cost() - least[next];
    long passed = start.passed | 1L << next;
    return new Start(passed, next, start.judged + (next < judged ? 1 : 0), cost, start);
  }

  private List<Start> extend(List<Start> starts, double bound) {
    List<Start> longer = new ArrayList<>();
    double most = bound;
    for (Start start : starts) {
      boolean hasRoom = hasRoom(start);
      for (int next = start.judged; next < legs.size(); next++) {
        boolean isJudged = next < judged;
        if (isJudged ? next == start.judged : hasRoom && (start.passed >> next & 1) == 0) {
          Start further = onTo(start, next);
          most = Math.min(most, further.cost + MARGIN);
          if (further.cost < most) {
            longer.add(further);
          }
        }
      }
    }
    longer.sort(Comparator.comparingDouble(Start::cost));
    Set<Long> kept = new HashSet<>();
    return longer.stream()
        .filter(start -> kept.add(start.passed | (long) start.last << MOST_LEGS))
        .limit(WIDTH)
        .toList();
  }

  private double ofEnding(Start start) {
    double cost = start.cost;
    for (int i = judged; i < legs.size(); i++) {
      cost += (start.passed >> i & 1) == 0 ? ofLeavingOut(legs.get(i)) - least[i] : 0;
    }
    return cost;
  }

  private static double ofLeavingOut(Leg leg) {
    return leg.isJudged() || !leg.first().seen
        ? WILD
        : (leg.endsLive() || leg.size() == 1) ? LIVE_COPY : COPY;
  }

  private Step step(Start start, int to) {
    Start earlier = legs.get(start.last).isOnePosition() ? start.before : null;
    return step(earlier == null ? start.last : earlier.last, start.last, to);
  }

  /// `earlier` is the same as `from` where it is of no account.
  private Step step(int earlier, int from, int to) {
    int key = (earlier * MOST_LEGS + from) * MOST_LEGS + to;
    Step step = known.get(key);
    if (step == null) {
      step =
          steps.between(earlier == from ? null : legs.get(earlier), legs.get(from), legs.get(to));
      known.put(key, step);
    }
    return step;
  }
}
