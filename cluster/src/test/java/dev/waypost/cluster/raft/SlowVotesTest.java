package dev.waypost.cluster.raft;

import static dev.waypost.cluster.raft.TestGroup.A;
import static dev.waypost.cluster.raft.TestGroup.B;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.waypost.cluster.peer.TestPeers;
import dev.waypost.model.ByteReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowVotesTest {
  /// C is down, and B grants every vote, but only after the usual round has ended.
  @Test
  void roundsGrowUntilTheVotesOfAStarvedNodeCount(@TempDir Path folder) throws IOException {
    try (TestPeers network = new TestPeers();
        RaftHost host = new RaftHost(folder, network.start(A))) {
      var late = CompletableFuture.delayedExecutor(1_200, MILLISECONDS);
      network
          .start(B)
          .register(Wire.METHOD, call -> CompletableFuture.supplyAsync(() -> grant(call), late));

      RaftGroup group = host.open(TestGroup.NAME, TestGroup.FOUNDERS, new TestGroup.Lines());

      TestGroup.await().until(group::isElected);
    }
  }

  private static byte[] grant(byte[] call) {
    ByteReader in = new ByteReader(call);
    if (in.u8() != Wire.Kind.VOTE.ordinal()) {
      return Wire.reply(Wire.Status.ABSENT).toByteArray();
    }
    in.text();
    in.i64();
    try {
      RequestVoteRequestProto request = Wire.parse(RequestVoteRequestProto.parser(), in);
      return Wire.join(
          Wire.reply(Wire.Status.OK),
          RequestVoteReplyProto.newBuilder()
              .setTerm(request.getCandidateTerm())
              .setServerReply(
                  RaftRpcReplyProto.newBuilder()
                      .setReplyId(request.getServerRequest().getReplyId())
                      .setSuccess(true))
              .build());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
