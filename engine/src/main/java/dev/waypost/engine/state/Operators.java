package dev.waypost.engine.state;

import dev.waypost.engine.storage.StateReader;
import dev.waypost.engine.storage.StateWriter;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.model.Rules;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// The operators that a shard has met, numbered in that order.
public final class Operators {
  private final ZoneCatalog catalog;
  private final List<Operator> all = new ArrayList<>();
  private final Map<String, Operator> byName = new HashMap<>();
  private long version;
  private boolean anyWatched;

  /// The same as [#all]. A position asks for its operator several times.
  private Operator[] byIndex = new Operator[8];

  Operators(ZoneCatalog catalog) {
    this.catalog = catalog;
  }

  public Operator get(int index) {
    return byIndex[index];
  }

  public @Nullable Operator find(String name) {
    return byName.get(name);
  }

  /// The operator of that name if it is known here, or all of them for null.
  public List<Operator> select(@Nullable String name) {
    if (name == null) {
      return all;
    }
    Operator operator = find(name);
    return operator == null ? List.of() : List.of(operator);
  }

  /// Finds the operator or adds it.
  public Operator named(String name) {
    Operator operator = byName.get(name);
    if (operator == null) {
      operator = new Operator(all.size(), name, catalog.operator(name));
      anyWatched |= operator.configure(version);
      byIndex = all.size() < byIndex.length ? byIndex : Arrays.copyOf(byIndex, 2 * all.size());
      byIndex[all.size()] = operator;
      all.add(operator);
      byName.put(name, operator);
    }
    return operator;
  }

  /// Takes up the settings of a catalog version, and returns whether they call for a `RollCall`.
  public boolean configure(long newVersion) {
    version = newVersion;
    boolean changed = false;
    for (Operator operator : all) {
      changed |= operator.configure(newVersion);
    }
    anyWatched |= changed;
    return changed;
  }

  /// See [Operator#watched].
  public boolean isAnyWatched() {
    return anyWatched;
  }

  public void writeTo(StateWriter out, Rules rules) {
    out.each(
        all,
        operator -> {
          out.bytes.text(operator.name);
          operator.writeTo(out, rules);
        });
  }

  public void readFrom(StateReader in, Rules rules) {
    in.each(() -> named(in.bytes().text()).readFrom(in, rules));
    anyWatched = all.stream().anyMatch(operator -> operator.watched);
  }
}
