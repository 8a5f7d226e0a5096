package dev.waypost.record;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/// What a [Recomputation] leaves as it is, because it cannot judge it.
///
/// @param devices those of which some of the period could not be judged
/// @param named the first [#MOST_NAMED] stretches that could not
public record Omissions(long devices, List<Unjudged> named) {
  public static final Omissions NONE = new Omissions(0, List.of());
  private static final int MOST_NAMED = 100;

  static Omissions ofOneDevice(List<Unjudged> stretches) {
    return new Omissions(stretches.isEmpty() ? 0 : 1, stretches);
  }

  /// With those of other devices.
  public Omissions plus(Omissions more) {
    return new Omissions(
        devices + more.devices,
        Stream.concat(named.stream(), more.named.stream()).limit(MOST_NAMED).toList());
  }

  Omissions without(Predicate<Unjudged> unwanted) {
    List<Unjudged> left = named.stream().filter(unwanted.negate()).toList();
    return new Omissions(devices - devicesIn(named) + devicesIn(left), left);
  }

  private static long devicesIn(List<Unjudged> stretches) {
    return stretches.stream().map(Unjudged::device).distinct().count();
  }

  void writeTo(ByteWriter out) {
    out.varint(devices).varint(named.size());
    for (Unjudged stretch : named) {
      var bytes = new ByteWriter();
      stretch.writeTo(bytes);
      out.blob(bytes.toByteArray());
    }
  }

  static Omissions readFrom(ByteReader in) {
    return new Omissions(
        in.varint(),
        Stream.generate(() -> Unjudged.readFrom(new ByteReader(in.blob())))
            .limit(in.count())
            .toList());
  }
}
