package dev.waypost.cluster.usage;

import dev.waypost.cluster.query.Scatter.Answer;
import dev.waypost.cluster.usage.UsageWatch.Usages;
import dev.waypost.engine.state.Usage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/// What each shard last said that operators have. One that is down changes nothing, so its last
/// word stands while the others' counts move on. For one thread.
final class ShardUsages {
  private final NavigableMap<Integer, Answer<Usages>> byFirstSlot = new TreeMap<>();

  /// Takes in the answers, and returns the sums over all shards.
  Map<String, Usage> sumWith(List<Answer<Usages>> answers) {
    for (Answer<Usages> answer : answers) {
      var before = byFirstSlot.lowerEntry(answer.slots().from());
      if (before != null && before.getValue().slots().overlaps(answer.slots())) {
        byFirstSlot.remove(before.getKey()); // It has split since, and would count some twice.
      }
      byFirstSlot.put(answer.slots().from(), answer);
    }
    Map<String, Usage> sum = new HashMap<>();
    for (Answer<Usages> shard : byFirstSlot.values()) {
      shard.value().byOperator().forEach((name, usage) -> sum.merge(name, usage, Usage::plus));
    }
    return sum;
  }

  void forget() {
    byFirstSlot.clear();
  }
}
