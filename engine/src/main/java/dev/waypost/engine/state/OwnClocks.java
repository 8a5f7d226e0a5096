package dev.waypost.engine.state;

import dev.waypost.model.DeviceKey;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/// How far each device's waits are ahead of its operator's clock. That happens only in the replay
/// of an export, where one engine has the devices of shards whose waits stood at different times.
/// The operator's clock is [set ahead][OperatorClock#setAhead] while such a device is attended to.
public final class OwnClocks {
  private final Long2LongMap aheadMillis = new Long2LongOpenHashMap(0);

  public long aheadMillis(long keyHash) {
    return aheadMillis.get(keyHash);
  }

  public long aheadMillis(Device device) {
    return aheadMillis.isEmpty() ? 0 : aheadMillis(DeviceKey.hash(device.key(), 0));
  }

  public void advance(byte[] key, long millis) {
    aheadMillis.mergeLong(DeviceKey.hash(key, 0), millis, Long::sum);
  }
}
