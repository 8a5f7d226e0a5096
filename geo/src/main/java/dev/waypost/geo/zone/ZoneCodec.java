package dev.waypost.geo.zone;

import static dev.waypost.geo.memory.Layouts.BYTE;
import static dev.waypost.geo.memory.Layouts.DOUBLE;
import static dev.waypost.geo.memory.Layouts.INT;
import static dev.waypost.geo.memory.Layouts.LONG;
import static dev.waypost.geo.memory.Layouts.SHORT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.waypost.geo.memory.Layouts;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.shape.ShapeCursor;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.LittleEndian;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The one binary form of a [Zone]: on the wire, on disk, and under the index, which reads it in
/// place. Equal zones have equal bytes. Whatever holds these records states the format's version.
///
/// ```
/// length:4  flags:1  id length:2  operator length:2
/// linger:8  margin:8  effective at:8      each only if its flag is set
/// id  shape (unless deleted)  operator  devices (if flagged)  properties (empty for none)
/// hours (if flagged)  limits (if flagged)
/// devices   count:1, and for each its length less one:1 and its id
/// hours     their JSON, then its length:4
/// limits    silent after:8  speeding above:8, each -1 for none
/// ```
public final class ZoneCodec {
  static final int LINGER = 1;
  static final int MARGIN = 1 << 1;
  static final int DATED = 1 << 2;
  static final int DELETED = 1 << 3;
  static final int CROSSINGS = 1 << 4;
  static final int LINGER_WHEN_SILENT = 1 << 5;
  static final int CROSSINGS_STATED = 1 << 6;

  /// A shape has `only_devices`, or a deletion is an expiry. Release 0.3.0 cannot read either.
  static final int JOB = 1 << 7;

  /// The flag of the limits, in the operator's length, as the flags' own byte is full. Release
  /// 0.3.0 cannot read it.
  private static final int HAS_LIMITS = 1 << 14;

  // The same for the [ZoneTerms]. Release 0.5.0 cannot read them.
  private static final int HAS_HOURS = 1 << 13;
  private static final int LOCKED = 1 << 12;

  private static final int LIMITS_BYTES = 16;
  private static final int FLAGS = 4;
  private static final int ID_LENGTH = 5;
  private static final int OPERATOR_LENGTH = 7;
  private static final int HEADER_BYTES = 9;

  private ZoneCodec() {}

  /// @param zone one of [Zone#states]
  public static byte[] encode(Zone zone) {
    if (zone.effectiveUntilMillis() != null && !zone.deleted()) {
      throw new IllegalArgumentException("a zone that ends is saved as two states");
    }
    ZoneRules rules = zone.rules();
    int flags =
        (rules.lingerMillis() != null ? LINGER : 0)
            | (rules.exitMarginMeters() != null ? MARGIN : 0)
            | (zone.effectiveAtMillis() != null ? DATED : 0)
            | (zone.deleted() ? DELETED : 0)
            | (zone.crossings() ? CROSSINGS : 0)
            | (rules.lingerWhenSilent() ? LINGER_WHEN_SILENT : 0)
            | (rules.crossings() != null ? CROSSINGS_STATED : 0)
            | (rules.onlyDevices() != null || zone.isExpiry() ? JOB : 0);
    byte[] devices = encode(rules.onlyDevices());
    byte[] id = zone.id().getBytes(UTF_8);
    byte[] shape = zone.shape() == null ? new byte[0] : zone.shape().bytes();
    byte[] operator = zone.operator().getBytes(UTF_8);
    String json = zone.propertiesJson();
    byte[] properties = (json.equals(Zone.NO_PROPERTIES) ? "" : json).getBytes(UTF_8);
    String openingHours = rules.terms().openingHours();
    byte[] hours = openingHours == null ? null : openingHours.getBytes(UTF_8);
    int moreFlags =
        (rules.hasLimits() ? HAS_LIMITS : 0)
            | (hours != null ? HAS_HOURS : 0)
            | (rules.terms().locked() ? LOCKED : 0);
    int length =
        offset(flags, DELETED)
            + id.length
            + shape.length
            + operator.length
            + devices.length
            + properties.length
            + (hours == null ? 0 : hours.length + Integer.BYTES)
            + (rules.hasLimits() ? LIMITS_BYTES : 0);
    ByteBuffer out = ByteBuffer.allocate(length).order(Layouts.ORDER);
    out.putInt(length).put((byte) flags);
    out.putShort((short) id.length).putShort((short) (operator.length | moreFlags));
    if (rules.lingerMillis() != null) {
      out.putLong(rules.lingerMillis());
    }
    if (rules.exitMarginMeters() != null) {
      out.putDouble(rules.exitMarginMeters());
    }
    if (zone.effectiveAtMillis() != null) {
      out.putLong(zone.effectiveAtMillis());
    }
    out.put(id).put(shape).put(operator).put(devices).put(properties);
    if (hours != null) {
      out.put(hours).putInt(hours.length);
    }
    if (rules.hasLimits()) {
      out.putLong(requireNonNullElse(rules.silentAfterMillis(), -1L));
      out.putDouble(requireNonNullElse(rules.speedingAboveMps(), -1.0));
    }
    return out.array();
  }

  private static byte[] encode(@Nullable List<String> devices) {
    if (devices == null) {
      return new byte[0];
    }
    ByteWriter out = new ByteWriter().u8(devices.size());
    for (String device : devices) {
      byte[] id = device.getBytes(UTF_8);
      out.u8(id.length - 1).raw(id);
    }
    return out.toByteArray();
  }

  public static Zone decode(MemorySegment memory, long record) {
    int flags = flags(memory, record);
    long shape = shapeAddress(memory, record);
    long operator = operatorAddress(memory, record);
    long properties = operator + operatorLength(memory, record);
    List<byte[]> devices = namesDevices(flags) ? devices(memory, record) : null;
    properties += devices == null ? 0 : 1 + devices.stream().mapToInt(id -> 1 + id.length).sum();
    long end = hoursAddress(memory, record);
    long silentAfter = silentAfterMillis(memory, record);
    double speedingAbove = speedingAboveMps(memory, record);
    ZoneRules rules =
        new ZoneRules(
            (flags & LINGER) != 0 ? lingerMillis(memory, record) : null,
            (flags & MARGIN) != 0 ? exitMarginMeters(memory, record) : null,
            (flags & CROSSINGS_STATED) != 0 ? (flags & CROSSINGS) != 0 : null,
            (flags & LINGER_WHEN_SILENT) != 0,
            devices == null ? null : devices.stream().map(id -> new String(id, UTF_8)).toList(),
            silentAfter < 0 ? null : silentAfter,
            speedingAbove < 0 ? null : speedingAbove,
            new ZoneTerms(openingHours(memory, record), isLocked(memory, record)));
    return new Zone(
        operator(memory, record),
        id(memory, record),
        (flags & DELETED) != 0 ? null : new Shape(bytes(memory, shape, operator)),
        rules,
        (flags & DATED) != 0 ? effectiveMillis(memory, record) : null,
        properties == end ? Zone.NO_PROPERTIES : new String(bytes(memory, properties, end), UTF_8),
        isExpiry(flags) ? effectiveMillis(memory, record) : null);
  }

  static boolean goesOnAfterOperator(MemorySegment memory, long record) {
    return operatorAddress(memory, record) + operatorLength(memory, record)
        < record + length(memory, record);
  }

  static boolean namesDevices(int flags) {
    return (flags & (JOB | DELETED)) == JOB;
  }

  public static boolean isExpiry(int flags) {
    return (flags & (JOB | DELETED)) == (JOB | DELETED);
  }

  /// The ids in UTF-8, for a record that has `only_devices`.
  static List<byte[]> devices(MemorySegment memory, long record) {
    List<byte[]> ids = new ArrayList<>(1);
    long at = operatorAddress(memory, record) + operatorLength(memory, record);
    for (int left = memory.get(BYTE, at++); left > 0; left--) {
      int length = Byte.toUnsignedInt(memory.get(BYTE, at++)) + 1;
      ids.add(bytes(memory, at, at + length));
      at += length;
    }
    return ids;
  }

  /// Where a device of the record's operator stands in its `only_devices`, or -1.
  ///
  /// @param key a [DeviceKey] at offset 0
  /// @param fromPlace the first place to look at
  static int placeOf(MemorySegment memory, long record, byte[] key, int fromPlace) {
    int from = DeviceKey.deviceOffset(key, 0);
    int wanted = DeviceKey.deviceLength(key, 0);
    long at = operatorAddress(memory, record) + operatorLength(memory, record);
    int count = memory.get(BYTE, at++);
    for (int place = 0; place < count; place++) {
      int length = Byte.toUnsignedInt(memory.get(BYTE, at++)) + 1;
      if (place >= fromPlace && length == wanted && holds(memory, at, key, from, length)) {
        return place;
      }
      at += length;
    }
    return -1;
  }

  /// Whether a [DeviceKey] at offset 0 is of the record's operator.
  static boolean hasOperatorOf(MemorySegment memory, long record, byte[] key) {
    int length = operatorLength(memory, record);
    return length == DeviceKey.operatorLength(key, 0)
        && holds(memory, operatorAddress(memory, record), key, DeviceKey.HEADER_BYTES, length);
  }

  private static boolean holds(MemorySegment memory, long at, byte[] bytes, int from, int length) {
    for (int i = length - 1; i >= 0; i--) {
      if (memory.get(BYTE, at + i) != bytes[from + i]) {
        return false;
      }
    }
    return true;
  }

  public static int length(MemorySegment memory, long record) {
    return memory.get(INT, record);
  }

  public static int flags(MemorySegment memory, long record) {
    return Byte.toUnsignedInt(memory.get(BYTE, record + FLAGS));
  }

  /// -1 for none.
  static long lingerMillis(MemorySegment memory, long record) {
    return (flags(memory, record) & LINGER) == 0 ? -1 : memory.get(LONG, record + HEADER_BYTES);
  }

  private static boolean hasLimits(MemorySegment memory, long record) {
    return hasMore(memory, record, HAS_LIMITS);
  }

  private static boolean hasMore(MemorySegment memory, long record, int flag) {
    return (memory.get(SHORT, record + OPERATOR_LENGTH) & flag) != 0;
  }

  public static boolean isLocked(MemorySegment memory, long record) {
    return hasMore(memory, record, LOCKED);
  }

  static @Nullable String openingHours(MemorySegment memory, long record) {
    return hasMore(memory, record, HAS_HOURS)
        ? new String(
            bytes(
                memory,
                hoursAddress(memory, record),
                limitsAddress(memory, record) - Integer.BYTES),
            UTF_8)
        : null;
  }

  private static long hoursAddress(MemorySegment memory, long record) {
    long end = limitsAddress(memory, record);
    return hasMore(memory, record, HAS_HOURS)
        ? end - Integer.BYTES - memory.get(INT, end - Integer.BYTES)
        : end;
  }

  private static long limitsAddress(MemorySegment memory, long record) {
    return record + length(memory, record) - (hasLimits(memory, record) ? LIMITS_BYTES : 0);
  }

  /// -1 for none.
  static long silentAfterMillis(MemorySegment memory, long record) {
    return hasLimits(memory, record)
        ? memory.get(LONG, record + length(memory, record) - LIMITS_BYTES)
        : -1;
  }

  /// -1 for none.
  static double speedingAboveMps(MemorySegment memory, long record) {
    return hasLimits(memory, record)
        ? memory.get(DOUBLE, record + length(memory, record) - Double.BYTES)
        : -1;
  }

  /// NaN for the default.
  static double exitMarginMeters(MemorySegment memory, long record) {
    int flags = flags(memory, record);
    return (flags & MARGIN) == 0 ? Double.NaN : memory.get(DOUBLE, record + offset(flags, MARGIN));
  }

  /// `Long.MIN_VALUE` for an undated record.
  public static long effectiveMillis(MemorySegment memory, long record) {
    int flags = flags(memory, record);
    return (flags & DATED) == 0 ? Long.MIN_VALUE : memory.get(LONG, record + offset(flags, DATED));
  }

  public static boolean deleted(MemorySegment memory, long record) {
    return (flags(memory, record) & DELETED) != 0;
  }

  public static int hash(MemorySegment memory, long record) {
    return Long.hashCode(longHash(memory, record));
  }

  static long longHash(MemorySegment memory, long record) {
    return Hashing.xxh3_64()
        .hashBytesToLong(bytes(memory, record, record + length(memory, record)));
  }

  static long idAddress(MemorySegment memory, long record) {
    return record + offset(flags(memory, record), DELETED);
  }

  static int idLength(MemorySegment memory, long record) {
    return memory.get(SHORT, record + ID_LENGTH);
  }

  public static String id(MemorySegment memory, long record) {
    return new String(
        bytes(memory, idAddress(memory, record), shapeAddress(memory, record)), UTF_8);
  }

  /// Copies the id's UTF-8, and returns its length.
  public static int copyId(MemorySegment memory, long record, byte[] to) {
    int length = idLength(memory, record);
    long from = idAddress(memory, record);
    if (from + length + Long.BYTES <= memory.byteSize()) {
      // Ids are short, and a few words are quicker than a copy of any length.
      for (int at = 0; at < length; at += Long.BYTES) {
        LittleEndian.putLong(to, at, memory.get(LONG, from + at));
      }
    } else {
      MemorySegment.copy(memory, BYTE, from, to, 0, length);
    }
    return length;
  }

  public static long shapeAddress(MemorySegment memory, long record) {
    return idAddress(memory, record) + idLength(memory, record);
  }

  public static String operator(MemorySegment memory, long record) {
    long start = operatorAddress(memory, record);
    return new String(bytes(memory, start, start + operatorLength(memory, record)), UTF_8);
  }

  public static boolean sameOperator(MemorySegment memory, long record, long other) {
    long start = operatorAddress(memory, record);
    long otherStart = operatorAddress(memory, other);
    long end = start + operatorLength(memory, record);
    long otherEnd = otherStart + operatorLength(memory, other);
    return MemorySegment.mismatch(memory, start, end, memory, otherStart, otherEnd) < 0;
  }

  /// Whether two records have the same operator and id.
  public static boolean sameZone(MemorySegment memory, long record, long other) {
    return sameOperator(memory, record, other) && id(memory, record).equals(id(memory, other));
  }

  public static boolean sameBytes(MemorySegment memory, long record, long other) {
    long end = record + length(memory, record);
    return MemorySegment.mismatch(memory, record, end, memory, other, other + length(memory, other))
        < 0;
  }

  static boolean sameShape(MemorySegment memory, long record, long other) {
    return MemorySegment.mismatch(
            memory,
            shapeAddress(memory, record),
            operatorAddress(memory, record),
            memory,
            shapeAddress(memory, other),
            operatorAddress(memory, other))
        < 0;
  }

  private static long operatorAddress(MemorySegment memory, long record) {
    long shape = shapeAddress(memory, record);
    return (flags(memory, record) & DELETED) != 0 ? shape : ShapeCursor.end(memory, shape);
  }

  private static int operatorLength(MemorySegment memory, long record) {
    return memory.get(SHORT, record + OPERATOR_LENGTH) & ~(HAS_LIMITS | HAS_HOURS | LOCKED);
  }

  /// The offset that follows the optional fields whose flags are below `flag`.
  private static int offset(int flags, int flag) {
    return HEADER_BYTES + Long.BYTES * Integer.bitCount(flags & (flag - 1));
  }

  private static byte[] bytes(MemorySegment memory, long from, long to) {
    byte[] bytes = new byte[(int) (to - from)];
    MemorySegment.copy(memory, BYTE, from, bytes, 0, bytes.length);
    return bytes;
  }
}
