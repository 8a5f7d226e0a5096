package dev.waypost.server.ingest;

import dev.waypost.client.WaypostException;
import dev.waypost.client.protocol.BinaryAddress;
import dev.waypost.client.protocol.Message;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.Member;
import dev.waypost.cluster.membership.report.CpuLoad;
import dev.waypost.cluster.owner.Cadence;
import dev.waypost.cluster.owner.RefusedException;
import dev.waypost.cluster.route.Shards;
import dev.waypost.model.Causes;
import dev.waypost.model.SlotRange;
import dev.waypost.server.problem.Problem;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/// The real shards, in the protocol's terms.
public record ClusterShards(Shards shards, Control control, LongSupplier clockMillis, Timer saving)
    implements ShardAccess {
  /// Returns the timer that an instance records its saved batches in.
  public static Timer timer(MeterRegistry registry) {
    return Timer.builder("waypost.save")
        .description("From taking a batch to its being durable and judged, wherever its owner is")
        .serviceLevelObjectives(
            LongStream.of(10, 25, 50, 100, 250, 500, 1000, 5000)
                .mapToObj(Duration::ofMillis)
                .toArray(Duration[]::new))
        .distributionStatisticExpiry(Duration.ofSeconds(4))
        .register(registry);
  }

  @Override
  public List<SlotRange> ranges() {
    List<SlotRange> ranges = shards.ranges();
    if (ranges.isEmpty()) {
      throw Problem.unavailable("this node has yet to learn where the shards are");
    }
    return ranges;
  }

  @Override
  public long nowMillis() {
    return clockMillis.getAsLong();
  }

  @Override
  public Message.Layout layout(String rack) {
    ControlView view = control.view();
    return new Message.Layout(
        ranges().stream().map(slots -> new Message.Shard(slots, owner(view, slots))).toList(),
        view.members().stream()
            .filter(member -> !rack.isEmpty() && member.rack().equals(rack))
            .map(ClusterShards::address)
            .toList());
  }

  @Override
  public CompletableFuture<Message.Saved> append(Message.Append batch) {
    long startNanos = System.nanoTime();
    return shards
        .append(batch.slots(), batch.stream(), batch.batch(), batch.origin(), batch.rows())
        .handle(
            (saved, failure) -> {
              if (failure != null) {
                throw refusal(failure);
              }
              saving.record(System.nanoTime() - startNanos, TimeUnit.NANOSECONDS);
              return new Message.Saved(saved.relayed(), (int) (100 * CpuLoad.MACHINE.get()));
            });
  }

  @Override
  public Cadence cadence() {
    return shards.cadence();
  }

  @Override
  public boolean isOwnerHeard(SlotRange slots) {
    return shards.isOwnerHeard(slots);
  }

  @Override
  public boolean isCutOffFrom(SlotRange slots) {
    return shards.isCutOffFrom(slots);
  }

  private @Nullable BinaryAddress owner(ControlView view, SlotRange slots) {
    return view.member(shards.owner(slots)).map(ClusterShards::address).orElse(null);
  }

  private static BinaryAddress address(Member member) {
    return new BinaryAddress(member.address().host(), member.address().binaryPort());
  }

  private static WaypostException refusal(Throwable failure) {
    if (!(Causes.unwrap(failure) instanceof RefusedException refused)) {
      return Problem.of(failure);
    }
    int status =
        switch (refused.reason()) {
          case NOT_OWNER, HOLE -> WaypostException.MISDIRECTED;
          case OVERLOADED, BLOCKED, LIMITED -> WaypostException.OVERLOADED;
          case DISK_FULL -> WaypostException.UNAVAILABLE;
        };
    var problem =
        new Problem(status, String.valueOf(refused.getMessage()), refused.retryAfter())
            .concerning(refused.rows());
    return refused.limit().isEmpty() ? problem : problem.with("limit", refused.limit());
  }
}
