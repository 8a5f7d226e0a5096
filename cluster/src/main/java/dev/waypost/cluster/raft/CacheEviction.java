package dev.waypost.cluster.raft;

import java.lang.reflect.Field;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;
import org.apache.ratis.util.AwaitToRun;

/// Avoids a deadlock in Ratis 3.3.0. A log that closes waits for its cache-eviction thread while it
/// holds the write lock, which that thread may be waiting for. No setting or method reaches it.
final class CacheEviction {
  private CacheEviction() {}

  /// Ends the thread with no lock held, so that closing the log finds nothing to wait for.
  static void stop(RaftLog log) {
    try {
      Field thread = SegmentedRaftLog.class.getDeclaredField("cacheEviction");
      thread.setAccessible(true);
      ((AwaitToRun) thread.get(log)).close();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of Ratis evicts its cache differently", e);
    }
  }
}
