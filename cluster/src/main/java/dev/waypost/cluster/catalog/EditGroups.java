package dev.waypost.cluster.catalog;

import dev.waypost.catalog.StagedZones;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;

/// Logs a node's edits in groups, which share their round trips and an entry. Each edit keeps its
/// own record, version and outcome. Safe for any thread.
///
/// A group leaves every [#INTERVAL] at most, and does not wait for the one before. A quiet node
/// saves turns up, and logs an edit at once.
final class EditGroups {
  static final Duration INTERVAL = Duration.ofMillis(50);
  static final int TURNS_SAVED = 4;

  /// The catalog's Raft group.
  interface Log {
    /// Learns all that was committed before the call and that bears on an edit. It blocks.
    void prepare();

    /// Logs these as one entry, and gives the machine's reply to each once it may be acknowledged.
    CompletableFuture<long[]> submit(List<byte[]> entries);
  }

  private record Edit(Supplier<byte[]> entry, CompletableFuture<Long> reply) {}

  private record Made(byte[] entry, CompletableFuture<Long> reply) {}

  private final Log log;
  private final LongSupplier nanoClock;
  private final ObjLongConsumer<Runnable> afterNanos;
  private List<Edit> waiting = new ArrayList<>();
  private long nextTurnNanos;

  /// @param afterNanos runs a task that blocks, on another thread, after a delay
  EditGroups(Log log, LongSupplier nanoClock, ObjLongConsumer<Runnable> afterNanos) {
    this.log = log;
    this.nanoClock = nanoClock;
    this.afterNanos = afterNanos;
    nextTurnNanos = nanoClock.getAsLong();
  }

  /// @param entry called after a [Log#prepare] that began after this call. If it throws, that edit
  ///   alone is called off
  synchronized CompletableFuture<Long> add(Supplier<byte[]> entry) {
    var edit = new Edit(entry, new CompletableFuture<>());
    waiting.add(edit);
    if (waiting.size() == 1) {
      long now = nanoClock.getAsLong();
      long untilTurn = Math.max(nextTurnNanos - now, (1 - TURNS_SAVED) * INTERVAL.toNanos());
      nextTurnNanos = now + untilTurn + INTERVAL.toNanos();
      afterNanos.accept(this::logGroup, Math.max(0, untilTurn));
    }
    return edit.reply;
  }

  private synchronized List<Edit> takeWaiting() {
    List<Edit> taken = waiting;
    waiting = new ArrayList<>();
    return taken;
  }

  private void logGroup() {
    List<Edit> group = takeWaiting();
    try {
      log.prepare();
      inParts(make(group)).forEach(this::submit);
    } catch (RuntimeException | Error e) {
      group.forEach(edit -> edit.reply.completeExceptionally(e));
    }
  }

  private static List<Made> make(List<Edit> group) {
    List<Made> made = new ArrayList<>();
    for (Edit edit : group) {
      try {
        made.add(new Made(edit.entry.get(), edit.reply));
      } catch (RuntimeException e) {
        edit.reply.completeExceptionally(e);
      }
    }
    return made;
  }

  private List<List<Made>> inParts(List<Made> group) {
    List<List<Made>> parts = new ArrayList<>();
    long bytes = 0;
    for (Made edit : group) {
      if (parts.isEmpty() || bytes + edit.entry.length > StagedZones.MAX_STAGE_BYTES) {
        parts.add(new ArrayList<>());
        bytes = 0;
      }
      parts.getLast().add(edit);
      bytes += edit.entry.length;
    }
    return parts;
  }

  private void submit(List<Made> part) {
    var _ =
        log.submit(part.stream().map(Made::entry).toList())
            .whenComplete(
                (replies, failure) -> {
                  for (int i = 0; i < part.size(); i++) {
                    if (failure == null) {
                      part.get(i).reply.complete(replies[i]);
                    } else {
                      part.get(i)
                          .reply
                          .completeExceptionally(new CatalogUnavailableException(failure));
                    }
                  }
                });
  }
}
