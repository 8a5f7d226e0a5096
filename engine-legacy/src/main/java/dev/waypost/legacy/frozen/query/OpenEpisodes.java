package dev.waypost.legacy.frozen.query;

import dev.waypost.geo.zone.Revisions;
import dev.waypost.legacy.frozen.state.Device;
import dev.waypost.legacy.frozen.state.Episodes;
import dev.waypost.legacy.frozen.state.Unobserved;
import dev.waypost.model.AlertIds;
import dev.waypost.model.DeviceKey;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// A copy of one device's open episodes, in order of zone id. Copying is quick. Their ids are
/// worked out when the first is read, which may be on any one thread while the engine goes on.
final class OpenEpisodes extends AbstractList<OpenEpisode> {
  private final Revisions revisions;
  private final String operator;
  private final String device;
  private final long hash;
  private final long believedTimeMillis;
  private final int unobservedDs;
  private final int unobservedRest;
  private final Episodes episodes;
  private final int[] zones;
  private @Nullable List<OpenEpisode> listed;

  private OpenEpisodes(Revisions revisions, Device of, Episodes open, int[] zones) {
    this.revisions = revisions;
    this.zones = zones;
    operator = of.operator().name;
    device = of.name();
    hash = DeviceKey.hash(of.key(), 0);
    believedTimeMillis = of.believedTimeMillis();
    unobservedDs = of.believedUnobservedDs();
    unobservedRest = Unobserved.restOf(of, unobservedDs);
    episodes = open;
  }

  /// Those in one zone, or in all for [Revisions#NONE].
  static List<OpenEpisode> of(Revisions revisions, Device device, int zone) {
    Episodes open = device.episodes();
    if (open == null || (zone != Revisions.NONE && open.find(zone) == Episodes.NONE)) {
      return List.of();
    }
    return zone == Revisions.NONE
        ? new OpenEpisodes(revisions, device, open.copy(0), open.zones())
        : List.copyOf(new OpenEpisodes(revisions, device, open, new int[] {zone}));
  }

  @Override
  public int size() {
    return zones.length;
  }

  @Override
  public OpenEpisode get(int index) {
    if (listed == null) {
      listed =
          Arrays.stream(zones)
              .mapToObj(zone -> describe(episodes.find(zone)))
              .sorted(Comparator.comparing(OpenEpisode::zone))
              .toList();
    }
    return listed.get(index);
  }

  private OpenEpisode describe(int pair) {
    String zone = revisions.id(episodes.revision(pair));
    long enteredAt = episodes.enteredAtMillis(pair);
    return new OpenEpisode(
        device,
        hash,
        zone,
        revisions.number(episodes.revision(pair)),
        AlertIds.episode(
            operator,
            device,
            zone,
            episodes.openingNumber(pair),
            episodes.openingEpoch(pair),
            episodes.openingSeq(pair)),
        enteredAt,
        Math.max(believedTimeMillis, enteredAt),
        Math.max(0, Unobserved.since(episodes, pair, unobservedDs, unobservedRest)),
        episodes.lingered(pair));
  }
}
