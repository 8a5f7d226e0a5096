package dev.waypost.record;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.SlotRange;
import dev.waypost.store.Selection;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/// Recomputes on a [LoneShard], as a shard's owner does.
final class Jobs {
  record Preview(List<Difference> differences, List<Unjudged> unjudged) {
    static final Preview NOTHING = new Preview(List.of(), List.of());
  }

  private Jobs() {}

  /// One that begins now, for all zones and devices.
  static Recomputation begin(LoneShard shard, long fromMillis, long toMillis) throws IOException {
    var job =
        new Recomputation(
            Town.OPERATOR,
            fromMillis,
            toMillis,
            Set.of(),
            Set.of(),
            shard.zones.catalog().version(),
            shard.nowMillis());
    shard.passUntil(shard.nowMillis() + 1);
    return job;
  }

  static Preview preview(LoneShard shard, Recomputation job) throws IOException {
    try (Rejudging run = judged(shard, job, job.throughMillis())) {
      assertThat(run.strayControls()).as("controls that differ from the record").isZero();
      var page =
          run.proposals().read(Selection.of(job.operator()), SlotRange.ALL, "", Integer.MAX_VALUE);
      return new Preview(page.differences(), run.counts().unjudged());
    }
  }

  static Omissions apply(LoneShard shard, Recomputation job) throws IOException {
    note(shard, job);
    try (Rejudging run = judged(shard, job, shard.nowMillis())) {
      Publishing publishing = published(shard, run);
      assertThat(publishing.outdated()).isEmpty();
      return publishing.omissions();
    }
  }

  static Rejudging judged(LoneShard shard, Recomputation job, long lateMillis) throws IOException {
    var room = Rejudging.Room.in(shard.folder, () -> false);
    long keptFromMillis = shard.archive().keptFromMillis().applyAsLong(job.operator());
    var run = new Rejudging(job, shard, SlotRange.ALL, keptFromMillis, lateMillis, room);
    boolean more = true;
    while (more) {
      more = run.step();
    }
    return run;
  }

  static void note(LoneShard shard, Recomputation job) {
    shard.record.dossiers().recomputing(shard.history().lastStamp(), Recomputed.Note.begun(job));
  }

  /// Returns the devices that have to be judged again.
  static Set<String> publish(LoneShard shard, Rejudging judged) throws IOException {
    return published(shard, judged).outdated();
  }

  static Publishing published(LoneShard shard, Rejudging judged) throws IOException {
    var publishing = new Publishing(judged);
    while (publishing.nextClaim(0) != null) {
      offer(shard, claim(shard, publishing));
      if (publishing.resumePostponed()) {
        shard.passUntil(shard.nowMillis() + 2_000);
      }
    }
    return publishing;
  }

  static List<Claims.Offer> claim(LoneShard shard, Publishing publishing) throws IOException {
    Claims.Claim claim = Objects.requireNonNull(publishing.nextClaim(shard.history().lastStamp()));
    shard.record.notes.put(Claims.NOTE, claim.toBytes());
    return publishing.offers(claim);
  }

  static void offer(LoneShard shard, List<Claims.Offer> offers) throws IOException {
    offers.forEach(shard.record.claims::offer);
    shard.deliver(List.of());
  }
}
