package dev.waypost.geo.zone;

import dev.waypost.geo.memory.Region;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/// One operator's part of the catalog, in all versions: a handle that stays valid. Safe to read
/// from any thread.
///
/// Answers that take no version describe all that this node holds, which may be ahead of other
/// replicas. They may save work, but must not decide an alert.
public final class OperatorZones {

  private final String name;
  private final int number;
  private final OperatorSettings unconfigured;
  private final ConcurrentSkipListMap<Long, OperatorSettings> settingsByVersion =
      new ConcurrentSkipListMap<>();
  private final EffectiveDates dates = new EffectiveDates();
  private final ZoneList zones;
  private final OperatorZones jobs;
  private final ZoneUsage usage = new ZoneUsage();

  private volatile long firstVersion = Long.MAX_VALUE;
  private volatile long lastEditVersion;
  private volatile long wholeFromMillis = Long.MIN_VALUE;

  /// That of [#dates], here for every position to read.
  private volatile long lastEffectiveMillis = Long.MIN_VALUE;

  private volatile boolean everUnusual;
  private volatile long firstSilenceVersion = Long.MAX_VALUE;
  private volatile long firstSpeedVersion = Long.MAX_VALUE;
  private volatile boolean ownMargins;
  private volatile int crossingLevels;
  private volatile int levels;
  private volatile long lastCoarseVersion;
  private volatile long lastCoarseEffectiveMillis = Long.MIN_VALUE;

  /// @param number positive
  public OperatorZones(String name, int number, Region zoneLists) {
    this(name, number, new ZoneList(zoneLists));
  }

  private OperatorZones(String name, int number, ZoneList zones) {
    this.name = name;
    this.number = number;
    unconfigured = new OperatorSettings(name, false);
    this.zones = zones;
    jobs = isForJobs() ? this : new OperatorZones(name, number | Integer.MIN_VALUE, zones);
  }

  /// The same operator's revisions that have `only_devices`. They have cells and dates of their
  /// own, which no look-up for a position reads.
  public OperatorZones jobs() {
    return jobs;
  }

  /// Whether this is some operator's [#jobs].
  public boolean isForJobs() {
    return number < 0;
  }

  /// Whether any revision has `only_devices`.
  public boolean hasJobs() {
    return jobs.firstVersion != Long.MAX_VALUE;
  }

  public String name() {
    return name;
  }

  /// Whether the operator had settings or zones by this version.
  public boolean exists(long version) {
    return firstVersion <= version;
  }

  public OperatorSettings settings(long version) {
    Map.Entry<Long, OperatorSettings> entry =
        everUnusual ? settingsByVersion.floorEntry(version) : null;
    return entry == null ? unconfigured : entry.getValue();
  }

  /// Its settings as the versions after `version` saved them.
  public Map<Long, OperatorSettings> settingsAfter(long version) {
    return Collections.unmodifiableMap(settingsByVersion.tailMap(version, false));
  }

  public boolean strict(long version) {
    return settings(version).strict();
  }

  /// Whether any revision up to this version has `silent_after_s`.
  public boolean hasSilenceLimits(long version) {
    return firstSilenceVersion <= version;
  }

  /// The same for `speeding_above_mps`.
  public boolean hasSpeedLimits(long version) {
    return firstSpeedVersion <= version;
  }

  /// Notes which of those two a new revision has, and returns whether its version is the first with
  /// either.
  public boolean noteLimits(long version, Revisions revisions, int revision) {
    if (version < firstSilenceVersion && revisions.silentAfterMillis(revision) >= 0) {
      firstSilenceVersion = version;
    }
    if (version < firstSpeedVersion && revisions.speedingAboveMps(revision) >= 0) {
      firstSpeedVersion = version;
    }
    return firstSilenceVersion == version || firstSpeedVersion == version;
  }

  /// Whether every revision applies to the view, so that any later view meets the same zones.
  public boolean settled(ZoneView view) {
    return view.covers(lastEditVersion, lastEffectiveMillis);
  }

  /// No `effective_at` is later than `timeMillis` and earlier than this, which may be
  /// `Long.MAX_VALUE`.
  public long nextEffectiveAfter(long timeMillis) {
    return timeMillis >= lastEffectiveMillis ? Long.MAX_VALUE : dates.noneBefore(timeMillis);
  }

  public EffectiveDates dates() {
    return dates;
  }

  /// Whether any revision has crossings on.
  public boolean hasCrossings() {
    return crossingLevels != 0;
  }

  /// Whether any revision has an exit margin of its own.
  public boolean hasOwnMargins() {
    return ownMargins;
  }

  public void noteOwnMargin() {
    ownMargins = true;
  }

  /// In a generation that is [Horizon#traced]: the latest `effective_at` that a horizon has passed.
  public long wholeFromMillis() {
    return wholeFromMillis;
  }

  public void noteWholeFrom(long millis) {
    wholeFromMillis = millis;
  }

  public ZoneUsage usage() {
    return usage;
  }

  public ZoneList zones() {
    return zones;
  }

  /// Tells operators apart in this node's index; it differs between nodes.
  public int number() {
    return number;
  }

  /// A bit for each level of the [Grid] that holds any of its zones.
  public int levels() {
    return levels;
  }

  public void configure(long version, OperatorSettings settings) {
    settingsByVersion.put(version, settings);
    if (!settings.equals(unconfigured)) {
      everUnusual = true;
    }

    noteVersion(version);
  }

  /// @param effectiveMillis `Long.MIN_VALUE` for an undated revision
  public void noteRevision(long version, long effectiveMillis, long editMillis) {
    if (lastEditVersion != version) {
      lastEditVersion = version;
      noteVersion(version);
    }
    if (effectiveMillis != Long.MIN_VALUE) {
      dates.add(effectiveMillis, editMillis);
      lastEffectiveMillis = dates.lastMillis();
    }
  }

  /// Whether some dated revision takes effect after this time.
  public boolean hasEffectiveAfter(long timeMillis) {
    return timeMillis < lastEffectiveMillis;
  }

  /// The levels at which some change may not apply to a view.
  public int unsettledLevels(ZoneView view) {
    return view.covers(lastCoarseVersion, lastCoarseEffectiveMillis) ? levels & 1 : levels;
  }

  /// Notes that a revision came to a level, or took over from one there.
  public void noteChange(int level, long version, long effectiveMillis) {
    if (level > 0) {
      lastCoarseVersion = version;
      lastCoarseEffectiveMillis = Math.max(effectiveMillis, lastCoarseEffectiveMillis);
    }
  }

  /// As [#levels], for the zones with crossings on.
  public int crossingLevels() {
    return crossingLevels;
  }

  public void noteLevel(int level, boolean crossings) {
    int withLevel = levels | 1 << level;
    if (withLevel != levels) {
      levels = withLevel;
    }
    int withCrossings = crossingLevels | 1 << level;
    if (crossings && withCrossings != crossingLevels) {
      crossingLevels = withCrossings;
    }
  }

  public void save(ByteWriter out) {
    out.i64(firstVersion).varint(lastEditVersion).bool(ownMargins).u8(crossingLevels).u8(levels);
    out.varint(lastCoarseVersion).i64(lastCoarseEffectiveMillis).varint(settingsByVersion.size());
    settingsByVersion.forEach((version, settings) -> settings.writeTo(out.varint(version)));
    out.i64(firstSilenceVersion).i64(firstSpeedVersion);
    dates.save(out);
    if (!isForJobs()) {
      zones.save(out);
      usage.save(out);
      jobs.save(out);
    }
  }

  public void load(ByteReader in) {
    firstVersion = in.i64();
    lastEditVersion = in.varint();
    ownMargins = in.bool();
    crossingLevels = in.u8();
    levels = in.u8();
    lastCoarseVersion = in.varint();
    lastCoarseEffectiveMillis = in.i64();
    for (int count = in.count(); count > 0; count--) {
      long version = in.varint();
      configure(version, OperatorSettings.readFrom(name, in));
    }
    firstSilenceVersion = in.i64();
    firstSpeedVersion = in.i64();
    dates.load(in);
    lastEffectiveMillis = dates.lastMillis();
    if (!isForJobs()) {
      zones.load(in);
      usage.load(in);
      jobs.load(in);
    }
  }

  /// Notes that the operator exists at a version.
  public void noteVersion(long version) {
    if (version < firstVersion) {
      firstVersion = version;
    }
  }
}
