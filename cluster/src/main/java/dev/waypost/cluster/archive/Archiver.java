package dev.waypost.cluster.archive;

import dev.waypost.cluster.chore.Chore;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.route.Shards;
import dev.waypost.cluster.shard.Command;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.cluster.upkeep.DroppedPeriods;
import dev.waypost.cluster.upkeep.RetentionPolicy;
import dev.waypost.store.Archiving;
import dev.waypost.store.LostSegments;
import dev.waypost.store.Retention;
import dev.waypost.store.SegmentId;
import dev.waypost.store.ShardHistory;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.Map;
import java.util.Random;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/// Drives the [Archiving] of the shards that this node owns, and orders the checkpoints that take
/// what it has sent off the disks.
final class Archiver {
  private final String clusterId;
  private final Shards shards;
  private final Control control;
  private final Marks marks;
  private final LongSupplier clockMillis;
  private final Random random = new SecureRandom();
  private volatile @Nullable Shard attended;

  Archiver(
      String clusterId, Shards shards, Control control, Marks marks, LongSupplier clockMillis) {
    this.marks = marks;
    this.clusterId = clusterId;
    this.shards = shards;
    this.control = control;
    this.clockMillis = clockMillis;
  }

  void round() throws IOException {
    Chore.each(
        shards.local(),
        shard -> {
          if (shard.isOwner()) {
            attend(shard, RetentionPolicy.in(control.view()));
          }
        });
  }

  private void attend(Shard shard, RetentionPolicy policy) throws IOException {
    ShardHistory history = shard.history();
    Archiving archiving = history.archiving();
    history.segments().stream()
        .filter(SegmentId::isArchived)
        .map(id -> id.object().place())
        .distinct()
        .forEach(this::note);
    boolean cut = false;
    attended = shard;
    try {
      if (policy.archive() != null) {
        long dueStamp = history.clock().stampAt(dueMicros(policy));
        String place = BucketArchive.placeOf(policy.archive(), clusterId);
        if (!archiving.localThrough(dueStamp).isEmpty()) {
          note(place);

          if (marks.hasMarked(place)) {
            archiving.sendThrough(dueStamp, place, this::newUpload);
          }
        }
        cut = history.isChangedBy(new Retention(0, 0, dueStamp, Map.of()));
      }
      Chore.each(archiving.givenUp(), lost -> giveUp(shard, lost));
      var _ = archiving.purge(history, this::newUpload);
      history.spools().thin();
    } finally {
      attended = null;
      if (cut || archiving.awaitsCheckpoint() || history.spools().awaitsCheckpoint()) {
        var _ = shard.log(new Command.Checkpoint(cut, false));
      }
    }
  }

  /// Its period counts as dropped before any query can pass over it.
  private void giveUp(Shard shard, SegmentId lost) throws IOException {
    LostSegments.latestMillisOf(lost, lost.lastStamp())
        .ifPresent(
            millis ->
                shard.putNotes(
                    DroppedPeriods.notesOfLoss(shard.notes(), Map.of(lost.kind(), millis))));
    shard.history().archiving().sendHoleFor(lost, shard.slots(), newUpload());
  }

  boolean isSendingStale() {
    Shard shard = attended;
    SegmentId source = shard == null ? null : shard.history().archiving().inFlight();
    return source != null
        && shards.local().stream().noneMatch(each -> each.history().segments().contains(source));
  }

  private void note(String place) {
    if (control.view().get(BucketArchive.PLACES, place).isEmpty()) {
      control.put(BucketArchive.PLACES, place, true);
    }
  }

  double lagSeconds() {
    RetentionPolicy policy = RetentionPolicy.in(control.view());
    long dueMicros = policy.archive() == null ? 0 : dueMicros(policy);
    return shards.local().stream()
        .mapToDouble(shard -> lagMicros(shard.history(), dueMicros) / 1e6)
        .reduce(0, Math::max);
  }

  private static long lagMicros(ShardHistory history, long dueMicros) {
    return history.archiving().localThrough(history.clock().stampAt(dueMicros)).stream()
        .mapToLong(segment -> dueMicros - history.clock().micros(segment.lastStamp()))
        .reduce(0, Math::max);
  }

  private long dueMicros(RetentionPolicy policy) {
    long nowMillis = clockMillis.getAsLong();
    return 1000 * (nowMillis - 1000 * Math.min(policy.keepLocal().toSeconds(), nowMillis / 1000));
  }

  private long newUpload() {
    return random.nextLong(1, Long.MAX_VALUE);
  }
}
