package dev.waypost.model;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/// Walks the groups that [AlertWriter] wrote. Stepping over a group decodes only its key.
public final class AlertCursor {
  private final ByteReader in = new ByteReader();
  private final AlertItems items = new AlertItems();
  private int offset;

  public static AlertCursor over(byte[] groups) {
    return new AlertCursor().wrap(groups, 0, groups.length);
  }

  public AlertCursor wrap(byte[] groups, int from, int length) {
    in.wrap(groups, from, length);
    return this;
  }

  /// Moves to the next group, if there is one.
  public boolean next() {
    if (!in.hasMore()) {
      return false;
    }
    offset = in.position();
    DeviceKey.skip(in);
    in.skip(in.i32());
    return true;
  }

  public byte[] array() {
    return in.array();
  }

  /// Where the group, and so its [DeviceKey], starts in [#array].
  public int offset() {
    return offset;
  }

  public int length() {
    return in.position() - offset;
  }

  public int slot() {
    return DeviceKey.slot(DeviceKey.hash(in.array(), offset));
  }

  public String operator() {
    return DeviceKey.operator(in.array(), offset);
  }

  public String device() {
    return DeviceKey.device(in.array(), offset);
  }

  /// Decodes this group's alerts, in the order that users see.
  public List<Alert> alerts() {
    return decode(AlertItems::toAlert);
  }

  /// The same, each with its [ZoneTrace].
  public List<Alert> tracedAlerts() {
    Map<Notice.OpenZone, byte[]> dropped = items().droppedZones();
    return decode(item -> item.toAlert(new ZoneTrace(item.openingRevision(), dropped)));
  }

  private List<Alert> decode(Function<AlertItems, Alert> decoder) {
    List<Alert> alerts = new ArrayList<>();
    for (AlertItems item = items(); item.next(); ) {
      alerts.add(decoder.apply(item));
    }
    alerts.sort(Alert.WITHIN_POSITION);
    return alerts;
  }

  /// A walk over this group's alerts, valid until the next call.
  public AlertItems items() {
    return items.wrap(in.array(), offset, length());
  }

  /// The number of alerts in this group.
  public int count() {
    return items().count();
  }

  /// Whether this group is from [AlertWriter#attach].
  public boolean isAttachment() {
    return count() == 0;
  }

  /// What is attached.
  public ByteReader attachment() {
    int header =
        DeviceKey.length(in.array(), offset) + Integer.BYTES + AlertWriter.EMPTY_GROUP_BYTES;
    return new ByteReader(in.array(), offset + header, length() - header);
  }

  /// Writes a group that holds only `alerts().subList(from, to)`.
  public void slice(int from, int to, ByteWriter out) {
    record Item(int rank, String zone, int number) {}
    List<Item> all = new ArrayList<>();
    for (AlertItems item = items(); item.next(); ) {
      all.add(new Item(item.rank(), item.zone(), all.size()));
    }
    all.sort(Comparator.comparingInt(Item::rank).thenComparing(Item::zone));
    BitSet kept = new BitSet();
    all.subList(from, to).forEach(item -> kept.set(item.number()));
    AlertWriter copy = new AlertWriter();
    AlertItems item = items();
    item.beginCopy(copy);
    for (int number = 0; item.next(); number++) {
      if (kept.get(number)) {
        item.copyTo(copy);
      }
    }
    copy.endGroup();
    out.raw(copy.array(), 0, copy.size());
  }

  /// Decodes every group that is left.
  public List<Alert> drain() {
    List<Alert> all = new ArrayList<>();
    while (next()) {
      all.addAll(alerts());
    }
    return all;
  }
}
