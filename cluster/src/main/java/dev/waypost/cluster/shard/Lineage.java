package dev.waypost.cluster.shard;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/// The owners' sessions that a shard's log has gone through. It is kept in a note, so two replicas
/// can tell where their histories part long after their logs have been trimmed.
public final class Lineage {
  static final Lineage NONE = new Lineage(List.of());

  private static final String NOTE = "lineage";
  private static final int MOST_SESSIONS = 1_000;

  /// The last entry of a session.
  private record End(long session, long number, long stamp) {}

  /// Oldest first.
  private final List<End> ends;

  private Lineage(List<End> ends) {
    this.ends = ends;
  }

  public static Lineage of(LogTally ledger, Map<String, byte[]> notes) {
    List<End> ends = new ArrayList<>(fromBytes(notes.getOrDefault(NOTE, new byte[0])).ends);
    ends.add(new End(ledger.session(), ledger.number(), ledger.stamp()));
    return new Lineage(ends.subList(Math.max(0, ends.size() - MOST_SESSIONS), ends.size()));
  }

  /// Notes that the session of `last` has ended with it.
  static void noteEnd(LogTally last, Map<String, byte[]> notes) {
    notes.put(NOTE, of(last, notes).toBytes());
  }

  /// An entry from before all that it remembers is taken to be in it.
  boolean holds(long session, long number, long stamp) {
    return endOf(session)
        .map(end -> number <= end.number)
        .orElse(!ends.isEmpty() && stamp <= ends.getFirst().stamp);
  }

  /// The stamp up to which the other is known to have all that this one has.
  public long sharedThrough(Lineage other) {
    for (End own : ends.reversed()) {
      Optional<End> theirs = other.endOf(own.session);
      if (theirs.isPresent()) {
        return Math.min(own.stamp, theirs.get().stamp);
      }
    }
    return ends.getFirst().stamp;
  }

  private Optional<End> endOf(long session) {
    return ends.reversed().stream().filter(end -> end.session == session).findFirst();
  }

  public byte[] toBytes() {
    ByteWriter out = new ByteWriter();
    ends.forEach(end -> out.i64(end.session).varint(end.number).varint(end.stamp));
    return out.toByteArray();
  }

  public static Lineage fromBytes(byte[] bytes) {
    List<End> ends = new ArrayList<>();
    for (var in = new ByteReader(bytes); in.hasMore(); ) {
      ends.add(new End(in.i64(), in.varint(), in.varint()));
    }
    return new Lineage(ends);
  }
}
