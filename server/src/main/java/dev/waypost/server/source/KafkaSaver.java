package dev.waypost.server.source;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.groupingBy;

import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import dev.waypost.server.ingest.AsideRoom;
import dev.waypost.server.message.WayIn;
import dev.waypost.server.problem.Problem;
import dev.waypost.server.source.KafkaPlace.Sender;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// Sees a source's rows saved, so that a refusal of some devices fails no others. For one thread.
final class KafkaSaver {
  private static final Duration TURN = Duration.ofSeconds(1);
  private static final Duration MIN_RETRY_GAP = Duration.ofMillis(250);

  /// Ingest has ridden out a failover by the time that it first says 503.
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  /// Rows that have been submitted together.
  record Attempt(PositionWriter rows, CompletableFuture<Void> answer) {
    /// Whether it is unanswered, or has failed for no limit of its operator's.
    boolean isLate() {
      return !answer.isDone()
          || (answer.isCompletedExceptionally()
              && !Problem.of(answer.exceptionNow()).refusesSomeRows());
    }
  }

  private final Function<PositionWriter, CompletableFuture<Void>> ingest;
  private final KafkaStrandings strandings;
  private final WayIn way;

  /// The row over which it last gave up, until it is saved.
  private @Nullable PositionWriter stuck;

  KafkaSaver(
      Function<PositionWriter, CompletableFuture<Void>> ingest,
      KafkaStrandings.Cluster cluster,
      WayIn way) {
    strandings = new KafkaStrandings(cluster);
    this.ingest = ingest;
    this.way = way;
  }

  /// Returns once each row is durable, is refused for its operator's limits, or is of a shard that
  /// no node can save to. Throws the cause if only this node cannot save them.
  ///
  /// @param expectRefusals saves the repeats that come of trying each operator's rows whole first
  /// @param meanwhile is run at least once a second, and may throw to end the wait
  /// @return the devices that are refused, with the reasons
  Map<Sender, String> save(PositionWriter rows, boolean expectRefusals, Runnable meanwhile) {
    return save(rows, expectRefusals, meanwhile, _ -> false);
  }

  /// The same, but for the rows of late shards that `takesOver` agrees to see saved.
  Map<Sender, String> save(
      PositionWriter rows,
      boolean expectRefusals,
      Runnable meanwhile,
      Predicate<Map<SlotRange, List<Attempt>>> takesOver) {
    Map<Sender, String> refused = new HashMap<>();
    Map<Sender, PositionWriter> left = new LinkedHashMap<>();
    deal(rows, expectRefusals, left, refused);
    Long failingSinceNanos = null;
    while (!left.isEmpty()) {
      Map<Sender, Attempt> attempts = new LinkedHashMap<>();
      left.forEach((sender, its) -> attempts.put(sender, attempt(its)));
      awaitOrHandOver(attempts, meanwhile, takesOver);
      Map<Sender, PositionWriter> again = new LinkedHashMap<>();
      Map<Sender, Problem> failing = new LinkedHashMap<>();
      Duration pause = Duration.ZERO;
      for (var each : attempts.entrySet()) {
        Sender sender = each.getKey();
        PositionWriter its = each.getValue().rows();
        CompletableFuture<Void> answer = each.getValue().answer();
        if (!answer.isCompletedExceptionally()) {
          onSaved(its);
          continue;
        }
        Problem problem = Problem.of(answer.exceptionNow());
        boolean busy = problem.status() == Problem.OVERLOADED && !problem.refusesSomeRows();
        if (!busy && sender.device().isEmpty()) {
          deal(its, true, again, refused);
        } else if (problem.refusesSomeRows()) {
          refused.put(sender, problem.detail());
        } else {
          if (!busy) {
            failingSinceNanos = failingSinceNanos == null ? System.nanoTime() : failingSinceNanos;
            failing.put(sender, problem);
          }
          again.put(sender, its); // The same bytes join a save that is under way.
          pause = problem.retryAfter().compareTo(TURN) < 0 ? MIN_RETRY_GAP : TURN;
        }
      }
      if (failingSinceNanos != null
          && !failing.isEmpty()
          && System.nanoTime() - failingSinceNanos > PATIENCE.toNanos()) {
        requireStranded(failing, again, meanwhile);
        failingSinceNanos = null;
        left = new LinkedHashMap<>();
        for (var each : again.entrySet()) {
          deal(each.getValue(), !each.getKey().device().isEmpty(), left, refused);
        }
        continue;
      }
      left = again;
      if (pause.isPositive()) {
        meanwhile.run();
        LockSupport.parkNanos(pause.toNanos());
      }
    }
    return refused;
  }

  Attempt attempt(PositionWriter rows) {
    return new Attempt(rows, ingest.apply(rows));
  }

  void onSaved(PositionWriter rows) {
    way.saved(rows.rows());
  }

  /// Leaves only attempts that are answered.
  private void awaitOrHandOver(
      Map<Sender, Attempt> attempts,
      Runnable meanwhile,
      Predicate<Map<SlotRange, List<Attempt>>> takesOver) {
    var all =
        CompletableFuture.allOf(
            attempts.values().stream().map(Attempt::answer).toArray(CompletableFuture[]::new));
    while (true) {
      boolean answered = isDoneWithin(all, AsideRoom.PATIENCE);
      Map<Sender, Attempt> late = new HashMap<>(attempts);
      late.values().removeIf(attempt -> !attempt.isLate());
      if (!late.isEmpty()
          && takesOver.test(late.values().stream().collect(groupingBy(this::shardOf)))) {
        attempts.keySet().removeAll(late.keySet());
        return;
      }
      if (answered) {
        return;
      }
      meanwhile.run();
    }
  }

  private SlotRange shardOf(Attempt attempt) {
    PositionCursor row = attempt.rows().cursor();
    var _ = row.next();
    return strandings.shardAt(row.slot());
  }

  /// Throws unless the shards of these devices fail the other nodes too.
  private void requireStranded(
      Map<Sender, Problem> failing, Map<Sender, PositionWriter> rows, Runnable meanwhile) {
    Map<Sender, CompletableFuture<Boolean>> verdicts = new LinkedHashMap<>();
    for (Sender device : failing.keySet()) {
      PositionWriter first = firstOf(requireNonNull(rows.get(device)));
      PositionCursor row = first.cursor();
      var _ = row.next();
      verdicts.put(device, strandings.suspect(row.slot(), first));
    }
    await(CompletableFuture.allOf(verdicts.values().toArray(CompletableFuture[]::new)), meanwhile);
    verdicts.forEach(
        (device, stranded) -> {
          if (!stranded.join()) {
            strandings.clear();
            stuck = firstOf(requireNonNull(rows.get(device)));
            throw new IllegalStateException("a node cannot save positions", failing.get(device));
          }
        });
  }

  KafkaStrandings strandings() {
    return strandings;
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

  private void deal(
      PositionWriter rows,
      boolean byDevice,
      Map<Sender, PositionWriter> to,
      Map<Sender, String> refused) {
    for (PositionCursor row = rows.cursor(); row.next(); ) {
      Optional<SlotRange> stranded = strandings.at(row.slot());
      if (stranded.isPresent()) {
        refused.computeIfAbsent(Sender.of(row), _ -> "no node can save to shard " + stranded.get());
        continue;
      }
      Sender sender =
          byDevice
              ? Sender.of(row)
              : new Sender(row.operator(), "", strandings.shardAt(row.slot()));
      int bytes = row.length();
      to.computeIfAbsent(sender, _ -> new PositionWriter(bytes)).add(row);
    }
  }

  static PositionWriter firstOf(PositionWriter rows) {
    var first = new PositionWriter();
    PositionCursor row = rows.cursor();
    if (row.next()) {
      first.add(row);
    }
    return first;
  }

  private static void await(CompletableFuture<?> all, Runnable meanwhile) {
    while (!isDoneWithin(all, TURN)) {
      meanwhile.run();
    }
  }

  private static boolean isDoneWithin(CompletableFuture<?> all, Duration time) {
    try {
      all.get(time.toMillis(), MILLISECONDS);
      return true;
    } catch (ExecutionException someFailed) {
      return true;
    } catch (TimeoutException _) {
      return false;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException(e);
    }
  }
}
