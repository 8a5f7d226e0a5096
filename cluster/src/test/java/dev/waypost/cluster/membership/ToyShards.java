package dev.waypost.cluster.membership;

import dev.waypost.cluster.control.Placement;
import dev.waypost.cluster.control.ReplicaKind;
import dev.waypost.cluster.peer.Json;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.raft.Machine;
import dev.waypost.cluster.raft.RaftHost;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/// Groups that each hold a set of numbers. An entry adds one, and its reply is the whole set.
record ToyShards(RaftHost raft) implements ReplicaKind, Splitter {
  static ToyShards open(RaftHost raft) throws IOException {
    for (String name : raft.stored()) {
      if (raft.group(name) == null) {
        raft.open(name, List.of(), new Numbers());
      }
    }
    return new ToyShards(raft);
  }

  @Override
  public void create(Placement placement, List<NodeId> founders) throws IOException {
    if (raft.group(placement.group()) == null) {
      raft.open(placement.group(), founders, new Numbers());
    }
  }

  @Override
  public void delete(String group) throws IOException {
    raft.remove(group);
  }

  @Override
  public Optional<SlotRange> slotsOf(String group) {
    return Optional.empty();
  }

  @Override
  public CompletableFuture<Void> split(String group, int slot) {
    return CompletableFuture.failedFuture(new IllegalStateException("toy shards never split"));
  }

  private static final class Numbers implements Machine {
    private final Set<Integer> numbers = new TreeSet<>();

    @Override
    public void restore(InputStream checkpoint) throws IOException {
      numbers.clear();
      if (checkpoint != null) {
        numbers.addAll(List.of(Json.read(checkpoint.readAllBytes(), Integer[].class)));
      }
    }

    @Override
    public byte[] apply(long index, ByteBuffer entry) {
      numbers.add(entry.getInt());
      return Json.write(numbers);
    }

    @Override
    public Capture capture() {
      byte[] json = Json.write(numbers);
      return out -> out.write(json);
    }
  }
}
