package dev.waypost.engine.clock;

import static dev.waypost.engine.tick.Limits.SECOND;

import dev.waypost.engine.sequence.Intervals;
import dev.waypost.engine.state.Device;
import dev.waypost.model.Halves;

/// Tells a slow clock from a recording, for a device that has yet to show our time. A live device's
/// positions, or the last of each batch, stay the same way behind our clock. A recording's catch up
/// or fall behind, whatever any two of them do.
///
/// ```
/// word: that lag in tenths of a second (32 bits) | when it was last borne out, in seconds (30)
///       | how often (2)
/// ```
///
/// Both numbers wrap, and only their differences mean anything.
public final class Pace {
  private static final int PROOFS = 3;

  /// How much a live position's way here may vary, besides a tenth of its interval.
  private static final long JITTER_MILLIS = 2 * SECOND;

  private Pace() {}

  /// Notes a new position that is not on our time.
  public static void note(Device device, long timeMillis, long wallMillis) {
    long word = device.pace();
    int lagDs = (int) ((wallMillis - timeMillis) / 100);
    long laterMillis = 100L * (lagDs - Halves.high(word));
    long slackMillis = JITTER_MILLIS + Intervals.likelyMillis(device.intervals()) / 10;
    boolean sameBatch = proofs(word) == 0 && ageMillis(word, wallMillis) == 0;
    if (Math.abs(laterMillis) <= slackMillis && !sameBatch) {
      if (ageMillis(word, wallMillis) >= 2 * slackMillis) {
        set(device, Halves.high(word), wallMillis, Math.min(PROOFS, proofs(word) + 1));
      }
    } else if (laterMillis < 0 || hasLapsed(device, wallMillis)) {
      set(device, lagDs, wallMillis, 0);
    }
  }

  /// Notes the first position that is. It is the sequel only of a pace that was kept until now.
  public static void end(Device device, long wallMillis) {
    if (hasLapsed(device, wallMillis)) {
      forget(device);
    }
  }

  static void forget(Device device) {
    device.setPace(0);
  }

  /// Whether the device has been reporting at its own pace.
  public static boolean isLive(Device device) {
    return proofs(device.pace()) == PROOFS;
  }

  private static boolean hasLapsed(Device device, long wallMillis) {
    long ageMillis = ageMillis(device.pace(), wallMillis);
    return device.pace() == 0 || Math.abs(ageMillis) > Repeats.reachMillis(device);
  }

  private static long ageMillis(long word, long wallMillis) {
    return SECOND * ((moment(wallMillis) - (Halves.low(word) & ~PROOFS)) >> 2);
  }

  private static int proofs(long word) {
    return (int) word & PROOFS;
  }

  private static int moment(long wallMillis) {
    return (int) (wallMillis / SECOND) << 2;
  }

  private static void set(Device device, int lagDs, long wallMillis, int proofs) {
    device.setPace(Halves.pair(lagDs, moment(wallMillis) | proofs));
  }
}
