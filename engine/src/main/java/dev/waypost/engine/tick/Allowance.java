package dev.waypost.engine.tick;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/// How much a tick may do for one operator. It changes when alerts are raised, and never which.
///
/// @param work in alerts, or their like. Operators that are behind share it
/// @param prices for each operator whose zones lie so thick that one position can raise thousands
///   of alerts, the work that a position costs even if it raises none. Theirs are taken one by one
/// @param overfull the operators with so many open episodes that opening more is to go slowly
/// @param pricedPercent the part of `work` that operators with a price get. What their work takes
///   is least certain, so they are the ones to yield on a busy node
public record Allowance(
    long work, Map<String, Integer> prices, Set<String> overfull, int pricedPercent) {
  /// For an engine that no other operator waits for.
  public static final Allowance UNMETERED = new Allowance(1L << 56, Map.of(), Set.of());

  public Allowance(long work, Map<String, Integer> prices, Set<String> overfull) {
    this(work, prices, overfull, 100);
  }

  public long workFor(String operator) {
    return work * percentFor(operator) / 100;
  }

  /// The `work` of which an operator's part would pay its debt, while so many operators share it.
  public long workToRepay(String operator, long credit, int sharing) {
    return Math.max(0, -credit) * sharing * 100 / Math.max(1, percentFor(operator));
  }

  // As a rule no operator is listed. These then do not read the name, which is seldom in the cache.

  public int percentFor(String operator) {
    return !prices.isEmpty() && prices.containsKey(operator) ? pricedPercent : 100;
  }

  public int priceFor(String operator) {
    return prices.isEmpty() ? 0 : prices.getOrDefault(operator, 0);
  }

  public boolean isOverfull(String operator) {
    return !overfull.isEmpty() && overfull.contains(operator);
  }

  public void writeTo(ByteWriter out) {
    out.varint(work).varint(prices.size());
    prices.forEach((operator, price) -> out.text(operator).varint(price));
    out.varint(overfull.size());
    overfull.forEach(out::text);
    out.u8(pricedPercent);
  }

  public static Allowance readFrom(ByteReader in) {
    long work = in.varint();
    Map<String, Integer> prices = new HashMap<>();
    for (int left = in.count(); left > 0; left--) {
      prices.put(in.text(), in.count());
    }
    Set<String> overfull = new HashSet<>();
    for (int left = in.count(); left > 0; left--) {
      overfull.add(in.text());
    }
    return new Allowance(work, prices, overfull, in.u8());
  }
}
