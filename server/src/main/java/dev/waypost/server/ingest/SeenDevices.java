package dev.waypost.server.ingest;

import dev.waypost.model.DeviceKey;
import dev.waypost.model.PositionCursor;
import java.util.Arrays;

/// Tells a gateway from a tracker, by whether its rows are all of one device. Not thread-safe.
public final class SeenDevices {
  private byte[] first = new byte[0];
  private boolean areSeveral;

  /// Reads no further than the second device.
  public SeenDevices add(PositionCursor row) {
    while (!areSeveral && row.next()) {
      int from = row.offset();
      int to = from + DeviceKey.length(row.array(), from);
      first = first.length == 0 ? Arrays.copyOfRange(row.array(), from, to) : first;
      areSeveral = !Arrays.equals(first, 0, first.length, row.array(), from, to);
    }
    return this;
  }

  public boolean areSeveral() {
    return areSeveral;
  }
}
