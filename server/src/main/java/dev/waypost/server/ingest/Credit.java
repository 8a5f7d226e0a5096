package dev.waypost.server.ingest;

import dev.waypost.client.WaypostException;
import dev.waypost.cluster.delay.Holdup;
import dev.waypost.cluster.owner.FlowKey;
import dev.waypost.engine.tick.Tick;
import dev.waypost.model.Causes;
import dev.waypost.model.Origin;
import dev.waypost.model.SlotRange;
import dev.waypost.server.ingest.Troubles.Trouble;
import dev.waypost.server.ingest.Troubles.Whose;
import dev.waypost.server.problem.Problem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Grants the bytes of positions that a node may read, and so keeps every queue at the senders.
///
/// The node's window is what it has had saved in the last few seconds, so what it has taken in is a
/// few seconds of work at most, however slow that work is. Live positions and backlog have a window
/// each. No operator gets more of one than it leaves free, and a quiet one never waits for a flood.
///
/// The batches of [LateShards] are counted apart, so that they leave the window to the others. A
/// socket cannot be left unread for one shard, so their senders are asked to slow down instead, and
/// what is still too much is handed back.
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

  private static final int NO_SHARD = -1;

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
    private final long number = ++grants;
    private final int bytes;
    private final Runnable onGranted;
    private Account account;
    private State state = State.WAITING;
    private long sinceNanos = clock.getAsLong();
    private long begunNanos = sinceNanos;
    private long grantedNanos;
    private boolean hadToWait;
    private boolean partlyUnseen;
    private boolean hasQueue;
    private long gateway = Origin.ANONYMOUS;
    private long sender = Origin.ANONYMOUS;
    private int shard = NO_SHARD;
    private long handedOnNanos;
    private long ageNanos;
    private Set<String> operators = Set.of();

    private Grant(Account account, int bytes, Runnable onGranted) {
      this.account = account;
      this.bytes = bytes;
      this.onGranted = onGranted;
      grantedNanos = sinceNanos;
    }

    public boolean hadToWait() {
      return hadToWait;
    }

    /// Says whose rows these are, or probably are, and how old they were when credit was asked.
    ///
    /// @param newGateway their sender if it mixes operators, and otherwise [Origin#ANONYMOUS]
    public Grant from(long newGateway, long ageMillis) {
      synchronized (Credit.this) {
        gateway = newGateway;
        ageNanos = TimeUnit.MILLISECONDS.toNanos(ageMillis);
        return this;
      }
    }

    /// Says which sender of one operator has them, so that a shard which hears from it need not
    /// wait.
    public Grant sentBy(long newSender) {
      synchronized (Credit.this) {
        sender = newSender;
        return this;
      }
    }

    /// Says that its rows, which have arrived, are now handed to the shard of these slots.
    public Grant forShard(SlotRange slots) {
      synchronized (Credit.this) {
        shard = slots.from();
        handedOnNanos = clock.getAsLong();
        setApartIfLate(handedOnNanos);
        return this;
      }
    }

    /// Whether its shard is late, and holds so much that its senders should send less at a time.
    public boolean isCrowded() {
      synchronized (Credit.this) {
        Window window = account.window;
        return account.apart && 2 * account.heldBytes >= sizeOf(window) - window.apartBytes;
      }
    }

    /// Whether its shard is late, and has no room for it. It is then to be [#refused].
    ///
    /// @param first whether it begins a stream. That needs only memory, or a sender that has been
    ///   refused would never get in again beside those that have not
    public boolean isSurplus(boolean first) {
      synchronized (Credit.this) {
        long ownBytes = account.heldBytes - bytes;
        long allBytes = account.window.apartBytes - bytes;
        if (!account.apart || ownBytes < QUIET_BYTES) {
          return account.apart && allBytes >= mostBytes / 2;
        }
        return allBytes >= mostBytes / 4
            || (!first && ownBytes >= sizeOf(account.window) - allBytes);
      }
    }

    /// Names the operators of a request that mixes them, so that no others are held up.
    public Grant naming(Set<String> itsOperators) {
      synchronized (Credit.this) {
        operators = itsOperators;
        return this;
      }
    }

    /// Says that live rows may follow those that are known, so that its delay is theirs too.
    Grant partlyUnseen() {
      synchronized (Credit.this) {
        partlyUnseen = true;
        return this;
      }
    }

    /// Says that other devices' positions wait for as long as a limit refuses these.
    public Grant withQueue() {
      synchronized (Credit.this) {
        hasQueue = true;
        return this;
      }
    }

    /// Counts the time for which we have held the same request under another grant.
    Grant after(Duration held) {
      synchronized (Credit.this) {
        sinceNanos -= held.toNanos();
        return this;
      }
    }

    /// How long we have held it up.
    Duration held() {
      synchronized (Credit.this) {
        return Duration.ofNanos(clock.getAsLong() - sinceNanos);
      }
    }

    /// Whether it is we who hold it up, and have done so for longer than is prompt.
    boolean isKeptWaiting() {
      synchronized (Credit.this) {
        return (state == State.WAITING || state == State.ARRIVED)
            && held().compareTo(Holdup.PROMPT) > 0;
      }
    }

    /// How long it had to wait for credit.
    public long waitedMillis() {
      synchronized (Credit.this) {
        return hadToWait ? TimeUnit.NANOSECONDS.toMillis(grantedNanos - sinceNanos) : 0;
      }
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
        if (account.oldest == this) {
          account.oldest = null;
          account.stalled = false;
        }
        Account before = leave();
        account = account(key, NO_SHARD);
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
        limited(refusal.retryAfter());
      } else if (Causes.unwrap(failure) instanceof WaypostException refusal
          && refusal.status() == WaypostException.MISDIRECTED) {
        boolean late = held().compareTo(Holdup.PROMPT) > 0;
        end(0, late ? Holdup.BRIEF : Duration.ZERO);
      } else {
        refused();
      }
    }

    private void limited(Duration retry) {
      synchronized (Credit.this) {
        if (state != State.ENDED) {
          for (String operator : named()) {
            limited.note(operator, senderOf(operator), hasQueue, retry, clock.getAsLong());
          }
        }
        cancel();
      }
    }

    /// Ends it when we cannot take its rows just now, and they are to come later.
    public void refused() {
      end(0, Holdup.GRACE);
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
        if (savedBytes > 0 && shard != NO_SHARD) {
          account.window.shards.onSaved(shard, nowNanos);
        }
        if (state == State.ARRIVED) {
          noteDelay(savedBytes > 0, nowNanos);
        }
        if (retry.isPositive()) {
          note(new Trouble(0, 0, retry.toNanos(), false));
        }
        leave();
        state = State.ENDED;
        grantTo(account, nowNanos);
      }
    }

    /// The rows' own age counts once they are saved or we have kept them waiting. Before that it
    /// may be a guess, or they may yet be refused for a limit.
    private void noteDelay(boolean saved, long nowNanos) {
      long heldNanos = nowNanos - sinceNanos;
      long oldNanos = saved || heldNanos > Holdup.PROMPT.toNanos() ? heldNanos + ageNanos : 0;
      if (oldNanos > Holdup.PROMPT.toNanos() || state == State.WAITING) {
        note(new Trouble(heldNanos, ageNanos > 0 ? oldNanos : 0, 0, state == State.WAITING));
      }
    }

    private Set<String> named() {
      return operators.isEmpty() ? Set.of(account.key.operator()) : operators;
    }

    private long senderOf(String operator) {
      boolean unnamed = gateway == Origin.ANONYMOUS && operator.equals(Tick.EVERYONE);
      return unnamed ? Origin.UNNAMED_GATEWAY : gateway;
    }

    private void note(Trouble trouble) {
      for (String operator : named()) {
        long id = senderOf(operator);
        troubles.note(new Whose(operator, id, sender, account.key.backlog()), trouble);
        if (partlyUnseen) {
          troubles.note(new Whose(operator, id, sender, false), trouble);
        }
      }
    }

    private void setApartIfLate(long nowNanos) {
      if (state == State.ARRIVED && !account.apart && account.window.shards.isLate(shard)) {
        Account before = leave();
        account = account(before.key, shard);
        hold(State.ARRIVED);
        grantTo(before, nowNanos);
      }
    }

    private void admit() {
      hold(State.ARRIVING);
      if (account.oldest == null && !account.atHand.contains(this)) {
        account.oldest = this;
      }
    }

    private void hold(State holding) {
      state = holding;
      account.holding.add(this);
      account.count(bytes);
    }

    private Account leave() {
      if (account.holding.remove(this)) {
        account.count(-bytes);
      } else {
        account.waiting.remove(this);
        account.atHand.remove(this);
        account.unread.remove(this);
      }
      if (account.oldest == this) {
        account.oldest = null;
        account.stalled = true;
      }
      return account;
    }
  }

  private static final class Window {
    final LateShards shards;

    /// Each byte fades over [#WINDOW_WORK].
    double savedBytes;

    long heldBytes;

    /// What late shards hold besides.
    long apartBytes;

    final Map<String, Long> apartBytesByOperator = new HashMap<>();

    Window(Duration prompt) {
      shards = new LateShards(prompt);
    }
  }

  /// @param lateShard its first slot, or [#NO_SHARD] for all that is not apart
  private record AccountKey(FlowKey flow, int lateShard) {}

  private static final class Account {
    final FlowKey key;
    final Window window;
    final boolean apart;
    final SequencedSet<Grant> waiting = new LinkedHashSet<>();

    /// Those of the waiting whose bytes have all come.
    final SequencedSet<Grant> atHand = new LinkedHashSet<>();

    /// How many of those bytes may go out of turn.
    long aheadBytes;

    /// The rest of the waiting, by when their senders began.
    final SequencedSet<Grant> unread =
        new TreeSet<>(
            Comparator.<Grant>comparingLong(grant -> grant.begunNanos)
                .thenComparingLong(grant -> grant.number));

    /// An unread one that had its credit in turn, and is arriving. It stands for those behind it.
    @Nullable Grant oldest;

    /// Whether the last such one never came. Links tend to die together, so the newest go first.
    boolean stalled;

    final Set<Grant> holding = new LinkedHashSet<>();

    long heldBytes;

    Account(FlowKey key, Window window, boolean apart) {
      this.key = key;
      this.window = window;
      this.apart = apart;
    }

    void count(long bytes) {
      heldBytes += bytes;
      if (apart) {
        window.apartBytes += bytes;
        window.apartBytesByOperator.merge(
            key.operator(), bytes, (a, b) -> a + b == 0 ? null : a + b);
      } else {
        window.heldBytes += bytes;
      }
    }
  }

  private final long mostBytes;
  private final LongSupplier clock;
  private final Window live = new Window(Holdup.PROMPT);
  private final Window backlog = new Window(Holdup.BACKLOG_PROMPT);
  private final Map<AccountKey, Account> accounts = new LinkedHashMap<>();
  private final Troubles troubles = new Troubles();
  private final LimitRefusals limited = new LimitRefusals();
  private long tickedNanos;
  private long grants;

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
    return ask(key, bytes, Duration.ZERO, onGranted);
  }

  /// The same for a request that has `queued` for something else already.
  public synchronized Grant ask(FlowKey key, int bytes, Duration queued, Runnable onGranted) {
    Account account = account(key, NO_SHARD);
    Grant grant = new Grant(account, bytes, onGranted);
    grant.begunNanos -= queued.toNanos();
    if (account.waiting.isEmpty() && hasCredit(account)) {
      grant.admit();
    } else {
      grant.hadToWait = true;
      account.waiting.add(grant);
      account.unread.add(grant);
    }
    return grant;
  }

  /// The same for bytes that have all come. They take turns, byte for byte, with those that are yet
  /// to be read, since each of those may lie on a dead link and hold its credit for a whole lease.
  public synchronized Grant askAtHand(FlowKey key, int bytes, Runnable onGranted) {
    Grant grant = ask(key, bytes, onGranted);
    if (grant.hadToWait) {
      grant.account.unread.remove(grant);
      grant.account.atHand.add(grant);
    }
    return grant;
  }

  /// Counts bytes that have been read already.
  public synchronized Grant take(FlowKey key, int bytes) {
    Grant grant = new Grant(account(key, NO_SHARD), bytes, () -> {});
    grant.hold(State.ARRIVED);
    return grant;
  }

  /// Whether the flow's oldest uploads seem to lie on dead links, so that new ones go first.
  public synchronized boolean isStalled(FlowKey key) {
    Account account = accounts.get(new AccountKey(key, NO_SHARD));
    return account != null && account.stalled;
  }

  public synchronized long heldBytes() {
    return live.heldBytes + live.apartBytes + backlog.heldBytes + backlog.apartBytes;
  }

  /// How many requests are not being read for lack of credit.
  public synchronized int waiting() {
    return accounts.values().stream().mapToInt(account -> account.waiting.size()).sum();
  }

  /// The same, and one for each late shard. Its senders are held back though they are read.
  public synchronized int heldBack() {
    long late =
        accounts.entrySet().stream()
            .filter(each -> each.getValue().apart && !each.getValue().holding.isEmpty())
            .map(each -> each.getKey().lateShard())
            .distinct()
            .count();
    return waiting() + (int) late;
  }

  /// Lets time pass, and returns what this node is holding up.
  public synchronized List<Holdup> tick() {
    long nowNanos = clock.getAsLong();
    double fade = Math.exp((double) (tickedNanos - nowNanos) / WINDOW_WORK.toNanos());
    tickedNanos = nowNanos;
    live.savedBytes *= fade;
    backlog.savedBytes *= fade;
    setLateShardsApart(nowNanos);
    List<Account> wanting = new ArrayList<>();
    for (Account account : accounts.values()) {
      review(account, nowNanos);
      if (!account.waiting.isEmpty()) {
        wanting.add(account);
      }
    }
    accounts.values().removeIf(account -> account.waiting.isEmpty() && account.holding.isEmpty());
    wanting.sort(
        Comparator.comparingLong(account -> account.waiting.getFirst().sinceNanos - nowNanos));
    wanting.forEach(account -> grantTo(account, nowNanos));
    return Stream.of(troubles.take(nowNanos), limited.take(nowNanos))
        .flatMap(some -> Holdup.fewer(some).stream())
        .toList();
  }

  private void setLateShardsApart(long nowNanos) {
    List<Grant> handedOn =
        accounts.values().stream()
            .flatMap(account -> account.holding.stream())
            .filter(grant -> grant.shard != NO_SHARD)
            .toList();
    for (Grant grant : handedOn) {
      grant.account.window.shards.onHeld(grant.shard, nowNanos - grant.handedOnNanos, nowNanos);
    }
    live.shards.review(nowNanos);
    backlog.shards.review(nowNanos);
    handedOn.forEach(grant -> grant.setApartIfLate(nowNanos));
  }

  private static void review(Account account, long nowNanos) {
    List<Grant> lapsed = new ArrayList<>();
    for (Grant grant : account.holding) {
      if (grant.state == State.ARRIVED) {
        grant.noteDelay(false, nowNanos);
      } else if (nowNanos - grant.grantedNanos > LEASE.toNanos()) {
        lapsed.add(grant);
      }
    }
    for (Grant grant : lapsed) {
      grant.leave();
      grant.state = State.LAPSED;
    }
    account.waiting.forEach(grant -> grant.noteDelay(false, nowNanos));
  }

  private Account account(FlowKey key, int lateShard) {
    return accounts.computeIfAbsent(
        new AccountKey(key, lateShard),
        _ -> new Account(key, key.backlog() ? backlog : live, lateShard != NO_SHARD));
  }

  private long sizeOf(Window window) {
    return Math.min(mostBytes / 2, LEAST_WINDOW_BYTES + (long) window.savedBytes);
  }

  /// A request of any size is let in while there is some credit, so none is too large. Not all that
  /// is apart can be handed back, so an operator may hold no more of that than it leaves free.
  private boolean hasCredit(Account account) {
    Window window = account.window;
    long freeBytes = mostBytes - window.heldBytes - window.apartBytes;
    return window.apartBytesByOperator.getOrDefault(account.key.operator(), 0L) < freeBytes
        && account.heldBytes < Math.max(QUIET_BYTES, sizeOf(window) - window.heldBytes);
  }

  private void grantTo(Account account, long nowNanos) {
    while (!account.waiting.isEmpty() && hasCredit(account)) {
      boolean outOfTurn = account.aheadBytes > 0 && !account.atHand.isEmpty();
      Grant grant = (outOfTurn ? account.atHand : account.waiting).getFirst();
      if (account.stalled && account.oldest != null && account.unread.contains(grant)) {
        grant = account.unread.getLast();
      }
      grant.admit();
      account.waiting.remove(grant);
      account.unread.remove(grant);
      account.aheadBytes =
          account.atHand.remove(grant) ? account.aheadBytes - grant.bytes : grant.bytes;
      grant.grantedNanos = nowNanos;
      grant.onGranted.run();
    }
  }
}
