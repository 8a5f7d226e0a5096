package dev.waypost.catalog;

import dev.waypost.geo.EditRules;
import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.model.ByteWriter;
import org.jspecify.annotations.Nullable;

/// Makes the records of the catalog's log, which [ZoneStore#append] takes.
///
/// ```
/// stage      1  zones
/// commit     6  time:8  expected revision:4  staged count:4  staged versions:8 each  zones
/// settings   3  time:8  strict:1  name
/// clock      7  time:8
/// zone       as [dev.waypost.geo.zone.ZoneCodec] has it, or the complement of a revision's handle:4
/// ```
///
/// The first byte gives both kind and format: a changed layout gets a new number. Kinds 2, 4 and 5
/// are commits too, with other [EditRules].
public final class CatalogRecords {
  static final byte STAGE = 1;
  static final byte OVERRIDING_COMMIT = 2;
  static final byte SETTINGS = 3;
  static final byte KEEPING_COMMIT = 4;
  static final byte VERBATIM_COMMIT = 5;
  static final byte COMMIT = 6;
  static final byte CLOCK = 7;
  static final int UNCONDITIONAL = -1;

  private CatalogRecords() {}

  /// An edit that saves, all at once, the zones of some logged stages and then those of one more.
  ///
  /// @param ifMatch the revision that the edit's first zone must be at, or null: see [Precondition]
  public static byte[] commit(
      long timeMillis,
      long[] stagedVersions,
      byte[] lastStage,
      @Nullable Integer ifMatch,
      EditRules rules) {
    byte kind =
        switch (rules) {
          case SCHEDULE -> COMMIT;
          case KEEP_PENDING -> KEEPING_COMMIT;
          case OVERRIDE_PENDING -> OVERRIDING_COMMIT;
          case VERBATIM -> VERBATIM_COMMIT;
        };
    ByteWriter out = new ByteWriter().u8(kind).i64(timeMillis);
    out.i32(ifMatch == null ? UNCONDITIONAL : ifMatch).i32(stagedVersions.length);
    for (long version : stagedVersions) {
      out.i64(version);
    }
    return out.raw(lastStage, 1, lastStage.length - 1).toByteArray();
  }

  /// Takes up a version and changes nothing: a stage with no zones.
  public static byte[] nothing() {
    return new byte[] {STAGE};
  }

  /// Sets back a catalog that was dated ahead. Release 0.2.0 cannot read it.
  public static byte[] clock(long timeMillis) {
    return new ByteWriter().u8(CLOCK).i64(timeMillis).toByteArray();
  }

  public static byte[] settings(long timeMillis, OperatorSettings settings) {
    ByteWriter out = new ByteWriter().u8(SETTINGS).i64(timeMillis);
    return out.bool(settings.strict()).text(settings.name()).toByteArray();
  }
}
