package dev.waypost.legacy.handover;

import dev.waypost.engine.sequence.Fix;

/// One position that the frozen engine holds, for the current one.
final class Fixes {
  private Fixes() {}

  static Fix of(dev.waypost.legacy.frozen.sequence.Fix from) {
    Fix to = new Fix();
    to.epoch = from.epoch;
    to.seq = from.seq;
    to.timeMillis = from.timeMillis;
    to.latE7 = from.latE7;
    to.lonE7 = from.lonE7;
    to.accuracyDm = from.accuracyDm;
    to.speedDmps = from.speedDmps;
    to.ownTime = from.ownTime;
    to.byTime = from.byTime;
    to.trusted = from.trusted;
    to.vouched = from.vouched;
    to.refuted = from.refuted;
    to.corrected = from.corrected;
    to.arrivedAt = from.arrivedAt;
    to.undatedVersion = from.undatedVersion;
    to.unobservedDs = from.unobservedDs;
    to.unobservedRest = from.unobservedRest;
    return to;
  }
}
