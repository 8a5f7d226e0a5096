package dev.waypost.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.waypost.model.Alert;
import dev.waypost.model.AlertItems;
import dev.waypost.model.AlertTypes;
import dev.waypost.model.DeviceKey;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/// The hashes under which an [AlertIndex] has a group: its device, the zone and episode of each
/// exit or correction, the episode of an enter, and the type of a notice. They are part of the
/// format. For one thread.
final class AlertKeys {
  private static final Hasher64 DEVICES = Hashing.komihash5_0(1);
  private static final Hasher64 ZONES = Hashing.komihash5_0(2);
  private static final int EPISODE_DIGITS = 16;

  private final AlertItems item = new AlertItems();
  private final IntArrayList keys = new IntArrayList();

  /// Those of the group that lies there. The list is valid until the next call.
  IntList of(byte[] bytes, int offset, int length, boolean withEpisodes) {
    keys.clear();
    keys.add(ofDevice(bytes, offset));
    if (item.wrap(bytes, offset, length).count() == 0) {
      Visit visit = Correction.at(bytes, offset, length).visit();
      keys.add(ofZone(visit.zone()));
      keys.add(ofEpisode(visit.episode()));
    }
    while (item.next()) {
      Alert.Type type = item.type();
      if (type == Alert.Type.EXIT) {
        keys.add(ofZone(bytes, item));
      }
      if (withEpisodes && (type == Alert.Type.EXIT || type == Alert.Type.ENTER)) {
        keys.add((int) item.episodeBits());
      }
      if (type.isNotice()) {
        keys.add(type.ordinal());
      }
    }
    return keys;
  }

  /// Whether a key may be that of a notice's type.
  static boolean isOfNotice(int key) {
    return key >= 0 && key < AlertTypes.LABELS.size();
  }

  /// A record after a stamp that a selection picks has one of these. They are in order, or null for
  /// any record.
  static int @Nullable [] of(Selection selection, long afterStamp) {
    if (selection.episode() != null) {
      return new int[] {ofEpisode(selection.episode())};
    }
    if (selection.device() != null) {
      return new int[] {ofDevice(DeviceKey.of(selection.operator(), selection.device()), 0)};
    }
    if (selection.zone() != null) {
      return new int[] {ofZone(selection.zone())};
    }
    ZoneKeys zones = selection.zoneKeysAfter(afterStamp);
    return zones == null ? null : zones.hashes();
  }

  /// The same for the groups with alerts of some types.
  static int @Nullable [] of(AlertTypes types) {
    return types.hasAnyUsual()
        ? null
        : Arrays.stream(Alert.Type.values()).filter(types::has).mapToInt(Enum::ordinal).toArray();
  }

  static int ofDevice(byte[] bytes, int keyOffset) {
    return (int)
        DEVICES.hashBytesToLong(
            bytes,
            DeviceKey.deviceOffset(bytes, keyOffset),
            DeviceKey.deviceLength(bytes, keyOffset));
  }

  /// @param bytes what the item lies in
  static int ofZone(byte[] bytes, AlertItems item) {
    return (int) ZONES.hashBytesToLong(bytes, item.zoneOffset(), item.zoneLength());
  }

  static int ofZone(String id) {
    return (int) ZONES.hashBytesToLong(id.getBytes(UTF_8));
  }

  private static int ofEpisode(String name) {
    return name.length() == EPISODE_DIGITS && name.chars().allMatch(HexFormat::isHexDigit)
        ? (int) HexFormat.fromHexDigitsToLong(name)
        : ofZone(name);
  }
}
