package dev.waypost.cluster.recompute;

import dev.waypost.cluster.limit.LimitException;
import dev.waypost.cluster.limit.ReadTurns;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.shard.Command;
import dev.waypost.cluster.shard.Ownership;
import dev.waypost.cluster.shard.Pieces;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.cluster.upkeep.ShardHost;
import dev.waypost.engine.ShardEngine;
import dev.waypost.model.Provision;
import dev.waypost.model.SlotRange;
import dev.waypost.record.Claims;
import dev.waypost.record.Omissions;
import dev.waypost.record.Proposals;
import dev.waypost.record.Publishing;
import dev.waypost.record.Recomputation;
import dev.waypost.record.Recomputed;
import dev.waypost.record.Rejudging;
import dev.waypost.store.Erased;
import dev.waypost.store.StampClock;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// An owner's work on one [Job] in one shard. It lasts while the shard keeps its owner, its slots
/// and its generation of the catalog, and none of the operator's devices in it is erased. One
/// thread does the steps, and any may ask about them.
///
/// A job is judged once for its preview, and again when it is applied, with the late positions that
/// have come meanwhile.
final class ShardWork implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ShardWork.class);
  private static final long SLICE_MILLIS = 50;
  private static final long POSTPONED_MILLIS = 2_000;
  private static final int MOST_ROUNDS = 100;

  /// A shard that lacks a job's zones for longer was restored from before them.
  private static final long CATALOG_WAIT_MILLIS = 600_000;

  private final Recomputation order;
  private final ShardHost host;
  private final Shard shard;
  private final @Nullable Ownership owner;
  private final SlotRange slots;
  private final Rejudging.Room room;
  private final ReadTurns turns;
  private final LongSupplier steadyMillis;
  private final long erasures;
  private final Setbacks setbacks = new Setbacks();

  /// What is left to apply, or null until that has begun.
  private @Nullable Recomputation unapplied;

  /// Those of the devices that earlier rounds have settled.
  private Omissions omissions = Omissions.NONE;

  private long lateMillis;
  private int rounds;
  private @Nullable Rejudging rejudging;
  private @Nullable Publishing publishing;
  private long resumesMillis = Long.MIN_VALUE;
  private volatile @Nullable Proposals proposals;
  private volatile ShardReport report = ShardReport.NOT_BEGUN;

  ShardWork(
      Recomputation order,
      ShardHost host,
      Rejudging.Room room,
      ReadTurns turns,
      LongSupplier steadyMillis) {
    this.order = order;
    this.host = host;
    this.room = room;
    this.turns = turns;
    this.steadyMillis = steadyMillis;
    shard = host.shard();
    owner = shard.owner();
    slots = shard.slots();
    erasures = erasures();
  }

  private long erasures() {
    return shard.history().erased().all().stream()
        .map(Erased.Logged::order)
        .filter(each -> each.operator().equals(order.operator()) && each.hasDeviceIn(slots))
        .count();
  }

  boolean isCurrent() {
    return owner != null
        && owner.equals(shard.owner())
        && shard.slots().equals(slots)
        && erasures() == erasures
        && shard.zones().equals(host.edits().catalog());
  }

  ShardReport report() {
    return report;
  }

  /// Null until all is judged.
  @Nullable Proposals proposals() {
    return proposals;
  }

  /// Does a little, and returns false if there was nothing to do.
  boolean step(boolean mayPublish) {
    if (report.error() != null
        || report.published()
        || (report.judged() && !mayPublish)
        || steadyMillis.getAsLong() < resumesMillis) {
      return false;
    }
    Optional<String> fullDisk =
        mayPublish && owner != null ? owner.objectionTo(new byte[0]) : Optional.empty();
    if (fullDisk.isPresent()) {
      report = report.waitingFor(fullDisk.get());
      return false;
    }
    try {
      report = next(mayPublish).waitingFor(null);
    } catch (LimitException _) {
      return false; // The node is too busy for now.
    } catch (Exception e) {
      LOG.warn("Shard {} failed to recompute: {}", slots, Peers.messageOf(e));
      close();
      report =
          setbacks.survives(e)
              ? ShardReport.NOT_BEGUN.waitingFor(Peers.messageOf(e))
              : ShardReport.failed(Peers.messageOf(e));
      resumesMillis = steadyMillis.getAsLong() + setbacks.pauseMillis();
    }
    return true;
  }

  private ShardReport next(boolean mayPublish) throws Exception {
    long soonMillis = nowMillis() + StampClock.TOLERATED_MICROS / 1000;
    if (!shard.history().clock().isPlain()
        && host.archive().recomputed().hasLaterThan(order, soonMillis)) {
      return ShardReport.failed(
          "this period was last recomputed at a time that the nodes' clocks have yet to reach");
    }
    Optional<Recomputed.Note> whole =
        mayPublish ? host.archive().recomputed().whole(order) : Optional.empty();
    if (whole.isPresent()) {
      return ShardReport.publishedWith(whole.get().omissions());
    }
    ShardReport next = objection() != null ? report : mayPublish ? apply() : preview();
    String objection = objection();
    return objection == null ? next : ShardReport.failed(objection);
  }

  private @Nullable String objection() {
    if (order.throughMillis() - nowMillis() > 2 * KeptPast.MOST_AHEAD_MILLIS) {
      return "some nodes' clocks were ahead when it began; begin another once they are right";
    }
    if (shard.history().clock().stepMicros() / 1000 > order.throughMillis()) {
      return "the nodes' clocks may have stepped since it began; begin another";
    }
    return shard.catalogVersion() < order.catalogVersion()
            && nowMillis() > order.throughMillis() + CATALOG_WAIT_MILLIS
        ? "the cluster lacks the zone edits that it began with"
        : KeptPast.of(shard, order.operator()).objectionTo(order.fromMillis());
  }

  private long nowMillis() {
    return shard.history().lastMicros() / 1000;
  }

  private ShardReport preview() throws Exception {
    Rejudging run = judge(order, order.throughMillis());
    if (run == null) {
      return report;
    }
    boolean isJudged = proposals != null;
    return new ShardReport(isJudged, false, isJudged ? 1 : run.progress(), 0, run.counts());
  }

  /// Null while the shard has yet to log all that counts.
  private @Nullable Rejudging judge(Recomputation part, long savedByMillis) throws Exception {
    if (nowMillis() <= savedByMillis || shard.catalogVersion() < order.catalogVersion()) {
      Peers.await(shard.tick());
      resumesMillis = steadyMillis.getAsLong() + SLICE_MILLIS;
      return null;
    }
    if (rejudging == null) {
      long keptFromMillis = KeptPast.of(shard, order.operator()).fromMillis();
      rejudging = new Rejudging(part, host, slots, keptFromMillis, savedByMillis, room);
    }
    Rejudging run = rejudging;
    proposals = inTurn(() -> slice(run)) ? null : run.proposals();
    return run;
  }

  private boolean slice(Rejudging run) throws IOException {
    long endMillis = steadyMillis.getAsLong() + SLICE_MILLIS;
    boolean more;
    do {
      more = run.step();
    } while (more && steadyMillis.getAsLong() < endMillis);
    return more;
  }

  private ShardReport apply() throws Exception {
    double share = 0;
    if (unapplied == null) {
      Peers.await(shard.log(new Command.Apply(Recomputed.Note.begun(order))));
      beginRound(order);
    } else if (publishing == null) {
      Rejudging run = judge(unapplied, lateMillis);
      share = run == null ? 0 : run.progress() / 2;
      publishing = run == null || proposals == null ? null : new Publishing(run);
    } else {
      share = (1 + publishing.progress()) / 2;
      publish(publishing);
    }
    return new ShardReport(true, false, 1, Math.max(share, report.publishing()), report.counts());
  }

  private void beginRound(Recomputation part) throws IOException {
    if (++rounds > MOST_ROUNDS) {
      throw new IOException("positions that bear on this period keep coming");
    }
    close();
    unapplied = part;
    lateMillis = Math.max(order.throughMillis(), nowMillis());
  }

  private void publish(Publishing round) throws Exception {
    Claims.Claim claim = round.nextClaim(shard.ledger().stamp());
    Peers.await(shard.putNote(Claims.NOTE, claim == null ? null : claim.toBytes()));
    if (!isCurrent()) {
      return; // An erasure that came before the claim has not ended it.
    }

    if (claim != null) {
      inTurn(() -> round.offers(claim)).stream()
          .flatMap(offer -> Pieces.of(new Command.Recompute(offer)).stream())
          .map(shard::log)
          .toList()
          .forEach(Peers::await);
      return;
    }
    if (round.resumePostponed()) {
      resumesMillis = steadyMillis.getAsLong() + POSTPONED_MILLIS;
      return;
    }
    Omissions all = omissions.plus(round.omissions());
    if (round.outdated().isEmpty()) {
      boolean isNoted = shard.withEngine(ShardEngine::rules).has(Provision.OMISSIONS_ARE_NOTED);
      var whole = new Recomputed.Note(order, true, isNoted ? all : null);
      Peers.await(shard.log(new Command.Apply(whole)));
    } else {
      beginRound(order.only(round.outdated()));
      omissions = all;
      resumesMillis = steadyMillis.getAsLong() + rounds * SLICE_MILLIS;
    }
  }

  /// Pays as a reader does, but not from the account of the operator's own questions.
  private <T> T inTurn(Callable<T> work) throws Exception {
    return turns.run("\nrecomputations", work);
  }

  @Override
  public void close() {
    try (Rejudging _ = rejudging) {
      proposals = null;
      publishing = null;
      rejudging = null;
    } catch (IOException e) {
      LOG.warn("A scratch file of shard {} cannot be closed: {}", slots, e.toString());
    }
  }
}
