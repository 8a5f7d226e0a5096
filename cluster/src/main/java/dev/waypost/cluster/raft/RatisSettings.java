package dev.waypost.cluster.raft;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.LeaderElection;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/// The timings and sizes of every group.
final class RatisSettings {
  static final Duration HEARTBEAT = Duration.ofMillis(150);

  /// How often a node looks at its heartbeats, timers and disks.
  static final Duration PULSE = Duration.ofMillis(50);

  /// A follower stands after a silence between these two, so a leader outlasts a pause of 0.6 s.
  static final Duration ELECTION_MIN = Duration.ofMillis(750);

  static final Duration ELECTION_MAX = Duration.ofSeconds(1);

  /// How far [Timeouts] may stretch that.
  static final Duration LONGEST_ELECTION = Duration.ofSeconds(8);

  static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

  /// The most that one message to a follower carries: the largest entry and Ratis's framing.
  static final int APPEND_BYTES = RaftHost.MAX_ENTRY_BYTES + (4 << 10);

  /// A replica this close to the leader's commit index counts as caught up.
  static final int CAUGHT_UP_ENTRIES = 64;

  /// It must also store each committed entry this soon after hearing of it.
  static final Duration CAUGHT_UP_WITHIN = Duration.ofSeconds(2);

  private RatisSettings() {}

  static RaftProperties forFolder(Path folder) {
    RaftProperties p = new RaftProperties();
    p.set(RaftConfigKeys.Rpc.TYPE_KEY, PeerTransport.class.getName());
    RaftServerConfigKeys.setStorageDir(p, List.of(folder.toFile()));

    Rpc.setTimeoutMin(p, time(ELECTION_MIN));
    Rpc.setTimeoutMax(p, time(ELECTION_MAX));
    // A new group need not wait for a leader. In an old one, the pre-vote makes haste harmless.
    Rpc.setFirstElectionTimeoutMin(p, time(HEARTBEAT));
    Rpc.setFirstElectionTimeoutMax(p, time(Duration.ofMillis(500)));
    Rpc.setRequestTimeout(p, time(CALL_TIMEOUT));
    // By default a leader that lost its majority sits out for 10 s, even if only it can win.
    LeaderElection.setLeaderStepDownWaitTime(p, time(ELECTION_MAX));
    LeaderElection.setMemberMajorityAdd(p, true);
    RaftServerConfigKeys.setStagingCatchupGap(p, CAUGHT_UP_ENTRIES);
    RaftServerConfigKeys.setStagingTimeout(p, time(Duration.ofSeconds(10)));

    Log.setLogMetadataEnabled(p, false);
    Log.setAppendEntriesComposeEnabled(p, false);
    Log.setSegmentSizeMax(p, SizeInBytes.valueOf("8MB"));
    Log.setSegmentCacheNumMax(p, 1);
    Log.setPurgeGap(p, 1);
    Log.Appender.setBufferByteLimit(p, SizeInBytes.valueOf(APPEND_BYTES));
    Log.setWriteBufferSize(p, SizeInBytes.valueOf(APPEND_BYTES + Long.BYTES));

    // Every submission has a new id, so a cached reply is never asked for again.
    RaftServerConfigKeys.RetryCache.setExpiryTime(p, time(Duration.ofSeconds(2)));
    return p;
  }

  static TimeDuration time(Duration duration) {
    return TimeDuration.valueOf(duration.toMillis(), TimeUnit.MILLISECONDS);
  }
}
