package dev.waypost.engine.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waypost.engine.storage.StateReader;
import dev.waypost.engine.storage.StateWriter;
import dev.waypost.engine.tick.Limits;
import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.geo.zone.OperatorZones;
import dev.waypost.model.ByteReader;
import dev.waypost.model.Provision;
import dev.waypost.model.Rules;
import java.util.TreeMap;

/// What one engine keeps about an operator.
public final class Operator {
  private static final int EDITS_REMEMBERED = 10_000;

  public final int index;

  /// 0 for never.
  public long silentAfterMillis;

  public long outageWaitMillis;

  /// When the `Sweep` last looked at its long-silent devices, by the engine's clock.
  public long sweptDeepAt = Limits.LONG_AGO;

  /// The last version, and the latest moment, whose edits have had their grace from the `Sweep`.
  public long gracedVersion;

  public long gracedMillis;

  // An ordinary position reads only the fields from here to `zones`. The JVM lays fields out by
  // size, and those of one size as they are declared, so these take under 64 bytes in a row.

  /// The last versions with an undated and with a dated revision of its zones, and the latest
  /// `effective_at` that has come. Unlike [#zones], they are the same on every replica.
  private long lastUndatedVersion;

  private long lastDatedVersion;
  public long latestEffectiveMillis = Long.MIN_VALUE;

  /// For positions that state no accuracy, or 0.
  public int defaultAccuracyDm;

  /// Its devices that have positions yet to be judged.
  public int waiting;

  public boolean strict;

  /// Whether it or one of its zones has ever had `silent_after_s`, so that its devices have a
  /// [Pulse].
  public boolean watched;

  // Whether any of its zones has had each.
  public boolean hasSilenceLimits;
  public boolean hasSpeedLimits;

  /// See `RollCall`.
  public boolean awaitsRollCall;

  /// Whether its rows go through its [#arrears]. See [Meter].
  public boolean queueing;

  public OperatorClock clock = new OperatorClock();
  public final OperatorZones zones;

  public final Arrears arrears = new Arrears();
  public final Tally tally = new Tally();
  public final String name;
  public final byte[] nameBytes;
  public final Retired retired = new Retired();
  public final Openings openings = new Openings();

  /// For each recent edit, the devices that it has brought an alert.
  public final TreeMap<Long, Long> reclassified = new TreeMap<>();

  private final OperatorSummaries summaries;

  Operator(int index, String name, OperatorZones zones, OperatorSummaries summaries) {
    this.summaries = summaries;
    this.index = index;
    this.name = name;
    nameBytes = name.getBytes(UTF_8);
    this.zones = zones;
  }

  /// Takes up the settings of a catalog version, and returns whether they call for a `RollCall`.
  boolean configure(long version) {
    OperatorSettings settings = zones.settings(version);
    boolean changed =
        silentAfterMillis != settings.silentAfterMillis()
            || hasSilenceLimits != zones.hasSilenceLimits(version);
    strict = settings.strict();
    defaultAccuracyDm = settings.defaultAccuracyDm();
    silentAfterMillis = settings.silentAfterMillis();
    outageWaitMillis = settings.outageWaitMillis();
    hasSilenceLimits = zones.hasSilenceLimits(version);
    hasSpeedLimits = zones.hasSpeedLimits(version);
    watched |= changed;
    awaitsRollCall |= changed;
    summaries.update(this);
    return changed;
  }

  /// Shares its clock with another engine, and takes up all else that does not depend on its
  /// devices.
  public void takeAfter(Operator other) {
    watched = other.watched;
    clock = other.clock;
    sweptDeepAt = other.sweptDeepAt;
    lastUndatedVersion = other.lastUndatedVersion;
    lastDatedVersion = other.lastDatedVersion;
    latestEffectiveMillis = other.latestEffectiveMillis;
    gracedVersion = other.gracedVersion;
    gracedMillis = other.gracedMillis;
    summaries.update(this);
  }

  public void shareClockOf(Operator other) {
    clock = other.clock;
    summaries.update(this);
  }

  public long lastUndatedVersion() {
    return lastUndatedVersion;
  }

  public long lastDatedVersion() {
    return lastDatedVersion;
  }

  public void setLastVersions(long undated, long dated) {
    lastUndatedVersion = undated;
    lastDatedVersion = dated;
    summaries.update(this);
  }

  /// Whether it has anything that [#takeAfter] would not bring back, besides rows.
  boolean hasStateOfItsOwn() {
    return arrears.hasWork() || !retired.isEmpty() || !reclassified.isEmpty();
  }

  /// As [Device#isBehindEdits], but for the zones of all its devices alone.
  public boolean isAheadOf(Device device) {
    return device.viewUndatedVersion() < lastUndatedVersion
        || device.viewVersion() < lastDatedVersion
        || device.viewTimeMillis() < latestEffectiveMillis;
  }

  public void endGrace(long version, long wallMillis) {
    gracedVersion = Math.max(gracedVersion, version);
    gracedMillis = Math.max(gracedMillis, wallMillis);
  }

  /// See `ReadAhead`.
  public long touch() {
    return lastUndatedVersion + (strict ? 1 : 0);
  }

  /// An estimate of what it takes in one engine, besides its [#tally].
  public long overheadBytes() {
    return 900 + 80L * reclassified.size();
  }

  public void countReclassified(long version) {
    reclassified.merge(version, 1L, Long::sum);
    if (reclassified.size() > EDITS_REMEMBERED) {
      reclassified.pollFirstEntry();
    }
  }

  void writeTo(StateWriter out, Rules rules) {
    out.bytes.varint(clock.pausedMillis()).varint(lastUndatedVersion).varint(lastDatedVersion);
    out.bytes.signed(latestEffectiveMillis).signed(clock.backlogRefusedAt).signed(sweptDeepAt);
    out.each(reclassified.entrySet(), e -> out.bytes.varint(e.getKey()).varint(e.getValue()));
    arrears.writeTo(out);
    retired.writeTo(out);
    out.bytes.varint(gracedVersion).signed(gracedMillis).bool(watched).bool(awaitsRollCall);
    if (rules.has(Provision.REFUSAL_IS_NO_SILENCE)) {
      out.bytes.signed(clock.refusedAt);
    }
    if (rules.has(Provision.ALERTS_CARRY_DROPPED_ZONES)) {
      openings.writeTo(out.bytes);
    }
  }

  void readFrom(StateReader in, Rules rules) {
    ByteReader bytes = in.bytes();
    clock.pause(bytes.varint() - clock.pausedMillis());
    lastUndatedVersion = bytes.varint();
    lastDatedVersion = bytes.varint();
    latestEffectiveMillis = bytes.signed();
    clock.backlogRefusedAt = bytes.signed();
    sweptDeepAt = bytes.signed();
    in.each(() -> reclassified.put(bytes.varint(), bytes.varint()));
    arrears.readFrom(in);
    retired.readFrom(in);
    gracedVersion = bytes.varint();
    gracedMillis = bytes.signed();
    watched = bytes.bool();
    awaitsRollCall = bytes.bool();
    if (rules.has(Provision.REFUSAL_IS_NO_SILENCE)) {
      clock.refusedAt = bytes.signed();
    }
    if (rules.has(Provision.ALERTS_CARRY_DROPPED_ZONES)) {
      openings.readFrom(bytes);
    }
    summaries.update(this);
  }
}
