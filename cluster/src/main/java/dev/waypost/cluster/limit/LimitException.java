package dev.waypost.cluster.limit;

/// A request was refused because of a [Limit], or of the node's [MemoryBudget].
public final class LimitException extends RuntimeException {
  private final String limit;
  private final boolean passing;

  /// @param limit a [Limit#key], or [MemoryBudget#KEY]
  /// @param passing whether the same request may succeed soon, with nobody doing anything about it
  public LimitException(String limit, String message, boolean passing) {
    super(message, null, false, false);
    this.limit = limit;
    this.passing = passing;
  }

  public String limit() {
    return limit;
  }

  public boolean isPassing() {
    return passing;
  }
}
