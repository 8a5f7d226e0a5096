package dev.waypost.cluster.raft;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Field;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.common.util.concurrent.MoreExecutors;
import org.apache.ratis.util.AwaitForSignal;
import org.apache.ratis.util.AwaitToRun;
import org.apache.ratis.util.JvmPauseMonitor;

/// Ends or quietens threads of Ratis's that no setting or method reaches.
final class RatisThreads {
  private RatisThreads() {}

  /// Avoids a deadlock in Ratis 3.3.0. A log that closes waits for this thread while it holds the
  /// write lock, which the thread may be waiting for. So it is ended first, with no lock held.
  static void stopCacheEviction(RaftLog log) {
    ((AwaitToRun) field(log, "cacheEviction")).close();
  }

  /// Each replica would poll the collectors' statistics, only to depose a leader after a pause that
  /// its followers may well have borne.
  static void stopPauseMonitor(RaftServer server) {
    ((JvmPauseMonitor) field(server, "pauseMonitor")).stop();
  }

  /// A follower would wake one more thread for each entry, only to put its reply together. The
  /// log's writer does that instead, right after the sync. It waits a second at most for a lock.
  static void replyFromTheWriter(RaftServer.Division division) {
    ((ExecutorService) field(division, "serverExecutor")).shutdown();
    replace(division, "serverExecutor", MoreExecutors.newDirectExecutorService());
  }

  /// The thread that passes commits on looks ten times a second, since its signal can be lost.
  static void stopPollingForCommits(RaftServer.Division division) {
    Object updater = ((Supplier<?>) field(field(division, "state"), "stateMachineUpdater")).get();
    var lossy = (AwaitForSignal) field(updater, "awaitForSignal");
    var kept = new KeptSignal();
    replace(updater, "awaitForSignal", kept);
    lossy.signal();
  }

  private static final class KeptSignal extends AwaitForSignal {
    private final Semaphore signals = new Semaphore(1);

    KeptSignal() {
      super("commits");
    }

    @Override
    public void signal() {
      signals.release();
    }

    @Override
    public boolean await(long time, TimeUnit unit) throws InterruptedException {
      boolean signalled = signals.tryAcquire(10 * time, unit);
      signals.drainPermits();
      return signalled;
    }
  }

  private static void replace(Object owner, String name, Object value) {
    try {
      Field field = owner.getClass().getDeclaredField(name);
      field.setAccessible(true);
      field.set(owner, value);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of Ratis has no " + name, e);
    }
  }

  static Object field(Object owner, String name) {
    return handle(owner, name).get(owner);
  }

  static VarHandle handle(Object owner, String name) {
    try {
      return MethodHandles.privateLookupIn(owner.getClass(), MethodHandles.lookup())
          .unreflectVarHandle(owner.getClass().getDeclaredField(name));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of Ratis has no " + name, e);
    }
  }
}
