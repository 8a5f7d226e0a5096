package dev.waypost.cluster.limit;

import dev.waypost.cluster.doubt.DoubtedErasures;
import dev.waypost.cluster.limit.MemoryBudget.Use;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/// The exports, queries and feed readers that a node is answering. Each takes a place under its
/// operator's limit, memory before its answer is built, and processor time before it is written.
/// Safe for any thread.
public final class Readers {
  /// What a reader holds besides its page: its thread, and the part of the answer on its way out.
  private static final int OVERHEAD_BYTES = 32 << 10;

  /// About what it takes to turn a page into JSON or CSV and send it.
  private static final int NANOS_PER_BYTE = 10;

  private static final int PAID_BYTES = 32 << 10;
  private static final int PAGES_IN_ROOM = 32;
  private static final int SHORTEST_PAGE = 100;

  private final OperatorLimits limits;
  private final MemoryBudget memory;
  private final ReadTurns turns;
  private final DoubtedErasures doubted;
  private final Map<String, Long> open = new HashMap<>();

  public Readers(
      OperatorLimits limits, MemoryBudget memory, ReadTurns turns, DoubtedErasures doubted) {
    this.doubted = doubted;
    this.limits = limits;
    this.memory = memory;
    this.turns = turns;
  }

  /// Lets in a reader of an operator, or of all if null, whose pages take up to `pageBytes`. Throws
  /// [LimitException] if there is no room.
  public synchronized Reader open(@Nullable String operator, long pageBytes) {
    doubted.requireReadable(operator);
    String name = Objects.requireNonNullElse(operator, MemoryBudget.NO_OPERATOR);
    limits.require(name, Limit.READERS, open.getOrDefault(name, 0L) + 1);
    memory.reserve(name, Use.ANSWERS, OVERHEAD_BYTES + pageBytes);
    open.merge(name, 1L, Long::sum);
    return new Reader(name, pageBytes);
  }

  /// Lets in a reader that waits between pages, with room for a short one. See [Reader#pages].
  public Reader openFeed(@Nullable String operator, long bytesPerItem) {
    return open(operator, Math.min(SHORTEST_PAGE * bytesPerItem, OVERHEAD_BYTES / 4));
  }

  /// How many items, up to `wanted`, a reader that can do with shorter pages should ask for at
  /// once. Pages shrink as an operator's readers multiply, so that more of them fit.
  public int pageSize(@Nullable String operator, int wanted, long bytesPerItem) {
    String name = Objects.requireNonNullElse(operator, MemoryBudget.NO_OPERATOR);
    // An operator's room is half of what is spare, so the last quarter is left to short pages.
    long roomBytes = memory.roomBytes(name, Use.ANSWERS) - memory.answerBytes() / 8;
    long fitting = roomBytes / PAGES_IN_ROOM / bytesPerItem;
    return Math.clamp(fitting, Math.min(wanted, SHORTEST_PAGE), wanted);
  }

  /// How many each operator has open.
  public synchronized Map<String, Long> counts() {
    return Map.copyOf(open);
  }

  private synchronized void leave(String operator) {
    open.computeIfPresent(operator, (_, count) -> count == 1 ? null : count - 1);
  }

  /// One of them, for one thread.
  public final class Reader implements AutoCloseable {
    private final String operator;
    private final long reservedBytes;
    private long extraBytes;

    private Reader(String operator, long reservedBytes) {
      this.operator = operator;
      this.reservedBytes = reservedBytes;
    }

    /// Tells the size of the page in hand, which may have turned out larger than was reserved.
    /// Throws [LimitException] if there is no room for it.
    public void hold(long pageBytes) {
      if (!tryHold(pageBytes)) {
        throw new LimitException(
            MemoryBudget.KEY, MemoryBudget.refusal(operator, Use.ANSWERS), true);
      }
    }

    /// The same, but returns whether there is room.
    public boolean tryHold(long pageBytes) {
      long more = Math.max(0, pageBytes - reservedBytes) - extraBytes;
      boolean room = memory.tryReserve(operator, Use.ANSWERS, more);
      extraBytes += room ? more : 0;
      return room;
    }

    /// Room for pages of up to `wanted` items.
    public FeedRoom pages(int wanted, long bytesPerItem) {
      return new FeedRoom() {
        @Override
        public int take() {
          leave();
          int items = pageSize(operator, wanted, bytesPerItem);
          return tryHold(items * bytesPerItem)
              ? items
              : Math.clamp(reservedBytes / bytesPerItem, 1, wanted);
        }

        @Override
        public void leave() {
          hold(0);
        }
      };
    }

    /// Waits for the turn that work of this length has used, for work that writes little.
    public void pay(long nanos) {
      turns.pay(operator, nanos);
    }

    /// A stream that passes bytes on as the operator's turns come.
    public OutputStream paced(OutputStream answer) {
      return new FilterOutputStream(answer) {
        private long unpaidBytes;

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
          unpaidBytes += length;
          if (unpaidBytes >= PAID_BYTES) {
            turns.pay(operator, unpaidBytes * NANOS_PER_BYTE);
            unpaidBytes = 0;
          }
          out.write(bytes, offset, length);
        }
      };
    }

    @Override
    public void close() {
      memory.release(operator, Use.ANSWERS, OVERHEAD_BYTES + reservedBytes + extraBytes);
      leave(operator);
    }
  }
}
