package dev.waypost.engine;

import dev.waypost.engine.ReferenceModel.Heard;
import dev.waypost.model.Alert;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;

/// The part of the [ReferenceModel] that is about backlogs which come after their wait. Each is
/// judged by a copy of the model from before its outage, and its whole visits are logged where they
/// break no order.
final class ReferenceLateVisits {
  /// A visit that waits for the device to leave a margin, which its backlog's `noise` may widen.
  record OpenEnd(String zone, boolean droveOut, float noise) {}

  /// An outage that was given up.
  private final class Lost {
    final Heard after;
    final Heard next;
    final ReferenceModel outset;
    final Heard believed = pairs.previous;
    final int alertsBefore = pairs.alerts.size();
    final Set<String> sweptAhead = pairs.sweptAhead();
    final TreeMap<Long, Heard> backlog = new TreeMap<>();
    final List<Heard> following = new ArrayList<>();

    boolean early;
    int firstUnreadAt = -1;
    int lastUnreadAt;
    boolean filled;

    /// A small gap is remembered only for a minute.
    int expiresAt = Integer.MAX_VALUE;

    /// The first exit that had to wait for a verdict.
    long deferredIndex = Long.MAX_VALUE;

    final List<OpenEnd> openEnds = new ArrayList<>();

    Lost(Heard after, Heard next, ReferenceModel outset) {
      this.outset = outset;
      this.after = after;
      this.next = next;
    }

    void defer(long exitIndex) {
      deferredIndex = Math.min(deferredIndex, exitIndex);
    }

    boolean waits(OpenEnd end) {
      return waitsForMargins
          && !pairs.isInside(end.zone)
          && (pairs.previous == null
              || index(pairs.previous) < index(next)
              || wouldStay.test(
                  pairs.previous.timeMillis() - next.timeMillis() < 300_000
                      ? end
                      : new OpenEnd(end.zone, end.droveOut, 0)));
    }

    boolean noteIfWaits(OpenEnd end) {
      return waits(end) && openEnds.add(end);
    }

    boolean hasWaitedEnough() {
      return !openEnds.stream().allMatch(this::waits);
    }

    boolean awaitsDevice() {
      return deferredIndex != Long.MAX_VALUE || !openEnds.isEmpty();
    }

    long missing() {
      return index(next) - index(after) - 1;
    }
  }

  /// The last late visit to a zone.
  private record Last(long exitIndex, int revision) {}

  final List<Alert> alerts = new ArrayList<>();
  boolean waitsForMargins = true;
  private final Predicate<OpenEnd> wouldStay;
  private final ReferencePairs pairs;
  private final Supplier<ReferenceModel> twins;
  private final List<Lost> lost = new ArrayList<>();
  private final Map<String, Last> lasts = new HashMap<>();

  ReferenceLateVisits(
      ReferencePairs pairs, Supplier<ReferenceModel> twins, Predicate<OpenEnd> wouldStay) {
    this.wouldStay = wouldStay;
    this.pairs = pairs;
    this.twins = twins;
  }

  private static long index(Heard heard) {
    return heard.arrival().index();
  }

  void giveUp(Heard after, Heard next, ReferenceModel device, int now) {
    boolean small = !ReferenceModel.isOutage(after, next);
    lost.add(new Lost(after, next, twins.get().copy(device)));
    lost.getLast().expiresAt = small ? now + 60 : Integer.MAX_VALUE;
  }

  /// For a straggler that has been mended and began no visit. Its gap is not read, unless other
  /// late positions are kept. How the device stood before it may be out of date after other
  /// mendings, and show a visit that never was.
  void forgetIfOnlyFor(Heard straggler) {
    if (lost.stream().anyMatch(gap -> !gap.filled && !gap.backlog.isEmpty())) {
      return;
    }
    for (Lost gap : lost) {
      gap.filled |= gap.missing() == 1 && index(gap.after) + 1 == index(straggler);
    }
  }

  void follow(Heard heard) {
    for (Lost outage : lost.stream().filter(ReferenceLateVisits::awaitsFollowing).toList()) {
      if (outage.following.isEmpty()
          && !outage.backlog.isEmpty()
          && !outage.filled
          && outage.firstUnreadAt < 0) {
        outage.firstUnreadAt = outage.lastUnreadAt;
        outage.early = true;
      }
      outage.following.add(heard);
    }
  }

  private static boolean awaitsFollowing(Lost outage) {
    return outage.following.size() < 4;
  }

  /// Keeps a position of a gap that is still remembered, and returns whether that is an outage.
  boolean collect(Heard heard, int now) {
    for (Lost outage : lost) {
      if (index(heard) > index(outage.after)
          && index(heard) < index(outage.next)
          && !outage.filled) {
        boolean isNew = outage.backlog.putIfAbsent(index(heard), heard) == null;
        outage.lastUnreadAt = now;
        outage.firstUnreadAt = outage.firstUnreadAt < 0 ? now : outage.firstUnreadAt;
        outage.early = isNew && outage.backlog.size() == outage.missing();
        return ReferenceModel.isOutage(outage.after, outage.next);
      }
    }
    return false;
  }

  /// Reads the backlogs that seem whole or have stopped. A visit that ends after `undecidedIndex`
  /// waits, and its backlog is read again.
  void settle(int now, long undecidedIndex) {
    settle(lost, now, undecidedIndex);
  }

  /// The same between two held positions, only for the visits whose margins the device has left.
  void readWhatWasLeft(int now, long undecidedIndex) {
    settle(
        lost.stream().filter(each -> each.firstUnreadAt < 0 && each.hasWaitedEnough()).toList(),
        now,
        undecidedIndex);
  }

  private void settle(List<Lost> outages, int now, long undecidedIndex) {
    for (Lost outage : outages) {
      boolean decided =
          (outage.deferredIndex != Long.MAX_VALUE && outage.deferredIndex <= undecidedIndex)
              || outage.hasWaitedEnough();
      if (decided && !outage.backlog.isEmpty()) {
        outage.early |= outage.firstUnreadAt < 0;
        outage.firstUnreadAt =
            outage.firstUnreadAt < 0 ? outage.lastUnreadAt : outage.firstUnreadAt;
      }
      if (outage.firstUnreadAt >= 0 && (outage.early || now >= outage.lastUnreadAt + 60)) {
        outage.firstUnreadAt = -1;
        outage.deferredIndex = Long.MAX_VALUE;
        outage.openEnds.clear();
        outage.filled = outage.backlog.size() == outage.missing();
        outage.filled &=
            outage.next.position().latE7() != 0
                || !outage.following.isEmpty()
                || !awaitsFollowing(outage);
        outage.early = now < outage.lastUnreadAt + 60;
        read(outage, undecidedIndex);
        outage.early = false;
        outage.filled &= !outage.awaitsDevice();
      }
      outage.filled |=
          outage.firstUnreadAt < 0 && now >= outage.expiresAt && !outage.awaitsDevice();
    }
  }

  /// A hole that is itself an outage cuts the backlog into stretches.
  private void read(Lost outage, long undecidedIndex) {
    List<Heard> all = new ArrayList<>(outage.backlog.values());
    if (outage.believed != null) {
      all.addFirst(outage.after);
    }
    all.add(outage.next);
    Predicate<String> unknown = zone -> !hasHadEpisode(outage, zone);
    int from = 0;
    for (int to = 1; to <= all.size(); to++) {
      if (to == all.size() || ReferenceModel.isOutage(all.get(to - 1), all.get(to))) {
        List<Heard> stretch = all.subList(from, to);
        ReferenceModel twin = twins.get();
        if (from == 0 && outage.believed != null) {
          twin.begin(outage.outset);
          lasts.forEach(
              (zone, last) -> {
                if (last.exitIndex <= index(outage.after)) {
                  twin.late.pairs.pair(zone).lateExitIndex = last.exitIndex;
                }
              });
          stretch = stretch.subList(1, stretch.size());
        }
        boolean ruledOn =
            twin.judgeAlone(stretch, to == all.size() ? outage.following : List.of(), unknown);
        if (to == all.size() && !ruledOn && outage.early && awaitsFollowing(outage)) {
          outage.filled = false;
          outage.firstUnreadAt = outage.lastUnreadAt;
        } else if (to == all.size()) {
          twin.endAlone(pairs, unknown, outage::noteIfWaits, outage::defer);
        }
        admit(outage, twin.alerts(), undecidedIndex);
        from = to;
      }
    }
  }

  private void admit(Lost outage, List<Alert> found, long undecidedIndex) {
    for (Alert exit : found) {
      List<Alert> visit =
          found.stream().filter(alert -> alert.episode().equals(exit.episode())).toList();
      Alert enter = visit.getFirst();
      if (exit.type() != Alert.Type.EXIT
          || enter.type() != Alert.Type.ENTER
          || enter.has(Alert.FIRST_SEEN)) {
        continue;
      }
      Last last = lasts.getOrDefault(exit.zone(), new Last(-1, 0));
      boolean inOrder =
          indexOf(enter, outage) > last.exitIndex
              && indexOf(enter, outage) < index(outage.next)
              && enter.revision() >= last.revision
              && exit.revision() <= pairs.revisionByPositions(exit.zone());
      if (indexOf(exit, outage) > undecidedIndex) {
        outage.defer(indexOf(exit, outage));
      } else if (inOrder && !hasHadEpisode(outage, exit.zone())) {
        lasts.put(exit.zone(), new Last(indexOf(exit, outage), exit.revision()));
        pairs.pair(exit.zone()).lateExitIndex = indexOf(exit, outage);
        visit.forEach(alert -> alerts.add(late(alert)));
      }
    }
  }

  private boolean hasHadEpisode(Lost outage, String zone) {
    return pairs.isInside(zone)
        || lost.subList(lost.indexOf(outage), lost.size()).stream()
            .anyMatch(each -> each.sweptAhead.contains(zone))
        || pairs.alerts.stream()
            .skip(outage.alertsBefore)
            .anyMatch(alert -> alert.zone().equals(zone));
  }

  private static long indexOf(Alert alert, Lost outage) {
    return index(outage.next) - (short) (outage.next.position().seq() - alert.seq());
  }

  private static Alert late(Alert a) {
    return new Alert(
        a.type(),
        a.operator(),
        a.device(),
        a.zone(),
        a.revision(),
        a.episode(),
        a.epoch(),
        a.seq(),
        a.decidedSeq(),
        a.timeMillis(),
        a.latE7(),
        a.lonE7(),
        (a.flags() & ~Alert.PRESUMED) | Alert.LATE,
        a.enteredAtMillis(),
        a.lastInsideAtMillis(),
        a.unobservedMillis(),
        a.noiseMeters(),
        0);
  }
}
