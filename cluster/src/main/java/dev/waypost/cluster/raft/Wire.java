package dev.waypost.cluster.raft;

import dev.waypost.cluster.peer.Body;
import dev.waypost.cluster.peer.Lane;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.ChunkArrays;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.thirdparty.com.google.protobuf.Parser;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;

/// The messages between one group's replicas. [Inbox] answers them.
///
/// ```
/// request: u8 kind | text group | i64 incarnation meant | body
/// reply:   u8 status | body
/// ```
final class Wire {
  static final String METHOD = "raft.1";
  static final long ANY_INCARNATION = -1;

  enum Kind {
    APPEND(Lane.LOG),
    /// Travels in a bundle: see [Heartbeats].
    HEARTBEAT(Lane.CONTROL),
    VOTE(Lane.ELECTION),
    START_ELECTION(Lane.ELECTION),
    CHECKPOINT(Lane.BULK),
    /// Asks for the incarnation, term and leader. Travels in a bundle: see [LeaderInquiries].
    STANDING(Lane.ELECTION),
    READ_INDEX(Lane.ORDINARY),
    SET_ASIDE(Lane.CONTROL),
    /// Asks whether a checkpoint would spare the follower entries that it has deferred, or give it
    /// room on a full disk.
    OFFER(Lane.ORDINARY),
    /// Has the follower apply what it has deferred, as it is about to lead.
    CATCH_UP(Lane.LOG),
    /// A checkpoint less what the follower has said that it can write: see [Machine#endingAt].
    CHECKPOINT_HEAD(Lane.BULK);

    private final Lane lane;

    Kind(Lane lane) {
      this.lane = lane;
    }
  }

  enum Status {
    OK,
    ABSENT,
    OTHER_INCARNATION
  }

  /// The node holds a different replica of the group than the one that was called.
  static final class OtherIncarnationException extends RuntimeException {
    OtherIncarnationException(String message) {
      super(message, null, false, false);
    }
  }

  private final Peers peers;
  private final LeaderInquiries inquiries;
  private final String group;
  private final Shunned shunned;

  Wire(Peers peers, LeaderInquiries inquiries, String group, Shunned shunned) {
    this.peers = peers;
    this.inquiries = inquiries;
    this.group = group;
    this.shunned = shunned;
  }

  NodeId self() {
    return peers.self().id();
  }

  /// Throws unless votes may pass between this replica and that one.
  void requireElector(Voter other) throws IOException {
    requireUnbarred(other);
    if (isDoubted(other)) {
      throw new IOException(other.node() + " has yet to vouch for this node's disk");
    }
  }

  boolean isAwaited(Voter other) {
    return shunned.awaited().test(other.node());
  }

  boolean isDoubted(Voter other) {
    return shunned.doubted().test(other.node());
  }

  /// A barred replica has a log of its own under the same terms, and would overwrite this one's.
  void requireUnbarred(Voter other) throws IOException {
    if (shunned.barred().test(other.node())) {
      throw new IOException(other.node() + " is barred");
    }
  }

  static Voter anyOn(NodeId node) {
    return new Voter(node, ANY_INCARNATION);
  }

  /// Starts a request, for the caller to add the body.
  ByteWriter request(Kind kind, Voter to) {
    return new ByteWriter(64).u8(kind.ordinal()).text(group).i64(to.incarnation());
  }

  static ByteWriter reply(Status status) {
    return new ByteWriter(64).u8(status.ordinal());
  }

  /// Gives the reply's body.
  CompletableFuture<ByteReader> call(Voter to, byte[] request, Duration timeout) {
    return call(to, request[0], Body.of(request), timeout);
  }

  /// The same for a request that ends in `length` bytes of a file.
  CompletableFuture<ByteReader> callBulk(
      Voter to, ByteWriter head, byte[] chunk, int length, Duration timeout) {
    Body request =
        new Body(
            head.size() + length,
            out -> out.put(head.array(), 0, head.size()).put(chunk, 0, length));
    return call(to, head.array()[0], request, timeout);
  }

  /// The same for a request that ends in a message of Ratis's.
  CompletableFuture<ByteReader> call(
      Voter to, ByteWriter head, MessageLite message, Duration timeout) {
    Body request =
        new Body(head.size() + message.getSerializedSize(), out -> write(head, message, out));
    return call(to, head.array()[0], request, timeout);
  }

  CompletableFuture<ByteReader> call(Kind kind, Voter to, Duration timeout) {
    return call(to, request(kind, to).toByteArray(), timeout);
  }

  CompletableFuture<ReplicaStanding> standingOf(Voter replica) {
    return inquiries
        .ask(replica.node(), request(Kind.STANDING, replica).toByteArray())
        .thenApply(reply -> ReplicaStanding.readFrom(bodyOf(reply, replica)));
  }

  private CompletableFuture<ByteReader> call(Voter to, int kind, Body request, Duration timeout) {
    return peers
        .call(Kind.values()[kind].lane, to.node(), METHOD, request, timeout)
        .thenApply(reply -> bodyOf(reply, to));
  }

  private ByteReader bodyOf(byte[] bytes, Voter from) {
    ByteReader reply = new ByteReader(bytes);
    return switch (Status.values()[reply.u8()]) {
      case OK -> reply;
      case ABSENT -> throw new IllegalStateException(from.node() + " runs no replica of " + group);
      case OTHER_INCARNATION ->
          throw new OtherIncarnationException(from + " of " + group + " was replaced");
    };
  }

  /// Has a request answered. The bytes of a checkpoint's chunk are only lent until then, while the
  /// log goes on sharing those of entries.
  static CompletableFuture<byte[]> read(
      ByteBuf request, Function<ByteReader, CompletableFuture<byte[]>> answer) {
    int length = request.readableBytes();
    if (length > ChunkArrays.BYTES
        || Kind.values()[request.getByte(request.readerIndex())].lane != Lane.BULK) {
      return answer.apply(new ByteReader(ByteBufUtil.getBytes(request)));
    }
    byte[] chunk = ChunkArrays.take();
    request.readBytes(chunk, 0, length);
    return answer
        .apply(new ByteReader(chunk, 0, length))
        .whenComplete((_, _) -> ChunkArrays.giveBack(chunk));
  }

  static byte[] join(ByteWriter head, MessageLite message) {
    return head.raw(message.toByteArray()).toByteArray();
  }

  private static void write(ByteWriter head, MessageLite message, ByteBuffer out) {
    try {
      message.writeTo(CodedOutputStream.newInstance(out.put(head.array(), 0, head.size())));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /// Parses the rest of `in`. The result shares its bytes.
  static <M> M parse(Parser<M> parser, ByteReader in) throws IOException {
    CodedInputStream coded =
        UnsafeByteOperations.unsafeWrap(in.array(), in.position(), in.remaining()).newCodedInput();
    coded.enableAliasing(true);
    return parser.parseFrom(coded);
  }

  static <T> T await(CompletableFuture<T> call) throws IOException {
    try {
      return call.get();
    } catch (ExecutionException e) {
      throw new IOException(e.getMessage(), e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }
}
