package dev.waypost.cluster.catalog;

import dev.waypost.catalog.ZoneStore;
import dev.waypost.cluster.peer.Method;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.geo.zone.Horizon;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/// Copies the journals of compacted generations between nodes, by the places of their records.
/// Those are the same on every node, so any can go on where another left off.
final class Snapshots {
  private static final Method<Long, Horizon> FIRST_AFTER =
      new Method<>("catalog.generation/1", Long.class, Horizon.class);
  private static final String STORED = "catalog.stored/1";

  private final LocalCopy copy;
  private final Peers peers;

  Snapshots(LocalCopy copy, Peers peers) {
    this.copy = copy;
    this.peers = peers;
    peers.register(FIRST_AFTER, this::firstHereAfter);
    peers.register(
        STORED,
        request ->
            CompletableFuture.supplyAsync(
                () -> storedHere(new ByteReader(request)), Thread::startVirtualThread));
  }

  private Horizon firstHereAfter(long version) {
    return copy.generations().held().stream()
        .filter(store -> store.firstLogged() > version)
        .map(ZoneStore::horizon)
        .findFirst()
        .orElse(Horizon.NONE);
  }

  private byte[] storedHere(ByteReader request) {
    int generation = request.count();
    long place = request.varint();
    ByteWriter out = new ByteWriter();
    for (ZoneStore store : copy.generations().held()) {
      if (store.horizon().generation() == generation) {
        store.stored(place, Puller.BATCH_BYTES).forEach(out::blob);
      }
    }
    return out.toByteArray();
  }

  /// A node's records of a generation from a place on, as blobs. There is none if it lacks that
  /// generation.
  ByteReader stored(NodeId node, int generation, long place) {
    byte[] request = new ByteWriter().varint(generation).varint(place).toByteArray();
    return new ByteReader(
        Peers.await(peers.callBulk(node, STORED, request, Puller.TRANSFER_TIMEOUT)));
  }

  /// Takes the oldest snapshot that covers a version, from a node that no longer has that version's
  /// record. Returns whether this node is then past it.
  boolean skipPast(long version, NodeId node) throws IOException {
    Horizon horizon = firstAfter(version, node);
    for (boolean more = true;
        more && copy.store().horizon().generation() < horizon.generation(); ) {
      more = fetchMore(horizon, node);
    }
    return copy.store().version() >= version;
  }

  /// Takes what a node has of the generation that logged a version, which begins that generation or
  /// follows one that is here. Returns whether this node then has the version.
  boolean fetchLogging(long version, NodeId node) throws IOException {
    Horizon horizon =
        copy.generations().held().stream()
            .filter(own -> own.version() == version - 1 && own.successor().isEmpty())
            .map(ZoneStore::horizon)
            .findAny()
            .orElseGet(() -> firstAfter(version - 1, node));
    while (fetchMore(horizon, node)) {}
    return copy.generations().logging(version).filter(store -> store.has(version)).isPresent();
  }

  private Horizon firstAfter(long version, NodeId node) {
    return Peers.await(peers.call(node, FIRST_AFTER, version, Puller.TRANSFER_TIMEOUT));
  }

  /// Returns whether the node had any record of that generation beyond those here.
  private boolean fetchMore(Horizon horizon, NodeId node) throws IOException {
    long place = copy.generations().wanted(horizon);
    ByteReader in = stored(node, horizon.generation(), place);
    boolean hadMore = in.hasMore();
    while (in.hasMore()) {
      copy.receive(horizon, place++, in.blob());
    }
    return hadMore;
  }
}
