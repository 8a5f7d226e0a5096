package org.apache.ratis.server.impl;

import java.io.IOException;
import java.lang.reflect.Field;
import java.time.Duration;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServer;

/// A follower's election timer. Ratis's public way to restart it is an append, which takes locks
/// that are held while the disk works.
public final class ElectionTimer {
  private ElectionTimer() {}

  /// Has a replica that has yet to start read its time-outs from there, each time anew.
  public static void goBy(RaftServer.Division division, DivisionProperties timeouts) {
    try {
      Field field = RaftServerImpl.class.getDeclaredField("divisionProperties");
      field.setAccessible(true);
      field.set(division, timeouts);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of Ratis keeps its time-outs elsewhere", e);
    }
  }

  /// Ratis goes by the short time-outs of a start until it has had a leader, and on a busy machine
  /// every round is then too short.
  public static void endHaste(RaftServer.Division division) {
    ((RaftServerImpl) division).setFirstElection("it has stood");
  }

  /// Makes a replica a follower in that term, which is always safe, unless it has got that far.
  public static void skipTo(RaftServer.Division division, long term) throws IOException {
    RaftServerImpl server = (RaftServerImpl) division;
    synchronized (server) {
      if (server.getInfo().isAlive() && server.getInfo().getCurrentTerm() < term) {
        var _ = server.changeToFollowerAndPersistMetadata(term, false, "a later term");
      }
    }
  }

  /// Never blocks.
  public static void restart(RaftServer.Division division) {
    ((RaftServerImpl) division).updateLastRpcTime(FollowerState.UpdateType.REQUEST_VOTE);
  }

  /// How long the timer has run. Zero unless this is a follower with no append under way. Never
  /// blocks.
  public static Duration silence(RaftServer.Division division) {
    return ((RaftServerImpl) division)
        .getRole()
        .getFollowerState()
        .filter(follower -> follower.getOutstandingOp() == 0)
        .map(follower -> Duration.ofMillis(follower.getLastRpcTime().elapsedTimeMs()))
        .orElse(Duration.ZERO);
  }

  /// What decides whether this replica stands, for the log.
  public static String describe(RaftServer.Division division) {
    RoleInfo role = ((RaftServerImpl) division).getRole();
    return "%s for %d ms, %s, appends under way: %d"
        .formatted(
            role.getCurrentRole(),
            role.getRoleElapsedTimeMs(),
            division.getInfo().getLifeCycleState(),
            role.getFollowerState().map(FollowerState::getOutstandingOp).orElse(0));
  }

  /// Does what Ratis does when it finds that the timer has run out.
  public static void standIfSilent(RaftServer.Division division, Duration patience) {
    RaftServerImpl server = (RaftServerImpl) division;
    synchronized (server) {
      if (server.isRunning()
          && server.getInfo().isFollower()
          && silence(server).compareTo(patience) >= 0) {
        server.changeToCandidate(false);
      }
    }
  }
}
