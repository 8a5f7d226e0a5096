package dev.waypost.cluster.catalog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.waypost.cluster.chore.Chore;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.control.Member;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.PeerException;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Spreads catalog records from node to node.
///
/// The nodes form a tree under the catalog group's replicas, and each waits at its parent for new
/// records. When that brings nothing, it also asks one of a few others, in case the parent is dead
/// or is itself cut off. So a node talks to a fixed number of peers at any cluster size.
final class Puller implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Puller.class);
  private static final Executor VIRTUAL_THREADS = Thread::startVirtualThread;
  private static final String METHOD = "catalog.pull";
  private static final int CHILDREN = 8;
  private static final int SPARES = 3;
  private static final int WAIT_MILLIS = 1_000;
  static final int BATCH_BYTES = 4 << 20;
  private static final Duration ANSWER_TIMEOUT = Duration.ofMillis(WAIT_MILLIS + 500);
  static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(30);

  /// Some records from a version on, which have been asked for.
  private record Batch(long from, CompletableFuture<byte[]> answer) {
    List<byte[]> records() {
      List<byte[]> records = new ArrayList<>();
      for (var in = new ByteReader(Peers.await(answer)); in.hasMore(); ) {
        records.add(in.blob());
      }
      return records;
    }
  }

  private final LocalCopy copy;
  private final Peers peers;
  private final Control control;
  private final Freshness freshness;
  private final Snapshots snapshots;
  private final Chore chore;
  private final Chore completer;
  private int round;
  private volatile boolean closed;

  Puller(LocalCopy copy, Peers peers, Control control) {
    this.copy = copy;
    this.peers = peers;
    this.control = control;
    freshness = new Freshness(copy::durableVersion, System::nanoTime);
    snapshots = new Snapshots(copy, peers);
    peers.register(METHOD + ".version", this::answerVersion);
    peers.register(
        METHOD, request -> CompletableFuture.supplyAsync(() -> records(request), VIRTUAL_THREADS));
    chore = new Chore("add to the zone catalog", Duration.ofMillis(WAIT_MILLIS), this::run);
    completer =
        new Chore("complete the zone catalog", Duration.ofMillis(WAIT_MILLIS), this::fetchMissed);
  }

  Freshness freshness() {
    return freshness;
  }

  private CompletableFuture<byte[]> answerVersion(byte[] request) {
    ByteReader in = new ByteReader(request);
    long awaited = in.varint();
    return copy.await(awaited)
        .completeOnTimeout(null, in.count(), MILLISECONDS)
        .thenApplyAsync(_ -> versionAndMark(awaited - 1), VIRTUAL_THREADS);
  }

  /// The mark is of the last version that both nodes have. Release 0.3.0 gives none.
  private byte[] versionAndMark(long askers) {
    long version = copy.durableVersion();
    ByteWriter out = new ByteWriter(24).varint(version);
    copy.mark(Math.min(version, askers)).ifPresent(out::i64);
    return out.toByteArray();
  }

  private byte[] records(byte[] request) {
    ByteWriter out = new ByteWriter();
    long from = new ByteReader(request).varint();
    if (isNeeded(from) || from >= copy.store().firstLogged()) {
      copy.generations().records(from, BATCH_BYTES).forEach(out::blob);
    }
    return out.toByteArray();
  }

  /// Whether a shard's log may still name the generation that logged a version.
  private boolean isNeeded(long version) {
    return version >= CompactionPlan.in(control.view()).floorVersion();
  }

  /// Fetches the versions that a snapshot has taken this node past, and that shards may still need.
  private void fetchMissed() throws IOException {
    long floor = CompactionPlan.in(control.view()).floorVersion();
    OptionalLong missed = copy.generations().firstMissed(floor);
    if (missed.isPresent() && !fetchGenerationOf(missed.getAsLong())) {
      LOG.debug("No other node gave catalog version {}", missed.getAsLong());
    }
  }

  /// Takes the rest of the generation that logged a version, from the first member that has it. The
  /// version begins that generation, or follows one that is here.
  private boolean fetchGenerationOf(long version) throws IOException {
    for (NodeId node : others()) {
      try {
        if (!closed
            && agreedVersionOf(node, version, 0).orElse(0) >= version
            && snapshots.fetchLogging(version, node)) {
          return true;
        }
      } catch (PeerException e) {
        LOG.debug("No catalog version {} from {}: {}", version, node, e.getMessage());
      }
    }
    return false;
  }

  /// Ends only on a failure or on closing.
  private void run() throws IOException {
    while (!closed) {
      pullOnce(control.view(), round++);
    }
  }

  private void pullOnce(ControlView view, int round) throws IOException {
    List<NodeId> roots =
        view.get(GroupPlacement.TABLE, GroupPlacement.CATALOG)
            .map(GroupPlacement::replicas)
            .orElse(List.of());
    List<NodeId> nodes =
        Stream.concat(roots.stream(), view.members().stream().map(Member::id)).distinct().toList();
    int place = nodes.indexOf(peers.self().id());
    if (place < 0 || roots.isEmpty()) {
      pause(100);
      return;
    }
    if (freshness.isStarting()) {
      survey(view, nodes.subList(0, Math.min(nodes.size(), roots.size() + SPARES)));
    }
    if (place >= roots.size()) {
      if (pullFrom(nodes.get((place - roots.size()) / CHILDREN), WAIT_MILLIS)) {
        return;
      }
    }
    // Spares lie nearer the root, and for a root they are the nodes after it.
    int turn = round % SPARES;
    int spare =
        place < roots.size()
            ? (place + 1 + turn) % nodes.size()
            : (place / (CHILDREN + 1) + turn) % place;
    if (spare == place || !pullFrom(nodes.get(spare), 0)) {
      pause(place < roots.size() ? WAIT_MILLIS / 2 : 100);
    }
  }

  /// Finds the newest version near the root and among the neighbours, since a parent may be as new
  /// as this node. With no answer it is unknown, unless the catalog's group is this node alone.
  private void survey(ControlView view, List<NodeId> nearRoot) {
    NodeId self = peers.self().id();
    List<NodeId> roots = view.placement(GroupPlacement.CATALOG).replicas();
    Stream.concat(nearRoot.stream(), view.neighbours(self).stream())
        .distinct()
        .filter(node -> !node.equals(self) || roots.equals(List.of(self)))
        .map(node -> askVersion(node, 0, 0).exceptionally(_ -> -1L))
        .toList()
        .stream()
        .mapToLong(CompletableFuture::join)
        .filter(version -> version >= 0)
        .max()
        .ifPresent(freshness::surveyed);
  }

  /// Takes what any member that answers has beyond this node's copy.
  void gather() {
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (NodeId node : others()) {
        var _ = threads.submit(() -> pullFrom(node, 0));
      }
    }
  }

  /// Whether no member has a later version. It throws if one that is to stay does not answer.
  boolean isNewest(long version) {
    return control.view().members().stream()
        .filter(member -> member.state() != Member.State.LEAVING)
        .map(Member::id)
        .filter(node -> !node.equals(peers.self().id()))
        .allMatch(node -> versionOf(node, version, 0) <= version);
  }

  /// One record of a generation's journal, from the first member that has a sound copy of it.
  byte[] record(int generation, long place) throws IOException {
    for (NodeId node : others()) {
      try {
        if (versionOf(node, 0, 0) > 0) {
          ByteReader in =
              generation == 0 ? recordsOf(node, place) : snapshots.stored(node, generation, place);
          if (in.hasMore()) {
            return in.blob();
          }
        }
      } catch (PeerException e) {
        LOG.debug("No catalog record {} from {}: {}", place, node, e.getMessage());
      }
    }
    throw new IOException(
        "zones.journal is damaged in record " + place + ", and no other node gave a good copy");
  }

  private List<NodeId> others() {
    return control.view().members().stream()
        .map(Member::id)
        .filter(id -> !id.equals(peers.self().id()))
        .toList();
  }

  private long versionOf(NodeId node, long awaited, int waitMillis) {
    return Peers.await(askVersion(node, awaited, waitMillis));
  }

  private CompletableFuture<Long> askVersion(NodeId node, long awaited, int waitMillis) {
    return ask(node, awaited, waitMillis).thenApply(CatalogMachine::versionOf);
  }

  private CompletableFuture<byte[]> ask(NodeId node, long awaited, int waitMillis) {
    byte[] question = new ByteWriter(16).varint(awaited).varint(waitMillis).toByteArray();
    return peers.call(node, METHOD + ".version", question, ANSWER_TIMEOUT);
  }

  /// Whether a node has this copy's `version` on its disk, now or within a second.
  CompletableFuture<Boolean> hasSaved(NodeId node, long version) {
    return ask(node, version, WAIT_MILLIS)
        .thenApplyAsync(
            answer -> agreedVersionIn(answer, version).orElse(0) >= version, VIRTUAL_THREADS);
  }

  /// A node's version, unless its copy is known to differ from this one before `next`.
  private OptionalLong agreedVersionOf(NodeId node, long next, int waitMillis) {
    return agreedVersionIn(Peers.await(ask(node, next, waitMillis)), next);
  }

  private OptionalLong agreedVersionIn(byte[] bytes, long next) {
    ByteReader answer = new ByteReader(bytes);
    long theirs = answer.varint();
    return answer.hasMore() && !copy.agrees(Math.min(theirs, next - 1), answer.i64())
        ? OptionalLong.empty()
        : OptionalLong.of(theirs);
  }

  private ByteReader recordsOf(NodeId node, long from) {
    return new ByteReader(Peers.await(askFor(node, from).answer()));
  }

  private Batch askFor(NodeId node, long from) {
    return new Batch(
        from, peers.callBulk(node, METHOD, CatalogMachine.reply(from), TRANSFER_TIMEOUT));
  }

  /// Returns whether the node had anything new.
  private boolean pullFrom(NodeId node, int waitMillis) throws IOException {
    try {
      long next = copy.store().version() + 1;
      OptionalLong agreed = agreedVersionOf(node, next, waitMillis);
      if (agreed.isEmpty()) {
        copy.doubt();
        return false;
      }
      long theirs = agreed.getAsLong();
      freshness.heard(theirs);
      boolean hadMore = false;
      Batch ahead = null;
      while (!closed && (next = copy.store().version() + 1) <= theirs) {
        List<byte[]> records =
            (ahead != null && ahead.from() == next ? ahead : askFor(node, next)).records();
        long after = next + records.size();
        // The next are on their way while these are indexed, which takes about as long.
        ahead = records.isEmpty() || after > theirs ? null : askFor(node, after);
        if (records.isEmpty()
            && !(isNeeded(next) && fetchGenerationOf(next))
            && !snapshots.skipPast(next, node)) {
          break;
        }
        for (byte[] record : records) {
          copy.append(next++, record);
        }
        copy.syncSoon();
        hadMore = true;
      }
      return hadMore;
    } catch (PeerException e) {
      LOG.debug("No catalog records from {}: {}", node, e.getMessage());
      return false;
    }
  }

  private static void pause(int millis) {
    LockSupport.parkNanos(MILLISECONDS.toNanos(millis));
  }

  @Override
  public void close() {
    closed = true;
    chore.stop();
    completer.stop();
  }
}
