package dev.waypost.model;

import java.time.Duration;

/// What a batch tells its shard about its sender, so that waits for missing positions need stand
/// still no longer than something may really be stuck on the way.
///
/// @param sender the same random number in all of one sender's batches, or [#ANONYMOUS]
/// @param ageMillis how long ago the batch was closed. Whatever the sender had been given for the
///   shard by then is in this batch or an earlier one
/// @param backlog from a sender, what its last batch was taken for; between nodes, what this one is
public record Origin(long sender, int ageMillis, boolean backlog) {
  /// A sender spaces its rounds out by no more for the cluster's sake. That is no part of a batch's
  /// age. Much longer, and shards would take the sender for stuck.
  public static final Duration LONGEST_GATHERING = Duration.ofMillis(300);

  /// The sender does not know what is on its way to it, as a node that takes HTTP requests does
  /// not.
  public static final long ANONYMOUS = 0;

  /// Stands between nodes for all anonymous senders that mix operators.
  public static final long UNNAMED_GATEWAY = -2;

  /// The upper half of each [#source]. Those are even, so [#within] gives none of them.
  private static final int SOURCE_MARK = 0x8000_0000;

  public Origin(long sender, int ageMillis) {
    this(sender, ageMillis, false);
  }

  public static Origin anonymous(int ageMillis) {
    return new Origin(ANONYMOUS, ageMillis);
  }

  /// The sender that stands for all readers of a queue that mixes operators.
  public static long source(String name) {
    return ((long) SOURCE_MARK << Integer.SIZE) | Integer.toUnsignedLong(name.hashCode() << 1);
  }

  /// Whether it stands for many that mix operators, and so promises nothing of order or age.
  public static boolean isPool(long sender) {
    return sender == UNNAMED_GATEWAY
        || ((int) (sender >> Integer.SIZE) == SOURCE_MARK && (sender & 1) == 0);
  }

  /// Whether it is one sender, whose batches for a shard wait for each other.
  public static boolean isNamed(long sender) {
    return sender != ANONYMOUS && !isPool(sender);
  }

  /// The same, for a sender that mixes operators, whether or not this batch does.
  public Origin ofGateway() {
    return sender == ANONYMOUS ? new Origin(UNNAMED_GATEWAY, ageMillis, backlog) : this;
  }

  public Origin aged(int newAgeMillis) {
    return new Origin(sender, newAgeMillis, backlog);
  }

  public Origin asBacklog(boolean isBacklog) {
    return new Origin(sender, ageMillis, isBacklog);
  }

  /// The same, under a number that no sender of another operator has, whatever each has chosen.
  public Origin within(byte[] operator) {
    if (sender == ANONYMOUS) {
      return this;
    }
    byte[] hash =
        AlertIds.sha256().digest(new ByteWriter().i64(sender).raw(operator).toByteArray());
    return new Origin(LittleEndian.getLong(hash, 0) | 1, ageMillis, backlog);
  }

  public ByteWriter writeTo(ByteWriter out) {
    return out.i64(sender).varint(ageMillis).bool(backlog);
  }

  public static Origin readFrom(ByteReader in) {
    return new Origin(in.i64(), in.count(), in.bool());
  }
}
