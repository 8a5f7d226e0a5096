package dev.waypost.cluster.owner;

import static dev.waypost.engine.Tick.EVERYONE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.waypost.cluster.owner.RefusedException.Reason;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Origin;
import dev.waypost.model.PositionCursor;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// Who sends to a shard, and whose positions may be stuck on the way because of us.
///
/// A sender that names itself in its batches' [Origin] keeps them in order and says how old they
/// are, so a batch that is saved proves that nothing older of that sender is missing. Of the others
/// we know only the operator, and must assume the worst whenever the cluster is in trouble. The
/// roster of both is kept in the log, so that a new owner knows whom to wait for.
///
/// Thread-safe. Times are by [System#nanoTime].
final class Senders {
  /// The key of the roster among a shard's notes.
  static final String NOTE = "senders";

  /// A batch that takes longer was held up by us.
  private static final Duration PROMPT = Duration.ofMillis(500);

  /// A sender that we have kept waiting may be this long in getting through to us again.
  private static final Duration LONGEST_ABSENCE = Duration.ofSeconds(15);

  /// How long a sender's word holds that it keeps its source waiting.
  private static final Duration HELD_UP = Duration.ofSeconds(1);

  /// A named sender that is silent this long has gone: no wait for its positions is longer.
  private static final Duration NAMED_STAYS = Duration.ofMinutes(15);

  /// An operator's trackers may sleep for hours, and what is presumed of them is a wait too.
  private static final Duration ANONYMOUS_STAYS = Duration.ofDays(1);

  private static final Duration TIDY_INTERVAL = Duration.ofSeconds(10);

  /// Beyond this many senders or operators, naming them in the log costs more than it gains.
  private static final int MAX_LOGGED = 512;

  /// Further senders count as anonymous.
  private static final int MAX_KNOWN = 65_536;

  /// What is held up at one moment. An operator may be [dev.waypost.engine.Tick#EVERYONE].
  ///
  /// @param stopped operators with positions stuck, and no telling how old
  /// @param savedUpToNanos operators whose senders are behind, but have had everything saved that
  ///   they were given before this time
  /// @param backlog operators whose backlog is late
  record Holdups(Set<String> stopped, Map<String, Long> savedUpToNanos, Set<String> backlog) {}

  /// Anonymous senders are told apart by their operator alone, and named ones by their id alone.
  private record Key(long id, String operator) {
    static Key of(long id, String operator) {
      return new Key(id, id == Origin.ANONYMOUS ? operator : EVERYONE);
    }
  }

  private static final class Sender {
    final long id;
    final Progress live;
    final Progress backlog;
    String operator;
    long heardNanos;
    boolean lastWasBacklog;

    Sender(long id, String operator, long heardNanos) {
      this.id = id;
      this.operator = operator;
      this.heardNanos = heardNanos;
      live = new Progress(heardNanos);
      backlog = new Progress(heardNanos);
    }

    boolean isNamed() {
      return id != Origin.ANONYMOUS;
    }
  }

  /// How far a sender's batches of one kind have come.
  private static final class Progress {
    int unanswered;

    /// When the newest batch that was saved, and the newest that was refused, were closed.
    long savedUpToNanos;

    long refusedUpToNanos;

    /// Until then, more that is late is expected: a retry, or what was queued behind a late batch.
    long expectedUntilNanos;

    /// Until then, the sender's source has positions of this kind queued, perhaps for another
    /// shard's sake.
    long heldUpUntilNanos;

    long heldUpSinceNanos;

    Progress(long nowNanos) {
      heldUpUntilNanos = nowNanos;
      heldUpSinceNanos = nowNanos;
      savedUpToNanos = nowNanos;
      refusedUpToNanos = nowNanos;
      expectedUntilNanos = nowNanos;
    }

    boolean isIdle(long nowNanos) {
      return unanswered == 0 && nowNanos - expectedUntilNanos >= 0 && !isHeldUp(nowNanos);
    }

    boolean isHeldUp(long nowNanos) {
      return nowNanos - heldUpUntilNanos < 0;
    }

    /// For how long the source has been kept waiting, with no break in which it could catch up.
    long heldUpNanos(long nowNanos) {
      return isLate(nowNanos) && nowNanos - heldUpUntilNanos < LONGEST_ABSENCE.toNanos()
          ? heldUpUntilNanos - heldUpSinceNanos
          : 0;
    }

    boolean isLate(long nowNanos) {
      return nowNanos - expectedUntilNanos < 0
          || isHeldUp(nowNanos)
          || (unanswered > 0 && nowNanos - savedUpToNanos > PROMPT.toNanos());
    }

    void expectUntil(long nanos) {
      expectedUntilNanos = later(expectedUntilNanos, nanos);
    }
  }

  /// A batch that has been offered, and is to be told its outcome once.
  final class Ticket {
    private final Sender sender;
    private final Progress progress;
    private final long closedNanos;
    private final boolean heldUp;

    private Ticket(Sender sender, Progress progress, long closedNanos, boolean heldUp) {
      this.sender = sender;
      this.progress = progress;
      this.closedNanos = closedNanos;
      this.heldUp = heldUp;
    }

    /// `failure` is null if the batch was saved.
    void answer(@Nullable Throwable failure, long nowNanos) {
      synchronized (Senders.this) {
        progress.unanswered--;
        hear(sender, progress, heldUp, nowNanos);
        if (failure == null) {
          onSaved(nowNanos);
        } else {
          boolean retriedAtOnce =
              failure instanceof RefusedException refusal
                  && (refusal.reason() == Reason.NOT_OWNER || refusal.reason() == Reason.HOLE);
          progress.refusedUpToNanos = later(progress.refusedUpToNanos, closedNanos);
          progress.expectUntil(nowNanos + (retriedAtOnce ? Stalls.BRIEF : Stalls.GRACE).toNanos());
        }
      }
    }

    private void onSaved(long nowNanos) {
      progress.savedUpToNanos = later(progress.savedUpToNanos, closedNanos);
      long tookNanos = nowNanos - closedNanos;
      if (tookNanos > PROMPT.toNanos()) {
        long nextNanos =
            sender.isNamed()
                ? Math.min(tookNanos, LONGEST_ABSENCE.toNanos())
                : Stalls.recoveryAfterWaiting(tookNanos).toNanos();
        progress.expectUntil(nowNanos + nextNanos);
      } else if (sender.isNamed() && closedNanos - progress.refusedUpToNanos >= 0) {
        progress.expectedUntilNanos = nowNanos;
      }
    }
  }

  private final Map<Key, Sender> known = new LinkedHashMap<>();

  /// Those of them that may have something late.
  private final Set<Sender> busy = new HashSet<>();

  private byte @Nullable [] roster;
  private long newestNanos;
  private long tidiedNanos;

  /// Takes over the senders of a roster. None of them counts as heard lately.
  Senders(byte @Nullable [] roster, long nowNanos) {
    newestNanos = nowNanos - NAMED_STAYS.toNanos();
    tidiedNanos = nowNanos;
    for (ByteReader in = new ByteReader(roster == null ? new byte[0] : roster); in.hasMore(); ) {
      sender(in.i64(), in.text(), nowNanos - Stalls.GRACE.toNanos());
    }
  }

  /// Notes a batch of valid rows, whether or not it is let in. Live positions that have aged only
  /// because we kept them waiting still count as live here, wherever they queue.
  Ticket offered(Origin origin, byte[] rows, boolean queuesAsBacklog, long nowNanos) {
    String operator = operatorOf(rows);
    long closedNanos = nowNanos - MILLISECONDS.toNanos(origin.ageMillis());
    synchronized (this) {
      Sender sender = sender(origin.sender(), operator, nowNanos);
      long keptMillis =
          origin.ageMillis() + NANOSECONDS.toMillis(sender.live.heldUpNanos(nowNanos));
      boolean old = queuesAsBacklog && Admission.wasBacklog(rows, keptMillis);
      boolean backlog = old || (queuesAsBacklog && !sender.backlog.isIdle(nowNanos));
      Progress progress = backlog ? sender.backlog : sender.live;
      if (progress.isIdle(nowNanos)) {
        progress.savedUpToNanos = closedNanos;
        progress.refusedUpToNanos = closedNanos;
      }
      sender.lastWasBacklog = backlog;
      progress.unanswered++;
      newestNanos = later(newestNanos, closedNanos);
      busy.add(sender);
      hear(sender, progress, origin.heldUp(), nowNanos);
      return new Ticket(sender, progress, closedNanos, origin.heldUp());
    }
  }

  /// A sender says that its source is held up, though it has nothing for this shard.
  synchronized void onHeldUp(long id, long nowNanos) {
    Sender sender = id == Origin.ANONYMOUS ? null : known.get(Key.of(id, EVERYONE));
    if (sender != null) {
      busy.add(sender);
      hear(sender, sender.lastWasBacklog ? sender.backlog : sender.live, true, nowNanos);
    }
  }

  /// When the newest batch so far was closed.
  synchronized long newestNanos() {
    return newestNanos;
  }

  /// While the cluster is in `trouble`, a sender that we do not hear from may be stuck.
  synchronized Holdups look(boolean trouble, long nowNanos) {
    tidy(nowNanos);
    Holdups found = new Holdups(new HashSet<>(), new HashMap<>(), new HashSet<>());
    busy.removeIf(sender -> sender.live.isIdle(nowNanos) && sender.backlog.isIdle(nowNanos));
    for (Sender sender : busy) {
      if (sender.backlog.isLate(nowNanos)) {
        found.backlog.add(sender.operator);
      }
      boolean turnedToBacklog =
          sender.isNamed() && sender.live.unanswered == 0 && sender.backlog.unanswered > 0;
      if (turnedToBacklog || !sender.live.isLate(nowNanos)) {
        continue;
      }
      if (sender.isNamed() && !sender.live.isHeldUp(nowNanos)) {
        found.savedUpToNanos.merge(sender.operator, sender.live.savedUpToNanos, Senders::earlier);
      } else {
        found.stopped.add(sender.operator);
      }
    }
    if (trouble) {
      addUnheard(found.stopped, nowNanos);
    } else if (!found.stopped.isEmpty() || !found.savedUpToNanos.isEmpty()) {
      addAbsent(found, nowNanos);
    }
    if (found.stopped.size() + found.savedUpToNanos.size() > MAX_LOGGED) {
      found.stopped.add(EVERYONE);
    }
    if (found.backlog.size() > MAX_LOGGED) {
      found.backlog.add(EVERYONE);
    }
    return found;
  }

  /// What a successor needs to know. It is the same array until that changes.
  synchronized byte[] roster() {
    if (roster == null) {
      ByteWriter out = new ByteWriter();
      if (known.size() > MAX_LOGGED) {
        out.i64(Origin.ANONYMOUS).text(EVERYONE);
      } else {
        known.values().forEach(sender -> out.i64(sender.id).text(sender.operator));
      }
      roster = out.toByteArray();
    }
    return roster;
  }

  private void addUnheard(Set<String> stopped, long nowNanos) {
    if (known.isEmpty() || known.size() > MAX_LOGGED) {
      stopped.add(EVERYONE);
      return;
    }
    for (Sender sender : known.values()) {
      boolean heard = busy.contains(sender) || nowNanos - sender.heardNanos <= PROMPT.toNanos();
      if (!sender.isNamed() || !heard) {
        stopped.add(sender.operator);
      }
    }
  }

  /// While some of an operator's senders are late, another that has just fallen silent is more
  /// likely failing to get through than idle.
  private void addAbsent(Holdups found, long nowNanos) {
    Set<String> late = new HashSet<>(found.stopped);
    late.addAll(found.savedUpToNanos.keySet());
    if (known.size() > MAX_LOGGED) {
      found.stopped.addAll(late);
      return;
    }
    for (Sender sender : known.values()) {
      long silentNanos = nowNanos - sender.heardNanos;
      if (sender.isNamed()
          && !busy.contains(sender)
          && silentNanos > PROMPT.toNanos()
          && silentNanos < LONGEST_ABSENCE.toNanos()
          && (late.contains(sender.operator) || late.contains(EVERYONE))) {
        found.savedUpToNanos.merge(sender.operator, sender.heardNanos, Senders::earlier);
      }
    }
  }

  private static void hear(Sender sender, Progress progress, boolean heldUp, long nowNanos) {
    sender.heardNanos = nowNanos;
    if (heldUp) {
      if (progress.heldUpNanos(nowNanos) == 0) {
        progress.heldUpSinceNanos = nowNanos;
      }
      progress.heldUpUntilNanos = nowNanos + HELD_UP.toNanos();
    }
  }

  private Sender sender(long id, String operator, long nowNanos) {
    Key key = Key.of(id, operator);
    Sender sender = known.get(key);
    if (sender == null) {
      if (known.size() >= MAX_KNOWN && id != Origin.ANONYMOUS) {
        return sender(Origin.ANONYMOUS, operator, nowNanos);
      }
      sender = new Sender(id, operator, nowNanos);
      known.put(key, sender);
      roster = null;
    } else if (!sender.operator.equals(operator) && !sender.operator.equals(EVERYONE)) {
      sender.operator = EVERYONE;
      roster = null;
    }
    return sender;
  }

  private void tidy(long nowNanos) {
    if (nowNanos - tidiedNanos >= TIDY_INTERVAL.toNanos()) {
      tidiedNanos = nowNanos;
      if (known.values().removeIf(sender -> hasGone(sender, nowNanos))) {
        roster = null;
      }
    }
  }

  private static boolean hasGone(Sender sender, long nowNanos) {
    Duration stays = sender.isNamed() ? NAMED_STAYS : ANONYMOUS_STAYS;
    return nowNanos - sender.heardNanos > stays.toNanos();
  }

  /// The operator of all the rows, or [dev.waypost.engine.Tick#EVERYONE] if there are several.
  private static String operatorOf(byte[] rows) {
    for (PositionCursor row = PositionCursor.over(rows); row.next(); ) {
      if (!DeviceKey.sameOperator(rows, 0, row.offset())) {
        return EVERYONE;
      }
    }
    return rows.length == 0 ? EVERYONE : DeviceKey.operator(rows, 0);
  }

  private static long later(long aNanos, long bNanos) {
    return aNanos - bNanos > 0 ? aNanos : bNanos;
  }

  private static long earlier(long aNanos, long bNanos) {
    return aNanos - bNanos < 0 ? aNanos : bNanos;
  }
}
