package dev.waypost.geo.zone;

import static dev.waypost.geo.zone.Revisions.NONE;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.waypost.geo.memory.Layouts;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/// The dates and hashes of those revisions of a zone that compactions have dropped, by which an
/// edit still knows its history when it is given again. Immutable.
///
/// They follow the record of the zone's first revision, in a generation that is [Horizon#traced]. A
/// *state* here is the address of a record, or a negative number that stands for a trace.
///
/// ```
/// count:4  has all dated:1  (date:8  hash:8)*
/// ```
public final class Traces {
  private static final long UNDATED = Long.MIN_VALUE;
  private static final long DELETION = 0;
  private static final long FIRST_STATE = -2;
  private static final int TRACE_BYTES = 2 * Long.BYTES;

  /// The newest are kept.
  private static final int MOST_DATED = 256;

  /// So many of the oldest are kept, and as many of the newest.
  private static final int UNDATED_AT_EACH_END = 16;

  private record Trace(long dateMillis, long hash) {}

  private final MemorySegment records;
  private final List<Trace> traces;
  private final boolean hasAllDated;

  private Traces(MemorySegment records, List<Trace> traces, boolean hasAllDated) {
    this.records = records;
    this.traces = traces;
    this.hasAllDated = hasAllDated;
  }

  /// As if nothing had been dropped.
  public static Traces none(Revisions revisions) {
    return new Traces(revisions.records(), List.of(), true);
  }

  public static Traces of(Revisions revisions, int zone) {
    int before = revisions.number(zone) - 1;
    boolean isWhole = before == 0 || before == Stubs.lastNumber(revisions, revisions.record(zone));
    if (isWhole || !revisions.horizon().traced()) {
      return new Traces(revisions.records(), List.of(), isWhole);
    }
    long record = revisions.record(zone);
    MemorySegment records = revisions.records();
    long at = record + ZoneCodec.length(records, record);
    long bytes = 1 + (long) records.get(Layouts.INT, at) * TRACE_BYTES;
    var in = new ByteReader(records.asSlice(at + Integer.BYTES, bytes).toArray(JAVA_BYTE));
    boolean hasAllDated = in.bool();
    List<Trace> traces = new ArrayList<>();
    while (in.hasMore()) {
      traces.add(new Trace(in.i64(), in.i64()));
    }
    return new Traces(records, traces, hasAllDated);
  }

  /// Those of a zone whose history is to begin with this revision.
  public static Traces before(Revisions revisions, int first) {
    Traces earlier = of(revisions, revisions.zone(first));
    List<Trace> all = new ArrayList<>(earlier.traces);
    for (int r = revisions.zone(first); r != first; r = revisions.next(r)) {
      all.add(earlier.traceOf(revisions.record(r)));
    }
    long undated = all.stream().filter(trace -> trace.dateMillis == UNDATED).count();
    long surplusDated = all.size() - undated - MOST_DATED;
    List<Trace> kept = new ArrayList<>();
    int datedSeen = 0;
    int undatedSeen = 0;
    for (Trace trace : all) {
      if (trace.dateMillis != UNDATED
          ? ++datedSeen > surplusDated
          : (++undatedSeen <= UNDATED_AT_EACH_END || undatedSeen > undated - UNDATED_AT_EACH_END)) {
        kept.add(trace);
      }
    }
    return new Traces(earlier.records, kept, earlier.hasAllDated && surplusDated <= 0);
  }

  public void writeTo(ByteWriter out) {
    out.i32(traces.size()).bool(hasAllDated);
    traces.forEach(trace -> out.i64(trace.dateMillis).i64(trace.hash));
  }

  public static void skip(ByteReader in) {
    in.skip(1 + in.i32() * TRACE_BYTES);
  }

  /// Oldest first.
  public LongList states() {
    return LongArrayList.toList(LongStream.range(0, traces.size()).map(i -> FIRST_STATE - i));
  }

  /// A state with an earlier date may be one that the zone has had, and that has left no trace.
  public long knownFromMillis(Revisions revisions, int zone) {
    if (hasAllDated) {
      return Long.MIN_VALUE;
    }
    LongStream kept =
        LongStream.iterate(zone, r -> r != NONE, r -> revisions.next((int) r))
            .map(r -> revisions.effectiveMillis((int) r));
    return LongStream.concat(traces.stream().mapToLong(Trace::dateMillis), kept)
        .filter(millis -> millis != UNDATED)
        .reduce(revisions.horizon().timeMillis(), Math::min);
  }

  public long date(long state) {
    return state < 0 ? traceOf(state).dateMillis : ZoneCodec.effectiveMillis(records, state);
  }

  public boolean deleted(long state) {
    return state < 0 ? traceOf(state).hash == DELETION : ZoneCodec.deleted(records, state);
  }

  public boolean sameBytes(long state, long other) {
    return (state < 0 || other < 0)
        ? (date(state) == date(other) && traceOf(state).equals(traceOf(other)))
        : ZoneCodec.sameBytes(records, state, other);
  }

  private Trace traceOf(long state) {
    return state < 0
        ? traces.get((int) (FIRST_STATE - state))
        : new Trace(date(state), deleted(state) ? DELETION : ZoneCodec.longHash(records, state));
  }
}
