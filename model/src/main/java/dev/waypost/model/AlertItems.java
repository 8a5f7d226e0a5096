package dev.waypost.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// Walks the alerts of one group in stored order, without allocating. Indexes and filters use it to
/// pass over most alerts before any id is hashed.
public final class AlertItems {
  private static final List<Alert.Type> TYPES = List.of(Alert.Type.values());

  private final ByteReader in = new ByteReader();
  private int groupOffset;
  private int groupEnd;

  /// Where the group's doubts begin, or 0 until they have been looked for.
  private int doubtsOffset;

  private long epoch;
  private long seq;
  private long decidedSeq;
  private long timeMillis;
  private int latE7;
  private int lonE7;
  private int noiseMeters;
  private int stays;
  private int count;
  private int passed;

  private int head;
  private int zoneOffset;
  private int zoneLength;
  private int revision;
  private long seqsSince;
  private long insideMillis;
  private long revisionsSince;
  private long epochsSince;
  private long outsideMillis;
  private long unobservedMillis;
  private String noticeEpisode = "";
  private @Nullable Notice notice;

  /// Starts before the first alert of the group that begins at `from`.
  public AlertItems wrap(byte[] bytes, int from, int length) {
    groupOffset = from;
    DeviceKey.skip(in.wrap(bytes, from, length));
    groupEnd = in.i32() + in.position();
    doubtsOffset = 0;
    epoch = in.varint();
    seq = in.varint();
    decidedSeq = seq + in.signed();
    timeMillis = in.signed();
    latE7 = in.i32();
    lonE7 = in.i32();
    noiseMeters = in.u8();
    stays = in.count();
    count = stays + in.count();
    passed = 0;
    notice = null;
    return this;
  }

  /// Moves to the next alert, if there is one.
  public boolean next() {
    if (passed == count) {
      return false;
    }
    passed++;
    int tag = in.u8();
    zoneLength = tag >>> 2 == AlertWriter.LONG_ID ? in.count() : tag >>> 2;
    zoneOffset = in.skip(zoneLength);
    if ((tag & AlertWriter.HAS_KIND) != 0) {
      head = in.u8();
      revision = in.count();
    }
    if (passed <= stays) {
      seqsSince = in.signed();
      insideMillis = in.signed();
      if ((tag & AlertWriter.HAS_REST) != 0) {
        revisionsSince = in.signed();
        epochsSince = in.signed();
        outsideMillis = in.signed();
        unobservedMillis = in.varint();
      }
    } else if (passed == stays + 1) {
      seqsSince = 0;
      insideMillis = 0;
      revisionsSince = 0;
      epochsSince = 0;
      outsideMillis = 0;
      unobservedMillis = 0;
      if ((head & 3) == AlertWriter.NOTICE) {
        noticeEpisode = in.text();
        notice = Notice.readFrom(in);
      }
    }
    return true;
  }

  /// Moves to the next exit or linger, if there is one. They come before the enters.
  public boolean nextStay() {
    return passed < stays && next();
  }

  /// The number of alerts in the group.
  public int count() {
    return count;
  }

  /// Opens a group like this one, with no alerts.
  public void beginCopy(AlertWriter out) {
    out.beginGroup(in.array(), groupOffset, epoch, seq, decidedSeq, timeMillis, latE7, lonE7);
    out.setNoise(noiseMeters);
    out.setDroppedZones(droppedZones());
    if (hasDoubtfulTime()) {
      out.doubtTime();
    }
  }

  /// Few groups have doubts, which follow the items so that a reader may ignore them.
  private boolean hasDoubts() {
    if (doubtsOffset == 0) {
      AlertItems last =
          passed == count
              ? this
              : new AlertItems().wrap(in.array(), groupOffset, groupEnd - groupOffset);
      while (last.passed < count) {
        last.next();
      }
      doubtsOffset = last.in.position();
    }
    return doubtsOffset < groupEnd;
  }

  private boolean hasDoubtfulTime() {
    return hasDoubts() && in.array()[doubtsOffset] != 0;
  }

  private ByteReader doubts() {
    return new ByteReader(in.array(), doubtsOffset + 1, groupEnd - doubtsOffset - 1);
  }

  private long doubtfulMillis() {
    if (passed > stays || !hasDoubts()) {
      return 0;
    }
    ByteReader doubts = doubts();
    long millis = 0;
    while (doubts.hasMore() && doubts.count() < passed) {
      millis = doubts.varint();
    }
    return millis;
  }

  /// Adds the current alert to the group that [#beginCopy] opened.
  void copyTo(AlertWriter out) {
    copyTo(out, flags());
  }

  /// The same with other flags.
  public void copyTo(AlertWriter out, int flags) {
    if (notice != null) {
      out.notice(zone(), revision, noticeEpisode, flags, notice);
    } else if (type() == Alert.Type.ENTER) {
      out.enter(in.array(), zoneOffset, zoneLength, revision, flags);
    } else {
      out.stay(
          type(),
          in.array(),
          zoneOffset,
          zoneLength,
          revision,
          flags,
          openingRevision(),
          epoch - epochsSince,
          seq - seqsSince,
          enteredAtMillis(),
          timeMillis - outsideMillis,
          unobservedMillis);
      out.setDoubtful(doubtfulMillis());
    }
  }

  public Alert.Type type() {
    return notice == null ? TYPES.get(head & 3) : notice.type();
  }

  /// Where the zone's id starts in the wrapped array.
  public int zoneOffset() {
    return zoneOffset;
  }

  public int zoneLength() {
    return zoneLength;
  }

  public String zone() {
    return new String(in.array(), zoneOffset, zoneLength, UTF_8);
  }

  /// All but [Alert#DOUBTFUL_TIME].
  public int flags() {
    return head >>> 2;
  }

  public long decidedSeq() {
    return decidedSeq;
  }

  public long timeMillis() {
    return timeMillis;
  }

  public long enteredAtMillis() {
    return timeMillis - insideMillis;
  }

  /// When the stay or the silence began that the alert tells of. A silence shows where the device
  /// was then.
  public long sinceMillis() {
    return notice instanceof Notice.Silence silence ? silence.sinceMillis() : enteredAtMillis();
  }

  /// See [Alert#rank].
  public int rank() {
    return Alert.rank(type(), flags());
  }

  int openingRevision() {
    return (int) (revision - revisionsSince);
  }

  /// See [ZoneTrace#dropped].
  Map<Notice.OpenZone, byte[]> droppedZones() {
    if (count > 0 && hasDoubts()) {
      for (ByteReader doubts = doubts(); doubts.hasMore(); doubts.varint()) {
        if (doubts.count() == count) {
          return ZoneTrace.readDropped(doubts);
        }
      }
    }
    return Map.of();
  }

  /// The number whose digits name the episode of an alert that is no notice.
  public long episodeBits() {
    return AlertIds.episodeBits(
        in.array(),
        groupOffset,
        zoneOffset,
        zoneLength,
        openingRevision(),
        epoch - epochsSince,
        seq - seqsSince);
  }

  public Alert toAlert() {
    return toAlert(null);
  }

  Alert toAlert(@Nullable ZoneTrace trace) {
    String operator = DeviceKey.operator(in.array(), groupOffset);
    String device = DeviceKey.device(in.array(), groupOffset);
    String zone = zone();
    return new Alert(
        type(),
        operator,
        device,
        zone,
        revision,
        notice != null ? noticeEpisode : AlertIds.episode(episodeBits()),
        epoch,
        seq,
        decidedSeq,
        timeMillis,
        latE7,
        lonE7,
        flags() | (hasDoubtfulTime() ? Alert.DOUBTFUL_TIME : 0),
        enteredAtMillis(),
        timeMillis - outsideMillis,
        unobservedMillis,
        type() == Alert.Type.EXIT ? noiseMeters : 0,
        doubtfulMillis(),
        notice,
        trace);
  }
}
