package dev.waypost.engine.state;

import dev.waypost.model.Guess;
import dev.waypost.model.Provision;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.LongStream;

/// The stretches that the engine has guessed at, for whoever tells their operators. They are a
/// result, like alerts, and no part of the engine's state.
public final class Guesses {
  private final List<Guess> named = new ArrayList<>();
  private final World world;

  Guesses(World world) {
    this.world = world;
  }

  /// Names the stretch between two times of the device's clock, which may be in either order. A
  /// world that only tries things out names nothing.
  public void name(Device device, long oneMillis, long otherMillis, Guess.Cause cause) {
    if (!world.aside && world.has(Provision.GUESSES_ARE_NAMED)) {
      long fromMillis = Math.min(oneMillis, otherMillis);
      named.add(new Guess(device.key(), fromMillis, Math.max(oneMillis, otherMillis), cause));
    }
  }

  /// Names the stretch that holds these times, if there are any.
  public void name(Device device, LongStream times, Guess.Cause cause) {
    LongSummaryStatistics all = times.summaryStatistics();
    if (all.getCount() > 0) {
      name(device, all.getMin(), all.getMax(), cause);
    }
  }

  public List<Guess> named() {
    return named;
  }

  public void clear() {
    named.clear();
  }
}
