package dev.waypost.cluster.shard;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;

import dev.waypost.cluster.limit.RecentRange;
import dev.waypost.model.HeapPlan;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/// A node's memory for engines and for copies of them. An engine fits if it does so both in the
/// budget and in the live heap. Safe for any thread. Times are by [System#nanoTime].
///
/// Standbys and heirs begin only if they fit, and standbys make way for all else. What the log
/// orders cannot be turned down, so if it does not fit, the node does one such thing at a time.
public final class EngineRoom {
  /// Why a replica has an engine, from the best reason to the least.
  enum Claim {
    OWNER,
    /// A keeper must apply an entry, such as a split.
    ERRAND,
    WITNESS,
    HEIR,
    STANDBY
  }

  enum Stage {
    ASKED,
    LOADING,
    LOADED
  }

  /// @param bytes those of its engine
  /// @param captures whether it has a checkpoint to write
  record Tenant(String group, Claim claim, Stage stage, long bytes, boolean captures) {}

  /// @param allowed of those that are asked, the ones that may all begin
  /// @param evicted standbys that must stop
  record Ruling(Set<String> allowed, Set<String> evicted) {}

  /// Memory that is set aside until it is closed.
  public interface Lease extends AutoCloseable {
    Lease NONE = () -> {};

    @Override
    void close();
  }

  /// A capture takes from a twentieth of its engine's size to this part.
  private static final int CAPTURE_PARTS = 4;

  /// A new standby leaves one part of the budget in so many spare, or it would soon go again.
  private static final int MARGIN_PARTS = 20;

  /// By then the collector has shown what an eviction freed. No standby begins meanwhile.
  private static final Duration SETTLING = Duration.ofSeconds(15);

  private static final Duration POLL = Duration.ofMillis(20);

  private final HeapPlan heap;
  private final Supplier<List<Tenant>> tenants;

  /// The bytes of each engine that was evicted lately.
  private final Map<String, Long> evicted = new HashMap<>();

  /// What is live besides the engines.
  private final RecentRange rest = new RecentRange(SETTLING);

  private long evictedNanos;
  private long leasedBytes;

  /// @param tenants must not wait for a lock
  EngineRoom(HeapPlan heap, Supplier<List<Tenant>> tenants) {
    this.heap = heap;
    this.tenants = tenants;
  }

  public static long captureBytes(long engineBytes) {
    return engineBytes / CAPTURE_PARTS;
  }

  /// To be called several times a second.
  synchronized Ruling look(long nowNanos) {
    if (nowNanos - evictedNanos > SETTLING.toNanos()) {
      evicted.clear();
    }
    List<Tenant> all = tenants.get();
    List<Tenant> standbys =
        all.stream()
            .filter(each -> each.claim() == Claim.STANDBY && each.stage() != Stage.ASKED)
            .sorted(comparing(Tenant::stage).thenComparing(comparingLong(Tenant::bytes).reversed()))
            .toList();
    long spare = spareBytes(all);
    long withoutStandbys = spare + standbys.stream().mapToLong(Tenant::bytes).sum();
    Set<String> leaving = new HashSet<>();
    for (Tenant standby : standbys) {
      if (spare < 0 || heap.isAt(HeapPlan.Mark.TIGHT)) {
        spare += standby.bytes();
        leaving.add(standby.group());
        evicted.put(standby.group(), standby.stage() == Stage.LOADED ? standby.bytes() : 0);
        evictedNanos = nowNanos;
      }
    }
    long sure = Math.min(spare, spareHeapBytes(all, mostLiveBytes(all, nowNanos)));
    long forStandbys = evicted.isEmpty() ? sure - heap.stayingBytes() / MARGIN_PARTS : -1;
    return new Ruling(allow(all, withoutStandbys, forStandbys), leaving);
  }

  /// The live heap shows an engine only a round of the collector after it was loaded, and the rest
  /// rises and falls with every checkpoint. So this adds today's engines to the most that the rest
  /// has lately been.
  private long mostLiveBytes(List<Tenant> all, long nowNanos) {
    long loadedBytes = bytesAt(Stage.LOADED, all);
    return loadedBytes + rest.with(heap.liveBytes() - loadedBytes, nowNanos).getMax();
  }

  private static Set<String> allow(List<Tenant> all, long forOthers, long forStandbys) {
    Set<String> allowed = new HashSet<>();
    boolean hasGuest = hasGuest(all);
    long takenBytes = 0;
    for (Tenant asked : all.stream().sorted(comparing(Tenant::claim)).toList()) {
      boolean isWitness = asked.claim() == Claim.WITNESS;
      long room = asked.claim() == Claim.STANDBY ? forStandbys : forOthers;
      if (asked.claim() == Claim.ERRAND && forStandbys >= 0) {
        allowed.add(asked.group()); // It may stay on, as it is counted already.
      } else if (asked.stage() == Stage.ASKED
          && (takenBytes + asked.bytes() <= room || (isWitness && !hasGuest))) {
        allowed.add(asked.group());
        takenBytes += asked.bytes();
        hasGuest |= isWitness;
      }
    }
    return allowed;
  }

  /// Waits until a keeper may load an engine that nobody has admitted.
  ///
  /// @param begin makes it a tenant, before any other can be let in
  void awaitErrand(long bytes, BooleanSupplier givesUp, Runnable begin) {
    await(
        () -> {
          List<Tenant> all = tenants.get();
          return bytes <= spareBytes(all) || !hasGuest(all);
        },
        givesUp,
        begin);
  }

  /// Waits until there is room for a copy of so many bytes, or no other is being made.
  public Lease awaitCopy(long bytes, BooleanSupplier givesUp) {
    await(() -> leasedBytes == 0 || fits(bytes), givesUp, () -> leasedBytes += bytes);
    return () -> {
      synchronized (this) {
        leasedBytes -= bytes;
      }
    };
  }

  /// Whether the heap has room for something that can be done without.
  public synchronized boolean fits(long bytes) {
    return bytes <= spareHeapBytes(tenants.get());
  }

  private void await(BooleanSupplier isFree, BooleanSupplier givesUp, Runnable take) {
    for (; ; LockSupport.parkNanos(POLL.toNanos())) {
      boolean isOver = givesUp.getAsBoolean();
      synchronized (this) {
        if (isOver || isFree.getAsBoolean()) {
          take.run();
          return;
        }
      }
    }
  }

  private static boolean hasGuest(List<Tenant> all) {
    return all.stream()
        .filter(each -> each.claim() == Claim.ERRAND || each.claim() == Claim.WITNESS)
        .anyMatch(each -> each.stage() != Stage.ASKED);
  }

  private long spareBytes(List<Tenant> all) {
    long engineBytes = bytesAt(Stage.LOADING, all) + bytesAt(Stage.LOADED, all);
    return Math.min(heap.stayingBytes() - engineBytes, spareHeapBytes(all));
  }

  private long spareHeapBytes(List<Tenant> all) {
    long freed = evicted.values().stream().mapToLong(Long::longValue).sum();
    return spareHeapBytes(all, heap.liveBytes() - freed);
  }

  private long spareHeapBytes(List<Tenant> all, long liveBytes) {
    long live = Math.max(liveBytes, bytesAt(Stage.LOADED, all));
    long captures =
        all.stream().filter(Tenant::captures).mapToLong(each -> captureBytes(each.bytes())).sum();
    return heap.bytes(HeapPlan.Mark.SHORT)
        - (live + bytesAt(Stage.LOADING, all) + captures + leasedBytes);
  }

  /// An evicted engine looks like an errand's until it has gone.
  private long bytesAt(Stage stage, List<Tenant> all) {
    return all.stream()
        .filter(each -> each.stage() == stage)
        .filter(
            each ->
                !(stage == Stage.LOADED
                    && each.claim() == Claim.ERRAND
                    && evicted.containsKey(each.group())))
        .mapToLong(Tenant::bytes)
        .sum();
  }
}
