package dev.waypost.client;

import dev.waypost.client.protocol.BinaryAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/// Which node of each column carries one sender's batches.
///
/// Any node can carry and none keeps state for it, so this is the cheapest work to move off a slow
/// or unlucky machine. A sender leaves a busy carrier for one that it does not know to be as busy,
/// and only now and then, so that the carrier's senders do not all leave at once.
///
/// [#heard] is thread-safe, and the rest is for one thread. Times are by [System#nanoTime].
final class CarrierChoice {
  private static final Duration REVIEW = Duration.ofSeconds(3);
  private static final Duration MEMORY = Duration.ofSeconds(60);
  private static final int BUSY_PERCENT = 60;
  private static final int CLEARLY_LESS_PERCENT = 15;

  /// The chance of leaving a saturated carrier at one review.
  private static final double HASTE = 0.4;

  private record Load(int percent, long heardNanos) {}

  private record Choice(BinaryAddress carrier, long reviewedNanos) {}

  private final RandomGenerator random;
  private final Map<BinaryAddress, Load> loads = new ConcurrentHashMap<>();
  private final Map<Integer, Choice> byColumn = new HashMap<>();

  CarrierChoice(RandomGenerator random) {
    this.random = random;
  }

  void heard(BinaryAddress node, int loadPercent, long nowNanos) {
    loads.put(node, new Load(loadPercent, nowNanos));
  }

  /// A column's `nodes`, beginning with those of the sender's rack, if any is `nearby`. From a
  /// carrier elsewhere, most batches would pass between racks a second time.
  List<BinaryAddress> inOrder(
      int column, List<BinaryAddress> nodes, Set<BinaryAddress> nearby, long nowNanos) {
    List<BinaryAddress> near = nodes.stream().filter(nearby::contains).toList();
    List<BinaryAddress> first = inOrder(column, near.isEmpty() ? nodes : near, nowNanos);
    return Stream.concat(first.stream(), nodes.stream()).distinct().toList();
  }

  /// A column's `nodes`, of which there are some, beginning with the chosen one.
  List<BinaryAddress> inOrder(int column, List<BinaryAddress> nodes, long nowNanos) {
    Choice choice = byColumn.get(column);
    if (choice == null || !nodes.contains(choice.carrier())) {
      choice = new Choice(nodes.getFirst(), nowNanos);
    } else if (nowNanos - choice.reviewedNanos() >= REVIEW.toNanos()) {
      choice = new Choice(review(choice.carrier(), nodes, nowNanos), nowNanos);
    }
    byColumn.put(column, choice);
    List<BinaryAddress> ordered = new ArrayList<>(nodes);
    Collections.rotate(ordered, -nodes.indexOf(choice.carrier()));
    return ordered;
  }

  private BinaryAddress review(BinaryAddress carrier, List<BinaryAddress> nodes, long nowNanos) {
    int percent = loadOf(carrier, nowNanos);
    if (random.nextDouble() >= HASTE * (percent - BUSY_PERCENT) / (100 - BUSY_PERCENT)) {
      return carrier;
    }
    BinaryAddress least =
        Collections.min(nodes, Comparator.comparingInt(node -> loadOf(node, nowNanos)));
    return loadOf(least, nowNanos) <= percent - CLEARLY_LESS_PERCENT ? least : carrier;
  }

  /// A node that has not been heard of lately is worth a try.
  private int loadOf(BinaryAddress node, long nowNanos) {
    Load load = loads.get(node);
    return load == null || nowNanos - load.heardNanos() > MEMORY.toNanos() ? 0 : load.percent();
  }
}
