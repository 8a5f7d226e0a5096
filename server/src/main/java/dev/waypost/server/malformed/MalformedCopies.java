package dev.waypost.server.malformed;

import dev.waypost.cluster.chore.Chore;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.ErasureOrders;
import dev.waypost.cluster.control.Member;
import dev.waypost.cluster.identity.CheckedFile;
import dev.waypost.cluster.peer.Method;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.model.Erasure;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Keeps a node's [MalformedList] on two other nodes and on its disk, and gathers all nodes' lists.
///
/// No Raft group holds them: one operator's flood of bad messages must not load what all depend on.
public final class MalformedCopies implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(MalformedCopies.class);
  private static final Method<Some, Boolean> KEEP =
      new Method<>("malformed.keep", Some.class, Boolean.class);
  private static final Method<Wanted, Some> LIST =
      new Method<>("malformed.list", Wanted.class, Some.class);
  private static final int KEEPERS = 3;
  private static final Duration PATIENCE = Duration.ofSeconds(1);
  private static final Duration COPY_GAP = Duration.ofMillis(20);
  private static final Duration SAVE_GAP = Duration.ofSeconds(5);

  private record Some(List<MessageFault> faults) {}

  private record Wanted(@Nullable String operator, int limit) {}

  private final MalformedList list;
  private final Control control;
  private final Peers peers;
  private final Path file;
  private final Chore copying;
  private final Chore saving;
  private final Chore handingOn;

  // For [#handingOn] alone.
  private List<NodeId> suppliedAmong = List.of();
  private List<NodeId> unsupplied = new ArrayList<>();

  private long savedVersion;

  public MalformedCopies(MalformedList list, Control control, Peers peers, Path stateFolder) {
    this.list = list;
    this.control = control;
    this.peers = peers;
    file = stateFolder.resolve("malformed");
    try {
      CheckedFile.read(file, Some.class).ifPresent(some -> list.keep(some.faults()));
    } catch (IOException e) {
      LOG.warn("Going on without the stored list of malformed messages: {}", e.getMessage());
    }
    savedVersion = list.tidy();
    peers.register(
        KEEP,
        some -> {
          list.keep(some.faults().stream().filter(unerased()).toList());
          return true;
        });
    peers.register(LIST, wanted -> new Some(list.newest(wanted.operator(), wanted.limit())));
    copying =
        new Chore(
            "copy the list of malformed messages",
            SAVE_GAP,
            () -> {
              list.copy(this::send).join();
              Thread.sleep(COPY_GAP);
            });
    saving = new Chore("save the list of malformed messages", SAVE_GAP, this::save);
    handingOn = new Chore("hand on the list of malformed messages", PATIENCE, this::handOn);
    list.onNews(copying::wake);
  }

  /// What the members within reach hold, the newest first. Blocks for a moment.
  ///
  /// @param operator null for all
  List<MessageFault> gather(@Nullable String operator, int limit) {
    var wanted = new Wanted(operator, limit);
    List<CompletableFuture<Some>> answers =
        control.view().members().stream()
            .map(member -> peers.call(member.id(), LIST, wanted, PATIENCE))
            .map(answer -> answer.exceptionally(_ -> new Some(List.of())))
            .toList();
    List<MessageFault> all =
        answers.stream()
            .flatMap(answer -> answer.join().faults().stream())
            // A node of an earlier release also gives what the admin key sent for the operator.
            .filter(fault -> operator == null || operator.equals(fault.subject().reader()))
            .filter(unerased())
            .toList();
    return MessageFaults.join(all).stream().limit(limit).toList();
  }

  /// Returns once this node's file holds nothing of these erasures.
  public void erase(List<Erasure> orders) throws IOException {
    list.removeIf(erasedBy(orders));
    save();
  }

  private Predicate<MessageFault> unerased() {
    return erasedBy(control.view().list(ErasureOrders.ALL).values()).negate();
  }

  private static Predicate<MessageFault> erasedBy(Collection<Erasure> orders) {
    return fault -> orders.stream().anyMatch(fault::isErasedBy);
  }

  /// Completes once one of the others has them, or all have failed.
  private CompletableFuture<Void> send(List<MessageFault> news) {

    var kept = new CompletableFuture<Void>();
    CompletableFuture<?>[] calls =
        otherKeepers().stream()
            .map(node -> peers.call(node, KEEP, new Some(news), PATIENCE))
            .map(call -> call.thenRun(() -> kept.complete(null)))
            .toArray(CompletableFuture[]::new);
    var _ = CompletableFuture.allOf(calls).whenComplete((_, _) -> kept.complete(null));
    return kept;
  }

  private List<NodeId> otherKeepers() {
    NodeId self = peers.self().id();
    return control.view().membersFrom(self, KEEPERS).stream()
        .filter(node -> !node.equals(self))
        .toList();
  }

  /// Gives the whole list to the keepers whenever the members change, so that it outlives the nodes
  /// that first held it. One that cannot be reached has its turn again.
  private void handOn() {
    List<NodeId> members = control.view().members().stream().map(Member::id).toList();
    if (!members.equals(suppliedAmong)) {
      suppliedAmong = members;
      unsupplied = new ArrayList<>(otherKeepers());
    }
    unsupplied.removeIf(this::supply);
  }

  private boolean supply(NodeId keeper) {
    return list.newest(null, MessageFaults.MOST).reversed().stream()
        .gather(Gatherers.windowFixed(MessageFaults.MOST_PER_OPERATOR))
        .allMatch(
            some ->
                peers
                    .call(keeper, KEEP, new Some(some), PATIENCE)
                    .exceptionally(_ -> false)
                    .join());
  }

  private synchronized void save() throws IOException {
    long version = list.tidy();
    if (version != savedVersion) {
      CheckedFile.write(file, new Some(list.newest(null, MessageFaults.MOST).reversed()));
      savedVersion = version;
    }
  }

  @Override
  public void close() {
    copying.close();
    handingOn.close();
    saving.close();
    try {
      save();
    } catch (IOException e) {
      LOG.warn("Cannot save the list of malformed messages: {}", e.getMessage());
    }
  }
}
