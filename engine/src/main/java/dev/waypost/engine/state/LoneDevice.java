package dev.waypost.engine.state;

import static java.util.Objects.requireNonNull;

import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.storage.StateReader;
import dev.waypost.engine.storage.StateWriter;
import dev.waypost.model.ByteWriter;

/// Writes and reads all the state of the one device of a [World#aside], but for a long key.
public final class LoneDevice {
  private LoneDevice() {}

  /// The device must not be used afterwards.
  public static void write(Device device, StateWriter out) {
    writeRowAndEpisodes(device, out);
    if (device.has(Device.EXTRAS)) {
      requireNonNull(device.wholeExtras()).writeTo(out);
    }
    writeUndecided(device, out.bytes);
  }

  /// For a device of any world, which it leaves as it is.
  public static byte[] withoutExtras(Device device) {
    StateWriter out = device.rows.scratch();
    writeRowAndEpisodes(device, out);
    writeUndecided(device, out.bytes);
    return out.bytes.toByteArray();
  }

  private static void writeRowAndEpisodes(Device device, StateWriter out) {
    for (int word = 0; word < DeviceRow.STATE_WORDS; word++) {
      out.bytes.signed(device.row()[device.at() + word]);
    }
    device.rows.episodes.write(device.index(), out);
  }

  static void writeUndecided(Device device, ByteWriter out) {
    device.rows.suspects.write(device.index(), out);
    device.rows.tentatives.write(device.index(), out);
  }

  /// Fills a device that has just been created with the same key.
  public static void read(Device device, StateReader in) {
    readRowAndEpisodes(device, in);
    if (device.has(Device.EXTRAS)) {
      device.rows.extras.set(device.index(), Extras.readFrom(in));
    }
    readUndecided(device, in);
  }

  /// The same from what [#withoutExtras] gave.
  public static void readWithoutExtras(Device device, StateReader in) {
    readRowAndEpisodes(device, in);
    device.set(Device.EXTRAS | Device.GAPS | Device.BUSY | Device.WATCHED, false);
    readUndecided(device, in);
  }

  private static void readRowAndEpisodes(Device device, StateReader in) {
    for (int word = 0; word < DeviceRow.STATE_WORDS; word++) {
      device.row()[device.at() + word] = in.bytes().signed();
    }
    device.rows.episodes.readFrom(device.index(), in);
  }

  private static void readUndecided(Device device, StateReader in) {
    for (int left = in.bytes().count(); left > 0; left--) {
      device.addSuspect(Fix.readFrom(in.bytes()));
    }
    if (device.has(Device.TENTATIVE)) {
      device.rows.tentatives.read(device.index(), in.bytes());
    }
  }
}
