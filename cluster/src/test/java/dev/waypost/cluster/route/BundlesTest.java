package dev.waypost.cluster.route;

import static dev.waypost.cluster.route.TestShards.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.control.ErasureOrders;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.control.MemoryControl;
import dev.waypost.cluster.owner.RefusedException;
import dev.waypost.cluster.owner.RefusedException.Reason;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.peer.TestPeers;
import dev.waypost.cluster.raft.RaftHost;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.Erasure;
import dev.waypost.model.Origin;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BundlesTest {
  private static final NodeId CARRIER = new NodeId("b");
  private static final GroupPlacement SHARD =
      GroupPlacement.ofShard(SlotRange.ALL, List.of(CARRIER));

  private final TestPeers network = new TestPeers();
  private final MemoryControl control = new MemoryControl();
  private final Postmarks postmarks = new Postmarks(control, () -> 1_000_000);
  private final List<NodeId> shunned = new CopyOnWriteArrayList<>();
  private final List<Long> arrived = new CopyOnWriteArrayList<>();
  private final List<CompletableFuture<Void>> outcomes =
      IntStream.range(0, 500).mapToObj(_ -> new CompletableFuture<Void>()).toList();
  private RaftHost raft;
  private Bundles bundles;
  private Peers carrier;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    Peers peers = network.start(new NodeId("a"));
    carrier = network.start(CARRIER);
    raft = new RaftHost(folder, peers);
    bundles =
        new Bundles(
            peers, new Directory(new MemoryControl(), raft.leaders()), shunned::add, postmarks);
  }

  @AfterEach
  void stop() {
    bundles.close();
    raft.close();
    network.close();
  }

  @Test
  void parcelsArriveInOrderAndASlowOneHoldsUpNoOthersAnswer() {
    var _ =
        new Deliveries(
            carrier,
            parcel -> {
              arrived.add(parcel.batch());
              return outcomes.get((int) parcel.batch());
            },
            Parcel::slots,
            postmarks);
    var sent = IntStream.range(0, outcomes.size()).mapToObj(this::send).toList();
    await().until(() -> arrived.size() == outcomes.size());
    assertThat(arrived).isEqualTo(LongStream.range(0, outcomes.size()).boxed().toList());

    outcomes.subList(0, 498).forEach(outcome -> outcome.complete(null));
    await().until(() -> sent.subList(0, 498).stream().allMatch(CompletableFuture::isDone));
    assertThat(sent.subList(0, 498)).noneMatch(CompletableFuture::isCompletedExceptionally);
    assertThat(sent.subList(498, 500)).noneMatch(CompletableFuture::isDone);

    outcomes.get(498).complete(null);
    outcomes.get(499).completeExceptionally(new RefusedException(Reason.OVERLOADED, "busy"));
    await().until(() -> sent.stream().allMatch(CompletableFuture::isDone));
    assertThat(sent.get(498)).isCompleted();
    assertThat(sent.get(499).exceptionNow())
        .isInstanceOfSatisfying(
            RefusedException.class, e -> assertThat(e.retryAfter()).hasMillis(200));
    assertThat(shunned).isEmpty();
  }

  @Test
  void aParcelThatAnErasureOvertookIsRefusedThoughItsRowsAreDatedAhead() {
    control.put(
        ErasureOrders.ALL,
        "e",
        new Erasure("e", "acme", "van", Long.MIN_VALUE, Long.MAX_VALUE, 1_002_000));
    var _ =
        new Deliveries(
            carrier,
            _ -> CompletableFuture.completedFuture(null),
            Parcel::slots,
            new Postmarks(control, () -> 1_020_000));

    assertThat(sendAheadOfTime("van"))
        .failsWithin(Duration.ofSeconds(30))
        .withThrowableThat()
        .withCauseInstanceOf(RefusedException.class);
    assertThat(sendAheadOfTime("car")).succeedsWithin(Duration.ofSeconds(30));
  }

  private CompletableFuture<Shards.Saved> sendAheadOfTime(String device) {
    var rows = new PositionWriter();
    rows.add(Position.of("acme", device, 1, 8_200_000, 52, 21));
    return bundles.send(
        CARRIER,
        SHARD,
        new Parcel(
            SHARD.group(), true, SlotRange.ALL, 1, 0, Origin.anonymous(0), rows.toByteArray()));
  }

  @Test
  void aSilentCarrierIsGivenUpAndShunned() {
    carrier.register(Deliveries.DELIVER, _ -> new CompletableFuture<>());
    var sent = send(0);
    await()
        .atMost(Deliveries.SILENCE.dividedBy(2))
        .until(
            () -> {
              bundles.abandonOverdue(System.nanoTime() + Duration.ofSeconds(2).toNanos());
              return sent.isDone();
            });
    assertThat(sent.exceptionNow()).isInstanceOf(RefusedException.class);
    assertThat(shunned).containsExactly(CARRIER);
  }

  /// The link carries one call at a time, in 100 ms.
  @Test
  void onASlowLinkAFloodCountsAsQueuedAndAQuietStreamPassesIt() {
    Executor link = CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS);
    var last = new AtomicReference<>(CompletableFuture.completedFuture(new byte[0]));
    carrier.register(
        Deliveries.DELIVER,
        request -> last.updateAndGet(ahead -> ahead.thenApplyAsync(_ -> allSaved(request), link)));
    var flood = IntStream.range(0, 200).mapToObj(batch -> send(1, batch, 128 << 10)).toList();
    await().until(() -> flood.get(15).isDone());
    bundles.abandonOverdue(System.nanoTime());
    assertThat(bundles.areQueuedAt(SHARD.group(), System.nanoTime())).isTrue();

    send(2, 0, 100).join();
    assertThat(flood).noneMatch(CompletableFuture::isCompletedExceptionally);
    assertThat(flood.subList(100, 200)).noneMatch(CompletableFuture::isDone);
  }

  private static byte[] allSaved(byte[] request) {
    ByteWriter reply = new ByteWriter().i64(0);
    var in = new ByteReader(request, Long.BYTES, request.length - Long.BYTES);
    for (; in.hasMore(); reply.u8(Deliveries.SAVED)) {
      var _ = Parcel.readFrom(in);
    }
    return reply.toByteArray();
  }

  private CompletableFuture<Shards.Saved> send(int batch) {
    return send(1, batch, 8_000);
  }

  private CompletableFuture<Shards.Saved> send(long stream, int batch, int bytes) {
    var parcel =
        new Parcel(
            SHARD.group(),
            true,
            SlotRange.ALL,
            stream,
            batch,
            Origin.anonymous(0),
            new byte[bytes]);
    return bundles.send(CARRIER, SHARD, parcel);
  }
}
