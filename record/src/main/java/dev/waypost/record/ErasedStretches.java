package dev.waypost.record;

import dev.waypost.engine.tick.Limits;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.model.Alert;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Position;
import dev.waypost.store.Selection;
import dev.waypost.store.Visit;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/// The holes that erasure has left in a track. What is left on either side of one would look like a
/// visit, though the erasure has taken every stay that reached into it. If such a stay was still
/// open, the device's next position began a new one.
record ErasedStretches(List<Hole> holes) {
  private static final long UNKNOWN = Long.MAX_VALUE;
  private static final long GLITCH_MILLIS = 20 * Limits.SECOND;

  /// @param loggedMillis when the shard carried out the erasure
  /// @param judgedMillis see [Erased.Logged#judgedMillis]
  /// @param lastMillis the time of the last position before the hole
  /// @param nextMillis the time of the first position after the hole
  /// @param restartMillis that of the first that was judged after the erasure
  /// @param cameMillis when the last position before the hole came, or with none the first after it
  /// @param isEmpty whether the device's counter shows that it took no position in the hole
  record Hole(
      long fromMillis,
      long endMillis,
      long loggedMillis,
      long judgedMillis,
      long lastMillis,
      long nextMillis,
      long restartMillis,
      long cameMillis,
      boolean isEmpty) {
    private Hole along(SavedTrack track) {
      int before = track.countBefore(fromMillis);
      long last = before == 0 ? lastMillis : track.rows().get(before - 1).timeMillis();
      long next = nextMillis;
      long restart = restartMillis;
      for (SavedRow row : track.rows().subList(track.countBefore(endMillis), track.rows().size())) {
        next = Math.min(next, row.timeMillis());
        if (wasThere(row)) {
          restart = UNKNOWN;
        } else if (row.hasFix()) {
          restart = Math.min(restart, row.timeMillis());
        }
      }
      long came =
          before > 0 || (cameMillis == UNKNOWN && !track.rows().isEmpty())
              ? track.rows().get(Math.max(0, before - 1)).arrivalMillis()
              : cameMillis;
      boolean empty =
          isEmpty || (before == track.countBefore(endMillis) && track.countsStraightOnTo(before));
      return new Hole(
          fromMillis, endMillis, loggedMillis, judgedMillis, last, next, restart, came, empty);
    }

    /// Release 0.4.0 did not note how far it had judged the device.
    private boolean wasThere(SavedRow row) {
      return row.arrivalMillis() <= loggedMillis
          && (row.isImported()
              || judgedMillis == Position.ABSENT
              || row.timeMillis() <= judgedMillis);
    }

    private boolean overlaps(Visit visit) {
      return visit.enteredAtMillis() < endMillis && visit.endMillis() >= fromMillis;
    }

    /// Whether it lies where the device was last seen at an erased place.
    private boolean hides(Visit visit) {
      return visit.enteredAtMillis() >= endMillis
          && visit.enteredAtMillis() < nextMillis
          && visit.endMillis() <= nextMillis;
    }

    /// Whether a retirement, or a later edit, has ended it at the last position that is left.
    /// Erased ones may have come first.
    private boolean mayHaveGoneOn(Visit visit, ToLongFunction<Visit> editMillis) {
      return visit.endMillis() >= lastMillis
          && visit.endMillis() < fromMillis
          && ((visit.flags() & Alert.RETIRED) != 0
              || ((visit.flags() & Alert.ZONE_EDIT) != 0
                  && editMillis.applyAsLong(visit) >= fromMillis));
    }

    /// Whether the erased positions may have shown its exit to be a glitch.
    private boolean endsAtTheEdge(Visit visit) {
      return (visit.flags() & (Alert.RETIRED | Alert.ZONE_EDIT)) == 0
          && visit.endMillis() < fromMillis
          && visit.endMillis() >= Math.max(lastMillis - GLITCH_MILLIS, fromMillis - Limits.MINUTE);
    }

    /// When a true visit begins, given the erasure. If it lies next to the hole, only the record
    /// shows whether it reached into it.
    private long startOf(
        Visit visit, List<Visit> published, boolean strict, ToLongFunction<Visit> editMillis) {
      long entered = visit.enteredAtMillis();
      if (isEmpty && !overlaps(visit) && (visit.flags() & (Alert.RETIRED | Alert.ZONE_EDIT)) == 0) {
        return entered;
      }
      Stream<Visit> others = published.stream().filter(other -> other.zone().equals(visit.zone()));
      if (mayHaveGoneOn(visit, editMillis) || (!strict && endsAtTheEdge(visit))) {
        return others.anyMatch(
                other ->
                    other.enteredAtMillis() <= visit.endMillis() && other.endMillis() >= entered)
            ? entered
            : UNKNOWN;
      }
      if (!overlaps(visit) && (entered < endMillis || entered > nextMillis)) {
        return entered;
      }
      return others
          .filter(other -> other.endMillis() > Math.max(entered, endMillis))
          .mapToLong(Visit::enteredAtMillis)
          .reduce(restartMillis, Math::min);
    }
  }

  /// The period must be one device's.
  static ErasedStretches in(Archive archive, Selection period) {
    byte[] key = DeviceKey.of(period.operator(), Objects.requireNonNull(period.device()));
    return new ErasedStretches(
        archive.history().erased().of(key, 0).stream()
            .map(
                each ->
                    new Hole(
                        each.order().fromMillis(),
                        each.order().endMillis(),
                        each.clock().millis(each.stamp()),
                        each.judgedMillis(),
                        UNKNOWN,
                        UNKNOWN,
                        UNKNOWN,
                        UNKNOWN,
                        false))
            .filter(hole -> period.overlaps(hole.fromMillis, hole.endMillis))
            .sorted(Comparator.comparingLong(Hole::loggedMillis))
            .toList());
  }

  /// To be given the track, or each of its parts in order.
  ErasedStretches along(SavedTrack track) {
    return new ErasedStretches(holes.stream().map(hole -> hole.along(track)).toList());
  }

  /// How far a device has been judged whose last place was erased, or `Long.MIN_VALUE`.
  long judgedMillis() {
    return holes.stream().mapToLong(Hole::judgedMillis).reduce(Long.MIN_VALUE, Math::max);
  }

  /// Whether the positions beside some hole came before a moment of ours.
  boolean cameBefore(long millis) {
    return holes.stream().anyMatch(hole -> hole.cameMillis < millis);
  }

  /// The published visits, but for those that are about to be hidden or cannot be judged again.
  List<Visit> without(List<Visit> published) {
    return published.stream()
        .filter(
            visit -> holes.stream().noneMatch(hole -> hole.overlaps(visit) || hole.hides(visit)))
        .toList();
  }

  /// What the erasures leave of the true visits.
  List<Visit> restOf(List<Visit> truth, List<Visit> published, Archive archive, Present present)
      throws IOException, UnreviewableException {
    var unobserved = new UnobservedTime(archive, present);
    ZoneCatalog zones = archive.edits().catalog();
    boolean strict =
        zones.operator(present.dossier().operator()).settings(zones.version()).strict();
    List<Visit> left = truth;
    for (Hole hole : holes) {
      List<Visit> rest = new ArrayList<>();
      for (Visit visit : left) {
        long start =
            hole.startOf(visit, published, strict, ended -> editMillis(ended, archive, present));
        if (start == visit.enteredAtMillis()) {
          rest.add(visit);
        } else if (start < visit.endMillis()) {
          long entered = visit.enteredAtMillis();
          long beforeMillis =
              start < entered ? start - entered : unobserved.between(entered, start).millis();
          rest.add(Splice.begunAt(start, visit, visit.unobservedMillis() - beforeMillis));
        }
      }
      left = rest;
    }
    return left;
  }

  /// The true visits that lie outside every hole, and of which [#restOf] leaves nothing all the
  /// same. A retired device that was last seen inside counts as having stayed into the hole.
  List<Visit> undecided(List<Visit> truth, List<Visit> published, Archive archive, Present present)
      throws IOException, UnreviewableException {
    if (holes.isEmpty()) {
      return List.of();
    }
    List<Visit> rest = restOf(truth, published, archive, present);
    return without(truth).stream()
        .filter(visit -> (visit.flags() & Alert.RETIRED) == 0 && Merge.isNew(visit, rest))
        .toList();
  }

  /// From when the revision of a true visit's exit governs.
  private static long editMillis(Visit visit, Archive archive, Present present) {
    ZoneCatalog catalog = archive.edits().catalog();
    Revisions revisions = catalog.revisions();
    int each =
        revisions.latest(
            revisions.find(catalog.operator(present.dossier().operator()), visit.zone()));
    while (revisions.number(each) > visit.revision()) {
      each = revisions.previous(each);
    }
    return revisions.fromMillis(each);
  }

  void writeTo(ByteWriter out) {
    out.varint(holes.size());
    for (Hole hole : holes) {
      out.i64(hole.fromMillis).i64(hole.endMillis).i64(hole.loggedMillis);
      out.i64(hole.judgedMillis).i64(hole.lastMillis).i64(hole.nextMillis).i64(hole.restartMillis);
      out.i64(hole.cameMillis).bool(hole.isEmpty);
    }
  }

  static ErasedStretches readFrom(ByteReader in) {
    return new ErasedStretches(
        Stream.generate(
                () ->
                    new Hole(
                        in.i64(), in.i64(), in.i64(), in.i64(), in.i64(), in.i64(), in.i64(),
                        in.i64(), in.bool()))
            .limit(in.count())
            .toList());
  }
}
