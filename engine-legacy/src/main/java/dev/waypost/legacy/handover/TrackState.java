package dev.waypost.legacy.handover;

import static dev.waypost.legacy.frozen.state.Device.MOVING;
import static dev.waypost.legacy.frozen.state.Device.PLACED;
import static dev.waypost.legacy.frozen.state.Device.QUIET;
import static dev.waypost.legacy.frozen.state.Device.WITHHELD;
import static dev.waypost.legacy.frozen.state.Tentatives.NONE;

import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Tentatives;
import dev.waypost.engine.track.Estimate;
import dev.waypost.geo.zone.ZoneView;
import dev.waypost.legacy.frozen.track.TrackFilter;

/// Where a device is believed to be, its filter, and the positions and transitions in doubt.
final class TrackState {
  private TrackState() {}

  static void copy(dev.waypost.legacy.frozen.state.Device from, Device to) {
    Fix believed = new Fix();
    believed.epoch = from.believedEpoch();
    believed.seq = from.believedSeq();
    believed.timeMillis = from.believedTimeMillis();
    believed.latE7 = from.latE7();
    believed.lonE7 = from.lonE7();
    believed.unobservedDs = from.believedUnobservedDs();
    to.setBelieved(believed, from.placeLatE7(), from.placeLonE7(), from.marginMeters());
    System.arraycopy(from.row(), from.filterAt(), to.row(), to.filterAt(), TrackFilter.LONGS);
    dev.waypost.engine.track.TrackFilter.adopt(to.row(), to.filterAt());
    to.set(Device.PLACED, from.has(PLACED));
    to.set(Device.MOVING, from.has(MOVING));
    to.set(Device.QUIET, from.has(QUIET));
    to.set(Device.WITHHELD, from.has(WITHHELD));
    for (int i = 0; i < from.suspectCount(); i++) {
      to.addSuspect(Fixes.of(from.suspect(i, new dev.waypost.legacy.frozen.sequence.Fix())));
    }
    copyTentatives(from, to);
  }

  private static void copyTentatives(dev.waypost.legacy.frozen.state.Device from, Device to) {
    var all = from.rows.tentatives;
    Tentatives own = to.rows.tentatives;
    for (int node = all.first(from.index()); node != NONE; node = all.next(node)) {
      Fix since = Fixes.of(all.since(node, new dev.waypost.legacy.frozen.sequence.Fix()));
      int copy =
          own.add(to, Tentatives.Kind.valueOf(all.kind(node).name()), all.revision(node), since);
      var stop = all.place(node, new dev.waypost.legacy.frozen.track.Estimate());
      Estimate place = new Estimate();
      place.setExact(stop.latE7, stop.lonE7);
      place.sigmaMeters = stop.sigmaMeters;
      place.stoodMillis = stop.stoodMillis;
      own.setPlace(copy, place);
      own.setView(copy, all.view(node, new ZoneView()));
      own.setLastInsideMillis(copy, all.lastInsideMillis(node));
    }
  }
}
