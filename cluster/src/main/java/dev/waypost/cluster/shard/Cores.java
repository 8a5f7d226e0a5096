package dev.waypost.cluster.shard;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Semaphore;

/// Lets as many entries be applied at once as the node has cores. More would only take the
/// processor from heartbeats and, in a cold JVM, from the compiler. Owners go first, since senders
/// and readers wait for them, but every fourth turn is a follower's if one is waiting.
final class Cores {
  private static final int FOLLOWERS_TURN = 4;

  private final Queue<Semaphore> owners = new ArrayDeque<>();
  private final Queue<Semaphore> followers = new ArrayDeque<>();
  private int free;
  private int turn;

  Cores(int count) {
    free = count;
  }

  void acquire(boolean owner) {
    Semaphore granted = new Semaphore(0);
    synchronized (this) {
      if (free > 0) {
        free--;
        return;
      }
      (owner ? owners : followers).add(granted);
    }
    granted.acquireUninterruptibly();
  }

  synchronized boolean someAreIdle() {
    return free > 0;
  }

  synchronized void release() {
    turn = (turn + 1) % FOLLOWERS_TURN;
    boolean follower = owners.isEmpty() || (turn == 0 && !followers.isEmpty());
    Semaphore next = (follower ? followers : owners).poll();
    if (next == null) {
      free++;
    } else {
      next.release();
    }
  }
}
