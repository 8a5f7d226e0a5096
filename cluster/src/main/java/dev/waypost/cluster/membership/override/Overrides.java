package dev.waypost.cluster.membership.override;

import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.ControlGroup;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.Delta;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.control.Member;
import dev.waypost.cluster.control.Mirror;
import dev.waypost.cluster.control.Table;
import dev.waypost.cluster.doubt.SuspendedKeys;
import dev.waypost.cluster.membership.joining.Enrolment;
import dev.waypost.cluster.membership.joining.NeighbourCalls;
import dev.waypost.cluster.membership.placement.LocalReplicas;
import dev.waypost.cluster.membership.report.Reports;
import dev.waypost.cluster.membership.status.Remains;
import dev.waypost.cluster.membership.status.Survey;
import dev.waypost.cluster.membership.status.Survey.Survivor;
import dev.waypost.cluster.peer.Method;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.raft.RaftGroup;
import dev.waypost.cluster.raft.RaftHost;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/// Lets groups that have lost their quorum for good go on from their furthest surviving replica.
/// This gives up promise 1 for those groups, so only an administrator asks for it.
public final class Overrides {
  private static final Method<Order, Boolean> OBEY =
      new Method<>("group.override", Order.class, Boolean.class);

  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /// How long it waits for the shards to have owners, which shows that no split is left.
  private static final Duration SPLIT_PATIENCE = Duration.ofSeconds(20);

  private static final Duration LOOK_AGAIN = Duration.ofMillis(250);

  /// How often a node must fail to answer, a second apart, before it is taken for gone.
  private static final int CALLS_BEFORE_BARRING = 3;

  /// An override goes by these as it surveyed them, whatever else the control log holds.
  private static final List<Table<?>> SURVEYED =
      List.of(GroupPlacement.TABLE, Member.TABLE, NeighbourCalls.BARRED, Enrolment.REPLACED);

  private enum Action {
    /// Sets the replica aside.
    DELETE,
    GO_ON_ALONE,
    START_EMPTY,
    SALVAGE
  }

  private record Order(Action action, GroupPlacement placement, Delta view) {}

  private final Peers peers;
  private final ControlGroup control;
  private final Mirror mirror;
  private final RaftHost raft;
  private final LocalReplicas keeper;
  private final Reports reports;
  private final SetAsideCopies copies;
  private final WitnessWaits waits;

  public Overrides(
      Peers peers,
      ControlGroup control,
      Mirror mirror,
      RaftHost raft,
      LocalReplicas keeper,
      Reports reports,
      WitnessWaits waits) {
    this.peers = peers;
    this.control = control;
    this.mirror = mirror;
    this.raft = raft;
    this.keeper = keeper;
    this.reports = reports;
    copies = new SetAsideCopies(peers, raft, keeper);
    peers.register(OBEY, this::obey);
    this.waits = waits;
  }

  /// Returns one sentence for each group without a quorum, and acts only if `confirmed`.
  ///
  /// @throws IllegalStateException if it cannot tell what is left of such a group
  public synchronized List<String> run(Supplier<Survey> surveyor, boolean confirmed) {
    Survey survey = confirmed ? surveyWithCare(surveyor) : surveyor.get();
    List<String> steps = new ArrayList<>(WitnessWaits.describe(survey));
    if (confirmed && !steps.isEmpty()) {
      waits.end(survey, surveyor);
      survey = surveyWithCare(surveyor);
    }
    if (confirmed && copies.bringBack(survey, stuck(survey))) {
      survey = surveyWithCare(surveyor);
    }
    steps.addAll(run(surveyor, survey, confirmed));
    return steps;
  }

  private List<String> run(Supplier<Survey> surveyor, Survey survey, boolean confirmed) {
    List<GroupPlacement> stuck = stuck(survey);
    for (GroupPlacement placement : stuck) {
      requireRunning(survey, placement);
      if (confirmed) {
        copies.requireNoneNeeded(survey, placement);
      }
    }

    List<String> steps = new ArrayList<>();
    stuck.forEach(placement -> steps.add(describe(survey, placement)));
    if (!confirmed) {
      return steps;
    }

    // A half that is left only inside another shard goes before that is set aside, or splits.
    List<GroupPlacement> halves = stuck.stream().filter(p -> needsSalvage(survey, p)).toList();
    stuck.stream().filter(p -> !p.isShard()).forEach(p -> override(survey, p));
    halves.forEach(half -> override(survey, half));
    List<GroupPlacement> shards =
        stuck.stream().filter(p -> p.isShard() && !halves.contains(p)).toList();
    shards.forEach(shard -> override(survey, shard));
    steps.addAll(followSplits(surveyor, stuck, shards));
    return steps;
  }

  private static boolean needsSalvage(Survey survey, GroupPlacement placement) {
    return survey.survivorOf(placement).filter(Survivor::missedSplit).isPresent();
  }

  private Survey surveyWithCare(Supplier<Survey> surveyor) {
    Survey survey = surveyor.get();
    if (!stuck(survey).isEmpty()) {
      Set<NodeId> running = findRunning(survey.view());
      if (survey.lacksQuorum(survey.view().placement(GroupPlacement.CONTROL))) {
        learnFrom(survey, running);
      }
      survey = surveyor.get();
      requireReports(survey, running);
    }
    return survey;
  }

  /// This node's view is about to outrank all others, and it may be the one that is behind.
  private void learnFrom(Survey survey, Set<NodeId> running) {
    List<NodeId> silent = control.learnFrom(running);
    if (!silent.isEmpty()) {
      throw stillStarting(survey, silent.getFirst());
    }
  }

  /// A survivor may find a split in its log, and the new half then has the voters that were lost.
  /// Returns a sentence for each half that was not known before.
  private List<String> followSplits(
      Supplier<Survey> surveyor, List<GroupPlacement> stuck, List<GroupPlacement> alone) {
    Set<String> done = new HashSet<>(alone.stream().map(GroupPlacement::group).toList());
    List<String> steps = new ArrayList<>();
    long deadline = System.nanoTime() + SPLIT_PATIENCE.toNanos();
    for (boolean waiting = !stuck.isEmpty(); waiting && System.nanoTime() - deadline < 0; ) {
      Survey survey = surveyor.get();
      List<GroupPlacement> unserved =
          stuck.stream()
              .filter(GroupPlacement::isShard)
              .flatMap(shard -> survey.view().shardMap().overlapping(shard.slots()).stream())
              .filter(part -> !survey.servesItsSlots(part))
              .toList();
      for (GroupPlacement part : unserved) {
        if (survey.remainsOf(part).furthest().isPresent()
            && survey.lacksQuorum(part)
            && done.add(part.group())) {
          override(survey, part);
          if (stuck.stream().map(GroupPlacement::group).noneMatch(part.group()::equals)) {
            steps.add(describe(survey, part));
          }
        }
      }
      waiting = !unserved.isEmpty();
      LockSupport.parkNanos(waiting ? LOOK_AGAIN.toNanos() : 0);
    }
    return steps;
  }

  private static List<GroupPlacement> stuck(Survey survey) {
    return survey.view().placements().stream()
        .filter(survey::lacksQuorum)
        .sorted(Comparator.comparing(p -> !p.group().equals(GroupPlacement.CONTROL)))
        .toList();
  }

  private Set<NodeId> findRunning(ControlView view) {
    Set<NodeId> running = new HashSet<>();
    for (int i = 0; i < CALLS_BEFORE_BARRING; i++) {
      var second = new CompletableFuture<Boolean>().completeOnTimeout(true, 1, TimeUnit.SECONDS);
      running.addAll(reports.running(view.members().stream().map(Member::id).toList()));
      second.join();
    }
    return running;
  }

  private static void requireReports(Survey survey, Set<NodeId> running) {
    for (NodeId node : running) {
      if (!survey.reports().containsKey(node)) {
        throw stillStarting(survey, node);
      }
    }
  }

  private static IllegalStateException stillStarting(Survey survey, NodeId node) {
    return new IllegalStateException(
        "node %s runs, but has not said what it holds; try again once it has started, or stop it"
            .formatted(survey.name(node)));
  }

  private static void requireRunning(Survey survey, GroupPlacement placement) {
    List<NodeId> stopped = survey.remainsOf(placement).stopped();
    if (!stopped.isEmpty()) {
      throw new IllegalStateException(
          "node %s has a replica of %s that is not running; see its log, or stop it to go on without"
              .formatted(survey.name(stopped.getFirst()), placement.group()));
    }
  }

  private String describe(Survey survey, GroupPlacement placement) {
    return survey
        .survivorOf(placement)
        .map(
            heir ->
                "%s goes on from %s; what only the others had is lost"
                    .formatted(placement.group(), survey.name(heir.node())))
        .orElseGet(
            () ->
                placement.group()
                    + " has no replica left, and "
                    + (copies.neededBy(survey, placement).isEmpty()
                        ? "starts again empty"
                        : "needs a copy that was set aside"));
  }

  private void override(Survey survey, GroupPlacement placement) {
    Remains remains = survey.remainsOf(placement);
    Optional<NodeId> survivor = survey.survivorOf(placement).map(Survivor::node);
    NodeId heir = survivor.orElse(peers.self().id());
    GroupPlacement alone = placement.settledOn(List.of(heir));
    ControlView tables =
        alone.group().equals(GroupPlacement.CONTROL) && survivor.isPresent()
            ? control.withLogOf(heir, SURVEYED)
            : control.view();
    Change change = new Change();
    if (alone.group().equals(GroupPlacement.CONTROL)) {
      SuspendedKeys.begin(tables, change);
    }
    Set<NodeId> holders = new TreeSet<>(placement.holders());
    holders.addAll(remains.missing());
    survey
        .reports()
        .forEach((node, report) -> report.replica(alone.group()).ifPresent(_ -> holders.add(node)));
    for (NodeId other : holders) {
      if (!survey.reports().containsKey(other)) {
        change.put(NeighbourCalls.BARRED, other.text(), true);
        control
            .view()
            .member(other)
            .ifPresent(
                m -> change.put(Member.TABLE, other.text(), m.withState(Member.State.LEAVING)));
      } else if (!other.equals(heir)) {
        order(other, Action.DELETE, alone, control.view());
      }
    }
    // The heir must know who is barred before it takes an entry that they lack.
    if (!alone.group().equals(GroupPlacement.CONTROL) && !change.isEmpty()) {
      control.commit(change);
    }
    change.put(GroupPlacement.TABLE, alone.group(), alone);

    // The control group cannot record its own override. Its heir logs this view once it leads.
    ControlView view =
        alone.group().equals(GroupPlacement.CONTROL)
            ? tables.with(change).orElseThrow().leap()
            : control.view();
    Action action =
        survivor.isEmpty()
            ? Action.START_EMPTY
            : needsSalvage(survey, placement) ? Action.SALVAGE : Action.GO_ON_ALONE;
    order(heir, action, alone, view);
    mirror.advance(view);
    control.commit(change);
  }

  private void order(NodeId node, Action action, GroupPlacement placement, ControlView view) {
    var order = new Order(action, placement, Delta.toSend(view, 0, peers));
    Peers.await(peers.call(node, OBEY, order, TIMEOUT));
  }

  private boolean obey(Order order) throws IOException, InterruptedException {
    String name = order.placement().group();
    RaftGroup group = raft.group(name);
    if (group != null && group.isCaughtUp()) {
      throw new IllegalStateException(name + " has an owner by now, so it is left as it is");
    }
    mirror.adopt(order.view().toView(peers));
    switch (order.action()) {
      case DELETE -> keeper.setAside(name);
      case START_EMPTY -> keeper.refound(order.placement());
      case SALVAGE -> keeper.salvage(order.placement());
      case GO_ON_ALONE -> Objects.requireNonNull(group, "the replica is gone").forceAlone();
    }
    raft.passOverCopiesOf(name);
    return true;
  }
}
