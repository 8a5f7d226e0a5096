package dev.waypost.engine;

import dev.waypost.engine.ReferenceModel.Heard;
import dev.waypost.engine.ReferencePairs.Moment;
import dev.waypost.engine.ReferencePairs.Pair;
import dev.waypost.engine.judge.Depths;
import dev.waypost.engine.track.Estimate;
import dev.waypost.geo.shape.Bounds;
import dev.waypost.geo.shape.Ground;
import dev.waypost.model.Position;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;

/// The part of the [ReferenceModel] that is about edges: enters and exits that wait, bays and
/// docks. It shares only [Depths], which measures, with the engine.
final class ReferenceBorderline {
  private sealed interface Tentative {
    Heard since();
  }

  private record Entering(Pair pair, int number, Heard since, Estimate from) implements Tentative {}

  private record Leaving(Pair pair, Heard since, long lastInsideMillis, Estimate place)
      implements Tentative {}

  /// `numbers` are the revisions that were in force when it began.
  private record Stop(int bay, Heard since, Estimate place, Map<Pair, Integer> numbers)
      implements Tentative {}

  private final ReferencePairs device;
  private final List<Pair> pairs;
  private final Depths depths;
  private final List<Tentative> tentatives = new ArrayList<>();

  ReferenceBorderline(ReferencePairs device, List<Pair> pairs, Depths depths) {
    this.device = device;
    this.pairs = pairs;
    this.depths = depths;
  }

  boolean isEmpty() {
    return tentatives.isEmpty();
  }

  /// The first position that an enter may yet be dated to.
  long firstEntering() {
    return tentatives.stream()
        .mapToLong(
            each ->
                switch (each) {
                  case Entering entering -> entering.since.arrival().index();
                  case Stop stop -> stop.since.arrival().index();
                  case Leaving _ -> Long.MAX_VALUE;
                })
        .min()
        .orElse(Long.MAX_VALUE);
  }

  long earliestMillis() {
    return tentatives.stream()
        .mapToLong(each -> each.since().timeMillis())
        .min()
        .orElse(Long.MAX_VALUE);
  }

  boolean mayDateBack(Pair pair) {
    return hasStop() && pair.isSmall(stop().numbers.get(pair));
  }

  boolean hasStop() {
    return stop() != null;
  }

  private Stop stop() {
    return (Stop) tentatives.stream().filter(Stop.class::isInstance).findAny().orElse(null);
  }

  private void replace(Tentative old, Tentative next) {
    tentatives.set(tentatives.indexOf(old), next);
  }

  /// Takes over another's tentatives. `own` gives the pair that stands for one of theirs.
  void become(ReferenceBorderline other, UnaryOperator<Pair> own) {
    tentatives.clear();
    for (Tentative each : other.tentatives) {
      tentatives.add(
          switch (each) {
            case Entering it -> new Entering(own.apply(it.pair), it.number, it.since, it.from);
            case Leaving it ->
                new Leaving(own.apply(it.pair), it.since, it.lastInsideMillis, it.place);
            case Stop it -> {
              Map<Pair, Integer> numbers = new HashMap<>();
              it.numbers.forEach((pair, number) -> numbers.put(own.apply(pair), number));
              yield new Stop(it.bay, it.since, it.place, numbers);
            }
          });
    }
  }

  Runnable undo() {
    List<Tentative> old = List.copyOf(tentatives);
    return () -> {
      tentatives.clear();
      tentatives.addAll(old);
    };
  }

  private static float sure(Estimate place) {
    return Math.clamp(1.4f * place.sigmaMeters, 3, 10);
  }

  private static float spread(Estimate place) {
    return Math.max(8, 2.5f * place.sigmaMeters);
  }

  private double depth(Pair pair, Estimate place) {
    return depths.metersInside(pair.handle(), place, 1_000);
  }

  private boolean isWellInside(Pair pair, Estimate place) {
    double quarter = depths.widthMeters(pair.handle()) / 4;
    return depth(pair, place) > Math.min(sure(place), quarter)
        || (quarter < sure(place) && place.stoodMillis > 0);
  }

  /// Whether the enter must wait, for a pair that a position has just come into.
  boolean holdsEnter(Pair pair, Heard heard, Estimate place) {
    if ((!place.tracked && place.stoodMillis == 0)
        || pair.zone(pair.number).crossings()
        || depth(pair, place) > sure(place)) {
      return false;
    }
    if (claims(pair, heard, place)) {
      return true;
    }
    boolean waits = place.established && !isWellInside(pair, place);
    if (waits) {
      Estimate from = new Estimate();
      from.setExact(device.place.latE7(), device.place.lonE7());
      from.sigmaMeters = place.sigmaMeters;
      tentatives.add(new Entering(pair, pair.number, heard, from));
    }
    return waits;
  }

  /// Whether an enter that was tentative under an old revision goes on under the pair's new one.
  boolean carryOver(Pair pair, int old) {
    for (Tentative each : tentatives) {
      if (each instanceof Entering it
          && it.pair == pair
          && it.number == old
          && (pair.hasSameShape(old, pair.number) || depth(pair, exact(it.since)) >= 0)) {
        replace(it, new Entering(pair, pair.number, it.since, it.from));
        return true;
      }
    }
    return false;
  }

  void noteLeft(Pair pair, Heard heard, long lastInsideMillis, Estimate place) {
    boolean drove =
        place.arriving
            || (place.settling
                && depths.widthMeters(pair.handle()) > Math.max(12, 2 * place.sigmaMeters));
    int worst = device.usualIntervalMillis <= 2_000 ? 32 : 16;
    if (place.leastSigmaMeters <= worst && drove && !hasOwnMargin(pair) && !isLeaving(pair)) {
      tentatives.add(new Leaving(pair, heard, lastInsideMillis, place));
    }
  }

  /// Whether a device that had driven out of a pair's zone would have left it, by standing for so
  /// long where it is.
  boolean wouldHaveLeft(Pair pair, float noise, int stoodMillis, boolean quiet) {
    Estimate place = new Estimate();
    place.setExact(device.place.latE7(), device.place.lonE7());
    float sigma = noise / 2.9f;
    double error = sigma / Math.sqrt(1 + stoodMillis / 150_000.0);
    boolean parked = quiet ? stoodMillis > 0 : stoodMillis >= 60_000 && sigma <= 9;
    return parked
        && !hasOwnMargin(pair)
        && -depth(pair, place) >= Math.max(6, (quiet ? 2 : 2.75) * error);
  }

  private static boolean hasOwnMargin(Pair pair) {
    return pair.zone(pair.number).rules().exitMarginMeters() != null;
  }

  boolean isLeaving(Pair pair) {
    return tentatives.stream().anyMatch(each -> each instanceof Leaving it && it.pair == pair);
  }

  void noteExit(Heard heard) {
    Stop stop = stop();
    if (stop != null && stop.since.arrival().index() < heard.arrival().index()) {
      replace(stop, new Stop(stop.bay, heard, stop.place, stop.numbers));
    }
  }

  void prune() {
    tentatives.removeIf(each -> each instanceof Leaving && !stands(each));
  }

  private boolean stands(Tentative tentative) {
    return switch (tentative) {
      case Entering it -> it.pair.stay == null && it.pair.number == it.number;
      case Leaving it ->
          it.pair.stay != null
              && (!it.pair.holds(it.pair.number, device.place) || isBarelyInside(it.pair))
              && it.pair.stay.index() < it.since.arrival().index();
      case Stop _ -> true;
    };
  }

  /// Before the device goes to its next place. Without one, it has gone quiet.
  void review(Moment now, Estimate next) {
    for (int i = 0; i < tentatives.size(); i++) {
      Tentative each = tentatives.get(i);
      boolean over =
          !stands(each)
              || switch (each) {
                case Entering it -> review(it, now, next);
                case Leaving it -> review(it, now, next);
                case Stop it -> review(it, now, next);
              };
      if (over) {
        tentatives.remove(i--);
      }
    }
  }

  private static Estimate exact(Heard heard) {
    Estimate exact = new Estimate();
    exact.setExact(heard.position().latE7(), heard.position().lonE7());
    return exact;
  }

  private boolean isBarelyInside(Pair pair) {
    float meters = Math.min(device.place.noise() / 2, 10);
    Estimate place = new Estimate();
    place.setExact(device.place.latE7(), device.place.lonE7());
    return depth(pair, place) <= meters && depths.widthMeters(pair.handle()) / 4 >= meters;
  }

  private Moment backTo(Heard since, Moment now) {
    return new Moment(
        since,
        since.timeMillis(),
        since.unobservedMillis(),
        now.decidedSeq(),
        now.flags(),
        device.place.noise());
  }

  /// Enters at an earlier position, with any linger that the last one proves.
  private void enter(Pair pair, Heard since, Moment now) {
    pair.enter(pair.number, backTo(since, now), 0);
    pair.linger(backTo(device.previous, now));
  }

  private boolean review(Entering it, Moment now, Estimate next) {
    if (next != null && depth(it.pair, next) < 0) {
      Position first = it.since.position();
      int zone = it.pair.handle();
      if (depths.isCrossed(zone, device.place.latE7(), device.place.lonE7(), next)
          || depths.isCrossed(zone, first.latE7(), first.lonE7(), it.from)) {
        enter(it.pair, it.since, now);
      }
      return true;
    }
    boolean enters =
        next == null
            || now.millis() - it.since.timeMillis() >= (next.stoodMillis > 0 ? 25_000 : 45_000)
            || isWellInside(it.pair, next);
    if (enters) {
      enter(it.pair, it.since, now);
    }
    return enters;
  }

  private boolean review(Leaving it, Moment now, Estimate next) {
    Estimate place = next == null ? it.place : next;
    double outside = hasOwnMargin(it.pair) ? 0 : -depth(it.pair, place);
    boolean stands =
        place.stoodMillis > 0
            && (next == null
                || next.tracked
                || Ground.meters(device.place.lonE7(), device.place.latE7(), next.lonE7, next.latE7)
                    <= 6);
    boolean parked = stands && (next == null || place.stoodMillis >= 60_000);
    float sigma = next == null ? place.leastSigmaMeters : place.sigmaMeters;
    double error = sigma / Math.sqrt(1 + place.stoodMillis / 150_000.0);
    double needed =
        parked && (next == null || next.leastSigmaMeters <= 9)
            ? Math.max(6, (next == null ? 2 : 2.75) * error)
            : Math.max(15, next == null ? 2.9 * sigma : place.noiseMeters);
    boolean withoutLinger =
        next != null
            && !hasOwnMargin(it.pair)
            && it.pair.isDueToLinger(device.previous.timeMillis())
            && !it.pair.keeps(
                it.pair.number, new ReferencePairs.Place(next.latE7, next.lonE7, next.noiseMeters));
    if (withoutLinger || (outside >= needed && (next == null || stands))) {
      it.pair.exit(it.pair.number, backTo(it.since, now), 0, it.lastInsideMillis);
      noteExit(it.since);
      return true;
    }
    replace(it, new Leaving(it.pair, it.since, it.lastInsideMillis, place));
    return next == null
        || (parked
            && (now.millis() - it.since.timeMillis() >= 1_200_000
                ? outside < 4
                : outside <= Math.min(2, 7 - 2.5 * error)
                    && (hasOwnMargin(it.pair) || depth(it.pair, exact(now.at())) >= -2)));
  }

  private boolean review(Stop it, Moment now, Estimate next) {
    if (next == null) {
      return enter(it, now);
    }
    Stop moved = it.place.stoodMillis > next.stoodMillis ? it : at(it, next);
    if (Ground.meters(it.place.lonE7, it.place.latE7, next.lonE7, next.latE7) > spread(next)) {
      Optional<Pair> bay = likeliest(row(next), next, 0);
      if (it.place.stoodMillis >= 120_000 || bay.isEmpty()) {
        return now.millis() - it.since.timeMillis() < 25_000 || enter(it, now);
      }
      boolean passing =
          !bay.get().owns(it.bay) && it.place.stoodMillis == 0 && next.stoodMillis == 0;
      moved = new Stop(bay.get().handle(), passing ? now.at() : it.since, next, it.numbers);
    }
    if (depths.metersInside(it.bay, next, 60) > sure(next)) {
      return enter(at(moved, next), now);
    }
    replace(it, moved);
    long waited = Math.max(now.millis() - moved.since.timeMillis(), next.stoodMillis);
    return waited + device.usualIntervalMillis > 298_000 && enter(moved, now);
  }

  private static Stop at(Stop stop, Estimate place) {
    return new Stop(stop.bay, stop.since, place, stop.numbers);
  }

  /// Returns true, as the stop is over.
  private boolean enter(Stop stop, Moment now) {
    List<Pair> row = row(stop.place);
    float reach = stop.place.stoodMillis > 0 ? stop.place.reachMeters() : 0;
    likeliest(row, stop.place, reach)
        .filter(best -> !isAtRival(best, row))
        .ifPresent(
            best ->
                row.stream()
                    .filter(
                        bay ->
                            bay == best || (!areRivals(bay, best) && depth(bay, stop.place) >= 0))
                    .filter(bay -> bay.stay == null)
                    .forEach(bay -> enter(bay, start(stop, bay, reach), now)));
    return true;
  }

  /// The stop's, unless an edit has brought the bay there since.
  private Heard start(Stop stop, Pair bay, float reach) {
    int first = stop.numbers.get(bay);
    boolean wasThere =
        first == bay.number
            || (bay.isSmall(first)
                && depths.metersInside(bay.handle(first), stop.place, 1_000) >= -reach);
    return wasThere || stop.since.arrival().index() > device.previous.arrival().index()
        ? stop.since
        : device.previous;
  }

  private boolean claims(Pair pair, Heard heard, Estimate place) {
    if (!mayBeBay(pair, place)) {
      return false;
    }
    List<Pair> row = row(place);
    boolean atRival = isAtRival(pair, row);
    boolean inRow =
        place.tracked
            && row.stream()
                .anyMatch(bay -> areRivals(pair, bay) && depth(bay, place) > -spread(place));
    if ((atRival ? place.stoodMillis < 120_000 : inRow) && !hasStop()) {
      Map<Pair, Integer> numbers = new HashMap<>();
      pairs.forEach(each -> numbers.put(each, each.byPositionsAt(heard)));
      int bay = likeliest(row, place, Float.MAX_VALUE).orElseThrow().handle();
      tentatives.add(new Stop(bay, heard, place, numbers));
    }
    return atRival || inRow;
  }

  private Optional<Pair> likeliest(List<Pair> row, Estimate place, float reachMeters) {
    return row.stream()
        .filter(bay -> depth(bay, place) >= -reachMeters)
        .min(Comparator.comparingDouble((Pair bay) -> -depth(bay, place)).thenComparing(Pair::id));
  }

  private List<Pair> row(Estimate place) {
    Bounds around =
        new Bounds(place.lonE7, place.latE7, place.lonE7, place.latE7)
            .widened(Math.max(15, spread(place)));
    return pairs.stream()
        .filter(pair -> mayBeBay(pair, place) && (!pair.isPinned() || pair.stay != null))
        .filter(pair -> pair.zone(pair.number).shape().bounds().intersects(around))
        .toList();
  }

  private boolean mayBeBay(Pair pair, Estimate place) {
    return isAtMost(pair, 60)
        && !pair.zone(pair.number).crossings()
        && depths.widthMeters(pair.handle()) <= Math.max(12, 2 * place.sigmaMeters);
  }

  private boolean isAtMost(Pair pair, double meters) {
    return pair.number > 0
        && !pair.zone(pair.number).deleted()
        && depths.lengthMeters(pair.handle()) <= meters;
  }

  private boolean isAtRival(Pair bay, List<Pair> row) {
    return row.stream().anyMatch(other -> other.stay != null && areRivals(bay, other));
  }

  private boolean areRivals(Pair bay, Pair other) {
    return bay != other
        && !depths.holdsMiddleOf(bay.handle(), other.handle())
        && !depths.holdsMiddleOf(other.handle(), bay.handle());
  }

  /// Looks for a dock or a bay that the device is standing at.
  void lookAround(Moment now, Estimate place) {
    float reach = place.reachMeters();
    double size = Math.max(30, 2 * reach);
    pairs.stream()
        .filter(pair -> !pair.isPinned() && (isAtMost(pair, size) || mayBeBay(pair, place)))
        .filter(pair -> depth(pair, place) >= -reach)
        .min(
            Comparator.comparingDouble((Pair pair) -> Math.max(0, -depth(pair, place)))
                .thenComparing(Pair::id))
        .filter(pair -> pair.stay == null && depth(pair, place) <= reach)
        .filter(pair -> !claims(pair, now.at(), place) && place.parked && isAtMost(pair, size))
        .filter(_ -> pairs.stream().noneMatch(pair -> pair.stay != null && isAtMost(pair, size)))
        .ifPresent(pair -> pair.enter(pair.number, now, 0));
  }
}
