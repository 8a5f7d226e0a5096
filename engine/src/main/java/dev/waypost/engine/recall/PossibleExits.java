package dev.waypost.engine.recall;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/// Some zones that a device may have left since it was first heard. It goes out as a question, and
/// comes back with those that the log has ruled out.
///
/// @param sinceMillis about when the device was first heard, by our clock
/// @param afterMillis only exits that are timed after this count. The log keeps it for no answer
/// @param deadline when it stops waiting, which tells one question from the next
/// @param possible the ids of the zones that are not ruled out
public record PossibleExits(
    String operator,
    String device,
    long sinceMillis,
    long afterMillis,
    long deadline,
    List<String> possible,
    List<String> ruledOut) {

  /// The answer, if the device has had no exit from any of the zones but these.
  public PossibleExits narrowedTo(Set<String> left) {
    return new PossibleExits(
        operator,
        device,
        sinceMillis,
        afterMillis,
        deadline,
        possible.stream().filter(left::contains).toList(),
        possible.stream().filter(zone -> !left.contains(zone)).toList());
  }

  public void writeTo(ByteWriter out) {
    out.text(operator).text(device).signed(sinceMillis).signed(deadline);
    for (List<String> zones : List.of(possible, ruledOut)) {
      zones.forEach(out.varint(zones.size())::text);
    }
  }

  public static PossibleExits readFrom(ByteReader in) {
    return new PossibleExits(
        in.text(), in.text(), in.signed(), Long.MIN_VALUE, in.signed(), zones(in), zones(in));
  }

  private static List<String> zones(ByteReader in) {
    return Stream.generate(in::text).limit(in.count()).toList();
  }
}
