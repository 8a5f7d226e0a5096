package dev.waypost.cluster.owner;

import dev.waypost.cluster.limit.LimitVerdict;
import dev.waypost.cluster.limit.Verdicts;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.PositionCursor;
import java.time.Duration;
import java.util.BitSet;
import java.util.Map;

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
  private final BitSet rows;

  public RefusedException(Reason reason, String message) {
    this(reason, message, "", new BitSet(0));
  }

  private RefusedException(Reason reason, String message, String limit, BitSet rows) {
    super(message, null, false, false);
    this.limit = limit;
    this.rows = rows;
    this.reason = reason;
  }

  public static RefusedException notOwner(Object shard) {
    return new RefusedException(Reason.NOT_OWNER, "shard " + shard + " is changing its owner");
  }

  static RefusedException limited(Verdicts.Refusal refusal) {
    LimitVerdict verdict = refusal.verdict();
    return new RefusedException(Reason.LIMITED, verdict.reason(), verdict.limit(), refusal.rows());
  }

  /// Refuses the rows of the first operator in a batch that has a reason to be blocked.
  static void requireNoneBlocked(byte[] rows, Map<String, String> reasonByOperator) {
    String operator = null;
    BitSet offsets = new BitSet(0);
    for (var row = PositionCursor.over(rows); !reasonByOperator.isEmpty() && row.next(); ) {
      if (operator == null && reasonByOperator.containsKey(row.operator())) {
        operator = row.operator();
      }
      offsets.set(row.offset(), row.operator().equals(operator));
    }
    if (operator != null) {
      String reason = String.valueOf(reasonByOperator.get(operator));
      throw new RefusedException(Reason.BLOCKED, reason, "", offsets);
    }
  }

  /// The same, for the rows that begin at these offsets of the batch.
  public RefusedException concerning(BitSet offsets) {
    return new RefusedException(reason, String.valueOf(getMessage()), limit, offsets);
  }

  /// Where the rows begin that it was refused for. It is empty if they are not the reason.
  public BitSet rows() {
    return rows;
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
    return new RefusedException(Reason.values()[in.u8()], in.text(), in.text(), new BitSet(0));
  }
}
