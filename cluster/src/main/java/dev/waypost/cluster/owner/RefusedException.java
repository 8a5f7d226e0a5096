package dev.waypost.cluster.owner;

import dev.waypost.cluster.limit.Verdict;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.time.Duration;

/// A batch was not acknowledged. It may have been saved all the same, and its stream is at an end.
public final class RefusedException extends RuntimeException {
  /// Why, and how long at least to wait before trying again.
  public enum Reason {
    /// The shard has no owner at the moment, has another, or has split.
    NOT_OWNER(25),
    /// An earlier batch of the stream is missing.
    HOLE(0),
    OVERLOADED(200),
    DISK_FULL(2_000),
    /// Positions of one of the batch's operators are not being taken.
    BLOCKED(2_000),
    /// One of the batch's operators is at a limit. Nodes do not retry it for a sender, as they wait
    /// for less.
    LIMITED(6_000);

    private final int retryAfterMillis;

    Reason(int retryAfterMillis) {
      this.retryAfterMillis = retryAfterMillis;
    }
  }

  private final Reason reason;
  private final String limit;

  public RefusedException(Reason reason, String message) {
    this(reason, message, "");
  }

  private RefusedException(Reason reason, String message, String limit) {
    super(message, null, false, false);
    this.limit = limit;
    this.reason = reason;
  }

  public static RefusedException notOwner(Object shard) {
    return new RefusedException(Reason.NOT_OWNER, "shard " + shard + " is changing its owner");
  }

  static RefusedException limited(Verdict verdict) {
    return new RefusedException(Reason.LIMITED, verdict.reason(), verdict.limit());
  }

  /// The name of the limit, if that is the reason.
  public String limit() {
    return limit;
  }

  public Reason reason() {
    return reason;
  }

  public Duration retryAfter() {
    return Duration.ofMillis(reason.retryAfterMillis);
  }

  public ByteWriter writeTo(ByteWriter out) {
    return out.u8(reason.ordinal()).text(String.valueOf(getMessage())).text(limit);
  }

  public static RefusedException readFrom(ByteReader in) {
    return new RefusedException(Reason.values()[in.u8()], in.text(), in.text());
  }
}
