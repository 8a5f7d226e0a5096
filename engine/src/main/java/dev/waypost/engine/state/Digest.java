package dev.waypost.engine.state;

import dev.waypost.model.Checksums;

/// A running hash of every alert, and of the devices' state: a few rows at each tick, in turn.
public final class Digest {
  private static final int ROWS_PER_TICK = 8;

  /// Of a device with more open episodes only the count is taken in, and the alerts vouch for the
  /// rest.
  private static final int MOST_PAIRS = 2_048;

  public long value;

  /// The next device to be taken in.
  public int cursor;

  public static long mix(long hash, long value) {
    long mixed = (hash ^ value) * 0x9e3779b97f4a7c15L;
    return mixed ^ (mixed >>> 29);
  }

  public void addAlerts(byte[] bytes, int offset, int length) {
    value = mix(value, Checksums.of(bytes, offset, length));
  }

  public void addRows(DeviceTable table, Device device) {
    addRows(ROWS_PER_TICK, table, device);
  }

  public void addRows(int count, DeviceTable table, Device device) {

    for (int left = Math.min(count, table.size()); left > 0; left--) {
      cursor = cursor < table.size() ? cursor : 0;
      device.moveTo(cursor++);
      for (int word = 0; word < DeviceRow.STATE_WORDS; word++) {
        value = mix(value, device.row()[device.at() + word]);
      }
      if (device.episodeCount() > MOST_PAIRS) {
        value = mix(value, device.episodeCount());
        continue;
      }
      Episodes episodes = device.episodes();
      value = mix(value, episodes == null ? 0 : episodes.digest());
    }
  }
}
