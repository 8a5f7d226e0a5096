package dev.waypost.cluster.raft;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.impl.ElectionTimer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;

/// The entries that a replica drops because its leader has others in their places.
///
/// Raft takes them for unacknowledged. But if a voter's disk went back in time while this replica
/// was down, the others have gone on without entries that were acknowledged, and both cases leave
/// the same bytes on every disk. So the machine is shown them first.
final class Overruled {
  private static final Instant TERM_ZERO = Instant.parse("2026-01-01T00:00:00Z");
  private static final int MILLIS_A_TERM = 100;

  private Overruled() {}

  /// Called at a node's start. While a voter has yet to vouch for this disk, it may hold entries
  /// under the very terms that come next here, and Raft would never notice that they differ. So the
  /// terms go on from the time of day. A wrong clock only forgoes this.
  static void outrankDoubters(Replica replica, Instant now) throws IOException {
    List<Voter> voters = Voter.allOf(replica.division().getRaftConf().getCurrentPeers());
    long term = (now.toEpochMilli() - TERM_ZERO.toEpochMilli()) / MILLIS_A_TERM;
    if (voters.contains(replica.self()) && voters.stream().anyMatch(replica.wire()::isDoubted)) {
      ElectionTimer.skipTo(replica.division(), term);
    }
  }

  /// Called before Ratis sees a request that does not simply follow on.
  static void beforeAppend(Replica replica, AppendEntriesRequestProto request) throws IOException {
    if (request.getLeaderTerm() < replica.term()) {
      return;
    }
    RaftLog log = replica.division().getRaftLog();
    CheckpointFile.Header saved = replica.loop().saved();
    List<TermIndex> entries = request.getEntriesList().stream().map(TermIndex::valueOf).toList();
    if (saved != null
        && (contradicts(TermIndex.valueOf(request.getPreviousLog()), saved.last())
            || entries.stream().anyMatch(entry -> contradicts(entry, saved.last())))) {
      show(replica, saved.last().getIndex() + 1);
      var damage = new DamageException("the others went on without entries of its checkpoint");
      replica.fail(damage);
      throw damage;
    }
    for (TermIndex entry : entries) {
      TermIndex own = log.getTermIndex(entry.getIndex());
      if (own != null && !own.equals(entry)) {
        show(replica, entry.getIndex());
        return;
      }
    }
  }

  /// Terms never fall along a log, and a checkpoint holds only what was committed.
  private static boolean contradicts(TermIndex leaders, TermIndex checkpoint) {
    return leaders.getIndex() <= checkpoint.getIndex() && leaders.getTerm() > checkpoint.getTerm();
  }

  private static void show(Replica replica, long first) throws IOException {
    RaftLog log = replica.division().getRaftLog();
    long end = log.getNextIndex();
    replica
        .machine()
        .onDropping(
            reader -> {
              for (long index = first; index < end; index++) {
                LogEntryProto entry = log.get(index);
                if (entry != null && entry.hasStateMachineLogEntry()) {
                  reader.read(ApplyLoop.dataOf(entry));
                }
              }
            });
  }
}
