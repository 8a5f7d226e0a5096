package dev.waypost.cluster.peer;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.cluster.peer.PeerException.Reason;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PeersTest {
  private static final Duration PATIENT = Duration.ofSeconds(30);
  private static final byte[] NOTHING = {};

  @AutoClose private final TestPeers network = new TestPeers();
  private Peers caller;
  private Peers callee;

  @BeforeEach
  void start() throws IOException {
    caller = network.start(NodeId.random());
    callee = network.start(NodeId.random());
    callee.register("echo", CompletableFuture::completedFuture);
    callee.register("never", _ -> new CompletableFuture<>());
  }

  @Test
  void callsArriveInOrderFromTheFirst() {
    List<Integer> seen = new CopyOnWriteArrayList<>();
    callee.register(
        "note",
        request -> {
          seen.add(Json.read(request, Integer.class));
          return completedFuture(NOTHING);
        });
    List<Integer> sent = IntStream.range(0, 2_000).boxed().toList();
    sent.stream().map(i -> call("note", Json.write(i))).toList().forEach(Peers::await);
    assertThat(seen).isEqualTo(sent);
  }

  @Test
  void carriesLargeBodies() {
    byte[] body = new byte[9 << 20];
    new Random(1).nextBytes(body);
    assertThat(Peers.await(caller.callBulk(callee.self().id(), "echo", body, PATIENT)))
        .isEqualTo(body);
  }

  @Test
  void aReaderThatThrowsFailsOnlyItsOwnCall() {
    Body three = Body.of(new byte[3]);
    NodeId to = callee.self().id();
    var failed = caller.call(Lane.BULK, to, "echo", three, PATIENT, ByteBuf::readLong);
    var next = caller.call(Lane.BULK, to, "echo", three, PATIENT, ByteBuf::readableBytes);

    assertThatThrownBy(() -> Peers.await(failed)).isInstanceOf(PeerException.class);
    assertThat(Peers.await(next)).isEqualTo(3);
  }

  @Test
  void aReplyThatComesTooLateIsNotRead() {
    var late = new CompletableFuture<byte[]>();
    callee.register("late", _ -> late);
    List<Integer> read = new CopyOnWriteArrayList<>();
    Function<ByteBuf, Boolean> reader = reply -> read.add(reply.readableBytes());
    NodeId to = callee.self().id();
    Body one = Body.of(new byte[1]);
    Peers.await(caller.callBulk(to, "echo", one, PATIENT));

    var expired = caller.call(Lane.BULK, to, "late", one, Duration.ofMillis(100), reader);
    assertThatThrownBy(() -> Peers.await(expired)).isInstanceOf(PeerException.class);
    late.complete(new byte[2]);
    Peers.await(caller.call(Lane.BULK, to, "echo", one, PATIENT, reader));

    assertThat(read).containsExactly(1);
  }

  @Test
  void entriesGetTheTimeThatASlowLinkNeeds() {
    Executor link = CompletableFuture.delayedExecutor(500, TimeUnit.MILLISECONDS);
    callee.register("slow", _ -> CompletableFuture.supplyAsync(() -> NOTHING, link));
    Duration brief = Duration.ofMillis(100);
    var large =
        caller.call(Lane.LOG, callee.self().id(), "slow", Body.of(new byte[1 << 20]), brief);
    var behind = caller.call(Lane.LOG, callee.self().id(), "slow", Body.of(NOTHING), brief);
    assertThat(List.of(large.join(), behind.join())).containsOnly(NOTHING);
  }

  @Test
  void aCallThatExpiresBehindALargeOneDoesNotEndTheConnection() {
    var carried = new CompletableFuture<byte[]>();
    callee.register("slow", _ -> carried);
    var large = call("slow", new byte[1 << 20]);
    var behind = caller.call(callee.self().id(), "never", NOTHING, Duration.ofMillis(2_200));
    assertThat(behind).failsWithin(PATIENT);
    carried.complete(NOTHING);
    assertThat(large.join()).isEmpty();
  }

  @Test
  void reportsAHandlersFailureAlikeNearAndFar() {
    Method<Peer, Peer> method = new Method<>("fail", Peer.class, Peer.class);
    callee.register(
        method,
        peer -> {
          throw new IOException("no room for " + peer);
        });
    for (Peers from : List.of(caller, callee)) {
      assertFails(
          from.call(callee.self().id(), method, caller.self(), PATIENT),
          Reason.FAILED,
          "no room for " + caller.self());
    }
  }

  @Test
  void aNewNodeAtAnOldAddressDoesNotAnswerForTheOldOne() throws IOException {
    Peers.await(call("echo", NOTHING));
    CompletableFuture<byte[]> cut = call("never", NOTHING);
    callee.close();
    assertFails(cut, Reason.UNREACHABLE, "cannot reach");
    network
        .start(NodeId.random(), callee.self().address())
        .register("echo", CompletableFuture::completedFuture);
    assertFails(call("echo", NOTHING), Reason.UNREACHABLE, "expected node");
  }

  @Test
  void refusesAnotherSecret() throws IOException {
    Peers stranger =
        network.start(NodeId.random(), TestPeers.freeAddress(), PeerTls.of(JoinSecret.random()));
    assertFails(
        stranger.call(callee.self().id(), "echo", NOTHING, PATIENT),
        Reason.UNREACHABLE,
        "different join secret");
  }

  @Test
  void timesOut() {
    assertFails(
        caller.call(callee.self().id(), "never", NOTHING, Duration.ofMillis(50)),
        Reason.TIMEOUT,
        "never");
  }

  @Test
  void boundsWhatWaitsForOneNode() {
    byte[] body = new byte[50 << 20];
    var calls = IntStream.range(0, 3).mapToObj(_ -> call("never", body)).toList();
    assertFails(calls.getLast(), Reason.BUSY, "too much");
  }

  @Test
  void noLaneWaitsForTheThreadOrTheQueueOfAnother() {
    CompletableFuture<byte[]> release = new CompletableFuture<>();
    Semaphore blocked = new Semaphore(0);
    callee.register(
        "block",
        _ -> {
          blocked.release();
          return completedFuture(release.join());
        });
    try {
      for (Lane lane : List.of(Lane.ORDINARY, Lane.LOG, Lane.CONTROL)) {
        Peers.await(caller.call(lane, callee.self().id(), "echo", Body.of(NOTHING), PATIENT));
        var _ = caller.call(lane, callee.self().id(), "block", Body.of(NOTHING), PATIENT);
        blocked.acquireUninterruptibly();
      }
    } finally {
      release.complete(NOTHING);
    }
  }

  private CompletableFuture<byte[]> call(String method, byte[] body) {
    return caller.call(callee.self().id(), method, body, PATIENT);
  }

  private static void assertFails(CompletableFuture<?> call, Reason reason, String message) {
    assertThatThrownBy(() -> Peers.await(call))
        .hasMessageContaining(message)
        .isInstanceOfSatisfying(PeerException.class, e -> assertThat(e.reason()).isEqualTo(reason));
  }
}
