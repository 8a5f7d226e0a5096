package dev.waypost.engine.state;

import static java.util.Objects.requireNonNull;

import dev.waypost.engine.storage.Sealed;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.storage.StateReader;
import dev.waypost.engine.storage.StateWriter;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// For the zones in which an edit has reached one device ahead of its positions, the revision that
/// it applied. Many are kept in the [Spill] while they are not in use, at a byte or two each.
///
/// ```
/// pin: varint rise in zone:*, other distance:1 | zigzag revision - zone, if that is another
/// ```
final class Pins {
  private static final int FEW = 16;

  final PairTimes times = new PairTimes();

  private @Nullable SortedMap<Integer, Integer> byZone = new TreeMap<>();

  /// What [#byZone] held when it was last put away.
  private @Nullable MemorySegment spilled;

  SortedMap<Integer, Integer> open() {
    if (byZone == null) {
      byZone = new TreeMap<>();
      var in = new ByteReader(requireNonNull(spilled).toArray(ValueLayout.JAVA_BYTE));
      for (int zone = 0, distance = 0; in.hasMore(); ) {
        long head = in.varint();
        zone += (int) (head >>> 1);
        distance = (head & 1) == 0 ? distance : (int) in.signed();
        byZone.put(zone, zone + distance);
      }
    }
    return byZone;
  }

  /// Ends the use of what [#open] returned.
  void putAway(Spill spill) {
    if (byZone == null || byZone.size() <= FEW) {
      return;
    }
    var out = new ByteWriter(2 * byZone.size());
    int zone = 0;
    int distance = 0;
    for (Map.Entry<Integer, Integer> pin : byZone.entrySet()) {
      int own = pin.getValue() - pin.getKey();
      out.varint((pin.getKey() - zone) * 2L + (own == distance ? 0 : 1));
      if (own != distance) {
        out.signed(own);
      }
      zone = pin.getKey();
      distance = own;
    }
    byte[] bytes = out.toByteArray();
    if (spilled == null || spilled.mismatch(MemorySegment.ofArray(bytes)) >= 0) {
      spilled = spill.keep(bytes);
    }
    byZone = null;
  }

  /// An estimate. Only one device at a time has many in use.
  long heapBytes() {
    return 100
        + times.heapBytes()
        + (byZone == null || byZone.size() > FEW ? 0 : 80L * byZone.size());
  }

  void writeTo(StateWriter out) {
    out.bytes.bool(byZone == null);
    if (byZone == null) {
      out.blocks.add(Sealed.plain(requireNonNull(spilled)));
    } else {
      out.each(byZone.entrySet(), pin -> out.bytes.varint(pin.getKey()).varint(pin.getValue()));
    }
    times.writeTo(out);
  }

  static Pins readFrom(StateReader in) {
    Pins pins = new Pins();
    if (in.bytes().bool()) {
      pins.byZone = null;
      pins.spilled = in.spill().keep(in.blocks().next());
    } else {
      SortedMap<Integer, Integer> byZone = pins.open();
      in.each(() -> byZone.put(in.bytes().count(), in.bytes().count()));
      pins.putAway(in.spill());
    }
    pins.times.readFrom(in);
    return pins;
  }
}
