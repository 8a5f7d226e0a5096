package dev.waypost.cluster.query;

import dev.waypost.cluster.peer.Method;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.engine.query.DevicePlace;
import dev.waypost.engine.query.DeviceScan;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/// A shard's part in a [Walk] through the devices in an area, in the order of their hashes.
final class PlaceSteps {
  static final Method<Walk.Question, Places> METHOD =
      new Method<>("places/1", Walk.Question.class, Places.class);

  /// How many open episodes the devices that are read between two entries may have.
  private static final int SLICE_PAIRS = 20_000;

  private static final int PAIRS_PER_DEVICE = 50;

  /// A shard that has more than were asked for has filled the page, whose cursor is its last
  /// device.
  record Places(List<DevicePlace> places) implements Walk.Step {
    @Override
    public int count() {
      return places.size();
    }

    @Override
    public Walk.@Nullable Leg rest() {
      return null;
    }
  }

  private PlaceSteps() {}

  static Places answer(Shard shard, Walk.Question question) {
    Walk.Area area = Objects.requireNonNull(question.area());
    String operator = question.selection().operator();
    List<DevicePlace> places = new ArrayList<>();
    Long afterHash = area.afterHash();
    // A device that is retired meanwhile leaves room for another.
    for (boolean more = true; more && places.size() < question.limit(); ) {
      var range = new DeviceScan.Range(operator, question.slotsAt(shard), afterHash);
      int wanted = question.limit() - places.size();
      List<DeviceScan.Found> found =
          Scans.look(shard, engine -> engine.scanBoxes(range, area.boxes(), wanted));
      Iterator<DeviceScan.Found> left = found.iterator();
      Scans.inSlices(shard, _ -> addSome(shard, operator, left, places) ? places : null);
      more = found.size() == wanted;
      afterHash = more ? Long.valueOf(found.getLast().hash()) : null;
    }
    return new Places(places);
  }

  /// Returns whether none are left.
  private static boolean addSome(
      Shard shard, String operator, Iterator<DeviceScan.Found> left, List<DevicePlace> places) {
    for (int pairs = 0; pairs < SLICE_PAIRS && left.hasNext(); pairs += PAIRS_PER_DEVICE) {
      String device = left.next().device();
      var place = shard.withEngine(engine -> engine.queries().place(operator, device));
      place.ifPresent(places::add);
      pairs += place.map(DevicePlace::zones).orElse(0);
    }
    return !left.hasNext();
  }
}
