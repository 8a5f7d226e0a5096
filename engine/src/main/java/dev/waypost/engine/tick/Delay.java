package dev.waypost.engine.tick;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;

/// How we held up one operator's positions during a [Tick].
///
/// While its senders are behind, the clock of its waits stands for a moment in their past. A wait
/// that begins in this tick then starts not at once, but when the clock reaches its cause.
///
/// @param stoodMillis how much of the tick does not count against its waits
/// @param lagMillis how far the clock is behind the present, when an edit comes into force
/// @param leadMillis how far it is behind the sending of the tick's newest position
public record Delay(long stoodMillis, long lagMillis, long leadMillis) {
  public static final Delay NONE = new Delay(0, 0, 0);

  /// What a cluster holds any position up by: a client's linger, and then the wait for an entry,
  /// whose time ends waits before its rows are judged. No entry or export states it, so it is part
  /// of the rules.
  public static final Delay LEAST = new Delay(0, 200, 200);

  public Delay orLonger(Delay other) {
    return new Delay(
        Math.max(stoodMillis, other.stoodMillis),
        Math.max(lagMillis, other.lagMillis),
        Math.max(leadMillis, other.leadMillis));
  }

  public void writeTo(ByteWriter out) {
    out.varint(stoodMillis).varint(lagMillis).varint(leadMillis);
  }

  public static Delay readFrom(ByteReader in) {
    return new Delay(in.varint(), in.varint(), in.varint());
  }
}
