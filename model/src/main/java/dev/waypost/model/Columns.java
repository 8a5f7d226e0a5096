package dev.waypost.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/// A large cluster's N nodes, dealt into about √N columns, so that nobody talks to all of them.
///
/// A sender hands all its batches for one column to one node in it, its *carrier*, which merges
/// them with those of other senders and passes them to the owners in that column. So a sender talks
/// to √N nodes, and a node hears from √N senders and √N carriers. Senders and nodes agree on the
/// columns without being told; where they do not, a batch only takes one more hop. Immutable.
public final class Columns<N> {
  /// Up to this many shards, a second hop costs more than it saves. A higher value of the property
  /// has bytes cross the network once less. It is not the default since connections and messages
  /// then grow with the square of the nodes. Raise it, on nodes and senders, where traffic costs
  /// more than slow answers. See journal/many-nodes.md.
  public static final int DIRECT_SHARDS = Integer.getInteger("waypost.direct", 64);

  private static final double SHARDS_PER_NODE = 2;

  private final Function<N, String> address;
  private final List<List<N>> columns;

  /// @param shards the cluster's, which unlike its live nodes does not change in a failure
  /// @param address a node's `host:port` for the binary protocol
  /// @param seed the sender's own, so that senders choose different carriers
  public Columns(Collection<N> nodes, int shards, Function<N, String> address, long seed) {
    this.address = address;
    int count = shards <= DIRECT_SHARDS ? 1 : (int) Math.round(Math.sqrt(shards / SHARDS_PER_NODE));
    columns = Stream.<List<N>>generate(ArrayList::new).limit(count).toList();
    nodes.stream()
        .distinct()
        .sorted(Comparator.comparingLong(node -> hash(node, seed)))
        .forEach(node -> columns.get(columnOf(node)).add(node));
  }

  /// The nodes in `owner`'s column, in the order in which this sender should try them.
  public List<N> carriers(N owner) {
    return columns.get(columnOf(owner));
  }

  public int columnOf(N node) {
    return (int) Long.remainderUnsigned(hash(node, 0), columns.size());
  }

  private long hash(N node, long seed) {
    return Hashing.xxh3_64(seed).hashBytesToLong(address.apply(node).getBytes(UTF_8));
  }
}
