package dev.waypost.engine.state;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;

/// A way that a device has gone within a zone. Where polls time its positions, each step may be out
/// by a whole poll, and so is a stretch, however long it is.
///
/// @param sinceMillis when it last gave a place from before the stretch
/// @param dm how far it has gone at least
/// @param lastStepDm a step counts as no longer than the one before, so one jump adds nothing
public record Stretch(long sinceMillis, long dm, long lastStepDm) {
  /// With one more step, or only its end if that is further ahead of a vehicle that keeps the
  /// limit.
  public Stretch then(Stretch step, double limitMps) {
    long wayDm = dm + Math.min(lastStepDm, step.lastStepDm);
    return 100 * (wayDm - step.dm) > limitMps * (step.sinceMillis - sinceMillis)
        ? new Stretch(sinceMillis, wayDm, step.lastStepDm)
        : step;
  }

  /// The least speed that explains it.
  public int dmpsBy(long millis) {
    return Math.clamp(1_000 * dm / Math.max(1, millis - sinceMillis), 0, Integer.MAX_VALUE);
  }

  void writeTo(ByteWriter out) {
    out.signed(sinceMillis).signed(dm).varint(lastStepDm);
  }

  static Stretch readFrom(ByteReader in) {
    return new Stretch(in.signed(), in.signed(), in.varint());
  }
}
