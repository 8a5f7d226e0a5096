package dev.waypost.cluster.shard;

import static java.util.concurrent.CompletableFuture.supplyAsync;

import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.peer.Body;
import dev.waypost.cluster.peer.Lane;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.PeerException;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.ChunkArrays;
import dev.waypost.model.DurableFiles;
import dev.waypost.store.Manifest;
import dev.waypost.store.SegmentFolder;
import dev.waypost.store.SegmentId;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Copies history segments between a shard's replicas.
public final class SegmentTransfer {
  private static final String METHOD = "shard.segment";
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  private static final Duration COMPARING_TIMEOUT = Duration.ofSeconds(3);

  public interface Folders {
    SegmentFolder.@Nullable Source of(String group);
  }

  private final Peers peers;
  private final Control control;

  /// Replicas that lack the same file take turns, so that only the first fetches it.
  private final Map<SegmentId, CompletableFuture<Void>> turns = new ConcurrentHashMap<>();

  public SegmentTransfer(Peers peers, Control control, Folders folders) {
    this.peers = peers;
    this.control = control;
    peers.registerForBuffers(
        METHOD,
        lent -> {
          byte[] request = ByteBufUtil.getBytes(lent);
          return supplyAsync(() -> chunk(folders, request), Thread::startVirtualThread);
        });
  }

  public SegmentFolder.Source source(NodeId node, String group) {
    return (file, offset, into) -> {
      try {
        Body request = Body.of(request(group, file, offset));
        return Peers.await(
            peers.call(Lane.BULK, node, METHOD, request, TIMEOUT, reply -> read(reply, into)));
      } catch (PeerException e) {
        throw new IOException(node + " did not send " + file + ": " + e.getMessage(), e);
      }
    };
  }

  private static int read(ByteBuf reply, byte[] into) {
    int length = reply.readableBytes();
    reply.readBytes(into, 0, length);
    return length;
  }

  private static byte[] request(String group, String file, long offset) {
    return new ByteWriter().text(group).text(file).varint(offset).toByteArray();
  }

  SegmentFolder.Copies copiesIn(String group) {
    return (file, length) ->
        holdersOf(group).stream()
            .filter(node -> !node.equals(peers.self().id()))
            .map(
                node ->
                    peers.callBulk(node, METHOD, request(group, file, length), COMPARING_TIMEOUT))
            .toList()
            .stream()
            .flatMap(call -> Stream.ofNullable(call.exceptionally(_ -> null).join()))
            .map(rest -> rest.length > 0)
            .reduce(Boolean::logicalOr);
  }

  private List<NodeId> holdersOf(String group) {
    return control
        .view()
        .get(GroupPlacement.TABLE, group)
        .map(GroupPlacement::holders)
        .orElse(List.of());
  }

  /// Fetches what the folder lacks, from `sender` or else another holder. The newest go first,
  /// since the sender's next checkpoint may delete them. If it throws, what did arrive stays, so a
  /// later attempt has less to do.
  void fetchMissing(String group, Path replica, Manifest manifest, NodeId sender)
      throws IOException {
    SegmentFolder folder = ShardState.segments(replica);
    folder.expect(manifest);

    List<NodeId> sources =
        Stream.concat(Stream.of(sender), holdersOf(group).stream())
            .distinct()
            .filter(node -> !node.equals(peers.self().id()))
            .toList();
    for (SegmentId segment :
        folder.missing(manifest).stream()
            .sorted(Comparator.comparingLong(SegmentId::madeStamp).reversed())
            .toList()) {
      CompletableFuture<Void> turn = new CompletableFuture<>();
      CompletableFuture<Void> earlier = turns.put(segment, turn);
      try {
        if (earlier != null) {
          earlier.join();
        }
        if (!folder.share(segment, neighboursOf(replica))) {
          fetch(group, folder, segment, sources);
        }
      } finally {
        turns.remove(segment, turn);
        turn.complete(null);
      }
    }
  }

  private static List<Path> neighboursOf(Path replica) throws IOException {
    return DurableFiles.list(replica.resolve("..")).stream().map(ShardState::segmentsPath).toList();
  }

  private void fetch(String group, SegmentFolder folder, SegmentId segment, List<NodeId> sources)
      throws IOException {
    IOException failure = new IOException("no replica could send " + segment.fileName());
    for (NodeId node : sources) {
      try {
        folder.fetch(segment, source(node, group));
        return;
      } catch (IOException e) {
        failure.addSuppressed(e);
      }
    }
    throw failure;
  }

  private static Body chunk(Folders folders, byte[] request) {
    ByteReader in = new ByteReader(request);
    String group = in.text();
    SegmentFolder.Source folder = folders.of(group);
    if (folder == null) {
      throw new IllegalStateException(group + " is not open here");
    }
    try {
      byte[] chunk = ChunkArrays.take();
      int length = folder.chunk(in.text(), in.varint(), chunk);
      return new Body(
          length,
          out -> {
            out.put(chunk, 0, length);
            ChunkArrays.giveBack(chunk);
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
