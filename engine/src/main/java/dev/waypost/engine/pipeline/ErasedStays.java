package dev.waypost.engine.pipeline;

import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Episodes;
import dev.waypost.engine.state.GapNotes;
import dev.waypost.engine.state.Retraces;
import dev.waypost.engine.state.Tentatives;
import dev.waypost.engine.track.Estimate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;

/// Ends some of a device's open stays with no alert. Its next position inside such a zone begins a
/// new one.
record ErasedStays(Pipeline pipeline, Device device) {
  boolean anyBeganBefore(long millis) {
    Episodes open = device.episodes();
    return open != null
        && Arrays.stream(open.zones())
            .anyMatch(zone -> open.enteredAtMillis(open.find(zone)) < millis);
  }

  /// Ends those that began at certain times and those that are named, and returns their episodes.
  List<String> end(LongPredicate began, Set<String> named) {
    redateEnters(began);
    List<String> ended = close(began, named, _ -> false);
    device.rows.episodes.settle(device.index());
    pipeline.waits.countWaiting(device);
    pipeline.world.meter.charge(device, 0);
    return ended;
  }

  /// The part of that which may be done while a position is being judged.
  ///
  /// @param spared by their revisions
  List<String> close(LongPredicate began, Set<String> named, IntPredicate spared) {
    if (device.episodeCount() == 0) {
      return List.of();
    }
    List<String> ended = new ArrayList<>();
    Episodes open = device.episodesToChange();
    for (int zone : open.zones()) {
      int pair = open.find(zone);
      String episode = pipeline.transitions.episode(device, open, pair);
      if ((began.test(open.enteredAtMillis(pair)) || named.contains(episode))
          && !spared.test(open.revision(pair))) {
        ended.add(episode);
        closePair(open, pair);
      }
    }
    device.episodesChanged();
    device.operator().tally.openPairs -= ended.size();
    return ended.stream().sorted().toList();
  }

  /// The pin has the pair worked out afresh at the next position, though no edge is crossed.
  private void closePair(Episodes open, int pair) {
    int zone = open.zone(pair);
    int revision = open.revision(pair);
    open.removeInMargin(revision);
    open.close(pair);
    device.pins().merge(zone, revision, Math::max);
    Tentatives all = device.rows.tentatives;
    for (int node = all.first(device.index()); node != Tentatives.NONE; ) {
      boolean isItsExit =
          all.kind(node) == Tentatives.Kind.EXIT
              && pipeline.world.revisions.zone(all.revision(node)) == zone;
      node = isItsExit ? all.remove(device, node) : all.next(node);
    }
    if (GapNotes.has(device)) {
      device.rows.notes.visit(device, zone);
    }
    if (device.has(Device.OUTAGES)) {
      device.outages().visited(zone, pipeline.world.spill);
    }
    Retraces.breakOff(device);
  }

  /// An enter that is undecided, and would be dated to such a time, is dated to the last position.
  private void redateEnters(LongPredicate began) {
    Tentatives all = device.rows.tentatives;
    for (int node = all.first(device.index()); node != Tentatives.NONE; node = all.next(node)) {
      Fix since = all.since(node, new Fix());
      if (all.kind(node) != Tentatives.Kind.EXIT && began.test(since.timeMillis)) {
        since.epoch = device.believedEpoch();
        since.seq = device.believedSeq();
        since.timeMillis = device.believedTimeMillis();
        since.latE7 = device.latE7();
        since.lonE7 = device.lonE7();
        since.unobservedDs = device.believedUnobservedDs();
        all.setSince(node, since);
        Estimate place = all.place(node, new Estimate());
        place.latE7 = device.placeLatE7();
        place.lonE7 = device.placeLonE7();
        all.setPlace(node, place);
      }
    }
  }
}
