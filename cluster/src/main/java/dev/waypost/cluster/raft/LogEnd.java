package dev.waypost.cluster.raft;

import java.util.Comparator;
import java.util.List;

/// How far a replica's log goes, committed or not. That is all that counts in an election, and all
/// that a replica knows after a restart with no leader.
///
/// @param index that of the last entry, or -1
/// @param voters by the last configuration in the log
/// @param formerVoters while that one is a change under way, those from before it, of whom an
///   election needs a majority too. Otherwise none
public record LogEnd(
    long term, long index, Voter self, List<Voter> voters, List<Voter> formerVoters) {
  /// The greatest of some logs has every committed entry that any of them has.
  public static final Comparator<LogEnd> ORDER =
      Comparator.comparingLong(LogEnd::term).thenComparingLong(LogEnd::index);

  /// Whether it has no entry, and is no founder.
  public boolean isBlank() {
    return index < 0 && !voters.contains(self);
  }
}
