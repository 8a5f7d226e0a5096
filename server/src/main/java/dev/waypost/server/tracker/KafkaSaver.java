package dev.waypost.server.tracker;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import dev.waypost.server.problem.Problem;
import dev.waypost.server.tracker.KafkaPlace.Sender;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// Sees a source's rows saved, so that a refusal of some devices fails no others. For one thread.
final class KafkaSaver {
  private static final Duration TURN = Duration.ofSeconds(1);
  private static final Duration MIN_RETRY_GAP = Duration.ofMillis(250);

  /// Ingest has ridden out a failover by the time that it first says 503.
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  private final Function<PositionWriter, CompletableFuture<Void>> ingest;
  private final WayIn way;

  /// The row over which it last gave up, until it is saved.
  private @Nullable PositionWriter stuck;

  KafkaSaver(Function<PositionWriter, CompletableFuture<Void>> ingest, WayIn way) {
    this.ingest = ingest;
    this.way = way;
  }

  /// Returns once each row is durable, or is refused for its operator's limits. Throws the cause if
  /// this node cannot save them.
  ///
  /// @param expectRefusals saves the repeats that come of trying each operator's rows whole first
  /// @param meanwhile is run about once a second, and may throw to end the wait
  /// @return the devices that are refused, with the reasons
  Map<Sender, String> save(PositionWriter rows, boolean expectRefusals, Runnable meanwhile) {
    Map<Sender, String> refused = new HashMap<>();
    Map<Sender, PositionWriter> left = new LinkedHashMap<>();
    deal(rows, expectRefusals, left);
    Long failingSinceNanos = null;
    while (!left.isEmpty()) {
      Map<Sender, CompletableFuture<Void>> answers = new LinkedHashMap<>();
      left.forEach((sender, its) -> answers.put(sender, ingest.apply(its)));
      await(CompletableFuture.allOf(answers.values().toArray(CompletableFuture[]::new)), meanwhile);
      Map<Sender, PositionWriter> again = new LinkedHashMap<>();
      Duration pause = Duration.ZERO;
      for (var each : left.entrySet()) {
        Sender sender = each.getKey();
        CompletableFuture<Void> answer = requireNonNull(answers.get(sender));
        if (!answer.isCompletedExceptionally()) {
          way.saved(each.getValue().rows());
          continue;
        }
        Problem problem = Problem.of(answer.exceptionNow());
        boolean busy = problem.status() == Problem.OVERLOADED && !isForItsSender(problem);
        if (!busy && sender.device().isEmpty()) {
          deal(each.getValue(), true, again);
        } else if (isForItsSender(problem)) {
          refused.put(sender, problem.detail());
        } else {
          if (!busy) {
            failingSinceNanos = failingSinceNanos == null ? System.nanoTime() : failingSinceNanos;
            if (System.nanoTime() - failingSinceNanos > PATIENCE.toNanos()) {
              stuck = firstOf(each.getValue());
              throw new IllegalStateException("a node cannot save positions", problem);
            }
          }
          again.put(sender, each.getValue()); // The same bytes join a save that is under way.
          pause = problem.retryAfter().compareTo(TURN) < 0 ? MIN_RETRY_GAP : TURN;
        }
      }
      left = again;
      if (pause.isPositive()) {
        meanwhile.run();
        LockSupport.parkNanos(pause.toNanos());
      }
    }
    return refused;
  }

  boolean isStuck() {
    return stuck != null;
  }

  /// Throws unless this node has got over what it last gave up on.
  void requireFit(Runnable meanwhile) {
    if (stuck != null) {
      var _ = save(stuck, true, meanwhile);
      stuck = null;
    }
  }

  private static boolean isForItsSender(Problem problem) {
    return problem.status() == Problem.OVERLOADED && !problem.rows().isEmpty();
  }

  private static void deal(PositionWriter rows, boolean byDevice, Map<Sender, PositionWriter> to) {
    for (PositionCursor row = rows.cursor(); row.next(); ) {
      var sender = new Sender(row.operator(), byDevice ? row.device() : "");
      int bytes = row.length();
      to.computeIfAbsent(sender, _ -> new PositionWriter(bytes)).add(row);
    }
  }

  private static PositionWriter firstOf(PositionWriter rows) {
    var first = new PositionWriter();
    PositionCursor row = rows.cursor();
    if (row.next()) {
      first.add(row);
    }
    return first;
  }

  private static void await(CompletableFuture<?> all, Runnable meanwhile) {
    while (true) {
      try {
        all.get(TURN.toMillis(), MILLISECONDS);
        return;
      } catch (ExecutionException someFailed) {
        return;
      } catch (TimeoutException _) {
        meanwhile.run();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new IllegalStateException(e);
      }
    }
  }
}
