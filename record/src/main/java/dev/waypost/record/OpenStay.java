package dev.waypost.record;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.store.Visit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/// How the record differs from the engine about a stay that has not ended. Late positions never
/// change the engine, so the difference is kept until the stay ends.
sealed interface OpenStay {
  String episode();

  /// The engine's stay began at another time, or more or less of it was seen. These are
  /// differences, so they still hold if the stay moves to a new clock.
  record Adjusted(String episode, long startShiftMillis, long unobservedShiftMillis)
      implements OpenStay {
    Visit apply(Visit raw) {
      long entered = Math.min(raw.enteredAtMillis() + startShiftMillis, raw.endMillis());
      long lastInside = Math.max(entered, raw.lastInsideAtMillis());
      long dwell = (raw.exitedAtMillis() == null ? lastInside : raw.endMillis()) - entered;
      return new Visit(
          raw.device(),
          raw.zone(),
          raw.revision(),
          episode,
          entered,
          raw.exitedAtMillis(),
          lastInside,
          Math.clamp(raw.unobservedMillis() + unobservedShiftMillis, 0, dwell),
          raw.flags(),
          true,
          1,
          raw.doubtfulMillis());
    }
  }

  /// The engine's stay has ended in the record, or never began.
  record Hidden(String episode) implements OpenStay {}

  /// A stay that the engine knows nothing of.
  record Added(Visit visit) implements OpenStay {
    @Override
    public String episode() {
      return visit.episode();
    }
  }

  /// A visit that has ended in the record, and that the engine may yet log as late. See
  /// [LoggedTwice]. Rules before version 7 have none.
  record Listed(String episode, String zone, long fromMillis, long toMillis) implements OpenStay {
    boolean overlaps(Visit visit) {
      return visit.zone().equals(zone)
          && visit.enteredAtMillis() <= toMillis
          && fromMillis <= visit.endMillis();
    }
  }

  static List<Visit> added(Collection<OpenStay> stays) {
    List<Visit> added = new ArrayList<>();
    for (OpenStay stay : stays) {
      if (stay instanceof Added(Visit visit)) {
        added.add(visit);
      }
    }
    return added;
  }

  default void writeTo(ByteWriter out) {
    switch (this) {
      case Adjusted stay ->
          out.u8(0)
              .text(stay.episode)
              .signed(stay.startShiftMillis)
              .signed(stay.unobservedShiftMillis);
      case Hidden stay -> out.u8(1).text(stay.episode);
      case Added stay -> stay.visit.writeTo(out.u8(2));
      case Listed stay ->
          out.u8(3)
              .text(stay.episode)
              .text(stay.zone)
              .signed(stay.fromMillis)
              .signed(stay.toMillis);
    }
  }

  static OpenStay readFrom(String device, ByteReader in) {
    return switch (in.u8()) {
      case 0 -> new Adjusted(in.text(), in.signed(), in.signed());
      case 1 -> new Hidden(in.text());
      case 3 -> new Listed(in.text(), in.text(), in.signed(), in.signed());
      default -> new Added(Visit.readFrom(device, in));
    };
  }
}
