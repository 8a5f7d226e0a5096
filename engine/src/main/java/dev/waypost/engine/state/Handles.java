package dev.waypost.engine.state;

import dev.waypost.engine.storage.ZoneNotes;
import dev.waypost.geo.zone.Survivors;
import java.util.Map;
import java.util.TreeMap;

/// Takes the handles that a device holds over to the catalog's next generation.
public final class Handles {
  private static final Part[] PARTS = Part.values();

  private Handles() {}

  /// Whether that generation keeps all that the device's episodes and tentatives need.
  public static boolean survive(Device device, Survivors survivors) {
    Episodes open = device.episodes();
    return device.rows.tentatives.survive(device.index(), survivors)
        && (open == null || open.survive(survivors));
  }

  /// Only if they [#survive]. Its outages are left to `LateVisits`.
  public static void renumber(Device device, Survivors survivors) {
    long first = survivors.horizon().version();
    device.setView(
        Math.max(device.viewVersion(), first),
        Math.max(device.viewUndatedVersion(), first),
        device.viewTimeMillis());
    for (Part part : PARTS) {
      switch (part) {
        case EXTRAS -> renumberExtras(device, survivors);
        case EPISODES -> renumberEpisodes(device, survivors);
        case TENTATIVES -> device.rows.tentatives.renumber(device.index(), survivors);
        case NOTES -> {} // `LateVisits` has made extras of them.
        case LONE_POSITIONS -> {} // It holds no handle.
        case SUSPECTS, WATCHES -> {} // They name zones by their ids, if at all.
        case null -> throw new AssertionError();
      }
    }
  }

  private static void renumberEpisodes(Device device, Survivors survivors) {
    if (device.episodeCount() > 0) {
      device.episodesToChange().renumber(survivors);
      device.rows.episodes.settle(device.index());
    }
  }

  private static void renumberExtras(Device device, Survivors survivors) {
    if (device.has(Device.PINS)) {
      Map<Integer, Integer> moved = renumbered(device.pins(), survivors);
      device.pins().clear();
      device.pins().putAll(moved);
      device.pairTimes().renumber(survivors, device.spill());
    }
    Extras extras = device.has(Device.EXTRAS) ? device.wholeExtras() : null;
    if (extras != null) {
      Map<Integer, Integer> early = new TreeMap<>();
      extras.earlyRevisions.forEach((zone, note) -> early.put(zone, (int) note[0]));
      extras.earlyRevisions = new ZoneNotes(1);
      renumbered(early, survivors)
          .forEach((zone, revision) -> extras.earlyRevisions.put(zone, device.spill(), revision));
    }
  }

  private static Map<Integer, Integer> renumbered(
      Map<Integer, Integer> revisionsByZone, Survivors survivors) {
    Map<Integer, Integer> moved = new TreeMap<>();
    revisionsByZone.forEach(
        (zone, revision) -> {
          if (survivors.keeps(revision)) {
            moved.put(survivors.zone(zone), survivors.revision(revision));
          }
        });
    return moved;
  }
}
