package dev.waypost.cluster.upkeep;

import static java.util.Objects.requireNonNull;

import dev.waypost.cluster.chore.Chore;
import dev.waypost.cluster.limit.ReadTurns;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.shard.Command;
import dev.waypost.cluster.shard.Pieces;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.engine.EditIndex;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.record.ReviewVerdict;
import dev.waypost.record.Reviewer;
import dev.waypost.record.Rota;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Reviews the visits that late positions may have changed in the shards that a node owns, and logs
/// the verdicts. It has one thread, which operators share equally, and it pays for its time as one
/// reader does, so it yields to positions. It stands still through a reconnect storm, if that is
/// short.
public final class Corrector implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Corrector.class);
  private static final Duration PAUSE = Duration.ofMillis(250);

  /// Verdicts are logged this often, since each lapses if its device raises an alert first.
  private static final long SLICE_MILLIS = 50;

  /// Listing what is due reads every dossier, so the next comes this many times its length later.
  /// That length is the shorter of the last two, since a node can stall in the middle of one.
  private static final int LISTING_PAUSES = 30;

  private static final long LONGEST_LISTING_PAUSE_MILLIS = 30_000;

  private static final int SLICES_PER_ROUND = 20;
  private static final int CORRECTIONS_PER_ENTRY = 5_000;

  /// No operator has a line feed in its name.
  private static final String ACCOUNT = "\ncorrections";

  /// A reviewer lasts as long as its shard stays in one generation of the catalog.
  private record Subject(Shard shard, ZoneCatalog zones) {
    Subject(Shard shard) {
      this(shard, shard.zones());
    }

    boolean isCurrent() {
      return shard.isOwner() && shard.zones().equals(zones);
    }
  }

  private record Job(Subject subject, Reviewer reviewer, Reviewer.Case device) {}

  private final Supplier<? extends Collection<Shard>> local;
  private final Supplier<RetentionPolicy> retention;
  private final ReadTurns turns;
  private final LongSupplier steadyMillis;
  private final Map<Subject, Reviewer> reviewers = new ConcurrentHashMap<>();
  private final Map<ZoneCatalog, EditIndex> edits = new ConcurrentHashMap<>();
  private final Rota<Job> rota = new Rota<>();
  private final Map<Reviewer.Outcome, Counter> reviews = new EnumMap<>(Reviewer.Outcome.class);
  private final Counter corrections;
  private final Counter seconds;
  private @Nullable Chore chore;
  private final ReviewSlack slack = new ReviewSlack();
  private long roundMillis;
  private long nextListingMillis;
  private long lastListingTookMillis;
  private volatile int due;
  private volatile boolean closed;

  /// @param local gives the node's replicas
  public Corrector(
      Supplier<? extends Collection<Shard>> local,
      Supplier<RetentionPolicy> retention,
      ReadTurns turns,
      LongSupplier steadyMillis,
      MeterRegistry registry) {
    this.local = local;
    this.retention = retention;
    this.turns = turns;
    this.steadyMillis = steadyMillis;
    roundMillis = steadyMillis.getAsLong();
    nextListingMillis = roundMillis;
    for (Reviewer.Outcome outcome : Reviewer.Outcome.values()) {
      reviews.put(
          outcome,
          Counter.builder("waypost.visits.reviews")
              .tag("outcome", outcome.name().toLowerCase(Locale.ROOT))
              .description("Looks at a stretch of track that late positions had touched")
              .register(registry));
    }
    corrections =
        Counter.builder("waypost.visits.corrections")
            .description("Versions of visits that reviews have proposed")
            .register(registry);
    seconds =
        Counter.builder("waypost.visits.review.seconds")
            .description("Time spent on reviews")
            .register(registry);
    Gauge.builder("waypost.visits.reviews.due", () -> due)
        .description("Devices whose review is due")
        .register(registry);
  }

  /// Has [#round] run again and again on a thread of its own.
  public Corrector start() {
    chore = new Chore("correct visits", PAUSE, this::catchUp);
    return this;
  }

  private void catchUp() throws Exception {
    boolean more = true;
    while (more && !closed) {
      more = round();
    }
  }

  /// See [Reviewer#unsettled]. For any thread.
  public List<Reviewer.Case> unsettled(Shard shard, @Nullable String operator) {
    return reviewerOf(shard).unsettled(operator);
  }

  private Reviewer reviewerOf(Shard shard) {
    return reviewers.computeIfAbsent(
        new Subject(shard),
        subject ->
            new Reviewer(
                new ShardHost(
                    shard,
                    edits.computeIfAbsent(subject.zones, EditIndex::new),
                    () -> retention.get().dropsHistory())));
  }

  /// Works for about a second at most, and returns whether to go on at once.
  public boolean round() throws Exception {
    long now = steadyMillis.getAsLong();
    slack.pass(
        now - roundMillis,
        reviewers.keySet().stream().anyMatch(subject -> subject.shard.isInStorm()));
    roundMillis = now;
    if (slack.givesWay()) {
      return false;
    }
    if (now >= nextListingMillis) {
      listJobs(now);
      long tookMillis = steadyMillis.getAsLong() - now;
      long pauseMillis = LISTING_PAUSES * Math.min(tookMillis, lastListingTookMillis);
      nextListingMillis = now + Math.min(pauseMillis, LONGEST_LISTING_PAUSE_MILLIS);
      lastListingTookMillis = tookMillis;
    }
    for (int slice = 0; slice < SLICES_PER_ROUND && !rota.isEmpty(); slice++) {
      turns.run(ACCOUNT, this::slice).forEach(this::log);
    }
    return !rota.isEmpty();
  }

  private void listJobs(long nowMillis) {
    List<Shard> owned = local.get().stream().filter(Shard::isOwner).toList();
    reviewers.keySet().retainAll(owned.stream().map(Subject::new).toList());
    edits.keySet().retainAll(local.get().stream().map(Shard::zones).toList());
    List<Job> jobs = new ArrayList<>();
    for (Shard shard : owned) {
      Reviewer reviewer = reviewerOf(shard);
      reviewer
          .due(nowMillis)
          .forEach(device -> jobs.add(new Job(new Subject(shard), reviewer, device)));
    }
    due = jobs.size();
    rota.refill(jobs, job -> job.device.operator());
  }

  private Map<Shard, List<ReviewVerdict>> slice() {
    Map<Shard, List<ReviewVerdict>> verdicts = new HashMap<>();
    long began = steadyMillis.getAsLong();
    long now = began;
    for (int found = 0;
        !rota.isEmpty() && now - began < SLICE_MILLIS && found < CORRECTIONS_PER_ENTRY; ) {
      Job job = rota.take();
      Reviewer.Result result = review(job, now, slack.thrift());
      if (result != null) {
        verdicts.computeIfAbsent(job.subject.shard, _ -> new ArrayList<>()).add(result.verdict());
        requireNonNull(reviews.get(result.outcome())).increment();
        corrections.increment(result.verdict().corrections());
        found += result.verdict().corrections();
      }
      long before = now;
      now = steadyMillis.getAsLong();
      rota.charge(job.device.operator(), now - before);
      slack.spend(now - before);
    }
    seconds.increment((now - began) / 1000.0);
    return verdicts;
  }

  /// One that fails is due again later.
  private static Reviewer.@Nullable Result review(Job job, long nowMillis, Reviewer.Thrift thrift) {
    try {
      return job.subject.isCurrent()
          ? job.reviewer.review(job.device, nowMillis, thrift).orElse(null)
          : null;
    } catch (IOException | RuntimeException e) {
      LOG.warn("The review of {} is put off: {}", job.device, Peers.messageOf(e));
      return null;
    }
  }

  /// Does not wait. A verdict that is lost leaves its dossier as it was, to be reviewed again.
  private void log(Shard shard, List<ReviewVerdict> verdicts) {
    for (Command piece : Pieces.of(new Command.Correct(verdicts))) {
      var _ = shard.log(piece);
    }
  }

  @Override
  public void close() {
    closed = true;
    if (chore != null) {
      chore.close();
    }
  }
}
