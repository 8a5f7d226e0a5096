package org.apache.ratis.server.impl;

import org.apache.ratis.server.RaftServer;

/// A follower's election timer. Ratis's public way to restart it is an append, which takes locks
/// that are held while the disk works.
public final class ElectionTimer {
  private ElectionTimer() {}

  /// Never blocks.
  public static void restart(RaftServer.Division division) {
    ((RaftServerImpl) division).updateLastRpcTime(FollowerState.UpdateType.REQUEST_VOTE);
  }
}
