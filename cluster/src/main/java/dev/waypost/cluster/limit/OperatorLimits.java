package dev.waypost.cluster.limit;

import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.Table;
import dev.waypost.model.MalformedException;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// The value of each [Limit] for each operator. Reading never waits. Safe for any thread.
public record OperatorLimits(Control control) {
  /// What an administrator has set for one operator, by [Limit#key].
  public record Settings(Map<String, Long> values) {}

  public static final Table<Settings> TABLE = new Table<>("limits", Settings.class);

  public long of(String operator, Limit limit) {
    return set(operator).getOrDefault(limit.key(), limit.standard());
  }

  /// The limits that an administrator has set for an operator, by [Limit#key].
  public Map<String, Long> set(String operator) {
    return control.view().get(TABLE, operator).map(Settings::values).orElse(Map.of());
  }

  /// The operators for which any limit is set.
  public Set<String> limited() {
    return control.view().list(TABLE).keySet();
  }

  /// Throws [LimitException] if an operator may not have this much.
  public void require(String operator, Limit limit, long wanted) {
    long value = of(operator, limit);
    if (wanted > value) {
      throw new LimitException(
          limit.key(), limit.reachedBy(operator, value), limit == Limit.READERS);
    }
  }

  /// Sets the limits with these keys and leaves the others. Null brings a default back.
  public void change(String operator, Map<String, @Nullable Long> changes) {
    changes.forEach(
        (key, value) -> {
          Limit limit = Limit.named(key);
          if (value != null && value < 0) {
            throw new MalformedException("the limit '" + limit.key() + "' cannot be below 0");
          }
        });
    control.update(
        TABLE,
        operator,
        before -> {
          Map<String, Long> values = new TreeMap<>(before.map(Settings::values).orElse(Map.of()));
          changes.forEach((key, value) -> values.compute(key, (_, _) -> value));
          return values.isEmpty() ? Optional.empty() : Optional.of(new Settings(values));
        });
  }
}
