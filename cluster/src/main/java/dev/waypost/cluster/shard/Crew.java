package dev.waypost.cluster.shard;

import dev.waypost.cluster.clock.ClockReading;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.raft.Follower;
import dev.waypost.cluster.raft.RaftGroup;
import dev.waypost.cluster.raft.Voter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/// The other voters of a shard, as its owner sees them at one moment.
///
/// @param answering those heard lately
public record Crew(List<Voter> voters, List<Follower> answering) {
  private static final Duration SILENCE = Duration.ofMillis(600);

  /// Under load, about a second of entries.
  private static final int KEEPING_UP_ENTRIES = 16;

  public static Crew of(RaftGroup group) {
    List<Voter> voters = group.members();
    return new Crew(
        voters,
        group.followers().stream()
            .filter(follower -> follower.heardWithin(SILENCE) && voters.contains(follower.voter()))
            .toList());
  }

  /// The newest catalog version that a majority holds, counting an owner that holds `own`.
  public long catalogVersionOfMajority(long own) {
    List<Long> held = new ArrayList<>(List.of(own));
    answering.forEach(follower -> held.add(Report.of(follower).catalogVersion()));
    held.sort(Comparator.reverseOrder());
    int majority = voters.size() / 2 + 1;
    return held.size() < majority ? 0 : held.get(majority - 1);
  }

  /// A follower that has applied nearly as much as the owner, and holds this catalog version.
  public Optional<NodeId> successor(long appliedIndex, long catalogVersion) {
    return answering.stream()
        .filter(follower -> keepsUp(follower, appliedIndex))
        .filter(follower -> Report.of(follower).catalogVersion() >= catalogVersion)
        .map(follower -> follower.voter().node())
        .findAny();
  }

  /// Whether a follower could own the shard with no more than a moment's work.
  public boolean isWarm(NodeId node, long appliedIndex) {
    return answering.stream()
        .filter(follower -> follower.voter().node().equals(node))
        .anyMatch(follower -> holdsEngine(follower) && keepsUp(follower, appliedIndex));
  }

  public static boolean holdsEngine(Follower follower) {
    Report report = Report.of(follower);
    return report.judges() && report.stamp() >= 0;
  }

  public boolean allKeepUp(long appliedIndex) {
    return answering.size() == voters.size() - 1
        && answering.stream().allMatch(follower -> keepsUp(follower, appliedIndex));
  }

  /// What their wall clocks showed.
  public List<ClockReading> clocks() {
    return answering.stream()
        .map(
            each ->
                new ClockReading(
                    Report.of(each).wallMillis() * 1000, each.askedNanos(), each.heardNanos()))
        .toList();
  }

  public Optional<NodeId> withFullDisk() {
    return answering.stream()
        .filter(follower -> Report.of(follower).diskFull())
        .map(follower -> follower.voter().node())
        .findAny();
  }

  private static boolean keepsUp(Follower follower, long appliedIndex) {
    return follower.appliedIndex() >= appliedIndex - KEEPING_UP_ENTRIES;
  }
}
