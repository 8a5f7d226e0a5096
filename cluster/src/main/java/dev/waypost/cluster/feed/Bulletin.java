package dev.waypost.cluster.feed;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// What a shard has logged after some stamp, as it answers a [ShardWatch].
///
/// ```
/// bulletin = varint last stamp | u8 flags | if PUSHED: varint nanos parked, blob page | text*
/// ```
///
/// Release 0.5.0 knows only the first flag, and asks for nothing that needs another.
///
/// @param isUnbroken whether it can tell about all since that stamp
/// @param operators those with alerts, or null if there are some and their names were not wanted
/// @param page those alerts, as [ShardFeeds] answers a read of [AlertTypes#ALL] from that stamp on
/// @param parkedNanos so long after the question came, the page had all that any owner had erased
record Bulletin(
    long lastStamp,
    boolean isUnbroken,
    @Nullable Set<String> operators,
    byte @Nullable [] page,
    long parkedNanos) {
  private static final int UNBROKEN = 1;
  private static final int NAMELESS = 2;
  private static final int PUSHED = 4;

  Bulletin(long lastStamp, boolean isUnbroken, @Nullable Set<String> operators) {
    this(lastStamp, isUnbroken, operators, null, 0);
  }

  boolean hasAlerts() {
    return isUnbroken && (operators == null || !operators.isEmpty());
  }

  byte[] toBytes() {
    var out = new ByteWriter(page == null ? 256 : page.length + 32).varint(lastStamp);
    out.u8(
        (isUnbroken ? UNBROKEN : 0)
            | (operators == null ? NAMELESS : 0)
            | (page == null ? 0 : PUSHED));
    if (page != null) {
      out.varint(parkedNanos).blob(page);
    }
    if (operators != null) {
      operators.forEach(out::text);
    }
    return out.toByteArray();
  }

  static Bulletin fromBytes(byte[] bytes) {
    var in = new ByteReader(bytes);
    long lastStamp = in.varint();
    int flags = in.u8();
    long parkedNanos = (flags & PUSHED) == 0 ? 0 : in.varint();
    byte[] page = (flags & PUSHED) == 0 ? null : in.blob();
    Set<String> operators = new HashSet<>();
    while (in.hasMore()) {
      operators.add(in.text());
    }
    return new Bulletin(
        lastStamp,
        (flags & UNBROKEN) != 0,
        (flags & NAMELESS) == 0 ? operators : null,
        page,
        parkedNanos);
  }
}
