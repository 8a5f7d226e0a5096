package dev.waypost.engine;

import dev.waypost.engine.state.EditLog;
import dev.waypost.geo.EditedOperator;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.geo.zone.ZoneView;
import dev.waypost.model.DeviceKey;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.Map;

/// The versions of a catalog that edited each operator's zones, so that a [Rerun] need not read
/// those of all the others. Safe for any thread.
public final class EditIndex {
  /// The versions that edited one operator's zones. A plain one has no dates and no job zones.
  private record Edits(LongArrayList plain, LongArrayList others) {
    Edits() {
      this(new LongArrayList(0), new LongArrayList(0));
    }
  }

  private final ZoneCatalog catalog;
  private final Map<String, Edits> versions = new HashMap<>();
  private long readVersion;

  public EditIndex(ZoneCatalog catalog) {
    this.catalog = catalog;
  }

  public ZoneCatalog catalog() {
    return catalog;
  }

  /// The edits that may concern one device, up to the catalog's present version.
  synchronized DeviceEdits of(String operator, String device) {
    for (long newest = catalog.version(); readVersion < newest; ) {
      readVersion = catalog.versionAfter(readVersion);
      for (EditedOperator edit : catalog.edited(readVersion)) {
        if (edit.isForAll()) {
          Edits own = versions.computeIfAbsent(edit.zones().name(), _ -> new Edits());
          boolean isPlain = edit.effectiveMillis().length == 0 && !edit.jobs();
          (isPlain ? own.plain : own.others).add(readVersion);
        }
      }
    }
    Edits own = versions.getOrDefault(operator, new Edits());
    LongArrayList jobs =
        LongArrayList.toList(
            catalog
                .jobs()
                .concerning(DeviceKey.of(operator, device), readVersion)
                .mapToLong(catalog.revisions()::version)
                .sorted()
                .distinct());
    return new DeviceEdits(catalog, operator, own.plain, own.others, jobs);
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
}
