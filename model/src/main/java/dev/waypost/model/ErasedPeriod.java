package dev.waypost.model;

/// What an [Erasure] covers in one shard. Positions, alerts, visits and the engine's state all go
/// by this one test.
///
/// @param knownMillis by our clock. What came before this was there when the order was given
public record ErasedPeriod(Erasure order, long knownMillis) {
  /// An order that reaches its shard within this time counts as given then. The node that dated it
  /// may have had a slower clock than the shard's owner.
  private static final long CLOCK_SLACK_MILLIS = 5_000;

  public static ErasedPeriod loggedAt(Erasure order, long millis) {
    boolean isPrompt = millis <= order.orderedMillis() + CLOCK_SLACK_MILLIS;
    return new ErasedPeriod(order, isPrompt ? millis : order.orderedMillis());
  }

  /// Whether it covers what lasted from `firstMillis` to `lastMillis` by the device's clock, and
  /// came at `cameMillis` by ours.
  public boolean covers(long firstMillis, long lastMillis, long cameMillis) {
    return order.overlaps(firstMillis, lastMillis)
        && (firstMillis < order.endMillis() || cameMillis < knownMillis);
  }
}
