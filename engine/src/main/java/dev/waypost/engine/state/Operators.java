package dev.waypost.engine.state;

import static java.util.Objects.requireNonNull;

import dev.waypost.engine.storage.StateReader;
import dev.waypost.engine.storage.StateWriter;
import dev.waypost.engine.tick.Delay;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.model.Rules;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// The operators that an engine has met, numbered in that order. One that it has let go leaves its
/// number unused.
public final class Operators {
  public final OperatorSummaries summaries;

  private final ZoneCatalog catalog;
  private final List<Operator> all = new ArrayList<>();
  private final Map<String, Operator> byName = new HashMap<>();
  private Consumer<Operator> onAdded = _ -> {};

  /// The present tick's, and the clocks that have been given one.
  private Map<String, Delay> delays = Map.of();

  private final List<OperatorClock> delayed = new ArrayList<>();

  private int numbered;
  private long version;
  private boolean anyWatched;

  /// Those of [#all]. A position asks for its operator several times.
  private Operator[] byIndex = new Operator[8];

  Operators(ZoneCatalog catalog) {
    this.catalog = catalog;
    summaries = new OperatorSummaries(catalog.horizon().version());
  }

  /// Has each operator that [#named] adds passed on first.
  public void onAdded(Consumer<Operator> listener) {
    onAdded = listener;
  }

  public boolean has(int index) {
    return index < byIndex.length && byIndex[index] != null;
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
      operator = new Operator(numbered++, name, catalog.operator(name), summaries);
      operator.configure(version);
      byIndex = numbered <= byIndex.length ? byIndex : Arrays.copyOf(byIndex, 2 * numbered);
      byIndex[operator.index] = operator;
      all.add(operator);
      byName.put(name, operator);
      delay(operator, delays.get(name));
      onAdded.accept(operator);
      anyWatched |= operator.watched;
    }
    return operator;
  }

  /// Gives each clock its own delay for a tick.
  void setDelays(Map<String, Delay> newDelays) {
    delayed.forEach(clock -> clock.setDelay(Delay.NONE));
    takeDelays(newDelays);
    newDelays.forEach((name, delay) -> delay(find(name), delay));
  }

  /// The same for a slice, whose shard has seen to all the clocks that they share.
  void takeDelays(Map<String, Delay> newDelays) {
    delays = newDelays;
    delayed.clear();
  }

  private void delay(@Nullable Operator operator, @Nullable Delay delay) {
    if (operator != null && delay != null) {
      operator.clock.setDelay(delay);
      delayed.add(operator.clock);
    }
  }

  /// For a slice, in a shard that has all its operators.
  void shareClocksOf(Operators shards) {
    summaries.shareClocksOf(shards.summaries);
    all.forEach(operator -> operator.shareClockOf(requireNonNull(shards.find(operator.name))));
  }

  /// Takes up the settings of a catalog version, and returns whether they call for a `RollCall`.
  public boolean configure(long newVersion) {
    boolean isSame = newVersion >= version && !catalog.mayBeConfiguredAfter(version);
    version = newVersion;
    if (isSame) {
      return false;
    }
    boolean changed = false;
    for (Operator operator : all) {
      changed |= operator.configure(newVersion);
    }
    anyWatched |= changed;
    return changed;
  }

  /// Lets go of those that have neither one of these numbers nor any state of their own.
  public void keepOnly(BitSet numbers) {
    all.removeIf(operator -> !numbers.get(operator.index) && !operator.hasStateOfItsOwn());
    byName.clear();
    byIndex = new Operator[byIndex.length];
    for (Operator operator : all) {
      byName.put(operator.name, operator);
      byIndex[operator.index] = operator;
    }
    anyWatched = all.stream().anyMatch(operator -> operator.watched);
  }

  /// Reads the tables by which so many positions will find their operators. See `ReadAhead`.
  public long touchFor(int positions) {
    long read = summaries.touchAllFor(positions, numbered);
    for (int index = 0; index < numbered && index < 32L * positions; index += 16) {
      read += has(index) ? 1 : 0;
    }
    return read;
  }

  /// See [Operator#watched].
  public boolean isAnyWatched() {
    return anyWatched;
  }

  public void writeTo(StateWriter out, Rules rules) {
    out.bytes.varint(numbered);
    for (int index = 0; index < numbered; index++) {
      out.bytes.text(has(index) ? get(index).name : "");
      if (has(index)) {
        get(index).writeTo(out, rules);
      }
    }
  }

  public void readFrom(StateReader in, Rules rules) {
    in.each(
        () -> {
          String name = in.bytes().text();
          if (name.isEmpty()) {
            numbered++;
          } else {
            named(name).readFrom(in, rules);
          }
        });
    anyWatched = all.stream().anyMatch(operator -> operator.watched);
  }
}
