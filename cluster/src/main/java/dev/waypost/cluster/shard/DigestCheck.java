package dev.waypost.cluster.shard;

import static java.util.stream.Collectors.groupingBy;

import dev.waypost.cluster.raft.Voter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/// Compares the digests that a shard's replicas reach at the same entry.
final class DigestCheck {
  /// What the digests at one entry show.
  sealed interface Verdict {}

  record Agreed() implements Verdict {}

  /// They differ, and more must judge before a majority can say which is right.
  record Undecided(long stamp) implements Verdict {}

  /// All have judged, and no majority agrees: followers began from different checkpoints of an
  /// owner that was already wrong, or several replicas are.
  record NoMajority(long stamp) implements Verdict {}

  record OddOneOut(Voter voter, long stamp) implements Verdict {}

  private final NavigableMap<Long, Map<Voter, Long>> digests = new TreeMap<>();
  private long agreedStamp = -1;
  private long differedStamp = -1;

  void add(Voter voter, long stamp, long digest) {
    Map<Voter, Long> known = digests.computeIfAbsent(stamp, _ -> new HashMap<>());
    known.put(voter, digest);
    if (known.values().stream().anyMatch(other -> other != digest)) {
      differedStamp = Math.max(differedStamp, stamp);
    } else if (known.size() > 1) {
      agreedStamp = Math.max(agreedStamp, stamp);
    }
    if (digests.size() > Takeover.ENTRIES_KEPT) {
      digests.pollFirstEntry();
    }
  }

  /// The latest at which two replicas have agreed. A digest covers all that came before it.
  long agreedStamp() {
    return agreedStamp;
  }

  /// Names at most one of the `voters`, and only if a majority of them agree against it.
  Verdict verdict(List<Voter> voters) {
    Verdict verdict = new Agreed();
    for (Map.Entry<Long, Map<Voter, Long>> at : digests.headMap(differedStamp, true).entrySet()) {
      if (at.getValue().size() < 2) {
        continue;
      }
      var camps =
          voters.stream()
              .filter(at.getValue()::containsKey)
              .collect(groupingBy(at.getValue()::get));
      if (camps.size() > 1) {
        List<List<Voter>> bySize =
            camps.values().stream().sorted((a, b) -> a.size() - b.size()).toList();
        if (bySize.getLast().size() > voters.size() / 2) {
          return new OddOneOut(bySize.getFirst().getFirst(), at.getKey());
        }
        if (at.getValue().keySet().containsAll(voters)) {
          return new NoMajority(at.getKey());
        }
        verdict = new Undecided(at.getKey());
      }
    }
    return verdict;
  }
}
