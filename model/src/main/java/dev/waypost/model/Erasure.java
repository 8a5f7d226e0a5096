package dev.waypost.model;

import org.jspecify.annotations.Nullable;

/// An order to erase a period of one device's history, or all of an operator's.
///
/// @param device null for every device of the operator
/// @param fromMillis by the device's clock, or `Long.MIN_VALUE` if the period has no start
/// @param toMillis just after the period, or `Long.MAX_VALUE` if none was given
/// @param orderedMillis by our clock
public record Erasure(
    String id,
    String operator,
    @Nullable String device,
    long fromMillis,
    long toMillis,
    long orderedMillis) {

  private static final String ECHO = "~";

  /// Where the period ends for positions that come after the order. So no order drops the future,
  /// and yet it takes what a clock that ran ahead had dated in the future.
  public long endMillis() {
    return Math.min(toMillis, orderedMillis);
  }

  /// Whether it names no period.
  public boolean isWhole() {
    return fromMillis == Long.MIN_VALUE && toMillis == Long.MAX_VALUE;
  }

  /// Whether any of the time from `firstMillis` to `lastMillis` is in the period.
  public boolean overlaps(long firstMillis, long lastMillis) {
    return firstMillis < toMillis && lastMillis >= fromMillis;
  }

  /// Whether it is for the device whose [DeviceKey] is at `offset`.
  public boolean names(byte[] key, int offset) {
    return operator.equals(DeviceKey.operator(key, offset))
        && (device == null || device.equals(DeviceKey.device(key, offset)));
  }

  public boolean hasDeviceIn(SlotRange slots) {
    return device == null || slots.contains(DeviceKey.slot(operator, device));
  }

  /// An echo of this, for the time at which the engine judged some of its positions, if their rows
  /// have another. It takes the alerts, visits and places of that time, and no saved row.
  public Erasure echoAt(long firstMillis, long lastMillis) {
    return new Erasure(
        id + ECHO + firstMillis,
        operator,
        device,
        firstMillis,
        lastMillis + 1,
        Math.max(orderedMillis, lastMillis + 1));
  }

  /// False for an echo.
  public boolean takesRows() {
    return !id.contains(ECHO);
  }

  /// The id that was ordered, of which this may be an echo.
  public String orderedId() {
    return takesRows() ? id : id.substring(0, id.indexOf(ECHO));
  }

  public void writeTo(ByteWriter out) {
    out.text(id).text(operator).text(device == null ? "" : device);
    out.i64(fromMillis).i64(toMillis).i64(orderedMillis);
  }

  public static Erasure readFrom(ByteReader in) {
    String id = in.text();
    String operator = in.text();
    String device = in.text();
    return new Erasure(
        id, operator, device.isEmpty() ? null : device, in.i64(), in.i64(), in.i64());
  }
}
