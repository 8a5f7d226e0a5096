package dev.waypost.cluster.delay;

import static dev.waypost.cluster.delay.Holdup.PROMPT;
import static dev.waypost.engine.tick.Tick.EVERYONE;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.Origin;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/// Who sends to a shard, and how far behind each says that it is.
///
/// A sender that names itself in its batches' [Origin] keeps them in order and says how old they
/// are, so a batch that is logged proves that nothing older of that sender is missing. Of the
/// others we know only the operator. The roster of both is kept in the log, so that a new owner
/// knows whom to wait for.
///
/// Thread-safe. Times are by [System#nanoTime].
public final class Senders {
  /// The key of the roster among a shard's notes.
  public static final String NOTE = "senders";

  /// An operator's trackers may sleep for hours, and what is presumed of them is a wait too.
  private static final Duration ANONYMOUS_STAYS = Duration.ofDays(1);

  private static final Duration TIDY_INTERVAL = Duration.ofSeconds(10);

  /// Further senders count as anonymous.
  private static final int MAX_KNOWN = 65_536;

  /// Anonymous senders are told apart by their operator alone, and named ones by their id alone.
  private record Key(long id, String operator) {}

  /// One sender, to be told of each batch that leaves the queue.
  public final class Sender {
    private final long id;
    private String operator;
    private long heardNanos;
    private int queued;
    private int queuedLive;
    private boolean lastWasBacklog;

    /// All that it was given before this moment has been logged.
    private long loggedUpToNanos;

    /// Until then, more that is late is expected: a retry, or what was behind a late batch.
    private long expectedUntilNanos;

    private Sender(long id, String operator, long heardNanos) {
      this.id = id;
      this.operator = operator;
      this.heardNanos = heardNanos;
      expectedUntilNanos = heardNanos;
    }

    /// A batch that the sender closed at `closedNanos` has been logged.
    public void onLogged(boolean backlog, long closedNanos, long nowNanos) {
      long ageNanos = Math.min(nowNanos - closedNanos, Holdup.LONGEST_ABSENCE.toNanos());
      synchronized (Senders.this) {
        leave(backlog, nowNanos + (ageNanos > PROMPT.toNanos() ? ageNanos : 0), nowNanos);
        loggedUpToNanos = closedNanos;
        // Of a sender that we cannot see, we count only the delay beyond that of a prompt save.
        long sentNanos = isNamed() ? closedNanos : nowNanos - PROMPT.toNanos();
        newestNanos += Math.max(0, sentNanos - newestNanos);
      }
    }

    /// A batch has been dropped from the queue, and will be sent again.
    public void onDropped(boolean backlog, long nowNanos) {
      synchronized (Senders.this) {
        leave(backlog, nowNanos + Holdup.BRIEF.toNanos(), nowNanos);
      }
    }

    private void leave(boolean backlog, long expectedUntil, long nowNanos) {
      queued--;
      queuedLive -= backlog ? 0 : 1;
      heardNanos = nowNanos;
      expectedUntilNanos = expectedUntil;
    }

    private boolean isNamed() {
      return id != Origin.ANONYMOUS;
    }

    private boolean isIdle(long nowNanos) {
      return queued == 0 && nowNanos - expectedUntilNanos >= 0;
    }
  }

  private final Map<Key, Sender> known = new LinkedHashMap<>();

  /// The named ones that may have something on its way.
  private final Set<Sender> busy = new HashSet<>();

  private final Set<String> operators = new HashSet<>();
  private byte @Nullable [] roster;
  private long newestNanos;
  private long tidiedNanos;

  /// Takes over the senders of a roster. None of them counts as heard lately.
  public Senders(byte @Nullable [] roster, long nowNanos) {
    newestNanos = nowNanos - Holdup.LONGEST.toNanos();
    tidiedNanos = nowNanos;
    for (ByteReader in = new ByteReader(roster == null ? new byte[0] : roster); in.hasMore(); ) {
      sender(in.i64(), in.text(), nowNanos - Holdup.GRACE.toNanos());
    }
  }

  /// Notes a batch that is being queued, and returns its sender.
  public synchronized Sender onQueued(
      long id, String operator, boolean backlog, long closedNanos, long nowNanos) {
    Sender sender = sender(id, operator, nowNanos);
    if (sender.isIdle(nowNanos)) {
      sender.loggedUpToNanos = closedNanos;
    }
    sender.heardNanos = nowNanos;
    sender.queued++;
    sender.queuedLive += backlog ? 0 : 1;
    sender.lastWasBacklog = backlog;
    if (sender.isNamed()) {
      busy.add(sender);
    }
    return sender;
  }

  /// What a successor needs to know. It is the same array until that changes.
  public synchronized byte[] roster() {
    if (roster == null) {
      ByteWriter out = new ByteWriter();
      if (known.size() > Holdup.MOST_NAMED) {
        out.i64(Origin.ANONYMOUS).text(EVERYONE);
      } else {
        known.values().forEach(sender -> out.i64(sender.id).text(sender.operator));
      }
      roster = out.toByteArray();
    }
    return roster;
  }

  /// When the newest batch that has been logged was closed.
  synchronized long newestNanos() {
    return newestNanos;
  }

  /// Whether some sender may have had rows of this operator.
  synchronized boolean sendFor(String operator) {
    return operator.equals(EVERYONE)
        || operators.contains(operator)
        || operators.contains(EVERYONE);
  }

  /// The senders that are behind.
  synchronized List<Holdup> behind(long nowNanos) {
    tidy(nowNanos);
    busy.removeIf(sender -> sender.isIdle(nowNanos));
    List<Holdup> found = new ArrayList<>();
    for (Sender sender : busy) {
      long delayNanos = nowNanos - sender.loggedUpToNanos;
      if (!sender.lastWasBacklog || sender.queuedLive > 0) {
        found.add(new Holdup(Holdup.Kind.LATE, sender.operator, delayNanos, nowNanos));
      } else if (delayNanos > Holdup.BACKLOG_PROMPT.toNanos()) {
        found.add(new Holdup(Holdup.Kind.BACKLOG, sender.operator, 0, nowNanos));
      }
    }
    return found;
  }

  /// The operators of senders that an outage may be keeping from us.
  synchronized Set<String> unheard(long nowNanos) {
    if (known.isEmpty() || known.size() > Holdup.MOST_NAMED) {
      return Set.of(EVERYONE);
    }
    return known.values().stream()
        .filter(sender -> !busy.contains(sender))
        .filter(sender -> !sender.isNamed() || nowNanos - sender.heardNanos > PROMPT.toNanos())
        .map(sender -> sender.operator)
        .collect(Collectors.toSet());
  }

  private Sender sender(long id, String operator, long nowNanos) {
    Key key = new Key(id, id == Origin.ANONYMOUS ? operator : EVERYONE);
    Sender sender = known.get(key);
    if (sender == null) {
      if (known.size() >= MAX_KNOWN && id != Origin.ANONYMOUS) {
        return sender(Origin.ANONYMOUS, operator, nowNanos);
      }
      sender = new Sender(id, operator, nowNanos);
      known.put(key, sender);
    } else if (sender.operator.equals(operator) || sender.operator.equals(EVERYONE)) {
      return sender;
    } else {
      sender.operator = EVERYONE;
    }
    operators.add(sender.operator);
    roster = null;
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
    Duration stays = sender.isNamed() ? Holdup.LONGEST : ANONYMOUS_STAYS;
    return nowNanos - sender.heardNanos > stays.toNanos();
  }
}
