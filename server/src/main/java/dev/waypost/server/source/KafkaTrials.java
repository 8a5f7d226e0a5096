package dev.waypost.server.source;

import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.peer.Method;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import dev.waypost.server.ingest.Ingest;
import dev.waypost.server.problem.Problem;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/// Tells a shard that is out from a node that is cut off, by having other nodes try to save one of
/// its rows. Thread-safe.
final class KafkaTrials {
  /// Answers whether the shard has taken the row, or has refused it only for load or a limit.
  private static final Method<Trial, Boolean> TRY =
      new Method<>("sources.try", Trial.class, Boolean.class);

  /// Longer than [Ingest] tries.
  private static final Duration PATIENCE = Duration.ofSeconds(8);

  /// Each that succeeds repeats the row.
  private static final int MOST_ASKED = 9;

  private record Trial(String source, @Nullable String operator, byte[] row) {}

  private final Control control;
  private final Peers peers;

  KafkaTrials(Control control, Peers peers, Ingest ingest) {
    this.control = control;
    this.peers = peers;
    peers.register(
        TRY,
        trial ->
            new KafkaIntake(ingest, trial.source(), trial.operator())
                .submit(trial.row(), trial.row().length)
                .handle(
                    (_, failure) ->
                        failure == null || Problem.of(failure).status() == Problem.OVERLOADED)
                .join());
  }

  KafkaStrandings.Cluster of(KafkaSource source) {
    return new KafkaStrandings.Cluster() {
      @Override
      public SlotRange shardAt(int slot) {
        return control.view().shardMap().at(slot).slots();
      }

      @Override
      public CompletableFuture<Boolean> isStranded(PositionWriter row) {
        var trial = new Trial(source.name(), source.operator(), row.toByteArray());
        List<NodeId> asked = control.view().membersFrom(peers.self().id(), MOST_ASKED);
        return allFail(asked.stream().map(node -> peers.call(node, TRY, trial, PATIENCE)).toList());
      }
    };
  }

  /// True if none says that it can save, and at least half say that they cannot. With fewer answers
  /// it may be we who are cut off.
  static CompletableFuture<Boolean> allFail(List<CompletableFuture<Boolean>> canSave) {
    var verdict = new CompletableFuture<Boolean>();
    var failed = new AtomicInteger();
    CompletableFuture<?>[] counted =
        canSave.stream()
            .map(
                answer ->
                    answer.thenAccept(
                        can -> {
                          if (can) {
                            verdict.complete(false);
                          } else {
                            failed.incrementAndGet();
                          }
                        }))
            .toArray(CompletableFuture[]::new);
    var _ =
        CompletableFuture.allOf(counted)
            .whenComplete((_, _) -> verdict.complete(2 * failed.get() >= canSave.size()));
    return verdict;
  }
}
