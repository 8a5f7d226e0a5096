package dev.waypost.server.sink;

import dev.waypost.cluster.peer.Json;
import dev.waypost.cluster.shard.Command;
import dev.waypost.model.SlotRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// The places of all sinks in one shard's notes, from which its next owner goes on.
///
/// Sinks that keep up share one place, the mark. A sink's own [Progress] says that it follows the
/// mark, and is written again only when it falls behind. So the mark may pass a stamp only once
/// every follower has had all alerts up to there, or is recorded as following no longer.
record SavedPlaces(NavigableMap<String, byte[]> notes, SlotRange slots) {
  private static final String MARK = "sinks-mark";

  /// Where a sink stands in this shard.
  ///
  /// @param movedStamp it has read nothing new after this stamp; 0 if it has read nothing at all
  /// @param busy whether it may have alerts to deliver
  record Standing(Sink sink, LanePlace place, long movedStamp, boolean busy) {
    /// As if it had read something at a stamp, if it is past that, so that its place is saved.
    Standing movedTo(long stamp) {
      return stamp > movedStamp && place.isPast(stamp)
          ? new Standing(sink, place, stamp, busy)
          : this;
    }
  }

  /// What to log: first all of `places`, and only once they have been saved, `mark`.
  ///
  /// @param unsettled the sinks that the next round must be given, even if they do not change
  record Round(List<Command.Note> places, Command.@Nullable Note mark, Set<String> unsettled) {}

  long mark() {
    byte[] note = notes.get(MARK);
    return note == null ? 0 : Json.read(note, Long.class);
  }

  /// The sinks that have a note.
  List<String> sinkIds() {
    return notes
        .subMap(Progress.KEY_PREFIX, Progress.KEY_PREFIX + Character.MAX_VALUE)
        .keySet()
        .stream()
        .map(key -> key.substring(Progress.KEY_PREFIX.length()))
        .toList();
  }

  /// Where a new owner starts. A follower is busy only with alerts after the mark, so it counts as
  /// idle.
  Standing of(Sink sink) {
    // Read first, or it might have moved on since the sink ceased to follow it.
    long mark = mark();
    Progress note = Progress.in(notes, sink.id());
    return note == null || note.generation() != sink.generation()
        ? new Standing(sink, LanePlace.of(sink.from(), slots), 0, true)
        : new Standing(sink, placeOf(note, mark), 0, !note.follows());
  }

  private LanePlace placeOf(Progress note, long mark) {
    LanePlace own = LanePlace.of(note.cursor(), slots);
    return note.follows() ? own.past(mark) : own;
  }

  /// Plans to save what has changed. No earlier note may still be on its way. A follower that is
  /// not given must have had all alerts up to `target`.
  ///
  /// @param absent sinks that the control tables lack at `controlVersion`
  /// @param target where the mark is to go, which is not before where it is
  Round plan(
      Collection<Standing> changed, Collection<String> absent, long controlVersion, long target) {
    long mark = mark();
    List<Command.Note> places = new ArrayList<>();
    Set<String> unsettled = new HashSet<>();
    boolean markIsBehind = false;
    for (Standing lane : changed) {
      Sink sink = lane.sink;
      Progress note = Progress.in(notes, sink.id());
      boolean keepsUp = lane.place.isPast(target);
      boolean follows = note != null && note.follows();
      boolean stays = note != null && follows && keepsUp && note.generation() == sink.generation();
      if (!stays && (follows || lane.movedStamp > 0)) {
        follows = keepsUp;
        var next =
            new Progress(
                sink.generation(), controlVersion, lane.place.within(sink.from()), follows);
        if (!next.equals(note)) {
          places.add(note(sink.id(), next));
        }
      }
      markIsBehind |= stays && lane.movedStamp > mark;
      if (follows && (lane.busy || lane.movedStamp > target)) {
        unsettled.add(sink.id());
      }
    }
    for (String id : absent) {
      Progress note = Progress.in(notes, id);
      if (note != null && note.controlVersion() <= controlVersion) {
        places.add(note(id, null));
      } else if (note != null) {
        // This node may have yet to hear of the sink.
        unsettled.add(id);
        if (note.follows()) {
          String cursor = placeOf(note, mark).within(note.cursor());
          places.add(
              note(id, new Progress(note.generation(), note.controlVersion(), cursor, false)));
        }
      }
    }
    return new Round(
        places, markIsBehind ? new Command.Note(MARK, Json.write(target)) : null, unsettled);
  }

  private static Command.Note note(String sinkId, @Nullable Progress progress) {
    return new Command.Note(
        Progress.KEY_PREFIX + sinkId, progress == null ? null : Json.write(progress));
  }
}
