package dev.waypost.engine.state;

import static java.util.Objects.requireNonNull;

import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.storage.StateReader;
import dev.waypost.engine.storage.StateWriter;
import java.util.Collections;

/// Writes and reads all the state of the one device of a [World#aside], but for a long key.
public final class LoneDevice {
  private LoneDevice() {}

  /// The device must not be used afterwards.
  public static void write(Device device, StateWriter out) {
    for (int word = 0; word < DeviceRow.STATE_WORDS; word++) {
      out.bytes.signed(device.row()[device.at() + word]);
    }
    out.optional(device.episodes(), episodes -> episodes.copy(0).writeTo(out));
    if (device.has(Device.EXTRAS)) {
      requireNonNull(device.rows.extras[device.index()]).writeTo(out);
    }
    out.bytes.varint(device.suspectCount());
    for (int i = 0; i < device.suspectCount(); i++) {
      device.suspect(i, new Fix()).writeTo(out.bytes);
    }
    device.rows.tentatives.write(device.index(), out.bytes);
  }

  /// Fills a device that has just been created with the same key.
  public static void read(Device device, StateReader in) {
    for (int word = 0; word < DeviceRow.STATE_WORDS; word++) {
      device.row()[device.at() + word] = in.bytes().signed();
    }
    device.rows.episodes.readFrom(device.index(), in.bytes(), Collections.emptyIterator());
    if (device.has(Device.EXTRAS)) {
      device.rows.extras[device.index()] = Extras.readFrom(in);
    }
    for (int left = in.bytes().count(); left > 0; left--) {
      device.addSuspect(Fix.readFrom(in.bytes()));
    }
    if (device.has(Device.TENTATIVE)) {
      device.rows.tentatives.read(device.index(), in.bytes());
    }
  }
}
