package dev.waypost.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waypost.geo.zone.OperatorZones;
import dev.waypost.model.ByteReader;
import java.util.TreeMap;

/// What one shard keeps about an operator.
final class Operator {
  private static final int EDITS_REMEMBERED = 10_000;

  final int index;
  final String name;
  final byte[] nameBytes;
  final OperatorZones zones;
  boolean strict;

  /// How long the operator's waits have stood still while others' ran.
  long pausedMillis;

  /// When we last refused its backlog, by its clock.
  long backlogRefusedAt = Limits.LONG_AGO;

  /// When the [Sweep] last looked at its long-silent devices, by the engine's clock.
  long sweptDeepAt = Limits.LONG_AGO;

  /// The last versions with an undated and with a dated revision of its zones, and the latest
  /// `effective_at` that has come. Unlike [#zones], they are the same on every replica.
  long lastUndatedVersion;

  long lastDatedVersion;
  long latestEffectiveMillis = Long.MIN_VALUE;

  /// Its devices that have positions yet to be judged.
  int waiting;

  /// Whether its rows go through its [#arrears]. See [Meter].
  boolean queueing;

  final Arrears arrears = new Arrears();
  final Tally tally = new Tally();
  final Retired retired = new Retired();

  /// For each recent edit, the devices that it has brought an alert.
  final TreeMap<Long, Long> reclassified = new TreeMap<>();

  Operator(int index, String name, OperatorZones zones) {
    this.index = index;
    this.name = name;
    nameBytes = name.getBytes(UTF_8);
    this.zones = zones;
  }

  /// Whether some revision may be in force that the device has not been judged by.
  boolean isAheadOf(Device device) {
    return device.viewUndatedVersion() < lastUndatedVersion
        || device.viewVersion() < lastDatedVersion
        || device.viewTimeMillis() < latestEffectiveMillis;
  }

  /// See [ReadAhead].
  long touch() {
    return pausedMillis + latestEffectiveMillis + (strict ? 1 : 0);
  }

  void countReclassified(long version) {
    reclassified.merge(version, 1L, Long::sum);
    if (reclassified.size() > EDITS_REMEMBERED) {
      reclassified.pollFirstEntry();
    }
  }

  void writeTo(StateWriter out) {
    out.bytes.varint(pausedMillis).varint(lastUndatedVersion).varint(lastDatedVersion);
    out.bytes.signed(latestEffectiveMillis).signed(backlogRefusedAt).signed(sweptDeepAt);
    out.each(reclassified.entrySet(), e -> out.bytes.varint(e.getKey()).varint(e.getValue()));
    arrears.writeTo(out);
    retired.writeTo(out);
  }

  void readFrom(StateReader in) {
    ByteReader bytes = in.bytes();
    pausedMillis = bytes.varint();
    lastUndatedVersion = bytes.varint();
    lastDatedVersion = bytes.varint();
    latestEffectiveMillis = bytes.signed();
    backlogRefusedAt = bytes.signed();
    sweptDeepAt = bytes.signed();
    in.each(() -> reclassified.put(bytes.varint(), bytes.varint()));
    if (!in.isV1()) {
      arrears.readFrom(in);
      retired.readFrom(in);
    }
  }
}
