package dev.waypost.cluster.membership.placement;

import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.control.Member;
import dev.waypost.cluster.membership.joining.AddressBook;
import dev.waypost.cluster.membership.report.NodeReport;
import dev.waypost.cluster.membership.report.Reports;
import dev.waypost.cluster.membership.report.Splitter;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.raft.RaftGroup;
import dev.waypost.cluster.raft.RaftHost;
import dev.waypost.model.SlotRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Brings each group that this node owns in line with its [GroupPlacement], a step at a time. Every
/// step is worked out afresh from the group and the control tables, so after a crash the next owner
/// carries on.
public final class Mover {
  private static final Logger LOG = LoggerFactory.getLogger(Mover.class);

  private final NodeId self;
  private final Control control;
  private final RaftHost raft;
  private final Reports reports;
  private final AddressBook directory;
  private final Splitter splitter;
  private final HandOvers handOvers;
  private final Set<String> working = ConcurrentHashMap.newKeySet();
  private final Map<String, Long> refreshedInTerm = new ConcurrentHashMap<>();
  private final Map<String, String> lastFailures = new ConcurrentHashMap<>();

  public Mover(
      NodeId self,
      Control control,
      RaftHost raft,
      Reports reports,
      AddressBook directory,
      Splitter splitter) {
    this.self = self;
    this.control = control;
    this.raft = raft;
    this.reports = reports;
    this.directory = directory;
    this.splitter = splitter;
    handOvers = new HandOvers(self, reports, directory, splitter);
  }

  /// Starts the next step of each group that needs one and is not in the middle of another.
  public void runOnce() {
    reports.watchLogs();
    ControlView view = control.view();
    boolean slow = reports.promptness().isSlow();
    for (RaftGroup group : raft.groups()) {
      Optional<GroupPlacement> found = view.get(GroupPlacement.TABLE, group.name());
      if (group.isLeader() && found.isPresent()) {
        GroupPlacement placement = found.get();
        if (!isInLine(group, placement)) {
          inBackground(group, () -> align(group));
        } else if (slow) {
          inBackground(
              group,
              () -> {
                if (!handOvers.giveWay(group, placement)) {
                  handOvers.toPreferred(group, placement);
                }
              });
        } else if (!placement.replicas().getFirst().equals(self)) {
          inBackground(group, () -> handOvers.toPreferred(group, placement));
        }
      }
    }
  }

  /// Gives away every group that this node owns and that has a current replica elsewhere.
  public void handOverAll() throws InterruptedException {
    ControlView view = control.view();
    List<Thread> threads = new ArrayList<>();
    for (RaftGroup group : raft.groups()) {
      if (group.isLeader()) {
        List<NodeId> order =
            view.get(GroupPlacement.TABLE, group.name())
                .map(GroupPlacement::holders)
                .orElse(group.voters());
        threads.add(
            Thread.startVirtualThread(() -> attempt(group, () -> handOvers.toAnyOf(group, order))));
      }
    }
    for (Thread thread : threads) {
      thread.join();
    }
  }

  private boolean isInLine(RaftGroup group, GroupPlacement placement) {
    return placement.isSettled()
        && slotsOf(placement).equals(placement.slots())
        && Set.copyOf(group.voters()).equals(Set.copyOf(placement.replicas()));
  }

  private void align(RaftGroup group) {
    ControlView view = viewFor(group);
    GroupPlacement placement = view.placement(group.name());
    Change change = new Change().ifUnchanged(view, GroupPlacement.TABLE, group.name());
    step(group, placement).forEach(next -> change.put(GroupPlacement.TABLE, next.group(), next));
    if (!change.isEmpty() && group.isLeader()) {
      // If the reply is lost, the view may lack a record that was made.
      refreshedInTerm.remove(group.name());
      control.commit(change);
    }
  }

  /// A view with all that earlier owners recorded. Asking once a move, and again if the owner
  /// changes, spares the control leader a read for every step.
  private ControlView viewFor(RaftGroup group) {
    long term = group.term();
    if (!Objects.equals(refreshedInTerm.get(group.name()), term)) {
      control.refresh();
      refreshedInTerm.put(group.name(), term);
    }
    return control.view();
  }

  /// Takes one step, and returns the placements to record. The shard itself is the authority on
  /// whether it has split, since a split that was called off may still have been logged.
  private List<GroupPlacement> step(RaftGroup group, GroupPlacement placement) {
    int end = slotsOf(placement).to();
    if (end < placement.slots().to()) {
      return halves(placement, end);
    }
    if (end > placement.slots().to()) {
      // An override went back to before a split. A part that lives on elsewhere must get no rival.
      GroupPlacement part = control.view().shardMap().at(end - 1);
      Peers.await(
          Set.copyOf(part.replicas()).equals(Set.copyOf(group.voters()))
              ? splitter.split(group.name(), part.slots().from())
              : splitter.shed(group.name(), part.slots().from()));
      return List.of();
    }
    if (placement.splitAt() == 0) {
      return move(group, placement)
          .map(placement::settledOn)
          .filter(p -> !p.equals(placement))
          .stream()
          .toList();
    }
    if (!canSplit(placement)) {
      // A split needs every replica, and waiting for one would block its repair.
      return List.of(placement.settledOn(placement.replicas()));
    }
    Peers.await(splitter.split(group.name(), placement.splitAt()));
    return halves(placement, placement.splitAt());
  }

  private boolean canSplit(GroupPlacement placement) {
    List<NodeId> nodes = placement.replicas();
    ControlView view = control.view();
    return nodes.stream().allMatch(this::isAlive)
        && nodes.stream()
            .flatMap(node -> view.member(node).stream())
            .allMatch(member -> member.state() == Member.State.ACTIVE)
        && reports.askAll(nodes).values().stream().noneMatch(NodeReport::diskFull);
  }

  private SlotRange slotsOf(GroupPlacement placement) {
    return splitter.slotsOf(placement.group()).orElse(placement.slots());
  }

  public static List<GroupPlacement> halves(GroupPlacement shard, int slot) {
    return List.of(
        GroupPlacement.ofShard(new SlotRange(shard.slots().from(), slot), shard.replicas()),
        GroupPlacement.ofShard(new SlotRange(slot, shard.slots().to()), shard.replicas()));
  }

  /// New replicas join first. A live one leaves only once they are current, so that a move never
  /// lowers the number of copies. Returns the voters if the move has ended.
  private Optional<List<NodeId>> move(RaftGroup group, GroupPlacement placement) {
    List<NodeId> wanted = placement.wanted();
    List<NodeId> voters = group.voters();
    Map<NodeId, NodeReport> heard = reports.askAll(wanted.stream().filter(this::isAlive).toList());
    List<NodeId> joining = wanted.stream().filter(node -> !voters.contains(node)).toList();
    List<NodeId> open = those(joining, heard, report -> report.replica(group.name()).isPresent());
    if (!open.isEmpty()) {
      // A silent voter that is to leave goes as soon as the new ones are in: with four voters, it
      // would take all the others.
      // So does one left over from a move that was called off.
      Stream<NodeId> staying =
          voters.stream()
              .filter(n -> wanted.contains(n) || (placement.replicas().contains(n) && isAlive(n)));
      Peers.await(group.setVoters(Stream.concat(staying, open.stream()).toList()));
      return Optional.empty();
    }
    if (joining.stream().anyMatch(n -> placement.replicas().contains(n) && !isAlive(n))) {
      // The move was called off after a silent replica had left, which cannot be taken back.
      return Optional.of(voters);
    }
    List<NodeId> current = those(wanted, heard, report -> report.isCurrentIn(group.name()));
    if (!joining.isEmpty()
        || 2 * current.size() <= wanted.size()
        || !wanted.stream()
            .allMatch(n -> current.contains(n) || placement.replicas().contains(n))) {
      return Optional.empty();
    }
    if (!wanted.contains(self)) {
      List<NodeId> roomy = those(current, heard, report -> report.hasRoomFor(group.name()));
      handOvers.leave(group, roomy.isEmpty() ? current : roomy);
      return Optional.empty();
    }
    if (voters.size() > wanted.size()) {
      Peers.await(group.setVoters(wanted));
    }
    return Optional.of(wanted);
  }

  private static List<NodeId> those(
      List<NodeId> nodes, Map<NodeId, NodeReport> heard, Predicate<NodeReport> test) {
    return nodes.stream().filter(n -> heard.containsKey(n) && test.test(heard.get(n))).toList();
  }

  private boolean isAlive(NodeId node) {
    return node.equals(self) || directory.isAlive(node);
  }

  private void inBackground(RaftGroup group, Runnable step) {
    if (working.add(group.name())) {
      Thread.startVirtualThread(
          () -> {
            try {
              attempt(group, step);
            } finally {
              working.remove(group.name());
            }
          });
    }
  }

  private void attempt(RaftGroup group, Runnable step) {
    try {
      step.run();
      lastFailures.remove(group.name());
    } catch (RuntimeException e) {
      String failure = Peers.messageOf(e);
      if (!failure.equals(lastFailures.put(group.name(), failure))) {
        LOG.info("A step for {} did not succeed: {}", group.name(), failure);
      }
    }
  }
}
