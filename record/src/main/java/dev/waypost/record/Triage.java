package dev.waypost.record;

import dev.waypost.engine.query.DevicePlace;
import dev.waypost.engine.query.DeviceStatus;
import dev.waypost.engine.tick.Limits;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.geo.search.ZoneProbe;
import dev.waypost.geo.shape.Bounds;
import dev.waypost.geo.zone.OperatorZones;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.geo.zone.ZoneView;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.LateStretch;
import java.io.IOException;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/// Tells, without reading a track, that a few stragglers can move no visit by themselves: the
/// positions beside them raised no alert, and they lie in just the zones that the device was in.
///
/// That leaves out what they would have taught the filter, and the seconds that they would take off
/// `unobserved_s`. So it says only that their review can wait. For one thread.
final class Triage {
  /// By which a position may have come sooner than those after it.
  private static final long JITTER_MILLIS = 10 * Limits.SECOND;

  /// A straggler bends the line between its neighbours. A zone that only the bent line meets is
  /// hardly further from it than this for each second between positions.
  private static final double BEND_MPS = 10;

  private static final int MOST_ZONES = 512;

  private final ZoneCatalog zones;
  private final ZoneProbe probe;
  private final RecentAlerts alerts;

  Triage(Archive archive) {
    zones = archive.edits().catalog();
    probe = zones.newProbe();
    alerts = new RecentAlerts(archive.history().alerts());
  }

  boolean seemsHarmless(Present present) throws IOException {
    Dossier dossier = present.dossier();
    DeviceStatus status = present.status();
    if (dossier.stragglers().isEmpty()
        || !dossier.stays().isEmpty()
        || status == null
        || status.usualIntervalMillis() == 0
        || Present.judgedMillis(status) <= dossier.toMillis()) {
      return false;
    }
    long besideMillis = 3 * status.usualIntervalMillis() / 2;
    long fromMillis = dossier.fromMillis() - besideMillis;
    long agoMillis = Present.judgedMillis(status) - fromMillis + JITTER_MILLIS;
    alerts.follow(present.stamp());
    OptionalLong gained =
        alerts.gainedAfter(
            DeviceKey.of(dossier.operator(), dossier.device()),
            fromMillis,
            dossier.toMillis() + besideMillis,
            dossier.latecomers().stamp() - 1000 * agoMillis);
    long now = status.episodes().stream().mapToLong(open -> RecentAlerts.hash(open.zone())).sum();
    return gained.isPresent()
        && dossier.stragglers().stream()
            .allMatch(spot -> isInJust(now - gained.getAsLong(), spot, present, status));
  }

  /// Whether a straggler is in these zones and no other, and near none that it may have crossed.
  private boolean isInJust(
      long expected, LateStretch.Spot spot, Present present, DeviceStatus status) {
    Revisions revisions = zones.revisions();
    double reachMeters =
        Limits.EXIT_MARGIN_METERS
            + BEND_MPS * Math.min(status.usualIntervalMillis(), Limits.CROSSING_SPAN_MILLIS) / 1000;
    var point = new Bounds(spot.lonE7(), spot.latE7(), spot.lonE7(), spot.latE7());
    OperatorZones own = zones.operator(status.operator());
    ZoneView view = ZoneView.at(present.catalogVersion(), present.dossier().fromMillis());
    Bounds box = point.widened(reachMeters);
    byte[] key = DeviceKey.of(status.operator(), present.dossier().device());
    int[] near =
        IntStream.concat(
                Arrays.stream(zones.inBox(own, view, box, MOST_ZONES)),
                Arrays.stream(zones.jobs().between(key, 0, view.version()))
                    .filter(
                        job ->
                            revisions.governs(job, view) && revisions.bounds(job).intersects(box)))
            .toArray();
    long inside = 0;
    for (int revision : near) {
      if (probe.contains(revision, spot.lonE7(), spot.latE7())
          || isKeptIn(revision, spot, status)) {
        inside += RecentAlerts.hash(revisions.id(revision));
      } else if (revisions.crossings(revision)
          && probe.within(revision, spot.lonE7(), spot.latE7(), reachMeters)) {
        return false;
      }
    }
    return near.length < MOST_ZONES && inside == expected;
  }

  /// Whether a straggler is within the exit margin of a zone that its device is still in.
  private boolean isKeptIn(int revision, LateStretch.Spot spot, DeviceStatus status) {
    DevicePlace place = status.place();
    double marginMeters = zones.revisions().exitMarginMeters(revision);
    return place != null
        && !status.episodes().isEmpty()
        && probe.within(
            revision,
            spot.lonE7(),
            spot.latE7(),
            Double.isNaN(marginMeters)
                ? place.exitMarginMeters()
                : Math.min(marginMeters, place.exitMarginMeters()))
        && status.episodes().stream()
            .anyMatch(open -> open.zone().equals(zones.revisions().id(revision)));
  }
}
