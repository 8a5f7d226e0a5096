package dev.waypost.record;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Position;
import dev.waypost.store.Erased;
import dev.waypost.store.Selection;
import dev.waypost.store.Visit;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/// The holes that erasure has left in a track. What is left on either side of one would look like a
/// visit, so a review leaves alone every visit that reaches into a hole or begins just after it.
record ErasedStretches(List<Hole> holes) {
  /// @param nextMillis the time of the first position after it, or absent if none is known
  record Hole(long fromMillis, long endMillis, long nextMillis) {
    private Hole upToNext(SavedTrack track) {
      int before = track.countBefore(endMillis);
      return nextMillis == Position.ABSENT && before < track.rows().size()
          ? new Hole(fromMillis, endMillis, track.rows().get(before).timeMillis())
          : this;
    }

    private boolean touches(Visit visit) {
      return visit.enteredAtMillis() <= Math.max(endMillis, nextMillis)
          && visit.endMillis() >= fromMillis;
    }
  }

  /// The period must be one device's.
  static ErasedStretches in(Archive archive, Selection period) {
    byte[] key = DeviceKey.of(period.operator(), Objects.requireNonNull(period.device()));
    return new ErasedStretches(
        archive.history().erased().of(key, 0).stream()
            .map(Erased.Logged::order)
            .filter(order -> period.overlaps(order.fromMillis(), order.endMillis()))
            .map(order -> new Hole(order.fromMillis(), order.endMillis(), Position.ABSENT))
            .toList());
  }

  /// To be given the track, or each of its parts in order.
  ErasedStretches upToNext(SavedTrack track) {
    return new ErasedStretches(holes.stream().map(hole -> hole.upToNext(track)).toList());
  }

  boolean anyAfter(long millis) {
    return holes.stream().anyMatch(hole -> hole.fromMillis > millis);
  }

  List<Visit> without(List<Visit> visits) {
    return holes.isEmpty()
        ? visits
        : visits.stream()
            .filter(visit -> holes.stream().noneMatch(hole -> hole.touches(visit)))
            .toList();
  }

  void writeTo(ByteWriter out) {
    out.varint(holes.size());
    holes.forEach(hole -> out.i64(hole.fromMillis).i64(hole.endMillis).i64(hole.nextMillis));
  }

  static ErasedStretches readFrom(ByteReader in) {
    return new ErasedStretches(
        Stream.generate(() -> new Hole(in.i64(), in.i64(), in.i64())).limit(in.count()).toList());
  }
}
