package dev.waypost.engine.state;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.Notice;
import java.util.stream.Stream;

/// What is kept of devices for their silence and their speed.
public final class Watches {
  private static final int PULSE = 1;
  private static final int HASTE = 2;

  public final SideTable<Pulse> pulses = new SideTable<>();
  public final SideTable<Haste> hastes = new SideTable<>();

  /// An estimate of what a device's alarm and its haste take.
  long extraBytes(int index) {
    Pulse pulse = pulses.get(index);
    Haste haste = hastes.get(index);
    long bytes =
        haste == null
            ? 0
            : bytesOf(haste.fast().stream())
                + bytesOf(haste.alerted().stream())
                + bytesOf(haste.stretches().keySet().stream());
    return pulse == null || pulse.alarm == null
        ? bytes
        : bytes
            + bytesOf(pulse.alarm.silence().zones().stream().map(Notice.OpenZone::id))
            + pulse.alarm.droppedZones().values().stream()
                .mapToLong(state -> 160L + state.length)
                .sum();
  }

  private static long bytesOf(Stream<String> names) {
    return 128 + names.mapToLong(name -> 80L + name.length()).sum();
  }

  void forget(int index) {
    pulses.set(index, null);
    hastes.set(index, null);
  }

  /// Takes over a device that has another number there.
  public void take(Watches source, int from, int to) {
    pulses.set(to, source.pulses.get(from));
    hastes.set(to, source.hastes.get(from));
  }

  void write(int index, ByteWriter out) {
    Pulse pulse = pulses.get(index);
    Haste haste = hastes.get(index);
    out.u8((pulse == null ? 0 : PULSE) | (haste == null ? 0 : HASTE));
    if (pulse != null) {
      pulse.writeTo(out);
    }
    if (haste != null) {
      haste.writeTo(out);
    }
  }

  void read(int index, ByteReader in) {
    int parts = in.u8();
    if (parts != 0) {
      pulses.set(index, (parts & PULSE) == 0 ? null : Pulse.readFrom(in));
      hastes.set(index, (parts & HASTE) == 0 ? null : Haste.readFrom(in));
    }
  }

  /// Those of all devices, for a `FormerSnapshot`.
  public void writeTo(ByteWriter out) {
    pulses.writeTo(out, Pulse::writeTo);
    hastes.writeTo(out, Haste::writeTo);
  }

  public static Watches readFrom(ByteReader in) {
    Watches watches = new Watches();
    watches.pulses.readFrom(in, Pulse::readFrom);
    watches.hastes.readFrom(in, Haste::readFrom);
    return watches;
  }
}
