package dev.waypost.engine;

import dev.waypost.engine.state.EditLog;
import dev.waypost.geo.EditedOperator;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.geo.zone.ZoneView;
import dev.waypost.model.DeviceKey;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// The versions of a catalog that edited each operator's zones, so that a [Rerun] need not read
/// those of all the others. Safe for any thread.
public final class EditIndex {
  private final ZoneCatalog catalog;
  private final Map<String, LongArrayList> versions = new HashMap<>();
  private long readVersion;

  public EditIndex(ZoneCatalog catalog) {
    this.catalog = catalog;
  }

  public ZoneCatalog catalog() {
    return catalog;
  }

  /// The edits that may concern one device, up to the catalog's present version.
  synchronized EditLog of(String operator, String device) {
    for (long newest = catalog.version(); readVersion < newest; ) {
      readVersion = catalog.versionAfter(readVersion);
      for (EditedOperator edit : catalog.edited(readVersion)) {
        if (edit.isForAll()) {
          versions.computeIfAbsent(edit.zones().name(), _ -> new LongArrayList(1)).add(readVersion);
        }
      }
    }
    LongArrayList own = versions.getOrDefault(operator, new LongArrayList(0));
    long[] sorted = own.elements();
    int count = own.size();
    long[] jobs =
        catalog
            .jobs()
            .concerning(DeviceKey.of(operator, device), readVersion)
            .mapToLong(catalog.revisions()::version)
            .sorted()
            .distinct()
            .toArray();
    return new EditLog() {
      @Override
      public long after(long version) {
        return Math.min(firstAfter(version, sorted, count), firstAfter(version, jobs, jobs.length));
      }

      @Override
      public List<EditedOperator> at(long version) {
        return catalog.edited(version).stream()
            .filter(edit -> edit.zones().name().equals(operator))
            .toList();
      }
    };
  }

  /// The first later version in which an edit with no date changes a zone that the device could
  /// meet in this one, or `Long.MAX_VALUE`.
  public long firstChangeAfter(String operator, String device, long version) {
    EditLog edits = of(operator, device);
    Revisions revisions = catalog.revisions();
    ZoneView then = ZoneView.saved(version);
    for (long next = edits.after(version); next != Long.MAX_VALUE; next = edits.after(next)) {
      for (int each = revisions.firstOf(next); each < revisions.endOf(next); each++) {
        int zone = revisions.zone(each);
        if (!revisions.dated(each)
            && revisions.governing(zone, then) != Revisions.NONE
            && revisions.find(catalog.operator(operator), revisions.id(each)) == zone) {
          return next;
        }
      }
    }
    return Long.MAX_VALUE;
  }

  /// Whether a revision up to a version was saved too late for some of a period that it may govern.
  public boolean hasBackdated(
      String operator, String device, long version, long fromMillis, long toMillis) {
    EditLog edits = of(operator, device);
    for (long next = edits.after(catalog.versionAt(fromMillis, version));
        next <= version;
        next = edits.after(next)) {
      long untilMillis = Math.min(toMillis, catalog.editTimeMillis(next));
      for (EditedOperator edit : edits.at(next)) {
        for (long dateMillis : edit.effectiveMillis()) {
          if (dateMillis < untilMillis) {
            return true;
          }
        }
      }
    }
    Revisions revisions = catalog.revisions();
    return catalog
        .jobs()
        .concerning(DeviceKey.of(operator, device), version)
        .anyMatch(
            job -> {
              long savedMillis = catalog.editTimeMillis(revisions.version(job));
              return revisions.dated(job)
                  && savedMillis > fromMillis
                  && revisions.effectiveMillis(job) < Math.min(toMillis, savedMillis);
            });
  }

  private static long firstAfter(long version, long[] sorted, int count) {
    int found = Arrays.binarySearch(sorted, 0, count, version + 1);
    int next = found < 0 ? ~found : found;
    return next < count ? sorted[next] : Long.MAX_VALUE;
  }
}
