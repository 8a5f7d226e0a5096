package dev.waypost.cluster.control;

import static dev.waypost.cluster.control.Placement.CONTROL;

import dev.waypost.cluster.control.ControlMachine.Entry;
import dev.waypost.cluster.control.ControlMachine.Proposal;
import dev.waypost.cluster.peer.Json;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.raft.RaftGroup;
import dev.waypost.cluster.raft.RaftHost;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// [Control] over the Raft group, and this node's replica of that group if it has one.
public final class ControlGroup implements Control, ReplicaKind {
  private static final String METHOD = "control.ask";
  private static final Duration PATIENCE = Duration.ofSeconds(5);
  private static final Duration SHORT_PATIENCE = Duration.ofMillis(500);
  private static final Executor VIRTUAL_THREADS = Thread::startVirtualThread;

  /// With no proposal, it only reads.
  private record Request(long knownVersion, @Nullable Proposal proposal) {}

  private record Reply(boolean applied, Delta news) {}

  private final RaftHost raft;
  private final Mirror mirror;
  private final ControlMachine machine;
  private final Canvass canvass;
  private final Object seeding = new Object();

  public ControlGroup(Peers peers, RaftHost raft, Mirror mirror) throws IOException {
    this.raft = raft;
    this.mirror = mirror;
    machine = new ControlMachine(mirror::advance);
    canvass = new Canvass(peers, mirror);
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

  /// A node of release 0.2.0 neither confirms a view nor looks for the newest.
  @Override
  public List<String> spread() {
    return Level.isBeforeV3(view()) ? List.of() : canvass.spread(PATIENCE);
  }

  @Override
  public boolean commit(Change change) {
    return ask(new Proposal(change.id(), change.expectations, change.writes), PATIENCE);
  }

  @Override
  public void watch(Consumer<ControlView> listener) {
    mirror.watch(listener);
  }

  @Override
  public void create(Placement placement, List<NodeId> founders) throws IOException {
    if (raft.group(CONTROL) == null) {
      raft.open(CONTROL, founders, machine);
    }
  }

  @Override
  public void delete(String group) throws IOException {
    raft.remove(group);
  }

  private boolean ask(@Nullable Proposal proposal, Duration patience) {
    ControlView known = view();
    byte[] request = Json.write(new Request(known.version(), proposal));
    if (request.length > RaftHost.MAX_ENTRY_BYTES / 2) {
      throw new IllegalArgumentException(request.length + " bytes is too much for one change");
    }
    List<NodeId> holders = known.placement(CONTROL).holders();
    byte[] answer;
    try {
      answer = Peers.await(raft.callLeader(CONTROL, holders, METHOD, request, patience));
    } catch (RuntimeException e) {
      throw new ControlUnavailableException(
          "the control group is unavailable; it needs most of the nodes " + holders, e);
    }
    Reply reply = Json.read(answer, Reply.class);
    mirror.advance(reply.news());
    return reply.applied();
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
            applied =
                Json.read(Peers.await(group.submit(Entry.of(request.proposal()))), Boolean.class);
          }
          return Json.write(new Reply(applied, machine.view().since(request.knownVersion())));
        },
        VIRTUAL_THREADS);
  }
}
