package dev.waypost.record;

import dev.waypost.model.ClusterEvent;
import dev.waypost.model.SlotRange;
import dev.waypost.record.Proposals.Proposal;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// Makes what a [Rejudging] has found the visits of one shard. It compares each device's true
/// visits with the published ones afresh, and logs corrections until none is left. So it needs no
/// record of how far it, or an earlier owner, has got. For one thread at a time.
public final class Publishing {
  private static final int DEVICES_AT_ONCE = 64;

  /// A verdict seldom lapses, so this many for one device mean that they do not settle it.
  private static final int MOST_TRIES = 100;

  private final Map<String, Integer> tries = new HashMap<>();
  private final Recomputation job;
  private final Reviewer.Host host;
  private final SlotRange slots;
  private final Proposals proposals;
  private final long lateMillis;
  private final List<Proposal> unsettled = new ArrayList<>();
  private final List<Proposal> postponed = new ArrayList<>();
  private final Set<String> outdated = new HashSet<>();
  private Omissions omissions;
  private volatile int nextSlot;

  /// It must have been judged since its job was noted as [Recomputed].
  public Publishing(Rejudging judged) {
    job = judged.job;
    host = judged.host;
    slots = judged.slots;
    lateMillis = judged.lateMillis;
    proposals = judged.proposals();
    omissions = judged.unproposed();
    nextSlot = slots.from();
  }

  /// The claim to log next, or null once all are published, [#outdated] or postponed.
  public Claims.@Nullable Claim nextClaim(long token) throws IOException {
    int slot = proposals.nextSlot(nextSlot);
    for (;
        slot < slots.to() && unsettled.size() < DEVICES_AT_ONCE;
        slot = proposals.nextSlot(slot + 1)) {
      unsettled.addAll(proposals.at(slot));
    }
    nextSlot = Math.min(slot, slots.to());
    List<String> devices =
        unsettled.stream().limit(DEVICES_AT_ONCE).map(each -> each.truth().device()).toList();
    return devices.isEmpty() ? null : new Claims.Claim(token, job.operator(), devices);
  }

  /// What to log once that claim has been.
  public List<Claims.Offer> offers(Claims.Claim claim) throws IOException {
    List<Claims.Offer> offers = new ArrayList<>();
    for (var claimed = unsettled.subList(0, claim.devices().size()).iterator();
        claimed.hasNext(); ) {
      Proposal proposal = claimed.next();
      ReviewVerdict verdict = verdictOn(proposal);
      if (verdict == null) {
        claimed.remove();
        tries.remove(proposal.truth().device());
      } else {
        offers.add(new Claims.Offer(claim.token(), verdict));
      }
    }
    return offers;
  }

  private @Nullable ReviewVerdict verdictOn(Proposal proposal) throws IOException {
    TrueVisits truth = proposal.truth();
    Present present = Reviewer.presentOf(host, new Reviewer.Case(job.operator(), truth.device()));
    TrueVisits.Comparison comparison;
    try {
      comparison = truth.compare(job, host.archive(), present);
    } catch (UnreviewableException e) {
      throw new IOException(
          "device '" + truth.device() + "' can no longer be judged: " + e.getMessage(), e);
    }
    Findings findings = comparison.findings;
    boolean isSettled = findings.differences().isEmpty();
    if (isSettled ? proposal.isCutShortIn(comparison) : lacksLatePositions(truth)) {
      outdated.add(truth.device());
      return null;
    }
    if (isSettled) {
      omissions = omissions.plus(proposal.omissions());
      return null;
    }
    if (findings.differences().stream().anyMatch(each -> isAwaited(each, present))) {
      postponed.add(proposal);
      return null;
    }
    if (tries.merge(truth.device(), 1, Integer::sum) > MOST_TRIES) {
      throw new IOException("the visits of device '" + truth.device() + "' keep changing");
    }

    Dossier dossier = present.dossier().withStays(present.dossier().stamp(), findings.stays());
    if (Dossier.diverge(findings.stays()) && dossier.need() == Dossier.Need.NOTHING) {
      // Only reviews can follow a stay on which the record and the engine disagree.
      dossier = dossier.inDoubtAt(dossier.stamp(), truth.stretches().getLast().lastMillis());
    }
    return ReviewVerdict.of(dossier, findings.corrections());
  }

  /// Whether the engine is about to log a visit that would be added.
  private static boolean isAwaited(Difference difference, Present present) {
    return difference.change() == Difference.Change.ADDED
        && present.backlogs().isUnreadAt(difference.visit().enteredAtMillis());
  }

  /// Takes up the devices again whose late backlog the engine had yet to read, and returns whether
  /// there are any. Their next claim should wait a little.
  public boolean resumePostponed() {
    boolean hasAny = unsettled.addAll(postponed);
    postponed.clear();
    return hasAny;
  }

  private boolean lacksLatePositions(TrueVisits truth) throws IOException {
    return !host.archive()
        .history()
        .positions()
        .forEachSince(
            job.operator(),
            truth.device(),
            host.archive().history().clock().stampAt(lateMillis * 1000),
            row ->
                row.loggedAtMillis() <= lateMillis
                    || row.event() != ClusterEvent.NONE
                    || !truth.spans(job, row.timeMillis()));
  }

  /// What it has left unjudged of the devices that are not [#outdated].
  public Omissions omissions() {
    return omissions;
  }

  /// The devices that have to be judged again, since positions have come that the judging lacked. A
  /// review may have used late ones, and must not be undone. Live ones may have taken the published
  /// visits beyond where the true ones can be joined to them.
  public Set<String> outdated() {
    return Set.copyOf(outdated);
  }

  /// From 0 to 1. For any thread.
  public double progress() {
    return (double) (nextSlot - slots.from()) / slots.size();
  }
}
