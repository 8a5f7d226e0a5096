package dev.waypost.cluster.membership;

import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.control.ReplicaKind;
import dev.waypost.cluster.membership.report.Splitter;
import dev.waypost.cluster.peer.Json;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.raft.LogViewer;
import dev.waypost.cluster.raft.Machine;
import dev.waypost.cluster.raft.RaftGroup;
import dev.waypost.cluster.raft.RaftHost;
import dev.waypost.cluster.raft.Voter;
import dev.waypost.cluster.shard.Crew;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/// Groups that each hold a set of numbers. An entry adds one, and its reply is the whole set. Both
/// halves of a split keep all the numbers.
final class ToyShards implements ReplicaKind, Splitter {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /// How far a split gets.
  enum Splits {
    REFUSED,
    /// It takes effect only when the log is applied again, after a restart.
    LOGGED,
    APPLIED
  }

  private record Split(int at, List<Voter> founders) {}

  private record State(SlotRange slots, Set<Integer> numbers) {}

  private final RaftHost raft;
  private final Supplier<Splits> splits;
  private final Map<String, Numbers> machines = new ConcurrentHashMap<>();

  ToyShards(RaftHost raft, Supplier<Splits> splits) throws IOException {
    this.raft = raft;
    this.splits = splits;
    for (String name : raft.stored()) {
      open(name, List.of());
    }
  }

  @Override
  public void create(GroupPlacement placement, List<NodeId> founders) throws IOException {
    open(placement.group(), founders);
  }

  private synchronized void open(String name, List<NodeId> founders) throws IOException {
    if (raft.group(name) == null) {
      machines.put(name, new Numbers(name));
      raft.open(name, founders, machines.get(name));
    }
  }

  @Override
  public void delete(String group) throws IOException {
    raft.remove(group);
    machines.remove(group);
  }

  @Override
  public SlotRange slotsAt(InputStream checkpoint) throws IOException {
    return Json.read(checkpoint.readAllBytes(), State.class).slots();
  }

  @Override
  public long devicesOf(String group) {
    return 0;
  }

  @Override
  public Optional<SlotRange> slotsOf(String group) {
    return Optional.ofNullable(machines.get(group))
        .filter(_ -> splits.get() != Splits.REFUSED && GroupPlacement.isShard(group))
        .map(machine -> machine.slots);
  }

  @Override
  public CompletableFuture<Void> split(String group, int slot) {
    return log(raft.group(group), new Split(slot, Crew.of(raft.group(group)).voters()));
  }

  @Override
  public CompletableFuture<Void> shed(String group, int slot) {
    return log(raft.group(group), new Split(slot, List.of()));
  }

  @Override
  public List<SlotRange> missedHalves() {
    return List.of();
  }

  @Override
  public void forgetMissedHalf(SlotRange half) {
    throw new IllegalArgumentException("toy shards keep no copies");
  }

  @Override
  public void salvage(SlotRange part) throws IOException, InterruptedException {
    String source =
        machines.keySet().stream()
            .filter(name -> slotsOf(name).filter(slots -> slots.contains(part.from())).isPresent())
            .findAny()
            .orElseThrow();
    Set<Integer> numbers = new TreeSet<>();
    raft.group(source)
        .replay(
            new LogViewer() {
              @Override
              public void restore(InputStream checkpoint) throws IOException {
                numbers.addAll(Json.read(checkpoint.readAllBytes(), State.class).numbers());
              }

              @Override
              public void apply(ByteBuffer entry) {
                if (entry.remaining() == Integer.BYTES) {
                  numbers.add(entry.getInt());
                }
              }
            });
    Voter self = Voter.founder(raft.storedVoter(source).node());
    found(new State(part, numbers), List.of(self), self);
  }

  private void found(State state, List<Voter> founders, Voter self) throws IOException {
    String name = GroupPlacement.shardGroup(state.slots().from());
    raft.found(name, founders, self, _ -> out -> out.write(Json.write(state)));
    open(name, List.of());
  }

  private CompletableFuture<Void> log(RaftGroup group, Split split) {
    if (splits.get() == Splits.REFUSED) {
      return CompletableFuture.failedFuture(new IllegalStateException("toy shards never split"));
    }
    return raft.submit(group.name(), group.voters(), Json.write(split), TIMEOUT)
        .thenRun(
            () -> {
              if (splits.get() == Splits.LOGGED) {
                throw new IllegalStateException("the split has not been applied");
              }
            });
  }

  private final class Numbers implements Machine {
    private final String name;
    private final Set<Integer> numbers = new TreeSet<>();
    private volatile SlotRange slots;

    Numbers(String name) {
      this.name = name;
    }

    @Override
    public void restore(InputStream checkpoint) throws IOException {
      numbers.clear();
      slots =
          SlotRange.ALL.split(ToyCluster.SHARDS).stream()
              .filter(first -> GroupPlacement.shardGroup(first.from()).equals(name))
              .findAny()
              .orElse(null);
      if (checkpoint != null) {
        State state = Json.read(checkpoint.readAllBytes(), State.class);
        numbers.addAll(state.numbers());
        slots = state.slots();
      }
    }

    @Override
    public byte[] apply(long index, ByteBuffer entry) throws IOException {
      if (entry.remaining() == Integer.BYTES) {
        numbers.add(entry.getInt());
      } else if (splits.get() == Splits.APPLIED) {
        byte[] json = new byte[entry.remaining()];
        entry.get(json);
        cut(Json.read(json, Split.class));
      }
      return Json.write(numbers);
    }

    private void cut(Split split) throws IOException {
      if (split.at() >= slots.to()) {
        return;
      }
      Voter self = raft.storedVoter(name);
      if (split.founders().contains(self)) {
        found(new State(new SlotRange(split.at(), slots.to()), numbers), split.founders(), self);
      }
      slots = new SlotRange(slots.from(), split.at());
    }

    @Override
    public Capture capture() {
      byte[] json = Json.write(new State(slots, numbers));
      return out -> out.write(json);
    }
  }
}
