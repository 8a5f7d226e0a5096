package dev.waypost.cluster.upkeep;

import dev.waypost.cluster.chore.Chore;
import dev.waypost.cluster.limit.ReadTurns;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.shard.Command;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.engine.CurrentEngine;
import dev.waypost.engine.Engine;
import dev.waypost.engine.recall.Askers.Asker;
import dev.waypost.engine.recall.LookUp;
import dev.waypost.engine.recall.PossibleExits;
import dev.waypost.engine.recall.Recall;
import dev.waypost.record.ArchiveLookUp;
import dev.waypost.record.ExitLookUp;
import dev.waypost.record.Rota;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Answers the [LookUp]s and [PossibleExits] of the shards that a node owns from their history, and
/// logs the answers. Like the [Corrector], it shares one thread equally among operators and pays as
/// one reader does.
public final class Recaller implements Chore.Task {
  public static final Duration PAUSE = Duration.ofMillis(50);

  private static final Logger LOG = LoggerFactory.getLogger(Recaller.class);
  private static final long ROUND_MILLIS = 50;

  /// For each operator in a shard, and then for all in an entry.
  private static final int MOST_IN_ROUND = 1_000;

  /// No operator has a line feed in its name.
  private static final String ACCOUNT = "\nlook-ups";

  private record Job(Shard shard, Asker asker, boolean ofExits) {}

  private record Found(List<Recall> recalls, List<PossibleExits> exits) {
    CompletableFuture<Void> logIn(Shard shard) {
      List<Command> commands = new ArrayList<>();
      if (!recalls.isEmpty()) {
        commands.add(new Command.Answer(recalls));
      }
      exits.forEach(answer -> commands.add(new Command.RuleOut(answer)));
      return CompletableFuture.allOf(
          commands.stream().map(shard::logInPieces).toArray(CompletableFuture<?>[]::new));
    }
  }

  private final Supplier<? extends Collection<Shard>> local;
  private final ReadTurns turns;
  private final LongSupplier steadyMillis;
  private final Rota<Job> rota = new Rota<>();

  /// The answers that are on their way into each shard's log.
  private final Map<Shard, CompletableFuture<Void>> logging = new HashMap<>();

  private String lastFailure = "";

  /// @param local gives the node's replicas
  public Recaller(
      Supplier<? extends Collection<Shard>> local, ReadTurns turns, LongSupplier steadyMillis) {
    this.local = local;
    this.turns = turns;
    this.steadyMillis = steadyMillis;
  }

  /// An answer that is lost leaves its device asking, of this owner or the next.
  @Override
  public void run() throws Exception {
    logging.values().removeIf(CompletableFuture::isDone);
    List<Job> jobs = new ArrayList<>();
    for (Shard shard : local.get()) {
      if (shard.isOwner() && !logging.containsKey(shard) && hasAskers(shard)) {
        askers(shard, slice -> slice.recalls().askers(MOST_IN_ROUND))
            .forEach(asker -> jobs.add(new Job(shard, asker, false)));
        askers(shard, slice -> slice.exitRecalls().askers().first(MOST_IN_ROUND))
            .forEach(asker -> jobs.add(new Job(shard, asker, true)));
      }
    }
    rota.refill(jobs, job -> job.asker.operator());
    if (!rota.isEmpty()) {
      turns
          .run(ACCOUNT, this::answerSome)
          .forEach((shard, found) -> logging.put(shard, found.logIn(shard)));
    }
  }

  private static boolean hasAskers(Shard shard) {
    return shard.engine() instanceof CurrentEngine engine
        && engine.slices().stream()
            .anyMatch(
                slice -> slice.recalls().areAwaited() || !slice.exitRecalls().askers().isEmpty());
  }

  /// The slices take turns in the list, so that those who have waited longest come first.
  private static List<Asker> askers(Shard shard, Function<Engine, List<Asker>> listed) {
    List<List<Asker>> bySlice =
        shard.withEngine(engine -> ((CurrentEngine) engine).slices().stream().map(listed).toList());
    List<Asker> all = new ArrayList<>();
    for (int place = 0, before = -1; all.size() > before; place++) {
      before = all.size();
      for (List<Asker> own : bySlice) {
        if (place < own.size()) {
          all.add(own.get(place));
        }
      }
    }
    return all;
  }

  private static <T> T ask(Job job, Function<Engine, T> question) {
    return job.shard.withEngine(
        engine ->
            question.apply(
                ((CurrentEngine) engine).sliceOf(job.asker.operator(), job.asker.device())));
  }

  private Map<Shard, Found> answerSome() {
    Map<Shard, Found> found = new HashMap<>();
    long began = steadyMillis.getAsLong();
    long now = began;
    for (int n = 0; n < MOST_IN_ROUND && !rota.isEmpty() && now - began < ROUND_MILLIS; n++) {
      Job job = rota.take();
      answer(
          job,
          found.computeIfAbsent(job.shard, _ -> new Found(new ArrayList<>(), new ArrayList<>())));
      long before = now;
      now = steadyMillis.getAsLong();
      rota.charge(job.asker.operator(), now - before);
    }
    return found;
  }

  private void answer(Job job, Found found) {
    try {
      if (job.ofExits) {
        Optional<PossibleExits> question =
            ask(job, engine -> engine.exitRecalls().questionOf(job.asker));
        if (question.isPresent()) {
          found.exits.add(ExitLookUp.answer(question.get(), job.shard.history()));
        }
      } else {
        Optional<LookUp> lookUp = ask(job, engine -> engine.recalls().lookUpOf(job.asker));
        if (lookUp.isPresent()) {
          found.recalls.add(ArchiveLookUp.answer(lookUp.get(), job.shard.history().positions()));
        }
      }
    } catch (IOException | RuntimeException e) {
      if (!Peers.messageOf(e).equals(lastFailure)) {
        lastFailure = Peers.messageOf(e);
        LOG.warn("A look-up for operator {} is put off: {}", job.asker.operator(), lastFailure);
      }
    }
  }
}
