package dev.waypost.catalog;

import dev.waypost.geo.shape.InvalidZoneException;
import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneCodec;
import dev.waypost.model.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Makes the records of the catalog's log, which [ZoneStore#append] takes.
///
/// ```
/// stage      1  zones
/// commit     2  time:8  expected revision:4  staged count:4  staged versions:8 each  zones
/// settings   3  time:8  strict:1  name
/// ```
///
/// The first byte gives both kind and format: a changed layout gets a new number.
public final class CatalogRecords {
  /// The most that [#stages] puts in one record.
  public static final int MAX_STAGE_BYTES = 1_800_000;

  /// As the expected revision: the zone must not exist.
  public static final int ABSENT = 0;

  /// As the expected revision: the zone must exist, at any revision.
  public static final int ANY = Integer.MAX_VALUE;

  static final byte STAGE = 1;
  static final byte COMMIT = 2;
  static final byte SETTINGS = 3;
  static final int UNCONDITIONAL = -1;

  private CatalogRecords() {}

  /// Cuts zones into records that change nothing until a commit names them. There is always at
  /// least one. The last need not be logged: it can ride in the commit.
  ///
  /// @throws InvalidZoneException if one zone is larger than a record
  public static List<byte[]> stages(Iterable<Zone> zones) {
    List<byte[]> records = new ArrayList<>();
    ByteWriter out = new ByteWriter().u8(STAGE);
    for (Zone zone : zones) {
      byte[] encoded = ZoneCodec.encode(zone);
      if (encoded.length >= MAX_STAGE_BYTES) {
        throw new InvalidZoneException(
            "zone %s takes %d bytes with its properties, and the limit is %d"
                .formatted(zone.id(), encoded.length, MAX_STAGE_BYTES - 1));
      }
      if (out.size() + encoded.length > MAX_STAGE_BYTES) {
        records.add(out.toByteArray());
        out.truncate(1);
      }
      out.raw(encoded);
    }
    records.add(out.toByteArray());
    return records;
  }

  /// An edit that saves, all at once, the zones of some logged stages and then those of one more.
  ///
  /// @param ifMatch the revision that the edit's first zone must be at, [#ABSENT], [#ANY] or null
  public static byte[] commit(
      long timeMillis, long[] stagedVersions, byte[] lastStage, @Nullable Integer ifMatch) {
    ByteWriter out = new ByteWriter().u8(COMMIT).i64(timeMillis);
    out.i32(ifMatch == null ? UNCONDITIONAL : ifMatch).i32(stagedVersions.length);
    for (long version : stagedVersions) {
      out.i64(version);
    }
    return out.raw(lastStage, 1, lastStage.length - 1).toByteArray();
  }

  public static byte[] settings(long timeMillis, OperatorSettings settings) {
    ByteWriter out = new ByteWriter().u8(SETTINGS).i64(timeMillis);
    return out.bool(settings.strict()).text(settings.name()).toByteArray();
  }
}
