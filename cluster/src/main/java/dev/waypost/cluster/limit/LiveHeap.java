package dev.waypost.cluster.limit;

import static com.sun.management.GarbageCollectionNotificationInfo.GARBAGE_COLLECTION_NOTIFICATION;
import static java.util.stream.Collectors.toSet;

import com.sun.management.GarbageCollectionNotificationInfo;
import dev.waypost.model.HeapPlan;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import javax.management.Notification;
import javax.management.NotificationEmitter;
import javax.management.openmbean.CompositeData;

/// Tells a [HeapPlan] how much of the heap is live. Safe for any thread.
///
/// Most collections leave the old garbage where it is. So the figure rises only when the collector
/// has been over the whole heap, to the least that was in use during that round. It falls at once.
public final class LiveHeap {
  public static final Duration PAUSE = Duration.ofSeconds(1);

  /// What a collection has looked at.
  enum Reach {
    YOUNG,
    /// One of the two pauses in each of G1's markings. The garbage goes only after the second.
    MARKING,
    WHOLE
  }

  private static final int LITTER_BYTES = 64 << 10;

  /// G1 has begun another round by then, unless it has more room than the launcher leaves it. The
  /// serial and parallel collectors begin one only when their old generation is full.
  static final int MOST_CALLS_IN_A_ROUND = 20;

  private static final Set<String> HEAP_POOLS =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP)
          .map(MemoryPoolMXBean::getName)
          .collect(toSet());

  /// That of this process, which keeps [HeapPlan#HERE] up to date from its first use on.
  public static final LiveHeap HERE = new LiveHeap(HeapPlan.HERE, System::gc).listening();

  private final HeapPlan plan;
  private final Runnable beginRound;
  private final AtomicInteger callsInRound = new AtomicInteger();

  // The least in use since the last pause of a marking, and between that and the one before.
  private long leastBytes;
  private long leastBeforeBytes;

  private volatile boolean hasCollected;

  @SuppressWarnings("unused") // Written so that the compiler cannot leave the allocation out.
  private volatile byte[] litter = {};

  LiveHeap(HeapPlan plan, Runnable beginRound) {
    this.beginRound = beginRound;
    this.plan = plan;
  }

  private LiveHeap listening() {
    for (var collector : ManagementFactory.getGarbageCollectorMXBeans()) {
      ((NotificationEmitter) collector)
          .addNotificationListener(
              (note, _) -> onNotified(note),
              note -> note.getType().equals(GARBAGE_COLLECTION_NOTIFICATION),
              null);
    }
    return this;
  }

  private void onNotified(Notification note) {
    var info = GarbageCollectionNotificationInfo.from((CompositeData) note.getUserData());
    long usedBytes =
        info.getGcInfo().getMemoryUsageAfterGc().entrySet().stream()
            .filter(pool -> HEAP_POOLS.contains(pool.getKey()))
            .mapToLong(pool -> pool.getValue().getUsed())
            .sum();
    // The pauses of the concurrent collectors give no sizes.
    if (usedBytes > 0) {
      onCollected(
          switch (info.getGcAction()) {
            case "end of major GC" -> Reach.WHOLE;
            case "end of concurrent GC pause" -> Reach.MARKING;
            case "end of GC cycle" ->
                info.getGcName().contains("Minor") ? Reach.YOUNG : Reach.MARKING;
            default -> Reach.YOUNG;
          },
          usedBytes);
    }
  }

  synchronized void onCollected(Reach reach, long usedBytes) {
    hasCollected = true;
    leastBytes = reach == Reach.WHOLE ? usedBytes : Math.min(leastBytes, usedBytes);
    plan.setLiveBytes(
        switch (reach) {
          case YOUNG -> Math.min(plan.liveBytes(), usedBytes);
          case MARKING -> Math.min(leastBeforeBytes, leastBytes);
          case WHOLE -> usedBytes;
        });
    if (reach != Reach.YOUNG) {
      callsInRound.set(0);
      leastBeforeBytes = leastBytes;
      leastBytes = usedBytes;
    }
  }

  /// Brings on a collection if the heap seems short and has had none since the last call. A node
  /// that refuses work allocates too little to learn that it has room again. Asking for one comes
  /// last, as G1 then begins another marking before it has freed what the last one found.
  public void refresh() {
    if (plan.isAt(HeapPlan.Mark.SHORT) && callsInRound.incrementAndGet() > MOST_CALLS_IN_A_ROUND) {
      callsInRound.set(0);
      beginRound.run();
    }
    for (long left = plan.heapBytes();
        left > 0 && !hasCollected && plan.isAt(HeapPlan.Mark.SHORT);
        left -= LITTER_BYTES) {
      litter = new byte[LITTER_BYTES];
    }
    hasCollected = false;
  }
}
