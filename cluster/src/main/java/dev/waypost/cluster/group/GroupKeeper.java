package dev.waypost.cluster.group;

import dev.waypost.cluster.chore.Chore;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.peer.Method;
import dev.waypost.cluster.query.Scatter;
import dev.waypost.cluster.query.UnansweredException;
import dev.waypost.cluster.raft.NotLeaderException;
import dev.waypost.cluster.route.Shards;
import dev.waypost.cluster.shard.Command;
import dev.waypost.cluster.shard.Memberships;
import dev.waypost.cluster.shard.Memberships.Member;
import dev.waypost.cluster.shard.Ownership;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Erasure;
import dev.waypost.store.StampClock;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Has the shards that this node owns log each change of the [DeviceGroups], as [Memberships].
/// Calls block.
public final class GroupKeeper {
  private static final Method<Long, Boolean> FOLLOW =
      new Method<>("groups.follow/1", Long.class, Boolean.class);

  /// Long enough to outlast a shard's failover.
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private static final int DEVICES_PER_COMMAND = 200;

  /// How far one shard has followed, under one owner.
  private static final class Following {
    final Ownership owner;

    /// Null if its notes may differ from the tables anywhere.
    @Nullable ControlView view;

    Following(Ownership owner) {
      this.owner = owner;
    }
  }

  private final Shards shards;
  private final Control control;
  private final Scatter scatter;
  private final Map<Shard, Following> following = new ConcurrentHashMap<>();

  public GroupKeeper(Shards shards, Control control) {
    this.shards = shards;
    this.control = control;
    scatter = new Scatter(shards, PATIENCE);
    scatter.serve(FOLLOW, this::follow);
  }

  /// Waits a while for every shard to log what this node's view has, and returns whether they did.
  public boolean awaitInForce() {
    try {
      return !scatter.all(FOLLOW, control.view().version()).contains(false);
    } catch (UnansweredException _) {
      return false;
    }
  }

  /// To be called every second or so.
  public void followAll() throws IOException {
    List<Shard> owned = owned();
    following.keySet().retainAll(owned);
    Chore.each(owned, shard -> follow(shard, 0L));
  }

  private List<Shard> owned() {
    return shards.local().stream().filter(Shard::isOwner).toList();
  }

  private boolean follow(Shard shard, Long version) {
    Ownership owner = shard.owner();
    if (owner == null) {
      throw new NotLeaderException("this replica of shard " + shard.slots() + " no longer leads");
    }
    Following state =
        following.compute(
            shard, (_, old) -> old != null && old.owner.equals(owner) ? old : new Following(owner));
    synchronized (state) {
      var memberships = new Memberships(shard.notes());
      ControlView view = control.view();
      ControlView before = state.view;
      if (before == null && version == 0 && isUnused(view, memberships)) {
        return true;
      }
      state.view = null;
      if (before == null) {
        // An earlier owner may have known more, and its last entries may not be applied yet.
        owner.log(new Command.Nothing()).join();
      }
      view = before == null || view.version() < version ? control.refresh() : view;
      Set<String> pages =
          new TreeSet<>(
              view.keysThatDifferFrom(
                  before == null ? ControlView.EMPTY : before, DeviceGroups.PAGES));
      if (before == null) {
        memberships.members(null).forEach(member -> pages.add(member.pageKey()));
      }
      List<CompletableFuture<Void>> logged = new ArrayList<>();
      for (String page : pages) {
        changes(shard, page, view).forEach(change -> logged.add(owner.log(change)));
      }
      logged.forEach(CompletableFuture::join);
      state.view = view;
      return view.version() >= version;
    }
  }

  private static boolean isUnused(ControlView view, Memberships memberships) {
    return view.list(DeviceGroups.PAGES).isEmpty() && memberships.members(null).isEmpty();
  }

  private static List<Command.Members> changes(Shard shard, String pageKey, ControlView view) {
    Set<String> joining = new TreeSet<>();
    view.get(DeviceGroups.PAGES, pageKey)
        .ifPresent(
            page ->
                page.devices().stream()
                    .filter(device -> isIn(shard, page.operator(), device))
                    .forEach(joining::add));
    List<String> leaving = new ArrayList<>();
    for (Member member : new Memberships(shard.notes()).members(pageKey)) {
      if (member.leftStamp() == null && !joining.remove(member.device())) {
        leaving.add(member.device());
      }
    }
    List<Command.Members> changes = new ArrayList<>();
    joining.stream()
        .gather(Gatherers.windowFixed(DEVICES_PER_COMMAND))
        .forEach(some -> changes.add(new Command.Members(pageKey, true, some)));
    leaving.stream()
        .gather(Gatherers.windowFixed(DEVICES_PER_COMMAND))
        .forEach(some -> changes.add(new Command.Members(pageKey, false, some)));
    return changes;
  }

  private static boolean isIn(Shard shard, String operator, String device) {
    return shard.slots().contains(DeviceKey.slot(operator, device));
  }

  /// Drops the notes that no alert needs: those of a split's other half, and of former members
  /// whose alerts have expired. To be called every minute or so.
  public void tidy() throws IOException {
    Chore.each(owned(), shard -> rewrite(shard, () -> needless(shard)));
  }

  private void rewrite(Shard shard, Supplier<List<Command.Note>> notes) {
    Following state = following.get(shard);
    if (state != null) {
      synchronized (state) {
        if (state.view == null) {
          // A member may have joined again, in an entry that is yet to be applied.
          var _ = follow(shard, 0L);
        }
        notes.get().stream().map(state.owner::log).toList().forEach(CompletableFuture::join);
      }
    }
  }

  private static List<Command.Note> needless(Shard shard) {
    Map<String, Long> oldest = new HashMap<>();
    return new Memberships(shard.notes())
        .all().stream()
            .filter(
                member ->
                    !isIn(shard, member.operator(), member.device())
                        || (member.leftStamp() != null
                            && member.leftStamp()
                                < oldest.computeIfAbsent(
                                    member.operator(),
                                    operator -> shard.history().alerts().oldest(operator).stamp())))
            .map(Member::deletion)
            .toList();
  }

  /// Has a shard forget that the devices which an erasure takes whole were members. It must come
  /// before the shard logs the order, so that the rewriting of its files takes these entries too.
  /// Spells that began after the order stay, since their alerts do.
  public void forget(Shard shard, Erasure order) {
    var memberships = new Memberships(shard.notes());
    if (!order.isWhole() || memberships.of(order.operator(), order.device()).isEmpty()) {
      return;
    }
    control.refresh();
    DeviceGroups.takeOut(order, control);
    var _ = follow(shard, control.view().version());
    long stamp =
        shard.history().clock().stampAt(order.orderedMillis() * 1000 + StampClock.TOLERATED_MICROS);
    rewrite(
        shard,
        () ->
            memberships.of(order.operator(), order.device()).stream()
                .flatMap(
                    member ->
                        isIn(shard, member.operator(), member.device())
                            ? memberships.withoutSpellsBefore(stamp, member).stream()
                            : Stream.of(member.deletion()))
                .toList());
  }
}
