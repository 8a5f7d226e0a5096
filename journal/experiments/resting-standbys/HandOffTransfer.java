package dev.waypost.cluster.shard;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.waypost.cluster.peer.Body;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.raft.Machine;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// Carries [HandOff]s from owners to standbys.
///
/// ```
/// chunk: text group | varint index of the last entry | varint number | bytes, or none at the end
/// ```
public final class HandOffTransfer {
  private static final String METHOD = "shard.hand-off";
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final int CHUNK_BYTES = 1 << 20;

  private final Peers peers;

  public HandOffTransfer(Peers peers, Function<String, @Nullable ShardMachine> machines) {
    this.peers = peers;
    peers.register(
        METHOD,
        request -> {
          ByteReader in = new ByteReader(request);
          ShardMachine machine = machines.apply(in.text());
          long index = in.varint();
          int number = in.count();
          var bytes = new ByteArrayInputStream(request, in.position(), in.remaining());
          if (machine == null || !machine.handed().add(index, number, bytes)) {
            throw new IllegalStateException("this replica has no use for the hand-off");
          }
          return completedFuture(new byte[0]);
        });
  }

  /// Returns once the standby has all of it.
  void send(NodeId standby, String group, long index, Machine.Capture handOff) throws IOException {
    var chunks = new Chunks(standby, group, index);
    var out = new BufferedOutputStream(chunks, CHUNK_BYTES);
    handOff.writeTo(out);
    out.flush();
    chunks.send(new byte[0], 0, 0);
  }

  private final class Chunks extends OutputStream {
    private final NodeId standby;
    private final String group;
    private final long index;
    private int number;

    Chunks(NodeId standby, String group, long index) {
      this.standby = standby;
      this.group = group;
      this.index = index;
    }

    @Override
    public void write(int value) {
      send(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      for (int sent = 0; sent < length; sent += CHUNK_BYTES) {
        send(bytes, offset + sent, Math.min(CHUNK_BYTES, length - sent));
      }
    }

    void send(byte[] bytes, int offset, int length) {
      byte[] head = new ByteWriter().text(group).varint(index).varint(number++).toByteArray();
      var body = new Body(head.length + length, out -> out.put(head).put(bytes, offset, length));
      Peers.await(peers.callBulk(standby, METHOD, body, TIMEOUT));
    }
  }
}
