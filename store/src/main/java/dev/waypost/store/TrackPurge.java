package dev.waypost.store;

import static dev.waypost.model.Position.ABSENT;
import static dev.waypost.model.Position.UNKNOWN;

import dev.waypost.model.DeviceKey;
import dev.waypost.model.Erasure;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// Takes erased positions out of one part of a segment.
///
/// A reader's place counts rows within the tracks of one rank. So an erased row that comes before a
/// kept one leaves a blank, which has no place, and a time that the same erasure hides.
final class TrackPurge {
  private final Pack.Part part;
  private final Erased erased;
  private final TrackCodec reading;
  private final TrackCodec writing;

  TrackPurge(Pack.Part part, Erased erased) {
    this.part = part;
    this.erased = erased;
    reading = new TrackCodec(part.afterStamp());
    writing = new TrackCodec(part.afterStamp());
  }

  /// Whether the part has no position that this erasure covers.
  boolean leavesAlone(Erasure order) throws IOException {
    String device = order.device();
    long rank = device == null ? 0 : CodedTrack.rankOf(DeviceKey.of(order.operator(), device), 0);
    return PositionSegment.forEach(
        part.pages(),
        order.operator(),
        rank,
        device == null ? CodedTrack.RANKS : rank + 1,
        track -> {
          List<Erased.Logged> own = erased.of(track.key(), 0);
          return forEachRow(track, row -> Erased.covering(own, row, part.lastStamp()) == null);
        });
  }

  /// Writes what is left of the tracks of these slots.
  void writeTo(SlotRange slots, PageWriter out) throws IOException {
    PositionSegment.copy(part.pages(), slots, this::restOf, out);
  }

  private @Nullable CodedTrack restOf(CodedTrack track) throws IOException {
    List<Erased.Logged> own = erased.of(track.key(), 0);
    if (own.isEmpty()) {
      return track;
    }
    var rest = new Rest(track.key(), own);
    writing.begin();
    forEachRow(track, rest::take);
    if (own.stream().allMatch(each -> each.order().device() != null) && sharesRankWithKept(track)) {
      rest.addBlanks();
    }
    return rest.isEmpty ? null : writing.finish(track.rank(), track.key());
  }

  private boolean sharesRankWithKept(CodedTrack track) throws IOException {
    return !PositionSegment.forEach(
        part.pages(),
        DeviceKey.operator(track.key(), 0),
        track.rank(),
        track.rank() + 1,
        other -> {
          List<Erased.Logged> own = erased.of(other.key(), 0);
          return Arrays.equals(other.key(), track.key())
              || forEachRow(other, row -> Erased.covering(own, row, part.lastStamp()) != null);
        });
  }

  private boolean forEachRow(CodedTrack track, Predicate<PositionCursor> taker) {
    var rows = new PositionWriter();
    return reading.decode(
        track,
        rows,
        () -> {
          for (PositionCursor row = rows.cursor(); row.next(); ) {
            if (!taker.test(row)) {
              return false;
            }
          }
          rows.clear();
          return true;
        });
  }

  private final class Rest {
    private final List<Erased.Logged> own;
    private final PositionCursor blank;
    private int blanksOwed;
    private boolean isEmpty = true;

    Rest(byte[] key, List<Erased.Logged> own) {
      this.own = own;
      var row = new PositionWriter();
      long millis =
          own.stream()
                  .map(Erased.Logged::order)
                  .filter(Erasure::takesRows)
                  .findFirst()
                  .orElse(own.getFirst().order())
                  .endMillis()
              - 1;
      row.add(key, 0, ABSENT, ABSENT, millis, 0, 0, UNKNOWN, UNKNOWN, ABSENT, millis);
      blank = row.cursor();
      blank.next();
    }

    boolean take(PositionCursor row) {
      if (Erased.covering(own, row, part.lastStamp()) != null) {
        blanksOwed++;
        return true;
      }
      addBlanks();
      writing.add(row);
      isEmpty = false;
      return true;
    }

    void addBlanks() {
      for (; blanksOwed > 0; blanksOwed--) {
        writing.add(blank);
        isEmpty = false;
      }
    }
  }
}
