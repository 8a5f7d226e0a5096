package dev.waypost.cluster.limit;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;

/// Shares out the processor time that a node gives to exports, queries and feed readers. Safe for
/// any thread, and meant for virtual ones: a caller sleeps until its operator's turn comes.
///
/// Each operator pays for its reading at a rate, after a short burst that is free. So one that
/// reads little never waits, however much the others read. The rate falls while the node is busy,
/// which is how reading yields to positions.
public final class ReadTurns {
  /// A caller that waits looks at the rate again this often.
  private static final Duration LONGEST_SLEEP = Duration.ofMillis(500);

  /// Whoever asked has given up by then.
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(8);

  private static final long BRIEF_NANOS = 2_000_000;
  private static final int ASKING_PER_CORE = 4;

  /// Each takes a thread of the system, also while it waits for a slow disk.
  static final int MOST_SCANS = 256;

  private static final double BUSY = 0.75;
  private static final double LEAST_SHARE = 0.15;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /// Virtual threads are not preempted, so a long scan on one would hold up every other request.
  private static final ExecutorService SCANS =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("scan-", 0).factory());

  private final class Account {
    final Semaphore running = new Semaphore(Math.max(1, cores / 2), true);
    final Turnstile asking = new Turnstile(ASKING_PER_CORE * cores);
    volatile boolean lastWasLong;
    final ReadDebt debt = new ReadDebt(System.nanoTime());

    long book(long cpuNanos) {
      return debt.book(cpuNanos, System.nanoTime(), coresEach);
    }

    long waitNanos(long ticket) {
      return debt.waitNanos(ticket, System.nanoTime(), coresEach);
    }
  }

  private final Semaphore scanning = new Semaphore(MOST_SCANS, true);
  private final int cores;
  private final Map<String, Account> accounts = new ConcurrentHashMap<>();
  private double share = 1;
  private volatile double coresEach;

  public ReadTurns(int cores) {
    this.cores = cores;
    coresEach = cores;
  }

  /// Waits until an operator may use about this much processor time on the calling thread.
  public void pay(String operator, long cpuNanos) {
    Account account = account(operator);
    long ticket = account.book(cpuNanos);
    for (long left = account.waitNanos(ticket);
        left > 0 && !Thread.currentThread().isInterrupted();
        left = account.waitNanos(ticket)) {
      LockSupport.parkNanos(Math.min(left, LONGEST_SLEEP.toNanos()));
    }
  }

  /// Waits until few of an operator's readers are asking shards. The price of that is only a guess,
  /// which a cold or busy node exceeds many times.
  public Turnstile.Turn toAsk(String operator) throws InterruptedException {
    return account(operator).asking.enter();
  }

  /// Runs work of unknown length in the operator's turn, and charges what it took. The work must
  /// not wait for another node. Throws [LimitException] if the turn is too long in coming.
  public <T> T run(String operator, Callable<T> work) throws Exception {
    return run(operator, work, false);
  }

  /// The same for work that is nearly always brief. That stays on the calling thread, unless the
  /// operator's last piece of work was long.
  public <T> T runBrief(String operator, Callable<T> work) throws Exception {
    return run(operator, work, true);
  }

  private <T> T run(String operator, Callable<T> work, boolean brief) throws Exception {
    Account account = account(operator);
    if (!account.running.tryAcquire(LONGEST_WAIT.toNanos(), NANOSECONDS)) {
      throw new LimitException(
          Limit.READERS.key(),
          "operator '%s' is at the limit '%s': it reads more than its share of a node can answer"
              .formatted(operator, Limit.READERS.key()),
          true);
    }
    try {
      pay(operator, 0);
      return brief && !account.lastWasLong ? timedHere(account, work) : scan(account, work);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof Exception cause ? cause : e;
    } finally {
      account.running.release();
    }
  }

  private <T> T scan(Account account, Callable<T> work) throws Exception {
    if (!scanning.tryAcquire(LONGEST_WAIT.toNanos(), NANOSECONDS)) {
      throw new LimitException(
          Limit.READERS.key(),
          "this node is at the limit '%s': %d reads are under way"
              .formatted(Limit.READERS.key(), MOST_SCANS),
          true);
    }
    try {
      return SCANS.submit(() -> timed(account, work)).get();
    } finally {
      scanning.release();
    }
  }

  private static <T> T timed(Account account, Callable<T> work) throws Exception {
    long before = THREADS.getCurrentThreadCpuTime();
    try {
      return work.call();
    } finally {
      long cpuNanos = THREADS.getCurrentThreadCpuTime() - before;
      account.lastWasLong = cpuNanos > BRIEF_NANOS;
      account.book(cpuNanos);
    }
  }

  /// A virtual thread has no processor clock, and a long time on the wall may be another thread's.
  private static <T> T timedHere(Account account, Callable<T> work) throws Exception {
    long before = System.nanoTime();
    try {
      return work.call();
    } finally {
      long nanos = System.nanoTime() - before;
      account.lastWasLong = nanos > BRIEF_NANOS;
      account.book(Math.min(nanos, BRIEF_NANOS));
    }
  }

  /// Sets the rate for the next moment, from the part of the node's cores that it used in the last.
  /// Returns the part of the full rate that it is. For one thread.
  public double adjust(double load) {
    share = load > BUSY ? Math.max(LEAST_SHARE, share / 2) : Math.min(1, share + 0.05);
    long waiting =
        accounts.values().stream()
            .filter(account -> account.waitNanos(account.book(0)) > 0)
            .count();
    coresEach = share * cores / Math.max(1, waiting);
    return share;
  }

  private Account account(String operator) {
    return accounts.computeIfAbsent(operator, _ -> new Account());
  }
}
