package dev.waypost.cluster.limit;

/// What admission is to do with an operator's positions.
///
/// @param limit a [Limit#key] or [MemoryBudget#KEY], and empty unless it refuses
/// @param reason for the sender to read
public record LimitVerdict(Action action, String limit, String reason) {
  /// From the mildest to the hardest.
  public enum Action {
    GO_ON,
    /// Refuse a batch that names a device which the shard does not know.
    REFUSE_NEW_DEVICES,
    REFUSE_POSITIONS
  }

  public static final LimitVerdict GO_ON = new LimitVerdict(Action.GO_ON, "", "");

  /// The harder of the two.
  public LimitVerdict or(LimitVerdict other) {
    return other.action.compareTo(action) > 0 ? other : this;
  }
}
