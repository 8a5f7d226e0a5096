package dev.waypost.engine.query;

import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Episodes;
import dev.waypost.geo.zone.Revisions;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// The open episodes in the zones whose ids pass a test, or only the one of them with a name.
public record SoughtEpisodes(Predicate<String> zones, @Nullable String name) {
  /// Whether a device has any.
  boolean areIn(Device device, Revisions revisions) {
    Episodes open = device.episodes();
    for (int zone : open == null ? new int[0] : open.zones()) {
      if (zones.test(revisions.id(zone))
          && (name == null
              || OpenEpisodes.of(revisions, device, zone).getFirst().episode().equals(name))) {
        return true;
      }
    }
    return false;
  }
}
