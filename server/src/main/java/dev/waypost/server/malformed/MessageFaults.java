package dev.waypost.server.malformed;

import static java.util.Comparator.comparingInt;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// A bounded set of faults, in which a flood pushes out only its own like: no other operator's, and
/// no rarer cause. For one thread at a time.
final class MessageFaults {
  static final int MOST_PER_OPERATOR = 100;
  static final int MOST = 10_000;
  static final Duration KEPT = Duration.ofDays(7);

  /// What differs between two causes of one kind.
  private static final Pattern VALUES = Pattern.compile("\".*\"|\\d+");

  private record Held(MessageFault fault, String kind) {}

  /// Each in the order of its last change.
  private final Map<Optional<String>, SequencedMap<MessageFault.Id, Held>> byOperator =
      new HashMap<>();

  private int size;

  /// Takes a fault, unless it holds a newer copy.
  void keep(MessageFault fault) {
    var own = of(fault);
    Held known = own.remove(fault.id());
    if (known != null) {
      own.put(fault.id(), new Held(known.fault().orNewer(fault), known.kind()));
      return;
    }
    own.put(fault.id(), new Held(fault, VALUES.matcher(fault.subject().cause()).replaceAll("")));
    size++;
    if (own.size() > MOST_PER_OPERATOR) {
      dropOne(own);
    } else if (size > MOST) {
      dropOne(Collections.max(byOperator.values(), comparingInt(Map::size)));
    }
  }

  /// Adds a fault to its count so far, and returns the sum.
  MessageFault count(MessageFault fault) {
    Held known = of(fault).get(fault.id());
    MessageFault sum = known == null ? fault : known.fault().plus(fault);
    keep(sum);
    return sum;
  }

  /// The newest first.
  ///
  /// @param operator null for all
  List<MessageFault> newest(@Nullable String operator, int limit) {
    return byOperator.entrySet().stream()
        .filter(own -> operator == null || own.getKey().equals(Optional.of(operator)))
        .flatMap(own -> own.getValue().reversed().values().stream())
        .map(Held::fault)
        .sorted(comparingLong(MessageFault::lastMillis).reversed())
        .limit(limit)
        .toList();
  }

  /// Returns whether any was too old.
  boolean expire(long nowMillis) {
    long oldest = nowMillis - KEPT.toMillis();
    return removeIf(fault -> fault.lastMillis() < oldest);
  }

  boolean removeIf(Predicate<MessageFault> unwanted) {
    int before = size;
    byOperator.values().forEach(own -> own.values().removeIf(h -> unwanted.test(h.fault())));
    byOperator.values().removeIf(Map::isEmpty);
    size = byOperator.values().stream().mapToInt(Map::size).sum();
    return size < before;
  }

  /// Joins what several nodes hold into one fault for each subject, the newest first.
  static List<MessageFault> join(Collection<MessageFault> gathered) {
    Map<MessageFault.Id, MessageFault> distinct = new LinkedHashMap<>();
    gathered.forEach(fault -> distinct.merge(fault.id(), fault, MessageFault::orNewer));
    Map<MessageFault.Subject, MessageFault> sums = new LinkedHashMap<>();
    distinct.values().forEach(fault -> sums.merge(fault.subject(), fault, MessageFault::plus));
    return sums.values().stream()
        .sorted(comparingLong(MessageFault::lastMillis).reversed())
        .toList();
  }

  private SequencedMap<MessageFault.Id, Held> of(MessageFault fault) {
    return byOperator.computeIfAbsent(
        Optional.ofNullable(fault.subject().reader()), _ -> new LinkedHashMap<>());
  }

  /// The oldest of the commonest kind.
  private void dropOne(SequencedMap<MessageFault.Id, Held> own) {
    var kinds = own.values().stream().collect(groupingBy(Held::kind, LinkedHashMap::new, toList()));
    own.remove(Collections.max(kinds.values(), comparingInt(List::size)).getFirst().fault().id());
    size--;
  }
}
