package dev.waypost.server.mqtt;

import dev.waypost.server.auth.Caller;
import dev.waypost.server.ingest.AsideRoom;
import dev.waypost.server.ingest.Credit;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/// One connection's batches that are yet to be acknowledged, which MQTT has done in order. All but
/// the last have been passed, since only late shards hold them. Those are counted in the
/// [AsideRoom], and as our delay. Runs on the socket's event loop.
final class MqttUnanswered {
  /// For what is left of a publication once it has been read.
  private static final int PUBLICATION_BYTES = 48;

  private static final class Entry {
    final MqttBatch batch;
    final long sinceNanos;
    final List<MqttShardQueues.Piece> passed = new ArrayList<>(0);
    long asideBytes;
    boolean ended;

    Entry(MqttBatch batch, long sinceNanos) {
      this.batch = batch;
      this.sinceNanos = sinceNanos;
    }
  }

  private final AsideRoom room;
  private final Caller caller;
  private final Function<Duration, Credit.Grant> holdUp;
  private final LongSupplier clock;
  private final Deque<Entry> entries = new ArrayDeque<>(1);
  private Credit.@Nullable Grant delay;

  /// @param holdUp begins to count a delay of some age
  MqttUnanswered(
      AsideRoom room, Caller caller, Function<Duration, Credit.Grant> holdUp, LongSupplier clock) {
    this.room = room;
    this.caller = caller;
    this.holdUp = holdUp;
    this.clock = clock;
  }

  void begin(MqttBatch batch) {
    entries.add(new Entry(batch, clock.getAsLong()));
  }

  /// Goes on past the latest part of the last batch, saved or not. Returns false if there is no
  /// room for what has then to be kept.
  boolean pass(List<MqttShardQueues.Piece> pieces) {
    Entry last = entries.getLast();
    List<MqttShardQueues.Piece> unsaved = pieces.stream().filter(each -> !each.isSaved()).toList();
    long bytes = unsaved.stream().mapToLong(MqttShardQueues.Piece::heapBytes).sum();
    boolean ends = last.batch.isRead();
    if (ends && (bytes > 0 || entries.size() > 1 || !last.passed.isEmpty())) {
      bytes += (last.batch.publications() + 4L) * PUBLICATION_BYTES;
    }
    if (bytes > 0 && !room.tryTake(caller, bytes)) {
      return false;
    }
    last.asideBytes += bytes;
    last.passed.addAll(unsaved);
    last.ended = ends;
    if (ends && bytes > 0) {
      last.batch.dropPayloads();
    }
    return true;
  }

  /// Takes the batches that may be acknowledged now, in order.
  List<MqttBatch> takeSaved() {
    List<MqttBatch> saved = new ArrayList<>(1);
    while (!entries.isEmpty()
        && entries.getFirst().ended
        && entries.getFirst().passed.stream().allMatch(MqttShardQueues.Piece::isSaved)) {
      saved.add(entries.getFirst().batch);
      giveBack(entries.remove());
    }
    if (delay != null && !saved.isEmpty()) {
      delay.cancel();
      delay = null;
    }
    if (delay == null && hasPassedAny()) {
      delay = holdUp.apply(Duration.ofNanos(clock.getAsLong() - entries.getFirst().sinceNanos));
    }
    return saved;
  }

  boolean hasPassedAny() {
    return !entries.isEmpty() && entries.getFirst().ended;
  }

  /// Ends them all unsaved.
  ///
  /// @param ours whether that is our fault, and no limit's
  void giveUp(boolean ours) {
    entries.forEach(this::giveBack);
    entries.clear();
    if (delay != null && ours) {
      delay.refused();
    } else if (delay != null) {
      delay.cancel();
    }
  }

  private void giveBack(Entry entry) {
    if (entry.asideBytes > 0) {
      room.giveBack(caller, entry.asideBytes);
    }
  }
}
