package dev.waypost.catalog;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.waypost.geo.EditRules;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.geo.zone.Horizon;
import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.geo.zone.Tuning;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneCodec;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Makes the records of the catalog's log, which [ZoneStore#append] takes.
///
/// ```
/// stage      1  zones
/// commit    17  time:8  expected revision:4  staged count:4  staged versions:8 each  zones
/// settings   3  time:8  strict:1  name
/// clock      7  time:8
/// signed     8  length:4  key id  label  a whole commit; the length is that of the id and label
/// tuning     9  time:8  a [Tuning]  name
/// end       10  the next horizon: generation:4  version:8  time:8  forgotten by:8  1 if traced
///               erased handles:4 each
/// zones      any number of: zone  |  0:4  generation of the handles after it:4, which is otherwise 0
/// zone       as [dev.waypost.geo.zone.ZoneCodec] has it, or the complement of a revision's handle:4
/// ```
///
/// The first byte gives both kind and format: a changed layout gets a new number. Kinds 2, 4, 5, 6,
/// 15 and 16 are commits too, with other [EditRules]. Kinds 11 to 14 are those of a
/// [CatalogSnapshot], and are never logged.
public final class CatalogRecords {
  static final byte STAGE = 1;
  static final byte OVERRIDING_COMMIT = 2;
  static final byte SETTINGS = 3;
  static final byte KEEPING_COMMIT = 4;
  static final byte VERBATIM_COMMIT = 5;
  static final byte LOOSE_COMMIT = 6;
  static final byte CLOCK = 7;
  static final byte SIGNED = 8;
  static final byte TUNING = 9;
  static final byte END = 10;
  static final byte HEAD = 11;
  static final byte PART = 12;
  static final byte CARRIED = 13;
  static final byte SEAL = 14;
  static final byte UNMENDED_COMMIT = 15;
  static final byte UNGUARDED_COMMIT = 16;
  static final byte COMMIT = 17;

  /// Takes the place of a zone's length.
  static final int GENERATION_MARK = 0;

  static final int GENERATION_MARK_BYTES = 2 * Integer.BYTES;
  static final int UNCONDITIONAL = -1;
  private static final int SIGNED_HEADER_BYTES = 1 + Integer.BYTES;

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
          case UNGUARDED_SCHEDULE -> UNGUARDED_COMMIT;
          case UNMENDED_SCHEDULE -> UNMENDED_COMMIT;
          case LOOSE_SCHEDULE -> LOOSE_COMMIT;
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

  /// A [#commit] with the key that made it. Release 0.3.0 cannot read it.
  public static byte[] signed(Editor editor, byte[] commit) {
    byte[] who = new ByteWriter().text(editor.id()).text(editor.label()).toByteArray();
    ByteWriter out = new ByteWriter().u8(SIGNED).i32(who.length);
    return out.raw(who, 0, who.length).raw(commit, 0, commit.length).toByteArray();
  }

  /// Where a record begins within its signature, which is 0 if it has none.
  static int unsignedStart(MemorySegment record) {
    return record.get(JAVA_BYTE, 0) == SIGNED
        ? SIGNED_HEADER_BYTES + reader(record, 1, Integer.BYTES).i32()
        : 0;
  }

  static boolean isLogged(byte kind) {
    return kind < HEAD || kind > SEAL;
  }

  /// Of a signed record, the kind of what it wraps.
  static byte kind(MemorySegment record) {
    return record.get(JAVA_BYTE, unsignedStart(record));
  }

  static Optional<Editor> editor(MemorySegment record) {
    int end = unsignedStart(record);
    if (end == 0) {
      return Optional.empty();
    }
    ByteReader in = reader(record, SIGNED_HEADER_BYTES, end - SIGNED_HEADER_BYTES);
    return Optional.of(new Editor(in.text(), in.text()));
  }

  /// The zones in a stage or a commit itself, for a record that has not been applied.
  public static List<Zone> zones(byte[] bytes, ZoneCatalog catalog) {
    Revisions known = catalog.revisions();
    MemorySegment record = MemorySegment.ofArray(bytes);
    long at = unsignedStart(record);
    switch (bytes[(int) at++]) {
      case STAGE -> {}
      case COMMIT,
          UNGUARDED_COMMIT,
          UNMENDED_COMMIT,
          LOOSE_COMMIT,
          KEEPING_COMMIT,
          OVERRIDING_COMMIT,
          VERBATIM_COMMIT -> {
        at += Long.BYTES + Integer.BYTES;
        at += Integer.BYTES + (long) reader(record, at, Integer.BYTES).i32() * Long.BYTES;
      }
      default -> at = bytes.length;
    }
    List<Zone> zones = new ArrayList<>();
    int generation = 0;
    while (at < bytes.length) {
      int length = ZoneCodec.length(record, at);
      if (length == GENERATION_MARK) {
        generation = reader(record, at + Integer.BYTES, Integer.BYTES).i32();
        length = GENERATION_MARK_BYTES;
      } else if (length > 0) {
        zones.add(ZoneCodec.decode(record, at));
      } else if (generation == catalog.horizon().generation() && ~length < known.count()) {
        zones.add(known.read(~length).zone());
      }
      at += length < 0 ? Integer.BYTES : length;
    }
    return zones;
  }

  static ByteReader reader(MemorySegment record, long offset, long length) {
    return new ByteReader(record.asSlice(offset, length).toArray(JAVA_BYTE));
  }

  /// Takes up a version and changes nothing: a stage with no zones.
  public static byte[] nothing() {
    return new byte[] {STAGE};
  }

  /// Ends a generation. The next one has all versions up to this record's, as far as its horizon
  /// keeps them, and takes the records after it. Release 0.3.0 cannot read it.
  public static byte[] end(Horizon next) {
    return naming(END, next);
  }

  static byte[] head(Horizon own) {
    return naming(HEAD, own);
  }

  private static byte[] naming(byte kind, Horizon horizon) {
    ByteWriter out = new ByteWriter().u8(kind).i32(horizon.generation());
    out.i64(horizon.version()).i64(horizon.timeMillis()).i64(horizon.forgottenMillis());
    if (horizon.traced()) {
      horizon.erased().forEach(out.bool(true)::i32);
    }
    return out.toByteArray();
  }

  /// The horizon in an end or a head.
  static Horizon horizon(MemorySegment record) {
    ByteReader in = reader(record, 1, record.byteSize() - 1);
    return new Horizon(
        in.i32(),
        in.i64(),
        in.i64(),
        in.i64(),
        in.hasMore() && in.bool(),
        Stream.generate(in::i32).limit(in.remaining() / Integer.BYTES).toList());
  }

  /// Sets back a catalog that was dated ahead. Release 0.2.0 cannot read it.
  public static byte[] clock(long timeMillis) {
    return new ByteWriter().u8(CLOCK).i64(timeMillis).toByteArray();
  }

  /// Changes an operator's numbers. Release 0.3.0 cannot read it.
  public static byte[] tuning(long timeMillis, String operator, Tuning tuning) {
    return tuning.writeTo(new ByteWriter().u8(TUNING).i64(timeMillis)).text(operator).toByteArray();
  }

  /// Makes an operator strict or not, and leaves its numbers as they are.
  public static byte[] settings(long timeMillis, OperatorSettings settings) {
    ByteWriter out = new ByteWriter().u8(SETTINGS).i64(timeMillis);
    return out.bool(settings.strict()).text(settings.name()).toByteArray();
  }
}
