package dev.waypost.cluster.erasure;

import static dev.waypost.cluster.control.ErasureOrders.isRestored;

import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.ErasureOrders;
import dev.waypost.cluster.control.Member;
import dev.waypost.cluster.group.DeviceGroups;
import dev.waypost.cluster.peer.Method;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.query.UnansweredException;
import dev.waypost.cluster.route.Shards;
import dev.waypost.cluster.shard.ErasureNotes;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.cluster.upkeep.KeptAmendments;
import dev.waypost.model.Erasure;
import dev.waypost.store.Erased;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// A node's part in erasures. An order is a row of the control tables, which every shard's owner
/// follows. The owner of the first shard asks all members what they still hold, and closes the
/// order once none holds anything. Calls block.
public final class Erasures {
  private static final Logger LOG = LoggerFactory.getLogger(Erasures.class);
  private static final Method<Question, Holdings> HOLDINGS =
      new Method<>("erasure.holdings/1", Question.class, Holdings.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /// An ordinary erasure takes two.
  private static final int TURNS_PER_ROUND = 2;

  /// A node that may still hold something of an erasure.
  public record Awaited(String node, String address, String reason) {}

  /// Another place where a node keeps what devices sent, such as a list or a bucket.
  @FunctionalInterface
  public interface Holder {
    /// Returns once its files hold nothing of these erasures.
    void erase(List<Erasure> orders) throws IOException;
  }

  /// @param sweep whether every replica in the cluster is rid of them
  record Question(List<Erasure> orders, boolean sweep) {}

  /// By id, why the node is not done.
  record Holdings(Map<String, String> reasons) {}

  private final Shards shards;
  private final Control control;
  private final Peers peers;
  private final Leftovers leftovers;
  private final Hiding hiding;
  private final Shedding shedding;
  private volatile @Nullable List<Holder> holders;

  public Erasures(Peers peers, Leftovers leftovers) {
    this.peers = peers;
    this.leftovers = leftovers;
    shards = leftovers.shards();
    control = leftovers.control();
    hiding = new Hiding(shards);
    shedding = new Shedding(shards, leftovers.raft());
    peers.register(HOLDINGS, this::holdings);
  }

  /// No erasure is done here until this has been called.
  ///
  /// @param onHidden runs on the owner of the device's shard, before the order is answered
  /// @param beforeLogging runs on each shard's owner before it logs an order, and may be repeated
  public void attach(
      BiConsumer<Shard, Erasure> beforeLogging, Consumer<Erasure> onHidden, List<Holder> others) {
    hiding.beforeLogging(beforeLogging);
    hiding.onHidden(onHidden);
    holders = others;
  }

  /// Saves an order through `writer`, unless one has its id. Returns the one that is saved, once
  /// nothing that it covers can be read.
  public Erasure order(Erasure wanted, String keyId, Control writer) {
    control.refresh();
    DeviceGroups.takeOut(wanted, control);
    writer.commitOrRefuse(
        view -> {
          Change change = new Change().ifUnchanged(view, ErasureOrders.ALL, wanted.id());
          if (view.get(ErasureOrders.ALL, wanted.id()).isPresent()) {
            return change;
          }
          if (view.members().size() == 1) {
            change.put(ErasureOrders.KEY_IDS, wanted.id(), keyId);
          }
          return change
              .put(ErasureOrders.ALL, wanted.id(), wanted)
              .put(ErasureOrders.OPEN, wanted.id(), ErasureOrders.Stage.ERASING);
        });
    Erasure saved = control.refresh().get(ErasureOrders.ALL, wanted.id()).orElseThrow();
    try {
      hiding.hide(saved);
    } catch (UnansweredException e) {
      throw new UnansweredException(
          "erasure %s is saved and goes on by itself, but is not in force yet: %s"
              .formatted(saved.id(), e.getMessage()));
    }
    return saved;
  }

  /// Returns once a restored cluster hides all that its backup must not show, and otherwise at
  /// once.
  ///
  /// @param isInCatalog whether the backup copied the catalog before an operator was erased
  /// @param removeOperator removes all but the history of one that was erased since the backup
  public void awaitRestored(Predicate<String> isInCatalog, Consumer<Erasure> removeOperator)
      throws InterruptedException {
    while (true) {
      try {
        hideRestored(isInCatalog, removeOperator);
        return;
      } catch (RuntimeException e) {
        LOG.info("Serving nobody until the backup's erasures are in force: {}", Peers.messageOf(e));
        Thread.sleep(Duration.ofSeconds(1));
      }
    }
  }

  private void hideRestored(Predicate<String> isInCatalog, Consumer<Erasure> removeOperator) {
    if (restoredIn(control.view()).isEmpty()) {
      return;
    }
    for (Erasure order : restoredIn(control.refresh())) {
      if (order.device() == null
          && isRestored(control.refresh(), order)
          && (isInCatalog.test(order.operator())
              || ErasureOrders.isAfterBackup(control.view(), order))) {
        removeOperator.accept(order);
      }
      DeviceGroups.takeOut(order, control);
      if (isRestored(control.view(), order)) {
        hiding.hide(order);
      }
    }
    control.commitOrRefuse(
        view -> {
          var change = new Change();
          for (Erasure order : restoredIn(view)) {
            change
                .ifUnchanged(view, ErasureOrders.OPEN, order.id())
                .put(ErasureOrders.OPEN, order.id(), ErasureOrders.Stage.ERASING);
          }
          return change;
        });
  }

  private static List<Erasure> restoredIn(ControlView view) {
    return ErasureOrders.open(view).stream().filter(order -> isRestored(view, order)).toList();
  }

  /// Empty once the erasure is done.
  public List<Awaited> awaited(Erasure order) {
    return control.view().get(ErasureOrders.OPEN, order.id()).isEmpty()
        ? List.of()
        : settle(List.of(order)).getOrDefault(order.id(), List.of());
  }

  /// To be called every second or so, by one thread.
  public void round() throws IOException {
    ControlView view = control.view();
    List<Erasure> open = ErasureOrders.open(view);
    List<Shard> owned = shards.local().stream().filter(Shard::isOwner).toList();
    owned.forEach(shard -> attend(shard, withForgotten(open, shard, view)));
    shedding.round(open.stream().map(Erasure::id).toList());
    if (!open.isEmpty() && owned.stream().anyMatch(shard -> shard.slots().from() == 0)) {
      settle(open.stream().filter(order -> !isRestored(view, order)).toList());
    }
    leftovers.tables().shed();
  }

  /// A shard lacks erasures that are done if an override has started it empty, or from a replica
  /// that was behind.
  private static List<Erasure> withForgotten(List<Erasure> open, Shard shard, ControlView view) {
    Erased erased = shard.history().erased();
    Stream<Erasure> forgotten =
        view.list(ErasureOrders.ALL).values().stream()
            .filter(
                order ->
                    Stream.ofNullable(erased.withId(order.id())).noneMatch(Erased.Logged::isHidden))
            .sorted(Comparator.comparingLong(Erasure::orderedMillis));
    return Stream.concat(open.stream(), forgotten).distinct().toList();
  }

  /// Gives each order one turn in a shard. They share its entries, and one that fails holds up no
  /// other.
  private void advanceAll(Shard shard, List<Erasure> open) {
    List<CompletableFuture<?>> steps = new ArrayList<>();
    for (Erasure order : open) {
      try {
        if (!hiding.isOver(shard, order)) {
          steps.add(hiding.advance(shard, order));
        }
      } catch (IOException | RuntimeException e) {
        steps.add(CompletableFuture.failedFuture(e));
      }
    }
    try {
      Peers.await(CompletableFuture.allOf(steps.toArray(CompletableFuture[]::new)));
    } catch (RuntimeException e) {
      putOff(shard, e);
    }
  }

  private static void putOff(Shard shard, Exception cause) {
    LOG.info("Erasure in shard {} is put off: {}", shard.slots(), Peers.messageOf(cause));
  }

  private void attend(Shard shard, List<Erasure> open) {
    for (int turn = 0; turn < TURNS_PER_ROUND; turn++) {
      advanceAll(shard, open);
    }
    try {
      for (Erased.Logged erasure : shard.history().erased().hiddenAfter(0).all()) {
        if (!isDone(erasure.order().orderedId())) {
          shard.putNotes(KeptAmendments.erasedBy(shard, erasure));
        } else if (shard.history().hasPurged(erasure)) {
          shard.putNotes(ErasureNotes.leftovers(shard, erasure.order().id()));
        }
      }
    } catch (RuntimeException e) {
      putOff(shard, e);
    }
  }

  private boolean isDone(String id) {
    ControlView view = control.view();
    return view.get(ErasureOrders.ALL, id).isPresent()
        && view.get(ErasureOrders.OPEN, id).isEmpty();
  }

  /// Closes those that no member holds anything of, and returns whom the others wait for.
  private Map<String, List<Awaited>> settle(List<Erasure> orders) {
    Map<String, List<Awaited>> awaited = askAll(new Question(orders, false));
    List<Erasure> shed = orders.stream().filter(order -> !awaited.containsKey(order.id())).toList();
    if (!shed.isEmpty()) {
      awaited.putAll(askAll(new Question(shed, true)));
      var closing = new Change();
      shed.stream()
          .map(Erasure::id)
          .filter(id -> !awaited.containsKey(id))
          .forEach(id -> closing.delete(ErasureOrders.OPEN, id));
      if (!closing.isEmpty()) {
        control.commit(closing);
      }
    }
    return awaited;
  }

  private Map<String, List<Awaited>> askAll(Question question) {
    Map<Member, CompletableFuture<Holdings>> answers = new LinkedHashMap<>();
    for (Member member : control.view().members()) {
      answers.put(
          member,
          peers
              .call(member.id(), HOLDINGS, question, TIMEOUT)
              .exceptionally(_ -> all(question, "it does not answer")));
    }
    Map<String, List<Awaited>> awaited = new HashMap<>();
    answers.forEach(
        (member, answer) -> {
          for (Map.Entry<String, String> held : answer.join().reasons.entrySet()) {
            var node =
                new Awaited(member.id().text(), member.address().toString(), held.getValue());
            awaited.computeIfAbsent(held.getKey(), _ -> new ArrayList<>()).add(node);
          }
        });
    return awaited;
  }

  private Holdings holdings(Question question) throws IOException {
    List<Holder> others = holders;
    if (others == null) {
      return all(question, "it is starting");
    }
    List<String> ids = question.orders.stream().map(Erasure::id).toList();
    Map<String, String> reasons = shedding.held(ids);
    reasons.replaceAll((_, group) -> shedding.reasonOf(group));
    for (Erasure order : question.orders) {
      leftovers.awaitedBy(order).ifPresent(reason -> reasons.putIfAbsent(order.id(), reason));
    }
    Optional<String> copy = leftovers.awaited(question.orders);
    if (copy.isPresent()) {
      return all(question, copy.get());
    }
    if (!question.sweep) {
      return new Holdings(reasons);
    }
    if (!reasons.isEmpty()) {
      return all(question, reasons.values().iterator().next());
    }
    for (Holder holder : others) {
      holder.erase(question.orders);
    }
    // A compaction needs every node, so it is named only once none is awaited for more.
    for (Erasure order : question.orders) {
      leftovers.tables().awaitedBy(order).ifPresent(reason -> reasons.put(order.id(), reason));
      leftovers.zones().awaitedBy(order).ifPresent(reason -> reasons.put(order.id(), reason));
    }
    Optional<String> setAside = leftovers.sweep(question.orders);
    for (String id : ids) {
      setAside
          .or(() -> leftovers.archive().sweepFor(List.of(id)))
          .ifPresent(reason -> reasons.put(id, reason));
    }
    return new Holdings(reasons);
  }

  private static Holdings all(Question question, String reason) {
    return new Holdings(
        question.orders.stream().collect(Collectors.toMap(Erasure::id, _ -> reason)));
  }
}
