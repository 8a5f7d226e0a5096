package dev.waypost.store;

import static java.util.Objects.requireNonNull;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.SlotRange;
import java.time.LocalDate;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Names a segment. Equal ids mean equal bytes, on any replica.
///
/// @param slots those of the shard that wrote it, which may since have split
/// @param afterStamp it holds the entries after this stamp, up to and including `lastStamp`
/// @param madeStamp the entry that gave it its content: `lastStamp`, the retention that thinned it,
///   or the checkpoint that repacked it
/// @param spooled the operators left in a segment that retention has thinned, else empty
/// @param awaitsThinning whether it is a spool that still has the bytes and the name of the whole
///   segment
/// @param archived null unless it lies in a bucket
public record SegmentId(
    Kind kind,
    SlotRange slots,
    long afterStamp,
    long lastStamp,
    long madeStamp,
    List<String> spooled,
    boolean awaitsThinning,
    @Nullable Archived archived) {
  private static final Pattern FILE_NAME =
      Pattern.compile("[a-z]+-\\d+-\\d+-(\\d+)(?:-\\d+)?-(\\d+)\\.segment");

  private static final Pattern FILE_OR_OBJECT_NAME =
      Pattern.compile(
          "(?:.*/)?(positions|alerts)-(\\d+)-(\\d+)-(\\d+)-(\\d+)(?:-(\\d+))?\\.segment(?:\\.\\w+)?");

  /// Added to the kind, in a manifest.
  private static final int ARCHIVED = 0x80;

  private static final int AWAITS_THINNING = 0x40;

  public enum Kind {
    POSITIONS,
    ALERTS
  }

  /// Of a segment on the replicas' disks.
  public SegmentId(
      Kind kind,
      SlotRange slots,
      long afterStamp,
      long lastStamp,
      long madeStamp,
      List<String> spooled) {
    this(kind, slots, afterStamp, lastStamp, madeStamp, spooled, false, null);
  }

  static SegmentId whole(Kind kind, SlotRange slots, long afterStamp, long lastStamp) {
    return new SegmentId(kind, slots, afterStamp, lastStamp, lastStamp, List.of());
  }

  /// An empty one, in place of history that a restore did not have. No other is made before its
  /// end.
  static SegmentId hole(Kind kind, SlotRange slots, long afterStamp, long lastStamp) {
    return new SegmentId(kind, slots, afterStamp, lastStamp, afterStamp, List.of());
  }

  boolean isHole() {
    return madeStamp < lastStamp;
  }

  SegmentId thinnedTo(List<String> operators, long stamp) {
    return new SegmentId(kind, slots, afterStamp, lastStamp, stamp, operators);
  }

  SegmentId toBeThinnedTo(List<String> operators) {
    return new SegmentId(kind, slots, afterStamp, lastStamp, madeStamp, operators, true, archived);
  }

  SegmentId repacked(long after, long last, long stamp) {
    return new SegmentId(kind, slots, after, last, stamp, List.of());
  }

  SegmentId rewritten(SlotRange keptSlots, long stamp) {
    return new SegmentId(
        kind, keptSlots, afterStamp, lastStamp, stamp, spooled, awaitsThinning, null);
  }

  /// The same bytes in another object, or on disk if that is null.
  public SegmentId with(@Nullable Archived object) {
    return new SegmentId(
        kind, slots, afterStamp, lastStamp, madeStamp, spooled, awaitsThinning, object);
  }

  public boolean isArchived() {
    return archived != null;
  }

  public Archived object() {
    return requireNonNull(archived, "the segment is not archived");
  }

  /// False only if it has no position, or no visit, in the selection's period.
  boolean mayOverlap(Selection period) {
    return archived == null || archived.times().overlap(period);
  }

  /// The day on which it ends, which is the folder of its object.
  public LocalDate day() {
    return LocalDate.ofEpochDay(TimeUnit.MICROSECONDS.toDays(lastStamp));
  }

  /// That of its object, within [Archived#place].
  public String objectName() {
    return day() + "/" + fileName() + "." + Long.toHexString(object().upload());
  }

  /// The segment on disk that has the bytes of the file or object of this name, unless it is a
  /// spool.
  static Optional<SegmentId> named(String fileOrObject) {
    return Optional.of(FILE_OR_OBJECT_NAME.matcher(fileOrObject))
        .filter(Matcher::matches)
        .map(
            name ->
                new SegmentId(
                    Kind.valueOf(name.group(1).toUpperCase(Locale.ROOT)),
                    new SlotRange(Integer.parseInt(name.group(2)), Integer.parseInt(name.group(3))),
                    Long.parseLong(name.group(4)),
                    Long.parseLong(name.group(5)),
                    Long.parseLong(name.group(name.group(6) == null ? 5 : 6)),
                    List.of()));
  }

  /// Those of some files that begin last among the ones of their kind and slots. Any copy of a head
  /// is among them.
  public static Set<String> newestAmong(Collection<String> files) {
    Map<List<Object>, NavigableMap<Long, Set<String>>> series = new HashMap<>();
    for (String file : files) {
      named(file)
          .ifPresent(
              id ->
                  series
                      .computeIfAbsent(List.of(id.kind, id.slots), _ -> new TreeMap<>())
                      .computeIfAbsent(id.afterStamp, _ -> new HashSet<>())
                      .add(file));
    }
    return series.values().stream()
        .flatMap(byStart -> byStart.lastEntry().getValue().stream())
        .collect(Collectors.toSet());
  }

  String url() {
    return object().place() + "/" + objectName();
  }

  /// Whether it is a [Pack], or was taken out of one or of a wider file.
  boolean isRepacked() {
    return madeStamp != lastStamp && (spooled.isEmpty() || awaitsThinning);
  }

  /// Whether both are spools, for the same operators.
  boolean isSpoolOfTheSame(SegmentId other) {
    return !spooled.isEmpty() && spooled.equals(other.spooled);
  }

  boolean straddles(long stamp) {
    return overlaps(stamp, stamp);
  }

  boolean overlaps(SegmentId other) {
    return kind == other.kind && overlaps(other.afterStamp, other.lastStamp);
  }

  boolean overlaps(long after, long last) {
    return after < lastStamp && afterStamp < last;
  }

  /// Whether all that it held of this operator, or of every operator if null, is still in it.
  boolean keeps(@Nullable String operator) {
    return spooled.isEmpty() || (operator != null && spooled.contains(operator));
  }

  public String fileName() {
    return kind.name().toLowerCase(Locale.ROOT)
        + "-"
        + slots
        + "-"
        + afterStamp
        + (isRepacked() ? "-" + lastStamp : "")
        + "-"
        + madeStamp
        + ".segment";
  }

  /// The `madeStamp` in a segment's file name, or -1 if no segment could have that name.
  static long madeStampOf(String fileName) {
    Matcher name = FILE_NAME.matcher(fileName);
    return name.matches() ? Long.parseLong(name.group(2)) : -1;
  }

  /// Whether a file is a segment that begins before a stamp, or a draft of one.
  static boolean beginsBefore(String fileName, long stamp) {
    Matcher name = FILE_NAME.matcher(fileName);
    return name.lookingAt() && Long.parseLong(name.group(1)) < stamp;
  }

  /// @param lastPlace that of the last archived segment before it in its list
  void writeTo(ByteWriter out, String lastPlace) {
    int flags = (archived == null ? 0 : ARCHIVED) | (awaitsThinning ? AWAITS_THINNING : 0);
    slots.writeTo(out.u8(kind.ordinal() | flags));
    out.varint(afterStamp).varint(lastStamp).varint(madeStamp).varint(spooled.size());
    spooled.forEach(out::text);
    if (archived != null) {
      archived.writeTo(out, lastPlace);
    }
  }

  static SegmentId readFrom(ByteReader in, String lastPlace) {
    int tag = in.u8();
    return new SegmentId(
        Kind.values()[tag & ~(ARCHIVED | AWAITS_THINNING)],
        SlotRange.readFrom(in),
        in.varint(),
        in.varint(),
        in.varint(),
        Stream.generate(in::text).limit(in.count()).toList(),
        (tag & AWAITS_THINNING) != 0,
        (tag & ARCHIVED) == 0 ? null : Archived.readFrom(in, lastPlace));
  }
}
