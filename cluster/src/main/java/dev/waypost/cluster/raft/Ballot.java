package dev.waypost.cluster.raft;

import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// A replica's term and vote. Only the term is kept on disk, in the [FlushMark]: after a restart
/// the vote of that term counts as spent, which costs nothing, as each election has a new term.
///
/// Ratis keeps a vote too, but in 3.3.0 a candidate casts its own under another lock than the one
/// under which it grants another's.
public final class Ballot {
  private final FlushMark mark;
  private final long firstTerm;
  private final Consumer<Throwable> onFailure;
  private long votedTerm;
  private @Nullable Voter votedFor;
  private long grantedTerm;
  private final Set<Voter> granted = new HashSet<>();

  /// @param firstTerm the last term that earlier runs can have acted in
  Ballot(FlushMark mark, long firstTerm, Consumer<Throwable> onFailure) {
    this.mark = mark;
    this.firstTerm = firstTerm;
    this.onFailure = onFailure;
    votedTerm = firstTerm;
  }

  public long firstTerm() {
    return firstTerm;
  }

  /// Called before the replica votes, confirms or writes anything in a term. It does not block if
  /// that term is on disk already.
  public void syncTerm(long term) {
    try {
      mark.syncTerm(term);
    } catch (UncheckedIOException e) {
      onFailure.accept(e);
      throw e;
    }
  }

  /// Another replica has voted for this one.
  synchronized void onGranted(long term, Voter elector) {
    if (term > grantedTerm) {
      grantedTerm = term;
      granted.clear();
    }
    if (term == grantedTerm) {
      granted.add(elector);
    }
  }

  /// Whether most of these voters are this replica, or have voted for it in that term.
  synchronized boolean hasWon(long term, Voter self, List<Voter> voters) {
    return voters.stream()
            .filter(voter -> voter.equals(self) || (term == grantedTerm && granted.contains(voter)))
            .count()
        > voters.size() / 2;
  }

  /// Spends the vote of that term on a candidate, which may be this replica. Returns false if it
  /// has gone to another.
  boolean cast(long term, Voter candidate) {
    syncTerm(term);
    synchronized (this) {
      if (term > votedTerm) {
        votedTerm = term;
        votedFor = candidate;
      }
      return term == votedTerm && candidate.equals(votedFor);
    }
  }
}
