package dev.waypost.geo.zone;

/// Which revisions govern one position. Of those that apply to it, a zone's latest governs.
///
/// A dated revision applies if it was made by [#version] and is effective at [#timeMillis]. An
/// undated one applies if it was made by [#undatedVersion], which is lower for a backlog. Mutable,
/// so that one object serves every position.
public final class ZoneView {
  private long version;
  private long undatedVersion;
  private long timeMillis;

  /// The zones that a live position taken at `timeMillis` meets.
  public static ZoneView at(long version, long timeMillis) {
    return new ZoneView().set(version, version, timeMillis);
  }

  /// Every zone as last saved by `version`, even if that takes effect later.
  public static ZoneView saved(long version) {
    return at(version, Long.MAX_VALUE);
  }

  public ZoneView set(long version, long undatedVersion, long timeMillis) {
    this.version = version;
    this.undatedVersion = Math.min(version, undatedVersion);
    this.timeMillis = timeMillis;
    return this;
  }

  public long version() {
    return version;
  }

  public long undatedVersion() {
    return undatedVersion;
  }

  public long timeMillis() {
    return timeMillis;
  }

  /// Whether all revisions up to this version and effective time are certain to apply.
  public boolean covers(long lastVersion, long lastEffectiveMillis) {
    return lastVersion <= undatedVersion && lastEffectiveMillis <= timeMillis;
  }

  @Override
  public String toString() {
    return "version " + version + ", undated to " + undatedVersion + ", at " + timeMillis;
  }
}
