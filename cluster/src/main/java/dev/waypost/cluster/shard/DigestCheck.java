package dev.waypost.cluster.shard;

import static java.util.stream.Collectors.groupingBy;

import dev.waypost.cluster.raft.Voter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/// Compares the digests that a shard's replicas reach at the same entry. Thread-safe.
public final class DigestCheck {
  private static final int ENTRIES_KEPT = 1024;

  /// What the digests at one entry show.
  public sealed interface Verdict {}

  public record Agreed() implements Verdict {}

  /// They differ, and no majority says which is right.
  record Undecided(long index) implements Verdict {}

  public record OddOneOut(Voter voter, long index) implements Verdict {}

  private final NavigableMap<Long, Map<Voter, Long>> digests = new TreeMap<>();

  public synchronized void add(Voter voter, long index, long digest) {
    digests.computeIfAbsent(index, _ -> new HashMap<>()).put(voter, digest);
    if (digests.size() > ENTRIES_KEPT) {
      digests.pollFirstEntry();
    }
  }

  /// Names at most one of the `voters`, and only if a majority of them agree against it.
  public synchronized Verdict verdict(List<Voter> voters) {
    Verdict verdict = new Agreed();
    for (Map.Entry<Long, Map<Voter, Long>> at : digests.entrySet()) {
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
        verdict = new Undecided(at.getKey());
      }
    }
    return verdict;
  }
}
