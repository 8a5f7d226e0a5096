package dev.waypost.cluster.route;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.owner.Owner;
import dev.waypost.cluster.owner.RefusedException;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.model.Causes;
import dev.waypost.model.Origin;
import dev.waypost.model.SlotRange;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/// Takes a batch to its shard's owner: here, one hop away or, in a large cluster, through one
/// carrier. Streams run from sender to owner untouched, so a node in between keeps nothing that
/// order depends on. Never blocks.
final class Relay implements AutoCloseable {
  private static final Shards.Saved HERE = new Shards.Saved(false);

  private final Directory directory;
  private final Function<String, @Nullable Shard> local;
  private final Carriers carriers;
  private final Bundles bundles;
  private final Deliveries deliveries;
  private final Parking parking = new Parking(this::send);

  Relay(
      Peers peers,
      Control control,
      Directory directory,
      Function<String, @Nullable Shard> local,
      LongSupplier agreedMillis) {
    var postmarks = new Postmarks(control, agreedMillis);
    this.directory = directory;
    this.local = local;
    carriers = new Carriers(peers.self().id(), control);
    bundles = new Bundles(peers, directory, carriers::shun, postmarks);
    deliveries = new Deliveries(peers, this::receive, this::slotsOfShard, postmarks);
  }

  CompletableFuture<Shards.Saved> append(
      SlotRange slots, long stream, long batch, Origin origin, byte[] rows) {
    if (directory.ranges().isEmpty()) {
      return failedFuture(RefusedException.notOwner(slots));
    }
    String group = directory.map().at(slots.from()).group();
    return parking.send(
        new Parcel(group, false, slots, stream, batch, origin, rows), System.nanoTime());
  }

  boolean isOwnerHeard(SlotRange slots) {
    String group = directory.map().at(slots.from()).group();
    return owner(group) != null || bundles.areQueuedAt(group, System.nanoTime());
  }

  /// Gives up on what is overdue. To be called several times a second.
  void keepHouse(long nowNanos) {
    bundles.abandonOverdue(nowNanos);
    deliveries.forgetAbandoned(nowNanos);
    carriers.forgive(nowNanos);
    parking.keepHouse(nowNanos);
  }

  @Override
  public void close() {
    bundles.close();
  }

  private CompletableFuture<Shards.Saved> send(Parcel parcel) {
    CompletableFuture<Shards.Saved> saved = route(parcel, carriers::towards);
    SlotRange slots = parcel.slots();
    var _ =
        saved.exceptionally(
            failure -> {
              if (Causes.unwrap(failure) instanceof RefusedException refusal
                  && refusal.reason() == RefusedException.Reason.NOT_OWNER) {
                GroupPlacement shard = directory.map().at(slots.from());
                if (shard.slots().contains(slots)) { // Else it has split.
                  parking.onOwnerless(shard, System.nanoTime());
                }
              }
              return HERE;
            });
    return saved;
  }

  private CompletableFuture<Shards.Saved> route(Parcel parcel, UnaryOperator<NodeId> nextHop) {
    if (directory.ranges().isEmpty()) {
      return failedFuture(RefusedException.notOwner(parcel.slots()));
    }
    GroupPlacement shard = directory.map().at(parcel.slots().from());
    Owner here = owner(shard.group());
    if (here != null) {
      return here.append(
              parcel.slots(), parcel.stream(), parcel.batch(), parcel.origin(), parcel.rows())
          .thenApply(_ -> HERE);
    }
    NodeId owner = directory.owner(shard);
    NodeId to = nextHop.apply(owner);
    return bundles.send(to, shard, parcel.addressed(shard.group(), !to.equals(owner)));
  }

  private CompletableFuture<?> receive(Parcel parcel) {
    if (parcel.onward()) {
      return route(parcel, UnaryOperator.identity());
    }
    Owner here = owner(parcel.group());
    return here == null
        ? failedFuture(RefusedException.notOwner(parcel.slots()))
        : here.append(
            parcel.slots(), parcel.stream(), parcel.batch(), parcel.origin(), parcel.rows());
  }

  private @Nullable Owner owner(String group) {
    Shard replica = local.apply(group);
    return replica != null && replica.owner() instanceof Owner owner ? owner : null;
  }

  private SlotRange slotsOfShard(Parcel parcel) {
    Shard replica = local.apply(parcel.group());
    if (replica != null) {
      return replica.slots();
    }
    return directory.ranges().isEmpty()
        ? SlotRange.ALL
        : directory.map().at(parcel.slots().from()).slots();
  }
}
