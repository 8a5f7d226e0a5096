package dev.waypost.engine.pipeline;

import dev.waypost.geo.ZoneCatalog;

/// How the rows of a batch came.
final class Terms {
  private final ZoneCatalog catalog;
  private final long version;
  private final long lastEditMillis;
  private final int backlogOffset;

  // The last version that was looked up, and the earliest and latest times that have given it. A
  // later time never gives an earlier version, so all between give it too.
  private long found = -1;
  private long foundFromMillis = Long.MAX_VALUE;
  private long foundToMillis = Long.MIN_VALUE;

  /// @param version the last one whose undated revisions were in force then
  /// @param lastEditMillis the time of its edit
  /// @param backlogOffset the rows from here on queued as backlog
  Terms(ZoneCatalog catalog, long version, long lastEditMillis, int backlogOffset) {
    this.catalog = catalog;
    this.version = version;
    this.lastEditMillis = lastEditMillis;
    this.backlogOffset = backlogOffset;
  }

  long version() {
    return version;
  }

  long lastEditMillis() {
    return lastEditMillis;
  }

  int backlogOffset() {
    return backlogOffset;
  }

  /// The last version whose undated revisions govern a position of a device that keeps our time.
  long undatedVersionAt(long timeMillis) {
    if (timeMillis >= lastEditMillis) {
      return version;
    }
    if (timeMillis < foundFromMillis || timeMillis > foundToMillis) {
      lookUp(timeMillis);
    }
    return found;
  }

  private void lookUp(long timeMillis) {
    long before = found;
    found = catalog.versionAt(timeMillis, version);
    foundFromMillis = found == before ? Math.min(foundFromMillis, timeMillis) : timeMillis;
    foundToMillis = found == before ? Math.max(foundToMillis, timeMillis) : timeMillis;
  }
}
