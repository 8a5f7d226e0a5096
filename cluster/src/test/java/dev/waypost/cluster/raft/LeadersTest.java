package dev.waypost.cluster.raft;

import static dev.waypost.cluster.raft.TestGroup.A;
import static dev.waypost.cluster.raft.TestGroup.B;
import static dev.waypost.cluster.raft.TestGroup.C;
import static dev.waypost.cluster.raft.TestGroup.await;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.peer.TestPeers;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// C looks for a leader, and B is a replica whose answers the test scripts.
class LeadersTest {
  private static final byte[] ANSWER_OF_SEVEN = {0, 7};

  private final TestPeers network = new TestPeers();
  private final Set<String> threads = ConcurrentHashMap.newKeySet();
  private final AtomicInteger questions = new AtomicInteger();
  private Peers replica;
  private Leaders leaders;
  private volatile ReplicaStanding standing;

  @BeforeEach
  void start() throws IOException {
    replica = network.start(B);
    Strain strain = new Strain(RatisSettings.PULSE, 0);
    var _ =
        new Heartbeats(
            replica,
            strain,
            _ -> {
              threads.add(Thread.currentThread().getName());
              questions.incrementAndGet();
              return standing.writeTo(Wire.reply(Wire.Status.OK)).toByteArray();
            });
    Peers seeker = network.start(C);
    leaders = new Leaders(seeker, new LeaderInquiries(seeker, strain), _ -> null);
  }

  @AfterEach
  void stop() {
    network.close();
  }

  /// Ratis raises a voter's term a moment before it forgets the old leader.
  @Test
  void aDeadLeaderNamedWithItsSuccessorsTermIsNotBelievedForEver() {
    replica.register("ask", _ -> completedFuture(ANSWER_OF_SEVEN));
    standing = new ReplicaStanding(0, 2, A, true, false);
    CompletableFuture<byte[]> call = ask();
    await().until(() -> new Leaders.Hint(A, 2).equals(leaders.hint("list")));

    standing = new ReplicaStanding(0, 2, B, true, false);
    assertThat(call.join()).containsExactly(7);
  }

  @Test
  void anUnansweredCallIsRepeatedWhenTheSameNodeLeadsALaterTerm() {
    standing = new ReplicaStanding(0, 2, B, true, false);
    replica.register(
        "ask",
        _ -> {
          boolean lost = standing.term() == 2;
          standing = new ReplicaStanding(0, 3, B, true, false);
          return lost ? new CompletableFuture<>() : completedFuture(ANSWER_OF_SEVEN);
        });
    assertThat(ask().join()).containsExactly(7);
  }

  @Test
  void aSearchThatFindsNobodySlowsDownAndKeepsOffTheThreadOfHeartbeats() {
    standing = new ReplicaStanding(0, 2, null, false, false);

    var call = leaders.call("list", List.of(B), "ask", new byte[0], Duration.ofSeconds(6));

    assertThat(call).failsWithin(Duration.ofSeconds(30));
    assertThat(questions.get()).as("of 150 at a steady pace").isBetween(1, 75);
    assertThat(threads).allMatch(name -> name.startsWith("peers-election"));
  }

  private CompletableFuture<byte[]> ask() {
    return leaders.call("list", List.of(A, B), "ask", new byte[0], Duration.ofSeconds(30));
  }
}
