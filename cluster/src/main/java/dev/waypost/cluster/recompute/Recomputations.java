package dev.waypost.cluster.recompute;

import dev.waypost.cluster.chore.Chore;
import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.CountedRows;
import dev.waypost.cluster.control.ErasureOrders;
import dev.waypost.cluster.limit.ReadTurns;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.query.Scatter;
import dev.waypost.cluster.route.Shards;
import dev.waypost.cluster.shard.DiskSpace;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.model.SlotRange;
import dev.waypost.record.Recomputation;
import dev.waypost.record.Rejudging;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// A node's part in the cluster's [Job]s. Every owner works on its own shards, and the owner of the
/// first slot also records when all have finished. The methods block.
public final class Recomputations implements AutoCloseable {
  public static final String TABLE_NAME = Job.TABLE.name();

  private static final Duration PAUSE = Duration.ofMillis(200);

  /// An erasure that was ordered this long before a job may still have reached a shard after it.
  private static final Duration ERASURE_SPREAD = Duration.ofMinutes(1);

  private static final int MOST_UNDER_WAY = 2;
  private static final int MOST_KEPT = 20;

  /// A job, with the counts so far if it is running.
  ///
  /// @param share from 0 to 1, of judging or else of applying
  /// @param obstacle what some shard is waiting out
  public record Progress(
      Job job, Rejudging.Counts counts, double share, @Nullable String obstacle) {}

  /// The operator's other jobs, or this one's state, do not allow it.
  public static final class ConflictException extends RuntimeException {
    ConflictException(String message) {
      super(message);
    }
  }

  private final Control control;
  private final Scatter scatter;
  private final Recomputer recomputer;
  private final Differences differences;
  private final Chore working;
  private final Chore overseeing;
  private final JobAges ages = new JobAges(() -> System.nanoTime() / 1_000_000);
  private volatile boolean closed;

  public Recomputations(Shards shards, Control control, ReadTurns turns, Path scratchFolder) {
    this.control = control;
    scatter = new Scatter(shards, Duration.ofSeconds(5));
    recomputer =
        new Recomputer(
            shards::local,
            control::view,
            Rejudging.Room.in(scratchFolder, () -> new DiskSpace(scratchFolder.toFile()).isFull()),
            turns,
            () -> System.nanoTime() / 1_000_000,
            Thread::startVirtualThread);
    differences = new Differences(scatter, recomputer, turns);
    scatter.serve(
        KeptPast.METHOD,
        (shard, operator) -> {
          Peers.await(shard.tick());
          return KeptPast.of(shard, operator);
        });
    scatter.serve(
        ShardReport.METHOD,
        (shard, id) ->
            recomputer.workOn(id, shard).map(ShardWork::report).orElse(ShardReport.NOT_BEGUN));
    working = new Chore("recompute visits", PAUSE, this::work);
    overseeing = new Chore("follow recomputations", PAUSE, this::oversee);
  }

  private void work() {
    boolean more = true;
    while (more && !closed) {
      more = recomputer.round();
    }
  }

  private void oversee() throws IOException {
    ages.keepOnly(control.view().list(Job.TABLE).keySet());
    for (Shard shard : scatter.shards().local()) {
      if (shard.isOwner() && shard.slots().contains(0)) {
        Chore.each(
            control.view().list(Job.TABLE).values(),
            job -> oversee(job, shard.history().lastMicros() / 1000));
      }
    }
  }

  private void oversee(Job job, long nowMillis) {
    if (job.isUnderWay()) {
      Job next = job.after(scatter.all(ShardReport.METHOD, job.id()));
      if (!next.equals(job)) {
        control.update(Job.TABLE, job.id(), row -> row.map(now -> now.equals(job) ? next : now));
      }
    } else if (ages.isOver(job.id(), nowMillis - job.order().throughMillis())) {
      control.update(Job.TABLE, job.id(), row -> row.filter(Job::isUnderWay));
    }
  }

  public KeptPast keptPast(String operator) {
    return scatter.all(KeptPast.METHOD, operator).stream().reduce(KeptPast::and).orElseThrow();
  }

  /// The operator's, oldest first.
  public static List<Job> of(ControlView view, String operator) {
    return view.list(Job.TABLE).values().stream()
        .filter(job -> job.order().operator().equals(operator))
        .sorted(Comparator.comparingLong(job -> job.order().throughMillis()))
        .toList();
  }

  /// Adds the deletion of all of an operator's jobs, whatever their state.
  public static void removeAllOf(String operator, ControlView view, Change removal) {
    of(view, operator).forEach(job -> removal.delete(Job.TABLE, job.id()));
  }

  /// The table's rows. A shard may have been copied before a job was applied, so a restored cluster
  /// asks each whether it has.
  public static Map<String, Job> forBackup(ControlView view) {
    Map<String, Job> jobs = new TreeMap<>(view.list(Job.TABLE));
    jobs.replaceAll(
        (_, job) -> job.state() == Job.State.APPLIED ? job.in(Job.State.APPLYING) : job);
    return jobs;
  }

  /// The operator's oldest job may make way for it.
  public Job begin(Control writer, String id, Recomputation order) {
    var job = new Job(id, order, Job.State.RUNNING, Rejudging.Counts.NONE, null);
    CountedRows.add(
        writer,
        Job.TABLE.name(),
        view -> {
          List<Job> others = of(view, order.operator());
          if (others.stream().filter(Job::isUnderWay).count() >= MOST_UNDER_WAY) {
            throw new ConflictException(
                "an operator may run "
                    + MOST_UNDER_WAY
                    + " recomputations at once; wait for one, or delete it");
          }
          var change = new Change().put(Job.TABLE, id, job);
          others.stream()
              .filter(other -> !other.isUnderWay())
              .limit(Math.max(0, others.size() + 1 - MOST_KEPT))
              .forEach(oldest -> change.delete(Job.TABLE, oldest.id()));
          return change;
        });
    return job;
  }

  /// Has the shards publish its differences, unless they have been told to already.
  public void apply(Control writer, String id) {
    CountedRows.add(
        writer,
        Job.TABLE.name(),
        view -> {
          Job job =
              view.get(Job.TABLE, id)
                  .orElseThrow(() -> new ConflictException("it has been deleted"));
          boolean begins = job.awaitsApplying();
          if (job.state() == Job.State.RUNNING || (job.state() == Job.State.FAILED && !begins)) {
            throw new ConflictException("only a recomputation that is done can be applied");
          }
          if (begins
              && of(view, job.order().operator()).stream()
                  .anyMatch(other -> other.state() == Job.State.APPLYING)) {
            throw new ConflictException("another recomputation is being applied; wait for it");
          }
          return new Change()
              .ifUnchanged(view, Job.TABLE, id)
              .put(Job.TABLE, id, begins ? job.in(Job.State.APPLYING) : job);
        });
  }

  /// Stops and forgets it. What it has applied stays.
  public void delete(Control writer, String id) {
    writer.commitOrRefuse(
        view -> {
          if (view.get(Job.TABLE, id)
              .filter(job -> job.state() == Job.State.APPLYING)
              .isPresent()) {
            throw new ConflictException("it is being applied; wait until that has ended");
          }
          return new Change().ifUnchanged(view, Job.TABLE, id).delete(Job.TABLE, id);
        });
  }

  /// An erasure takes its device out of a preview, so one that is done is counted again. It shows
  /// as running for as long as that takes.
  public Job recounted(Job job) {
    if (job.state() != Job.State.DONE || !mayPrecedeAnErasure(job.order())) {
      return job;
    }
    Job next = job.in(Job.State.RUNNING).after(scatter.all(ShardReport.METHOD, job.id()));
    if (next.state() == Job.State.DONE && !next.equals(job)) {
      control.update(Job.TABLE, job.id(), row -> row.map(now -> now.equals(job) ? next : now));
    }
    return next;
  }

  private boolean mayPrecedeAnErasure(Recomputation order) {
    return control.view().ofOperator(ErasureOrders.ALL, order.operator()).stream()
        .anyMatch(each -> each.orderedMillis() > order.throughMillis() - ERASURE_SPREAD.toMillis());
  }

  public Progress progress(Job job) {
    if (!job.isUnderWay()) {
      return new Progress(job, job.counts(), job.state() == Job.State.FAILED ? 0 : 1, null);
    }
    var answers = scatter.reachable(ShardReport.METHOD, job.id());
    boolean running = job.state() == Job.State.RUNNING;
    double slots =
        answers.stream()
            .mapToDouble(
                each ->
                    each.slots().size()
                        * (running ? each.value().judging() : each.value().publishing()))
            .sum();
    return new Progress(
        job,
        running
            ? ShardReport.sum(answers.stream().map(Scatter.Answer::value).toList())
            : job.counts(),
        slots / SlotRange.SLOTS,
        answers.stream()
            .map(each -> each.value().obstacle())
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null));
  }

  public Differences differences() {
    return differences;
  }

  @Override
  public void close() {
    closed = true;
    overseeing.stop();
    working.close();
    recomputer.close();
  }
}
