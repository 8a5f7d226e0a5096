package dev.waypost.engine;

import dev.waypost.engine.state.EditLog;
import dev.waypost.geo.EditedOperator;
import dev.waypost.geo.ZoneCatalog;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;

/// The edits that may concern one device, as an [EditIndex] had them at one moment.
final class DeviceEdits implements EditLog {
  /// The start of a list that goes on growing.
  private static final class Versions {
    private final long[] sorted;
    private final int count;

    Versions(LongArrayList list) {
      sorted = list.elements();
      count = list.size();
    }

    long firstAfter(long version) {
      int next = countThrough(version);
      return next < count ? sorted[next] : Long.MAX_VALUE;
    }

    /// -1 if there is none.
    long lastThrough(long version) {
      int next = countThrough(version);
      return next > 0 ? sorted[next - 1] : -1;
    }

    private int countThrough(long version) {
      int found = Arrays.binarySearch(sorted, 0, count, version);
      return found < 0 ? ~found : found + 1;
    }
  }

  private final ZoneCatalog catalog;
  private final String operator;
  private final Versions plain;
  private final Versions others;
  private final Versions jobs;

  /// @param plain the versions that changed the operator's zones with no dates and no job zones
  /// @param jobs those with job zones of the device
  DeviceEdits(
      ZoneCatalog catalog,
      String operator,
      LongArrayList plain,
      LongArrayList others,
      LongArrayList jobs) {
    this.catalog = catalog;
    this.operator = operator;
    this.plain = new Versions(plain);
    this.others = new Versions(others);
    this.jobs = new Versions(jobs);
  }

  @Override
  public long after(long version) {
    return Math.min(plain.firstAfter(version), unusualAfter(version));
  }

  private long unusualAfter(long version) {
    return Math.min(others.firstAfter(version), jobs.firstAfter(version));
  }

  @Override
  public List<EditedOperator> at(long version) {
    if (plain.lastThrough(version) == version) {
      return List.of(new EditedOperator(catalog.operator(operator), true, new long[0], false));
    }
    return catalog.edited(version).stream()
        .filter(edit -> edit.zones().name().equals(operator))
        .toList();
  }

  /// For an engine that moves to the version which `reached` gives. Of the plain edits on its way,
  /// only the last leaves any trace, so a run does not begin by going through years of them.
  EditLog forMovesTo(LongSupplier reached) {
    return new EditLog() {
      @Override
      public long after(long version) {
        long last = plain.lastThrough(reached.getAsLong());
        return Math.min(last > version ? last : plain.firstAfter(version), unusualAfter(version));
      }

      @Override
      public List<EditedOperator> at(long version) {
        return DeviceEdits.this.at(version);
      }
    };
  }
}
