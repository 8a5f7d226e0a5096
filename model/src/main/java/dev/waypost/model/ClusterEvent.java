package dev.waypost.model;

import java.util.List;
import java.util.Locale;

/// What a row of a saved track stands for if it is no position. The order is part of the formats.
public enum ClusterEvent {
  /// It is a position.
  NONE,
  RETIRED,
  /// The device was judged where it stood, by a [Reclassification]. The row's time and time of
  /// arrival are that record's two times, and its floor is the silence.
  RECLASSIFIED;

  public static final int BITS = 2;

  /// In place of an event, says that more is known of a position: its rules and its [Hindrance].
  public static final int MORE = (1 << BITS) - 1;

  public static final List<ClusterEvent> ALL = List.of(values());

  /// The one in the lowest [#BITS].
  public static ClusterEvent of(long bits) {
    int ordinal = (int) bits & ((1 << BITS) - 1);
    if (ordinal >= ALL.size()) {
      throw new MalformedException("a row has an unknown event");
    }
    return ALL.get(ordinal);
  }

  /// As an export has it.
  public String label() {
    return this == NONE ? "" : name().toLowerCase(Locale.ROOT);
  }
}
