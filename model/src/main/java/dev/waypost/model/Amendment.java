package dev.waypost.model;

/// The true times of a visit whose gap was filled after its alerts were logged. The alerts stay as
/// they are, and reports of the visit use these times.
///
/// @param loggedEnteredAtMillis the time of the visit's enter alert
/// @param enteredAtMillis the true start, or [Position#ABSENT] if it is as logged
/// @param exitedAtMillis the true end, or [Position#ABSENT] if it is as logged
/// @param lastInsideAtMillis the last position before that end, or [Position#ABSENT] if unknown
/// @param unobservedMillis how much of the gap before that end is still unobserved
public record Amendment(
    String operator,
    String device,
    String zone,
    String episode,
    long loggedEnteredAtMillis,
    long enteredAtMillis,
    long exitedAtMillis,
    long lastInsideAtMillis,
    long unobservedMillis) {

  public void writeTo(ByteWriter out) {
    out.text(operator).text(device).text(zone).text(episode);
    out.signed(loggedEnteredAtMillis).signed(enteredAtMillis).signed(exitedAtMillis);
    if (lastInsideAtMillis != Position.ABSENT) {
      out.signed(lastInsideAtMillis).varint(unobservedMillis);
    }
  }

  /// Reads to the end of `in`.
  public static Amendment readFrom(ByteReader in) {
    return new Amendment(
        in.text(),
        in.text(),
        in.text(),
        in.text(),
        in.signed(),
        in.signed(),
        in.signed(),
        in.hasMore() ? in.signed() : Position.ABSENT,
        in.hasMore() ? in.varint() : 0);
  }
}
