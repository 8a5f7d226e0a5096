package dev.waypost.model;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/// All that an engine has made of some ticks besides their alerts. It is all that the history and
/// the visits learn from an engine.
///
/// @param late the positions that were not judged in their place, and may be no copies. There is
///   one stretch for each device
/// @param mended the stragglers that were judged in their place after all
/// @param doubtedClocks the devices whose own times it has not gone by
/// @param guesses the stretches that it could only guess at, or could not judge
/// @param reclassifications the silent devices that were judged because someone asked for it
/// @param faults why judging devices failed. Each is a bug, to be logged loudly
public record Outcome(
    List<Amendment> amendments,
    List<LateStretch> late,
    List<Mending> mended,
    List<CloseCall> closeCalls,
    List<ClockDoubt> doubtedClocks,
    List<Guess> guesses,
    List<Reclassification> reclassifications,
    List<RuntimeException> faults) {
  public static final Outcome NONE =
      new Outcome(
          List.of(), List.of(), List.of(), List.of(), List.of(), List.of(), List.of(), List.of());

  public Outcome {
    amendments = List.copyOf(amendments);
    late = List.copyOf(late);
    mended = List.copyOf(mended);
    closeCalls = List.copyOf(closeCalls);
    doubtedClocks = List.copyOf(doubtedClocks);
    guesses = List.copyOf(guesses);
    reclassifications = List.copyOf(reclassifications);
    faults = List.copyOf(faults);
  }

  /// Joins those of engines that share no device. Each list keeps the order of the parts.
  public static Outcome merge(List<Outcome> parts) {
    return new Outcome(
        join(parts, Outcome::amendments),
        join(parts, Outcome::late),
        join(parts, Outcome::mended),
        join(parts, Outcome::closeCalls),
        join(parts, Outcome::doubtedClocks),
        join(parts, Outcome::guesses),
        join(parts, Outcome::reclassifications),
        join(parts, Outcome::faults));
  }

  private static <T> List<T> join(List<Outcome> parts, Function<Outcome, List<T>> list) {
    List<T> all = new ArrayList<>();
    for (Outcome part : parts) {
      all.addAll(list.apply(part));
    }
    return all;
  }

  /// For a caller that cannot go on once a device has not been judged.
  public Outcome orThrowFault() {
    if (!faults.isEmpty()) {
      throw faults.getFirst();
    }
    return this;
  }
}
