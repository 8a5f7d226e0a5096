package org.apache.ratis.server.impl;

import java.io.IOException;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.LogProtoUtils;
import org.apache.ratis.server.raftlog.RaftLog;

/// Keeps a follower's voters those of the last change in its log.
///
/// Ratis adopts the changes in an append before it drops the entries that the append overrules, and
/// drops the new changes with them. An append that repeats entries makes it forget the changes
/// after those, too. The follower would then ask former voters for their votes, and refuse the
/// present ones.
public final class LoggedVoters {
  private LoggedVoters() {}

  /// Called after Ratis has taken or refused these entries, and before any other append or vote.
  public static void restore(
      RaftServer.Division division, RaftConfiguration before, List<LogEntryProto> entries)
      throws IOException {
    long last =
        entries.stream()
            .filter(LogEntryProto::hasConfigurationEntry)
            .mapToLong(LogEntryProto::getIndex)
            .reduce(before.getLogEntryIndex(), Math::max);
    long known = division.getRaftConf().getLogEntryIndex();
    if (entries.isEmpty() || known >= last) {
      return;
    }
    RaftLog log = division.getRaftLog();
    for (long index = Math.max(known + 1, entries.getFirst().getIndex()); index <= last; index++) {
      LogEntryProto entry = log.get(index);
      if (entry != null && entry.hasConfigurationEntry()) {
        ((RaftServerImpl) division)
            .getState()
            .setRaftConf(LogProtoUtils.toRaftConfiguration(entry));
      }
    }
  }
}
