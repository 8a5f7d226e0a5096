package dev.waypost.catalog;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.waypost.geo.EditRules;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.geo.zone.Tuning;
import dev.waypost.geo.zone.ZoneCodec;
import dev.waypost.model.ByteWriter;
import java.io.IOException;

/// Finishes a generation whose last records no node has any more. The next generation keeps all
/// that the versions after its horizon did, so other records can be made that have the same
/// revisions, handles, times and settings.
final class RetoldEnd {
  private RetoldEnd() {}

  /// Returns false if too much is missing.
  static boolean add(ZoneStore unfinished, ZoneStore next) throws IOException {
    long end = next.firstLogged() - 1;
    if (!unfinished.isWhole()
        || unfinished.version() < next.horizon().version()
        || unfinished.version() >= end) {
      return false;
    }
    for (long version = unfinished.version() + 1; version < end; version++) {
      unfinished.append(recordOf(next.catalog(), version));
    }
    unfinished.append(CatalogRecords.end(next.horizon()));
    unfinished.sync();
    return true;
  }

  private static byte[] recordOf(ZoneCatalog catalog, long version) {
    long millis = catalog.editTimeMillis(version);
    Revisions revisions = catalog.revisions();
    if (revisions.firstOf(version) < revisions.endOf(version)) {
      return CatalogRecords.commit(
          millis, new long[0], stageOf(revisions, version), null, EditRules.VERBATIM);
    }
    for (OperatorSettings now : catalog.operators(version)) {
      OperatorSettings before = catalog.operator(now.name()).settings(version - 1);
      if (!now.equals(before)) {
        return now.strict() != before.strict()
            ? CatalogRecords.settings(millis, now)
            : CatalogRecords.tuning(millis, now.name(), Tuning.to(now));
      }
    }
    return CatalogRecords.clock(millis);
  }

  private static byte[] stageOf(Revisions revisions, long version) {
    ByteWriter stage = new ByteWriter().u8(CatalogRecords.STAGE);
    for (int r = revisions.firstOf(version); r < revisions.endOf(version); r++) {
      long address = revisions.record(r);
      int length = ZoneCodec.length(revisions.records(), address);
      stage.raw(revisions.records().asSlice(address, length).toArray(JAVA_BYTE));
    }
    return stage.toByteArray();
  }
}
