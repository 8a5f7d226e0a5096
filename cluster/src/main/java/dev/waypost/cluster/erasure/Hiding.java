package dev.waypost.cluster.erasure;

import static java.util.Objects.requireNonNull;

import dev.waypost.cluster.peer.Method;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.query.Scatter;
import dev.waypost.cluster.raft.NotLeaderException;
import dev.waypost.cluster.route.Shards;
import dev.waypost.cluster.shard.Command;
import dev.waypost.cluster.shard.ErasureNotes;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.cluster.upkeep.KeptAmendments;
import dev.waypost.cluster.upkeep.ShardHost;
import dev.waypost.engine.EditIndex;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Erasure;
import dev.waypost.record.KeptExits;
import dev.waypost.store.AlertPlace;
import dev.waypost.store.Echoes;
import dev.waypost.store.Erased;
import dev.waypost.store.ErasedVisits;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/// Logs erasures in the shards that this node owns. Every shard logs each one, since its files may
/// hold any device from before a split. Safe for any thread.
final class Hiding {
  private static final Method<Erasure, Boolean> HIDE =
      new Method<>("erasure.hide/1", Erasure.class, Boolean.class);
  private static final int VISITS_PER_ENTRY = 2_000;
  private static final int ENTRIES_PER_TURN = 25;

  private final Scatter scatter;

  /// Requests that are sent again take turns at a shard's visits, and do not all hold them at once.
  private final Map<List<String>, ReentrantLock> turns = new ConcurrentHashMap<>();

  /// The shards and erasures whose last step may have been logged, of which nobody has been told.
  private final Set<List<String>> untold = ConcurrentHashMap.newKeySet();

  private volatile Consumer<Erasure> onHidden = _ -> {};
  private volatile BiConsumer<Shard, Erasure> beforeLogging =
      (_, _) -> {
        throw new NotLeaderException("this node is starting");
      };

  Hiding(Shards shards) {
    scatter = new Scatter(shards, Duration.ofSeconds(20));
    scatter.serve(HIDE, this::hideHere);
  }

  void beforeLogging(BiConsumer<Shard, Erasure> step) {
    beforeLogging = step;
  }

  void onHidden(Consumer<Erasure> listener) {
    onHidden = listener;
  }

  /// Returns once nothing that it covers can be read.
  void hide(Erasure order) {
    String device = order.device();
    if (device == null) {
      scatter.all(HIDE, order);
    } else {
      scatter.at(DeviceKey.slot(order.operator(), device), HIDE, order);
    }
  }

  private boolean hideHere(Shard shard, Erasure order) throws IOException {
    while (!isOver(shard, order)) {
      Peers.await(advance(shard, order));
    }
    return true;
  }

  /// Whether the order is hidden in a shard. The listener has then heard of it.
  boolean isOver(Shard shard, Erasure order) {
    Erased.Logged logged = shard.history().erased().withId(order.id());
    if (logged == null || !logged.isHidden()) {
      return false;
    }
    List<String> news = List.of(shard.group(), order.id());
    if (untold.contains(news)) {
      onHidden.accept(order);
      untold.remove(news);
    }
    return true;
  }

  /// On the owner, takes an order one turn further. The answer says when that has been logged.
  CompletableFuture<?> advance(Shard shard, Erasure order) throws IOException {

    if (shard.history().erased().withId(order.id()) == null) {
      beforeLogging.accept(shard, order);
      return shard.log(new Command.Erase(order));
    }
    ReentrantLock turn =
        turns.computeIfAbsent(
            List.of(shard.group(), order.operator()), _ -> new ReentrantLock(true));
    turn.lock();
    try {
      Erased.Logged next = nextInTurn(shard.history().erased(), order);
      if (next.isHidden()) {
        return CompletableFuture.completedFuture(null);
      }
      if (order.hasDeviceIn(shard.slots())) {
        untold.add(List.of(shard.group(), next.order().id()));
      }
      hideEchoes(shard, next);
      List<Command> commands = announcementsOf(shard, next);
      if (commands.size() == 1) {
        return shard.log(commands.getFirst());
      }
      commands.forEach(command -> Peers.await(shard.log(command)));
      return CompletableFuture.completedFuture(null);
    } finally {
      turn.unlock();
    }
  }

  /// They are hidden first, so they have left the files by the time that their erasure has.
  private void hideEchoes(Shard shard, Erased.Logged erasure) throws IOException {
    String id = erasure.order().id();
    if (!ErasureNotes.unannounced(shard.notes(), id).equals(AlertPlace.START)) {
      return;
    }
    List<Erasure> echoes =
        erasure.order().hasDeviceIn(shard.slots())
            ? Echoes.of(erasure, shard.history().positions())
            : List.of();
    for (Erasure echo : echoes) {
      if (shard.history().erased().withId(echo.id()) == null) {
        Peers.await(shard.log(new Command.Erase(echo)));
      }
    }
    for (Erased.Logged each : shard.history().erased().all()) {
      Erasure echo = each.order();
      while (!echo.takesRows() && echo.orderedId().equals(id) && !isOver(shard, echo)) {
        announcementsOf(shard, each).forEach(command -> Peers.await(shard.log(command)));
      }
    }
  }

  /// Two erasures of one device must not both announce a visit, so the earlier is hidden first.
  private static Erased.Logged nextInTurn(Erased erased, Erasure order) {
    Erased.Logged own = requireNonNull(erased.withId(order.id()));
    String device = order.device();
    return device == null || own.isHidden()
        ? own
        : erased.of(DeviceKey.of(order.operator(), device), 0).stream()
            .filter(each -> !each.isHidden() && each.order().device() != null)
            .min(
                Comparator.comparingLong(Erased.Logged::stamp)
                    .thenComparing(each -> each.order().id()))
            .orElse(own);
  }

  /// A whole operator's visits are too many to list, and every alert of theirs goes anyway. So does
  /// all that a shard has of a device which is not its own.
  private List<Command> announcementsOf(Shard shard, Erased.Logged erasure) throws IOException {
    Erasure order = erasure.order();
    AlertPlace from = ErasureNotes.unannounced(shard.notes(), order.id());
    List<ErasedVisits.Page> pages =
        order.device() == null || !order.hasDeviceIn(shard.slots())
            ? List.of(new ErasedVisits.Page(from, null, List.of(), List.of(), List.of()))
            : ErasedVisits.of(
                erasure,
                KeptAmendments.visitsOf(shard),
                shard.withEngine(engine -> ErasureNotes.openEpisodes(engine, order)),
                new KeptExits(new ShardHost(shard, new EditIndex(shard.zones()))),
                from,
                VISITS_PER_ENTRY,
                ENTRIES_PER_TURN);
    return pages.stream().<Command>map(page -> new Command.RemoveVisits(order.id(), page)).toList();
  }
}
