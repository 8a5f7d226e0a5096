package dev.waypost.server.ingest;

import dev.waypost.client.WaypostException;
import dev.waypost.cluster.delay.Holdup;
import dev.waypost.cluster.delay.Holdup.Kind;
import dev.waypost.cluster.owner.FlowKey;
import dev.waypost.engine.tick.Tick;
import dev.waypost.model.Causes;
import dev.waypost.server.problem.Problem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/// Grants the bytes of positions that a node may read, and so keeps every queue at the senders.
///
/// The node's window is what it has had saved in the last few seconds, so what it has taken in is a
/// few seconds of work at most, however slow that work is. Live positions and backlog have a window
/// each. No operator gets more of one than it leaves free, and a quiet one never waits for a flood.
///
/// It knows the oldest unsaved row of each operator, and so reports the node's [Holdup]s.
/// Thread-safe.
public final class Credit {
  /// How often [#tick] is to be called.
  public static final Duration TICK = Duration.ofMillis(100);

  /// The window is about this much work. One flooding operator has half of it.
  private static final Duration WINDOW_WORK = Duration.ofSeconds(3);

  private static final long LEAST_WINDOW_BYTES = 1 << 20;

  /// An operator that holds less is quiet.
  private static final long QUIET_BYTES = 64 << 10;

  /// Bytes that are slower to come give up their credit, so that a bad link holds up no other.
  private static final Duration LEASE = Duration.ofSeconds(1);

  private enum State {
    WAITING,
    ARRIVING,
    /// Its bytes are slow to come, which is not our delay.
    LAPSED,
    ARRIVED,
    ENDED
  }

  /// Credit for one request, from asking for it until the answer.
  public final class Grant {
    private final int bytes;
    private final Runnable onGranted;
    private Account account;
    private State state = State.WAITING;
    private volatile long sinceNanos = clock.getAsLong();
    private long grantedNanos;
    private boolean hadToWait;

    private Grant(Account account, int bytes, Runnable onGranted) {
      this.account = account;
      this.bytes = bytes;
      this.onGranted = onGranted;
    }

    public boolean hadToWait() {
      return hadToWait;
    }

    /// All its bytes have been read, and have turned out to be of this flow.
    public Grant arrived(FlowKey key) {
      synchronized (Credit.this) {
        if (state == State.ENDED) {
          return this;
        }
        long nowNanos = clock.getAsLong();
        // The time that they took to come is the sender's.
        long waitedNanos = grantedNanos - sinceNanos;
        sinceNanos = nowNanos - waitedNanos;
        Account before = leave();
        account = account(key);
        hold(State.ARRIVED);
        grantTo(before, nowNanos);
        return this;
      }
    }

    /// Ends it, with null if its rows are saved. A second ending does nothing.
    public void answered(@Nullable Throwable failure) {
      if (failure == null) {
        end(bytes, Duration.ZERO);
      } else if (Causes.unwrap(failure) instanceof Problem refusal && refusal.namesLimit()) {
        cancel(); // The delay is the operator's own, and only waits that run on can end it.
      } else if (Causes.unwrap(failure) instanceof WaypostException refusal
          && refusal.status() == WaypostException.MISDIRECTED) {
        boolean late = clock.getAsLong() - sinceNanos > Holdup.PROMPT.toNanos();
        end(0, late ? Holdup.BRIEF : Duration.ZERO);
      } else {
        end(0, Holdup.GRACE);
      }
    }

    /// Ends it when it has nothing to save, or its sender has gone.
    public void cancel() {
      end(0, Duration.ZERO);
    }

    private void end(int savedBytes, Duration retry) {
      synchronized (Credit.this) {
        if (state == State.ENDED) {
          return;
        }
        long nowNanos = clock.getAsLong();
        account.window.savedBytes += savedBytes;
        if (state == State.ARRIVED) {
          account.delayNanos = Math.max(account.delayNanos, nowNanos - sinceNanos);
        }
        account.retryNanos = Math.max(account.retryNanos, retry.toNanos());
        leave();
        state = State.ENDED;
        grantTo(account, nowNanos);
      }
    }

    private void hold(State holding) {
      state = holding;
      account.holding.add(this);
      account.heldBytes += bytes;
      account.window.heldBytes += bytes;
    }

    private Account leave() {
      if (account.holding.remove(this)) {
        account.heldBytes -= bytes;
        account.window.heldBytes -= bytes;
      } else {
        account.waiting.remove(this);
      }
      return account;
    }
  }

  private static final class Window {
    /// Each byte fades over [#WINDOW_WORK].
    double savedBytes;

    long heldBytes;
  }

  private static final class Account {
    final FlowKey key;
    final Window window;
    final SequencedSet<Grant> waiting = new LinkedHashSet<>();
    final Set<Grant> holding = new LinkedHashSet<>();
    long heldBytes;

    // The longest of each since the last tick.
    long delayNanos;
    long retryNanos;

    Account(FlowKey key, Window window) {
      this.key = key;
      this.window = window;
    }
  }

  private final long mostBytes;
  private final LongSupplier clock;
  private final Window live = new Window();
  private final Window backlog = new Window();
  private final Map<FlowKey, Account> accounts = new LinkedHashMap<>();
  private long tickedNanos;

  /// `mostBytes` is the memory that live positions may hold, and backlog may hold as much again.
  /// `clock` gives nanoseconds.
  public Credit(long mostBytes, LongSupplier clock) {
    this.mostBytes = mostBytes;
    this.clock = clock;
    tickedNanos = clock.getAsLong();
  }

  /// Asks to read `bytes` that are probably of this flow. If the grant [Grant#hadToWait],
  /// `onGranted` is run when its turn comes, on any thread, and must neither block nor call back.
  public synchronized Grant ask(FlowKey key, int bytes, Runnable onGranted) {
    Account account = account(key);
    Grant grant = new Grant(account, bytes, onGranted);
    if (account.waiting.isEmpty() && hasCredit(account)) {
      grant.grantedNanos = grant.sinceNanos;
      grant.hold(State.ARRIVING);
    } else {
      grant.hadToWait = true;
      account.waiting.add(grant);
    }
    return grant;
  }

  /// Counts bytes that have been read already.
  public synchronized Grant take(FlowKey key, int bytes) {
    Grant grant = new Grant(account(key), bytes, () -> {});
    grant.hold(State.ARRIVED);
    return grant;
  }

  public synchronized long heldBytes() {
    return live.heldBytes + backlog.heldBytes;
  }

  /// How many requests are not being read for lack of credit.
  public synchronized int waiting() {
    return accounts.values().stream().mapToInt(account -> account.waiting.size()).sum();
  }

  /// Lets time pass, and returns what this node is holding up.
  public synchronized List<Holdup> tick() {
    long nowNanos = clock.getAsLong();
    double fade = Math.exp((double) (tickedNanos - nowNanos) / WINDOW_WORK.toNanos());
    tickedNanos = nowNanos;
    live.savedBytes *= fade;
    backlog.savedBytes *= fade;
    List<Holdup> holdups = new ArrayList<>();
    List<Account> wanting = new ArrayList<>();
    for (Account account : accounts.values()) {
      review(account, nowNanos);
      report(account, holdups, nowNanos);
      if (!account.waiting.isEmpty()) {
        wanting.add(account);
      }
    }
    accounts.values().removeIf(account -> account.waiting.isEmpty() && account.holding.isEmpty());
    wanting.sort(
        Comparator.comparingLong(account -> account.waiting.getFirst().sinceNanos - nowNanos));
    wanting.forEach(account -> grantTo(account, nowNanos));
    return holdups.size() <= Holdup.MOST_NAMED ? holdups : forEveryone(holdups);
  }

  private static List<Holdup> forEveryone(List<Holdup> holdups) {
    Map<Kind, Holdup> worst = new EnumMap<>(Kind.class);
    for (Holdup each : holdups) {
      Holdup known = worst.getOrDefault(each.kind(), each);
      long untilNanos = known.untilNanos() + Math.max(0, each.untilNanos() - known.untilNanos());
      worst.put(
          each.kind(),
          new Holdup(
              each.kind(),
              Tick.EVERYONE,
              Math.max(each.delayNanos(), known.delayNanos()),
              untilNanos));
    }
    return List.copyOf(worst.values());
  }

  private static void review(Account account, long nowNanos) {
    List<Grant> lapsed = new ArrayList<>();
    for (Grant grant : account.holding) {
      if (grant.state == State.ARRIVED) {
        account.delayNanos = Math.max(account.delayNanos, nowNanos - grant.sinceNanos);
      } else if (nowNanos - grant.grantedNanos > LEASE.toNanos()) {
        lapsed.add(grant);
      }
    }
    for (Grant grant : lapsed) {
      grant.leave();
      grant.state = State.LAPSED;
    }
    if (!account.waiting.isEmpty()) {
      long waitedNanos = nowNanos - account.waiting.getFirst().sinceNanos;
      account.delayNanos = Math.max(account.delayNanos, waitedNanos);
    }
  }

  private static void report(Account account, List<Holdup> holdups, long nowNanos) {
    String operator = account.key.operator();
    long untilNanos = nowNanos + Math.max(account.retryNanos, Holdup.BRIEF.toNanos());
    if (account.key.backlog()) {
      if (account.retryNanos > 0
          || !account.waiting.isEmpty()
          || account.delayNanos > Holdup.BACKLOG_PROMPT.toNanos()) {
        holdups.add(new Holdup(Kind.BACKLOG, operator, 0, untilNanos));
      }
    } else if (account.retryNanos > 0) {
      holdups.add(new Holdup(Kind.REFUSED, operator, 0, untilNanos));
    } else if (account.delayNanos > Holdup.PROMPT.toNanos()) {
      holdups.add(new Holdup(Kind.LATE, operator, account.delayNanos, untilNanos));
    }
    account.delayNanos = 0;
    account.retryNanos = 0;
  }

  private Account account(FlowKey key) {
    return accounts.computeIfAbsent(key, _ -> new Account(key, key.backlog() ? backlog : live));
  }

  /// A request of any size is let in while there is some credit, so none is too large.
  private boolean hasCredit(Account account) {
    Window window = account.window;
    long windowBytes = Math.min(mostBytes / 2, LEAST_WINDOW_BYTES + (long) window.savedBytes);
    return account.heldBytes < QUIET_BYTES
        ? window.heldBytes < mostBytes
        : account.heldBytes < windowBytes - window.heldBytes;
  }

  private void grantTo(Account account, long nowNanos) {
    while (!account.waiting.isEmpty() && hasCredit(account)) {
      Grant grant = account.waiting.removeFirst();
      grant.grantedNanos = nowNanos;
      grant.hold(State.ARRIVING);
      grant.onGranted.run();
    }
  }
}
