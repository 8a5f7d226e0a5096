package dev.waypost.model;

import java.util.ArrayList;
import java.util.List;

/// Walks the groups that [AlertWriter] wrote. Stepping over a group decodes only its key.
public final class AlertCursor {
  private static final List<Alert.Type> TYPES = List.of(Alert.Type.values());

  private final ByteReader in = new ByteReader();
  private int offset;
  private int bodyOffset;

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
    bodyOffset = in.skip(in.i32());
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
    ByteReader body = new ByteReader(in.array(), bodyOffset, in.position() - bodyOffset);
    String operator = operator();
    String device = device();
    long epoch = body.varint();
    long seq = body.varint();
    long decidedSeq = seq + body.signed();
    long time = body.signed();
    int latE7 = body.i32();
    int lonE7 = body.i32();
    List<Alert> alerts = new ArrayList<>();
    while (body.hasMore()) {
      int head = body.u8();
      Alert.Type type = TYPES.get(head & 3);
      String zone = body.text();
      int revision = body.count();
      boolean opens = type == Alert.Type.ENTER;
      int openingRevision = opens ? revision : (int) (revision - body.signed());
      long openingEpoch = opens ? epoch : epoch - body.signed();
      long openingSeq = opens ? seq : seq - body.signed();
      long enteredAt = opens ? time : time - body.signed();
      long lastInsideAt = opens ? time : time - body.signed();
      long unobserved = opens ? 0 : body.varint();
      String episode =
          AlertIds.episode(operator, device, zone, openingRevision, openingEpoch, openingSeq);
      alerts.add(
          new Alert(
              type,
              operator,
              device,
              zone,
              revision,
              episode,
              epoch,
              seq,
              decidedSeq,
              time,
              latE7,
              lonE7,
              head >>> 2,
              enteredAt,
              lastInsideAt,
              unobserved));
    }
    alerts.sort(Alert.WITHIN_POSITION);
    return alerts;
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
