package dev.waypost.cluster.shard;

import dev.waypost.cluster.raft.Voter;
import java.util.List;
import java.util.Optional;

/// Who judges a shard beside its owner, and who should own it after an election. These are pure
/// functions.
///
/// The **standby** is the first follower in the shard's placement that is there. The others are
/// **keepers**, which store the log and the owner's checkpoints, and hold no engine.
final class Roles {
  /// A follower that has been heard lately.
  ///
  /// @param precedes it comes before the owner in the placement
  /// @param warm it holds an engine, with little left to apply
  /// @param hasCheckpoint it holds the owner's newest
  record Seen(Voter voter, boolean precedes, boolean judges, boolean warm, boolean hasCheckpoint) {}

  /// What the owner needs of its followers.
  enum Need {
    /// A lone follower has no time to spare.
    NO_JUDGE,
    STANDBY,
    /// Digests differ, and only a majority can say which is right. Or the shard is about to split.
    EVERY_JUDGE
  }

  /// A replica just after an election.
  ///
  /// @param stamp see [Report#readyStamp]
  /// @param reachedStamp see [Report#reachedStamp]
  /// @param slots see [Report]
  record Candidate(Voter voter, long stamp, long reachedStamp, long catalogVersion, int slots) {
    static Candidate of(Voter voter, Report report) {
      return new Candidate(
          voter,
          report.readyStamp(),
          report.reachedStamp(),
          report.catalogVersion(),
          report.slots());
    }

    /// Whether the other has carried out a split that this one has not, and has no more to load.
    boolean isSplitBehind(Candidate other) {
      return other.slots > 0 && other.slots < slots && (other.stamp >= 0 || stamp < 0);
    }
  }

  /// A replica that is less far behind than this catches up sooner than it could hand over.
  private static final long WORTH_A_HAND_OVER_MICROS = 2_000_000;

  /// The same if the other has yet to load its engine.
  private static final long WORTH_A_LOAD_MICROS = 8_000_000;

  /// How many times slower than another follower one must be to be spared, and to stay so.
  private static final double MUCH_SLOWER = 1.8;

  private static final double STILL_SLOWER = 1.3;

  private Roles() {}

  /// Whether a follower comes last, whatever its place. A slow node that is overloaded needs its
  /// cores for its own shards, and as a standby would hold back other owners too.
  ///
  /// @param slowness what its work costs, against the fastest follower's 1
  static boolean isSpared(boolean sparedBefore, boolean overloaded, double slowness) {
    return sparedBefore ? slowness > STILL_SLOWER : (overloaded && slowness > MUCH_SLOWER);
  }

  /// Whether the followers that are there could elect one of themselves, or are all there is.
  static boolean canFailOver(int followers, int voters) {
    return followers > 0 && (followers > voters / 2 || followers == voters - 1);
  }

  /// `all` are in the order of the placement.
  static Role roleOf(Seen follower, List<Seen> all, Need need) {
    if (need == Need.EVERY_JUDGE) {
      return Role.WITNESS;
    }
    // Without the newest checkpoint it would load an old engine, or leave that one unchecked.
    boolean keepsRole = !follower.hasCheckpoint();
    if (keepsRole && !follower.judges()) {
      return Role.KEEPER;
    }
    if (follower.precedes()) {
      return Role.HEIR;
    }
    Seen standby = all.getFirst();
    boolean standsBy = follower.equals(standby) || (follower.judges() && !standby.warm());
    return keepsRole || (need == Need.STANDBY && standsBy) ? Role.STANDBY : Role.KEEPER;
  }

  /// The follower that would serve sooner than the elected replica. Of those that have about the
  /// least to replay, it is the first that holds an engine or, if none does, the first of all. A
  /// split that is yet to be carried out counts as much to replay. `all` are in the order of the
  /// placement.
  static Optional<Voter> successor(Candidate elected, List<Candidate> all) {
    List<Candidate> withZones =
        all.stream()
            .filter(each -> each.stamp() >= 0 || each.catalogVersion() >= elected.catalogVersion())
            .toList();
    List<Candidate> able =
        withZones.stream()
            .filter(each -> withZones.stream().noneMatch(each::isSplitBehind))
            .toList();
    long furthest = able.stream().mapToLong(Candidate::reachedStamp).max().orElse(0);
    List<Candidate> near =
        able.stream()
            .filter(each -> furthest - each.reachedStamp() <= WORTH_A_LOAD_MICROS)
            .toList();
    boolean mayLead = elected.stamp() >= 0 && near.contains(elected);
    return near.stream()
        .filter(each -> each.stamp() >= 0)
        .filter(each -> !mayLead || each.stamp() - elected.stamp() > WORTH_A_HAND_OVER_MICROS)
        .findFirst()
        .or(() -> mayLead ? Optional.empty() : near.stream().findFirst())
        .filter(each -> !each.equals(elected))
        .map(Candidate::voter);
  }
}
