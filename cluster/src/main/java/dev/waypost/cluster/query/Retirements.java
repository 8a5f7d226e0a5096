package dev.waypost.cluster.query;

import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/// Retires a device on its shard's owner, once for all copies of a request. The shard's notes
/// remember the last requests, so a new owner knows them too.
final class Retirements {
  private static final Duration PATIENCE = Duration.ofSeconds(2);
  private static final String PREFIX = "retire/";
  private static final int REMEMBERED = 1_000;

  /// @param request null from a node of release 0.2.0
  record Question(String operator, String device, @Nullable String request) {}

  /// @param number counts the shard's requests
  /// @param ordered false if the log may end between this note and the order
  private record Note(long number, boolean ordered) {
    static Note of(byte[] bytes) {
      var in = new ByteReader(bytes);
      return new Note(in.varint(), in.bool());
    }

    byte[] toBytes() {
      return new ByteWriter(16).varint(number).bool(ordered).toByteArray();
    }
  }

  private Retirements() {}

  static ClusterQueries.Retiring retire(Shard shard, Question q) {
    BooleanSupplier known =
        () -> shard.withEngine(engine -> engine.queries().has(q.operator(), q.device()));
    boolean wasKnown = known.getAsBoolean();
    byte[] earlier = q.request() == null ? null : shard.notes().get(PREFIX + q.request());
    if (!wasKnown) {
      return earlier == null ? ClusterQueries.Retiring.UNKNOWN : ClusterQueries.Retiring.DONE;
    }
    if (earlier == null || !Note.of(earlier).ordered()) {
      order(shard, q);
    }
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    do {
      Peers.await(shard.tick());
      if (!known.getAsBoolean()) {
        return ClusterQueries.Retiring.DONE;
      }
    } while (System.nanoTime() < deadline
        && shard.withEngine(engine -> engine.isBehind(q.operator())));
    return ClusterQueries.Retiring.ORDERED;
  }

  private static void order(Shard shard, Question q) {
    if (q.request() == null) {
      Peers.await(shard.retire(q.operator(), q.device()));
      return;
    }
    long number = makeRoom(shard);
    var _ = shard.putNote(PREFIX + q.request(), new Note(number, false).toBytes());
    var ordered = shard.retire(q.operator(), q.device());
    if (ordered.isCompletedExceptionally()) {
      Peers.await(ordered);
    }
    var done = shard.putNote(PREFIX + q.request(), new Note(number, true).toBytes());
    Peers.await(ordered);
    Peers.await(done);
  }

  /// Forgets the oldest requests, and returns the number of the next.
  private static long makeRoom(Shard shard) {
    SortedMap<String, byte[]> notes = shard.notes().subMap(PREFIX, PREFIX + Character.MAX_VALUE);
    var newestFirst =
        notes.entrySet().stream()
            .map(note -> Map.entry(note.getKey(), Note.of(note.getValue()).number()))
            .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
            .toList();
    for (int i = REMEMBERED; i < newestFirst.size(); i++) {
      var _ = shard.putNote(newestFirst.get(i).getKey(), null);
    }
    return newestFirst.isEmpty() ? 0 : newestFirst.getFirst().getValue() + 1;
  }
}
