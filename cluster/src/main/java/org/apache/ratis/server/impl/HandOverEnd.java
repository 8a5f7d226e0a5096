package org.apache.ratis.server.impl;

import org.apache.ratis.server.RaftServer;

/// Avoids an outage without end in Ratis 3.3.0. A leader refuses entries during a hand-over, and
/// one that fails at its very start is never marked as over.
public final class HandOverEnd {
  private HandOverEnd() {}

  /// Does what the time-out would have done.
  public static void now(RaftServer.Division division) {
    ((RaftServerImpl) division)
        .getTransferLeadership()
        .complete(TransferLeadership.Result.DIFFERENT_LEADER);
  }
}
