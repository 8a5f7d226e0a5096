package dev.waypost.cluster.catalog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.waypost.catalog.CatalogRecords;
import dev.waypost.catalog.EditOutcome;
import dev.waypost.catalog.StagedZones;
import dev.waypost.catalog.ZoneStore;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.Placement;
import dev.waypost.cluster.control.ReplicaKind;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.raft.RaftHost;
import dev.waypost.cluster.shard.CatalogSource;
import dev.waypost.geo.EditRules;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.geo.zone.OperatorSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The zone catalog as one node sees it: its own full copy, and the Raft group that orders edits.
///
/// Methods that return no future block, and throw [CatalogUnavailableException] if the group cannot
/// be reached. Safe for any thread.
public final class Catalog implements CatalogSource, ReplicaKind, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Catalog.class);
  private static final String NEWEST = "catalog.newest";
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(15);

  private final Control control;
  private final RaftHost host;
  private final LocalCopy copy;
  private final Sequencer sequencer;
  private final EditClock clock;
  private final Puller puller;
  private final Thread reopening;

  private Catalog(ZoneStore store, Peers peers, Control control, RaftHost host) throws IOException {
    this.control = control;
    this.host = host;
    copy = new LocalCopy(store);
    sequencer = new Sequencer(copy);
    clock = new EditClock(peers);
    puller = new Puller(copy, peers, control);
    host.serveOnLeader(
        NEWEST, (group, _) -> group.barrier().thenApply(_ -> Sequencer.reply(sequencer.version())));
    // A replica whose copy was damaged opens only once the lost records are fetched.
    reopening = Thread.ofPlatform().daemon().name("catalog-open").start(this::reopen);
  }

  /// Opens this node's copy in `folder`, and its replica of the group if it has one.
  public static Catalog open(Path folder, Peers peers, Control control, RaftHost host)
      throws IOException {
    return new Catalog(ZoneStore.open(folder), peers, control, host);
  }

  /// This node's copy, which may be behind.
  public ZoneStore store() {
    return copy.store();
  }

  @Override
  public ZoneCatalog zones() {
    return store().catalog();
  }

  /// This node's copy, once it holds every edit that was acknowledged before the call.
  public ZoneStore current() {
    byte[] newest =
        join(host.callLeader(Placement.CATALOG, replicas(), NEWEST, new byte[0], READ_TIMEOUT));
    fetch(Sequencer.versionOf(newest), READ_TIMEOUT);
    return store();
  }

  /// The newest version on this node's disk.
  @Override
  public long version() {
    return copy.durableVersion();
  }

  /// Completes once `version` is on this node's disk. What is chained to it must not block.
  @Override
  public CompletableFuture<Void> await(long version) {
    return copy.await(version);
  }

  /// Calls `listener`, which must not block, whenever [#version] may have risen.
  public void onVersion(Runnable listener) {
    copy.onVersion(listener);
  }

  /// Starts on the zones of an edit.
  public StagedZones stage() {
    return new StagedZones(zones(), System.currentTimeMillis());
  }

  /// Saves zones all at once. `ifMatch` is as in [CatalogRecords#commit].
  public EditOutcome edit(StagedZones zones, @Nullable Integer ifMatch, EditRules rules) {
    long[] staged = zones.earlierStages().stream().mapToLong(this::log).toArray();
    long version =
        log(
            CatalogRecords.commit(
                clock.nowMillis(this::replicas, WRITE_TIMEOUT),
                staged,
                zones.lastStage(),
                ifMatch,
                rules));
    fetch(version, WRITE_TIMEOUT);
    return store().outcome(version);
  }

  /// Saves an operator's settings, and returns the version that holds them.
  public long configure(OperatorSettings settings) {
    long version =
        log(CatalogRecords.settings(clock.nowMillis(this::replicas, WRITE_TIMEOUT), settings));
    fetch(version, WRITE_TIMEOUT);
    return version;
  }

  private long log(byte[] record) {
    byte[] entry = Sequencer.entry(store().version(), record);
    return Sequencer.versionOf(
        join(host.submit(Placement.CATALOG, replicas(), entry, WRITE_TIMEOUT)));
  }

  private void fetch(long version, Duration timeout) {
    if (store().version() < version) {
      join(copy.await(version).orTimeout(timeout.toMillis(), MILLISECONDS));
    }
  }

  private List<NodeId> replicas() {
    return control.view().placement(Placement.CATALOG).holders();
  }

  private static <T> T join(CompletableFuture<T> call) {
    try {
      return call.join();
    } catch (CompletionException e) {
      throw new CatalogUnavailableException(e);
    }
  }

  private void reopen() {
    try {
      if (host.stored().contains(Placement.CATALOG)) {
        openReplica(List.of());
      }
    } catch (IOException e) {
      LOG.error("Cannot open this node's replica of the catalog group", e);
    }
  }

  private synchronized void openReplica(List<NodeId> founders) throws IOException {
    if (host.group(Placement.CATALOG) == null) {
      host.open(Placement.CATALOG, founders, sequencer);
    }
  }

  @Override
  public void create(Placement placement, List<NodeId> founders) throws IOException {
    if (!reopening.isAlive() || !host.stored().contains(Placement.CATALOG)) {
      openReplica(founders);
    }
  }

  @Override
  public synchronized void delete(String group) throws IOException {
    host.remove(group);
  }

  /// Call after the [RaftHost] has closed.
  @Override
  public void close() throws IOException {
    puller.close();
    sequencer.onStopping();
    copy.close();
  }
}
