package dev.waypost.client;

import dev.waypost.client.protocol.BinaryAddress;
import dev.waypost.client.protocol.Message;
import dev.waypost.client.send.Transport;
import dev.waypost.model.Columns;
import dev.waypost.model.Origin;
import dev.waypost.model.SlotRange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/// Sends each batch straight to its shard's owner or, if the sender has rows for many shards, to a
/// carrier: see [Columns]. Any node relays, so a stale or missing owner costs a hop, not an answer.
/// The layout is asked for only when something hints that it changed.
final class OwnerTransport implements Transport {
  /// The least time between two questions about the layout, when batches are stuck.
  private static final long URGENT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /// The same, when batches only take a longer way.
  private static final long RELAYED_NANOS = TimeUnit.SECONDS.toNanos(1);

  /// The same for carriers, whose answers hint at nothing. Also how long a lane stays with a spare.
  private static final long CARRIED_NANOS = TimeUnit.SECONDS.toNanos(10);

  /// How often a lane looks whether its column has another carrier.
  private static final long REVIEW_NANOS = TimeUnit.SECONDS.toNanos(1);

  /// A longer layout is asked for less often, so that the bytes spent on it stay the same.
  private static final int SHARDS_PER_INTERVAL = 200;

  private record View(
      List<SlotRange> ranges,
      Map<SlotRange, BinaryAddress> owners,
      Set<BinaryAddress> nearby,
      Columns<BinaryAddress> columns) {}

  private final Nodes nodes;
  private final long sender = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
  private final long startNanos = System.nanoTime();
  private final AtomicLong askedNanos = new AtomicLong(System.nanoTime());
  private volatile View view = viewOf(List.of(), Map.of(), List.of());
  private final CarrierChoice choice = new CarrierChoice(new SplittableRandom());
  private boolean carried;
  private volatile boolean lastWasBacklog;
  private volatile int spacingMillis;
  private volatile long spacingAskedNanos;

  /// Blocks until some node has told the layout.
  OwnerTransport(Nodes nodes) {
    this.nodes = nodes;

    adopt(nodes.layout());
  }

  @Override
  public List<SlotRange> ranges() {
    return view.ranges();
  }

  @Override
  public Route route(SlotRange slots, int failures) {
    return route(slots, failures, sender);
  }

  /// To the shards, it is another sender.
  @Override
  public Transport apartFor(String operator) {
    long other = new SplittableRandom(sender + operator.hashCode()).nextLong(1, Long.MAX_VALUE);
    return new Transport() {
      @Override
      public List<SlotRange> ranges() {
        return view.ranges();
      }

      @Override
      public Route route(SlotRange slots, int failures) {
        return OwnerTransport.this.route(slots, failures, other);
      }
    };
  }

  /// Every other failure in a row goes round the owner, which may be cut off without knowing it.
  private Route route(SlotRange slots, int failures, long asSender) {
    if (failures > 0) {
      refresh(URGENT_NANOS);
    }
    Connection owner = !carried && failures % 2 == 0 ? owner(slots) : null;
    Connection first = owner != null ? owner : carrier(slots, failures);
    return new Path(
        slots,
        asSender,
        first != null ? first : nodes.next(),
        failures > 0 ? CARRIED_NANOS : REVIEW_NANOS,
        failures % 2 == 1 ? view.owners().get(slots) : null);
  }

  @Override
  public void spreadOver(int shards) {
    carried = shards > Columns.DIRECT_SHARDS;
  }

  @Override
  public long spacingNanos() {
    boolean lapsed = System.nanoTime() - spacingAskedNanos > Message.Saved.SPACING_LASTS.toNanos();
    return lapsed ? 0 : TimeUnit.MILLISECONDS.toNanos(spacingMillis);
  }

  @Override
  public void flush() {
    nodes.flush();
  }

  private @Nullable Connection owner(SlotRange slots) {
    BinaryAddress owner = view.owners().get(slots);
    return owner == null ? null : nodes.healthy(owner);
  }

  /// The first node of the owner's column that is not in doubt, after passing over some.
  private @Nullable Connection carrier(SlotRange slots, int passedOver) {
    View known = view;
    BinaryAddress owner = known.owners().get(slots);
    if (owner == null) {
      return null;
    }
    List<BinaryAddress> carriers =
        choice.inOrder(
            known.columns().columnOf(owner),
            known.columns().carriers(owner),
            known.nearby(),
            System.nanoTime());
    for (int i = 0; i < carriers.size(); i++) {
      BinaryAddress node = carriers.get((passedOver + i) % carriers.size());
      Connection carrier = carried || !node.equals(owner) ? nodes.healthy(node) : null;
      if (carrier != null) {
        return carrier;
      }
    }
    return null;
  }

  private View viewOf(
      List<SlotRange> ranges, Map<SlotRange, BinaryAddress> owners, List<BinaryAddress> nearby) {
    return new View(
        ranges,
        owners,
        Set.copyOf(nearby),
        new Columns<>(owners.values(), ranges.size(), BinaryAddress::toString, sender));
  }

  private void refresh(long intervalNanos) {
    long nowNanos = System.nanoTime();
    long lastNanos = askedNanos.get();
    long scaledNanos = intervalNanos * Math.max(1, view.ranges().size() / SHARDS_PER_INTERVAL);
    if (nowNanos - lastNanos >= scaledNanos && askedNanos.compareAndSet(lastNanos, nowNanos)) {
      var _ = nodes.askLayout().thenAccept(this::adopt);
    }
  }

  private void adopt(Message.Layout layout) {
    List<SlotRange> ranges = layout.shards().stream().map(Message.Shard::slots).toList();
    Map<SlotRange, BinaryAddress> owners = new HashMap<>();
    for (Message.Shard shard : layout.shards()) {
      if (shard.owner() != null) {
        owners.put(shard.slots(), shard.owner());
      }
    }
    List<SlotRange> known = view.ranges();
    // Shards only split, so a layout with fewer of them comes from a node that is behind.
    if (ranges.size() >= known.size()) {
      view = viewOf(ranges.equals(known) ? known : ranges, owners, layout.nearby());
    }
  }

  private final class Path implements Route {
    private final SlotRange slots;
    private final long asSender;
    private final Connection connection;

    /// The owner that this path goes round. Slowness alone is no reason to go back to it.
    private final @Nullable BinaryAddress avoided;

    private volatile boolean relayed;
    private volatile boolean crowded;
    private long lastRequest;
    private long seenSaved;
    private long reviewNanos;
    private boolean retired;

    Path(
        SlotRange slots,
        long asSender,
        Connection connection,
        long keptNanos,
        @Nullable BinaryAddress avoided) {
      this.asSender = asSender;
      this.avoided = avoided;
      reviewNanos = System.nanoTime() + keptNanos;
      this.slots = slots;
      this.connection = connection;
      seenSaved = connection.lastSaved();
    }

    @Override
    public CompletableFuture<?> append(long stream, long batch, int ageMillis, byte[] rows) {
      var origin = new Origin(asSender, ageMillis, lastWasBacklog);
      long sentMillis = 1 + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
      lastRequest = connection.lastRequest() + 1;
      return connection
          .request(
              new Message.Append(slots, stream, batch, origin, rows, sentMillis),
              Message.Saved.class)
          .thenAccept(
              saved -> {
                relayed = saved.relayed();
                crowded = saved.crowded();
                lastWasBacklog = saved.backlog();
                spacingMillis = saved.spacingMillis();
                spacingAskedNanos = System.nanoTime();
                choice.heard(connection.address, saved.loadPercent(), System.nanoTime());
              });
    }

    @Override
    public boolean superseded(boolean stalled) {
      if (carried || (!stalled && !relayed)) {
        return false;
      }
      refresh(
          stalled ? Math.clamp(2 * spacingNanos(), URGENT_NANOS, RELAYED_NANOS) : RELAYED_NANOS);
      Connection owner = owner(slots);
      return owner != null && isBetter(owner) && (relayed || !owner.address.equals(avoided));
    }

    @Override
    public boolean crowded() {
      return crowded;
    }

    @Override
    public boolean movedUp() {
      long before = seenSaved;
      seenSaved = connection.lastSaved();
      return seenSaved != before && seenSaved < lastRequest;
    }

    /// A carrier follows a change of owner by itself, so there is no hurry to leave it.
    @Override
    public boolean retired() {
      long nowNanos = System.nanoTime();
      if (carried && !retired && nowNanos - reviewNanos >= 0) {
        reviewNanos = nowNanos + REVIEW_NANOS;
        refresh(CARRIED_NANOS);
        retired = isBetter(carrier(slots, 0));
      }
      return retired;
    }

    private boolean isBetter(@Nullable Connection other) {
      return other != null && other != connection && other.established();
    }
  }
}
