package dev.waypost.record;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.FilterState;
import dev.waypost.model.LateStretch;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// The states that a device's filter had, or would have had with every position in time. The live
/// engine tells its own before each gap that is filled late, and a review leaves its own for the
/// next. See `journal/reviews-without-the-past.md`.
///
/// @param all oldest first
record FilterStates(List<FilterState> all) {
  static final FilterStates NONE = new FilterStates(List.of());

  private static final int MOST = 16;

  /// Keeps a few, evenly spread over the positions that the filter still remembers.
  static FilterStates among(List<FilterState> states) {
    int step = Math.max(Review.DATED_BACK_POSITIONS, Math.ceilDiv(states.size(), MOST));
    return new FilterStates(
        IntStream.iterate(0, i -> i < states.size(), i -> i + step).mapToObj(states::get).toList());
  }

  /// Late positions outdate the states after them.
  FilterStates after(LateStretch late) {
    List<FilterState> left = new ArrayList<>(all);
    left.removeIf(state -> state.timeMillis() >= late.fromMillis());
    FilterState live = late.filter();
    if (live != null && (left.isEmpty() || left.getLast().timeMillis() < live.timeMillis())) {
      if (left.size() > MOST) {
        left.removeLast();
      }
      left.add(live);
    }
    return new FilterStates(List.copyOf(left));
  }

  /// The first that is of one of a track's positions.
  Optional<FilterState> firstIn(SavedTrack track) {
    return all.stream()
        .filter(
            state ->
                track.countBefore(state.timeMillis() + 1) > track.countBefore(state.timeMillis()))
        .findFirst();
  }

  void writeTo(ByteWriter out) {
    out.varint(all.size());
    all.forEach(state -> state.writeTo(out));
  }

  static FilterStates readFrom(ByteReader in) {
    return new FilterStates(
        Stream.generate(() -> FilterState.readFrom(in)).limit(in.count()).toList());
  }
}
