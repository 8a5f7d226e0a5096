package dev.waypost.cluster.limit;

import dev.waypost.model.HeapPlan;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Locale;
import java.util.Map;

/// A node's heap, and who holds it. Safe for any thread.
///
/// Part of it is for what passes, such as requests, and part for what stays, such as devices. So a
/// node that is full of devices still takes their positions. In each part an operator may hold only
/// a multiple of what is still spare: the largest holder is refused first, and a small one always
/// finds room. The [HeapPlan] has the sizes, and what neither part covers.
public final class MemoryBudget {
  /// The budget's name in refusals and metrics, beside those of the [Limit]s.
  public static final String KEY = "memory";

  /// Stands for the admin key when it acts for no one operator, and for the node itself.
  public static final String NO_OPERATOR = "";

  /// One operator alone can fill four fifths of the part that stays.
  static final int STAYING_MULTIPLE = 4;

  /// What memory is held for.
  public enum Use {
    /// Bodies of requests, and what is made of them until they are answered.
    REQUESTS(false),
    /// Exports, queries and feed pages. They get half of what requests leave.
    ANSWERS(false),
    /// What the catalog keeps on the heap.
    ZONES(true),
    /// Devices, with their episodes, gaps and held positions.
    DEVICES(true),
    /// Who has been in which group of devices.
    GROUPS(true),
    /// What [JobMemory] reserves until it is counted among [#DEVICES].
    NEW_DEVICES(true);

    private final boolean stays;

    Use(boolean stays) {
      this.stays = stays;
    }
  }

  private static final Use[] USES = Use.values();
  private static final long[] NOTHING = new long[USES.length];

  private final long passingBytes;
  private final long stayingBytes;
  private final long[] total = new long[USES.length];
  private final Map<String, long[]> byOperator = new HashMap<>();

  public MemoryBudget(long heapBytes) {
    var plan = new HeapPlan(heapBytes);
    passingBytes = plan.passingBytes();
    stayingBytes = plan.stayingBytes();
  }

  /// Takes bytes for an operator, or throws [LimitException].
  public void reserve(String operator, Use use, long bytes) {
    if (!tryReserve(operator, use, bytes)) {
      throw new LimitException(KEY, refusal(operator, use), !use.stays);
    }
  }

  /// Takes bytes for an operator if it may have them, and returns whether it did.
  public synchronized boolean tryReserve(String operator, Use use, long bytes) {
    if (bytes > 0 && bytes > roomBytes(operator, use)) {
      return false;
    }
    charge(operator, use, bytes);
    return true;
  }

  /// The most that an operator could reserve now.
  public synchronized long roomBytes(String operator, Use use) {
    long multiple = use.stays ? STAYING_MULTIPLE : 1;
    long room = (multiple * spareOfPart(use.stays) - held(operator, use.stays)) / (multiple + 1);
    long[] own = byOperator.get(operator);
    return use == Use.ANSWERS
        ? Math.min(room, (spareBytes(use) - (own == null ? 0 : own[use.ordinal()])) / 2)
        : room;
  }

  /// Counts bytes that cannot be refused, such as those of what was acknowledged.
  public synchronized void charge(String operator, Use use, long bytes) {
    long[] own = byOperator.computeIfAbsent(operator, _ -> new long[USES.length]);
    own[use.ordinal()] += bytes;
    total[use.ordinal()] += bytes;
  }

  public void release(String operator, Use use, long bytes) {
    charge(operator, use, -bytes);
  }

  /// Replaces all that is held for a use, for memory that is measured rather than reserved.
  public synchronized void measure(Use use, Map<String, Long> bytesByOperator) {
    total[use.ordinal()] = 0;
    for (Iterator<long[]> rows = byOperator.values().iterator(); rows.hasNext(); ) {
      long[] own = rows.next();
      own[use.ordinal()] = 0;
      if (Arrays.equals(own, NOTHING)) {
        rows.remove();
      }
    }
    bytesByOperator.forEach((name, bytes) -> charge(name, use, bytes));
  }

  /// What nobody holds of the room for a use. It is below 0 if more was charged than fits.
  public synchronized long spareBytes(Use use) {
    return use == Use.ANSWERS ? answerBytes() - heldBytes(use) : spareOfPart(use.stays);
  }

  /// The most that all answers together may hold now.
  long answerBytes() {
    return (passingBytes - heldBytes(Use.REQUESTS)) / 2;
  }

  private long spareOfPart(boolean staying) {
    return (staying ? stayingBytes : passingBytes) - sum(total, staying);
  }

  /// What each operator holds of the memory that stays.
  public synchronized Map<String, Long> stayingByOperator() {
    Map<String, Long> bytes = new HashMap<>();
    byOperator.forEach((name, own) -> bytes.put(name, sum(own, true)));
    return bytes;
  }

  /// The words that refuse an operator memory.
  public static String refusal(String operator, Use use) {
    return "%s at the limit '%s': it holds its share of a node's memory for %s"
        .formatted(
            operator.equals(NO_OPERATOR) ? "this key is" : "operator '" + operator + "' is",
            KEY,
            use.name().toLowerCase(Locale.ROOT));
  }

  public void bindTo(MeterRegistry registry) {
    for (Use use : USES) {
      String tag = use.name().toLowerCase(Locale.ROOT);
      Gauge.builder("waypost.memory.held.bytes", () -> heldBytes(use))
          .description("Memory that is charged to the node's budget")
          .tag("use", tag)
          .register(registry);
      Gauge.builder("waypost.memory.spare.bytes", () -> spareBytes(use))
          .description("Room that is left in the node's budget")
          .tag("use", tag)
          .register(registry);
    }
  }

  public synchronized long heldBytes(Use use) {
    return total[use.ordinal()];
  }

  private long held(String operator, boolean staying) {
    long[] own = byOperator.get(operator);
    return own == null ? 0 : sum(own, staying);
  }

  private static long sum(long[] byUse, boolean staying) {
    long sum = 0;
    for (Use use : USES) {
      sum += use.stays == staying ? byUse[use.ordinal()] : 0;
    }
    return sum;
  }
}
