package dev.waypost.cluster.control;

import static dev.waypost.cluster.control.GroupPlacement.CONTROL;

import dev.waypost.cluster.control.ControlMachine.Entry;
import dev.waypost.cluster.control.ControlMachine.Proposal;
import dev.waypost.cluster.peer.Json;
import dev.waypost.cluster.peer.Method;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.PeerException;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.raft.LogViewer;
import dev.waypost.cluster.raft.RaftGroup;
import dev.waypost.cluster.raft.RaftHost;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// [Control] over the Raft group, and this node's replica of that group if it has one.
public final class ControlGroup implements Control, ReplicaKind {
  private static final String METHOD = "control.ask";
  private static final Method<Long, Delta> LOGGED =
      new Method<>("control.logged", Long.class, Delta.class);
  private static final Duration REPLAY_PATIENCE = Duration.ofSeconds(30);
  private static final Duration PATIENCE = Duration.ofSeconds(5);
  private static final Duration SHORT_PATIENCE = Duration.ofMillis(500);
  private static final Duration CATCH_UP_PATIENCE = Duration.ofSeconds(2);
  private static final Executor VIRTUAL_THREADS = Thread::startVirtualThread;

  /// With no proposal, it only reads.
  private record Request(long knownVersion, @Nullable Proposal proposal) {}

  private record Reply(boolean applied, Delta news) {}

  private final Peers peers;
  private final RaftHost raft;
  private final Mirror mirror;
  private final ControlMachine machine;
  private final Canvass canvass;
  private final Object seeding = new Object();

  public ControlGroup(Peers peers, RaftHost raft, Mirror mirror) throws IOException {
    this.peers = peers;
    this.raft = raft;
    this.mirror = mirror;
    machine = new ControlMachine(mirror::advance, mirror.lost());
    canvass = new Canvass(peers, mirror);
    peers.register(LOGGED, knownVersion -> Delta.toSend(replayLog(), knownVersion, peers));
    raft.serveOnLeader(METHOD, this::answer);
    if (raft.stored().contains(CONTROL)) {
      raft.open(CONTROL, List.of(), machine);
    }
  }

  @Override
  public ControlView view() {
    return mirror.view();
  }

  @Override
  public ControlView refresh() {
    ask(null, PATIENCE);
    return view();
  }

  @Override
  public ControlView newestInReach() {
    try {
      ask(null, SHORT_PATIENCE);
      return view();
    } catch (ControlUnavailableException _) {
      return canvass.run(SHORT_PATIENCE) ? view() : refresh();
    }
  }

  @Override
  public void catchUp() {
    canvass.catchUp(CATCH_UP_PATIENCE);
  }

  @Override
  public List<String> spread() {
    return canvass.spread(PATIENCE);
  }

  /// There must be only one.
  public TableErasure newErasure() {
    return new TableErasure(this, raft, mirror, machine);
  }

  /// Learns all that these nodes know, and returns those that did not answer.
  public List<NodeId> learnFrom(Set<NodeId> nodes) {
    return canvass.askEach(nodes, PATIENCE);
  }

  /// This node's view with the later writes in a replica's log, but for those to `leftOut`. They
  /// may have been acknowledged, although that replica never heard that they were committed.
  public ControlView withLogOf(NodeId replica, List<Table<?>> leftOut) {
    ControlView known = view();
    List<String> names = leftOut.stream().map(Table::name).toList();
    List<Row> writes =
        Peers.await(peers.call(replica, LOGGED, known.version(), REPLAY_PATIENCE))
            .fetched(peers)
            .rows()
            .stream()
            .filter(row -> !names.contains(row.table()))
            .toList();
    return known.with(List.of(), writes).orElseThrow();
  }

  private ControlView replayLog() throws IOException, InterruptedException {
    var copy = new ControlMachine(_ -> {}, mirror.lost());
    Objects.requireNonNull(raft.group(CONTROL), "the replica is gone")
        .replay(
            new LogViewer() {
              @Override
              public void restore(InputStream checkpoint) throws IOException {
                copy.restore(checkpoint);
              }

              @Override
              public void apply(ByteBuffer entry) throws IOException {
                copy.apply(0, entry);
              }
            });
    return copy.view();
  }

  @Override
  public boolean commit(Change change) {
    var proposal =
        new Proposal(change.id(), change.expectations, change.writes, change.refusalMark);
    boolean applied = ask(proposal, PATIENCE);
    if (applied) {
      awaitGroup(canvass.saveOnMost(PATIENCE));
    }
    return applied;
  }

  @Override
  public void watch(Consumer<ControlView> listener) {
    mirror.watch(listener);
  }

  @Override
  public void create(GroupPlacement placement, List<NodeId> founders) throws IOException {
    if (raft.group(CONTROL) == null) {
      raft.open(CONTROL, founders, machine);
    }
  }

  @Override
  public void delete(String group) throws IOException {
    raft.remove(group);
  }

  /// Makes again the changes that this node has seen and the group has lost. On the leader it first
  /// logs its term, which is how the other nodes find theirs. To be called every second or so.
  public void restoreLostChanges() throws IOException {
    RaftGroup group = raft.group(CONTROL);
    if (group != null && group.isLeader() && group.term() > VersionGaps.in(view()).term()) {
      commit(new Change());
    }
    mirror.lost().restoreTo(this);
  }

  private boolean ask(@Nullable Proposal proposal, Duration patience) {
    ControlView known = view();
    byte[] request = Json.write(new Request(known.version(), proposal));
    if (request.length > RaftHost.MAX_ENTRY_BYTES / 2) {
      throw new IllegalArgumentException(request.length + " bytes is too much for one change");
    }
    List<NodeId> holders = known.placement(CONTROL).holders();
    byte[] answer = awaitGroup(raft.callLeader(CONTROL, holders, METHOD, request, patience));
    Reply reply = Json.read(answer, Reply.class);
    try {
      mirror.advance(reply.news(), peers);
    } catch (PeerException e) {
      throw new ControlUnavailableException("this node is still fetching the control tables", e);
    }
    return reply.applied();
  }

  private <T> T awaitGroup(CompletableFuture<T> call) {
    try {
      return Peers.await(call);
    } catch (RuntimeException e) {
      throw new ControlUnavailableException(
          "the control group is unavailable; it needs most of the nodes "
              + view().placement(CONTROL).holders(),
          e);
    }
  }

  /// Only at a founding, or after an override, does a leader know more than its log.
  private void seedIfAhead(RaftGroup group) {
    if (view().version() <= machine.view().version()) {
      return;
    }
    synchronized (seeding) {
      ControlView known = view();
      while (known.version() > machine.view().version()) {
        ControlMachine.seed(known).forEach(entry -> Peers.await(group.submit(entry)));
      }
    }
  }

  private CompletableFuture<byte[]> answer(RaftGroup group, byte[] bytes) {
    return CompletableFuture.supplyAsync(
        () -> {
          Request request = Json.read(bytes, Request.class);
          seedIfAhead(group);
          boolean applied = true;
          if (request.proposal() == null) {
            Peers.await(group.barrier());
          } else {
            byte[] entry = Entry.of(request.proposal(), group.term());
            applied = Json.read(Peers.await(group.submit(entry)), Boolean.class);
          }
          return Json.write(
              new Reply(applied, Delta.toSend(machine.view(), request.knownVersion(), peers)));
        },
        VIRTUAL_THREADS);
  }
}
