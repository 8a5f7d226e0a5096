package dev.waypost.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waypost.model.Alert;
import dev.waypost.model.AlertCursor;
import dev.waypost.model.AlertItems;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.SlotRange;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// Finds closed visits among one operator's records. Each is met once, at its first version, so
/// that a visit which is corrected between two pages is neither missed nor repeated.
final class VisitScan implements AlertRecords.Visitor {
  @FunctionalInterface
  interface Taker {
    /// Takes the newest version of a visit of any episode, and returns whether to go on.
    boolean take(Correction newest, AlertPlace place);
  }

  private final Selection logged;
  private final byte @Nullable [] zone;
  private final byte @Nullable [] key;
  private final SlotRange slots;
  private final AlertPlace from;
  private final long throughStamp;
  private final Overlay overlay;
  private final Taker taker;
  private final AlertCursor group = new AlertCursor();

  /// `logged` picks by the times of first versions.
  VisitScan(
      Selection logged,
      SlotRange slots,
      AlertPlace from,
      long throughStamp,
      Overlay overlay,
      Taker taker) {
    this.logged = logged.withEpisode(null);
    zone = logged.zone() == null ? null : logged.zone().getBytes(UTF_8);
    key = logged.device() == null ? null : DeviceKey.of(logged.operator(), logged.device());
    this.slots = slots;
    this.from = from;
    this.throughStamp = throughStamp;
    this.overlay = overlay;
    this.taker = taker;
  }

  @Override
  public boolean visit(AlertRecords.Stored record) {
    if (record.stamp() > throughStamp) {
      return false;
    }
    group.wrap(record.bytes(), 0, record.bytes().length).next();
    if ((key != null && Arrays.mismatch(key, record.bytes()) < key.length)
        || !slots.contains(group.slot())) {
      return true;
    }
    if (group.isAttachment()) {
      Correction correction = Correction.at(group);
      return correction.kind() == Correction.Kind.VOIDS_EXIT
          || correction.visit().version() != 1
          || offer(correction, record, 0);
    }
    int skip =
        record.stamp() == from.stamp() && record.group() == from.group()
            ? Holes.STAYS.itemsBefore(record, from.alert())
            : 0;
    AlertItems item = group.items();
    for (int number = 0; item.nextStay(); number++) {
      if (number >= skip && isCandidate(item, record)) {
        Visit first = overlay.firstVersion(Visit.endedBy(item.toAlert()));
        if (first != null
            && !offer(
                Correction.first(Correction.Kind.STANDS, logged.operator(), first),
                record,
                number)) {
          return false;
        }
      }
    }
    return true;
  }

  /// The tests that need no episode to be named.
  private boolean isCandidate(AlertItems item, AlertRecords.Stored record) {
    byte[] bytes = record.bytes();
    ZoneKeys zones = logged.zoneKeysAfter(record.stamp() - 1);
    return item.type() == Alert.Type.EXIT
        && logged.overlaps(item.enteredAtMillis(), item.timeMillis())
        && (zones == null || zones.mayHave(AlertKeys.ofZone(bytes, item)))
        && (zone == null
            || Arrays.equals(
                zone,
                0,
                zone.length,
                bytes,
                item.zoneOffset(),
                item.zoneOffset() + item.zoneLength()));
  }

  private boolean offer(Correction first, AlertRecords.Stored record, int number) {
    return !logged.picks(first.visit())
        || taker.take(
            overlay.newest(first),
            new AlertPlace(record.stamp(), record.group(), Holes.STAYS.placeOf(record, number)));
  }
}
