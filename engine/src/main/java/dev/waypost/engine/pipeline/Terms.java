package dev.waypost.engine.pipeline;

import dev.waypost.geo.ZoneCatalog;

/// How the rows of a batch came.
///
/// @param version the last one whose undated revisions were in force then
/// @param lastEditMillis the time of its edit
/// @param backlogOffset the rows from here on queued as backlog
record Terms(ZoneCatalog catalog, long version, long lastEditMillis, int backlogOffset) {
  /// The last version whose undated revisions govern a position of a device that keeps our time.
  long undatedVersionAt(long timeMillis) {
    return timeMillis < lastEditMillis ? catalog.versionAt(timeMillis, version) : version;
  }
}
