package dev.waypost.fleet.sim;

import static dev.waypost.model.Position.ABSENT;

import dev.waypost.model.PositionWriter;

/// A position that a tracker has taken. Its time counts from the run's start.
///
/// @param number counts the device's reporting times from 1, whatever its `seq` says
record TakenPosition(
    byte[] key,
    int number,
    long seq,
    long takenMillis,
    int latE7,
    int lonE7,
    int accuracyDm,
    int speedDmps) {
  void writeTo(PositionWriter out, long startMillis) {
    out.add(
        key,
        0,
        ABSENT,
        seq,
        startMillis + takenMillis,
        latE7,
        lonE7,
        accuracyDm,
        speedDmps,
        ABSENT,
        ABSENT);
  }
}
