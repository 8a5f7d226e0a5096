package dev.waypost.record;

import dev.waypost.engine.Rerun;
import dev.waypost.model.FilterState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// The states of the filter along one [TrackRun]: the one that it is to go on from, and those that
/// it passes through.
final class FilterCourse {
  private final @Nullable FilterState known;
  private final boolean isNoted;
  private final Deque<FilterState> passed = new ArrayDeque<>();
  private boolean hasBegun;
  private boolean hasResumed;

  /// @param known the run resumes from it at its position. Until then it has only its noise
  /// @param isNoted whether [#passed] is wanted
  FilterCourse(@Nullable FilterState known, boolean isNoted) {
    this.known = known;
    this.isNoted = isNoted;
  }

  /// To be called after each position.
  void follow(Rerun run, long millis, Supplier<Optional<FilterState>> state) {
    if (known != null && !hasResumed && millis == known.timeMillis()) {
      run.resume(known);
      hasResumed = true;
    } else if (known != null && !hasBegun) {
      run.teach(known);
    }
    hasBegun = true;
    if (isNoted && (known == null || hasResumed)) {
      state.get().filter(now -> now.timeMillis() == millis).ifPresent(passed::add);
      if (passed.size() > Review.REMEMBERED_POSITIONS) {
        passed.removeFirst();
      }
    }
  }

  FilterStates passed() {
    return FilterStates.among(List.copyOf(passed));
  }
}
