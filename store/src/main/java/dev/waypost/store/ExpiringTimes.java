package dev.waypost.store;

import dev.waypost.model.Alert;
import dev.waypost.model.AlertCursor;
import dev.waypost.model.AlertItems;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import dev.waypost.store.AlertLog.Wanted;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/// Finds how far into each operator's past a retention would cut. Retention goes by arrival and
/// queries go by the devices' own times, so this reads what is about to be dropped.
public final class ExpiringTimes {
  /// In place of an operator: a time that holds for all, since what was dropped was not read.
  public static final String EVERY_OPERATOR = "";

  /// A full disk must not wait for a long read, so older segments are dated by their arrival.
  private static final long MAX_READ_BYTES = 256L << 20;

  /// A time that is further ahead of its arrival is wild, and would mark periods yet to come.
  static final long MAX_AHEAD_MILLIS = TimeUnit.DAYS.toMillis(1);

  private final SegmentSeries<PositionHead> positions;
  private final SegmentSeries<AlertHead> alerts;
  private final AlertLog log;
  private final SegmentReads reads;

  ExpiringTimes(
      SegmentSeries<PositionHead> positions,
      SegmentSeries<AlertHead> alerts,
      AlertLog log,
      SegmentReads reads) {
    this.positions = positions;
    this.alerts = alerts;
    this.log = log;
    this.reads = reads;
  }

  /// By operator, the latest time of a position, or the latest end of a visit, that would go.
  public Map<String, Long> latestMillis(SegmentId.Kind kind, Retention order) throws IOException {
    return switch (kind) {
      case POSITIONS -> {
        try (var _ = positions.lease()) {
          yield latestMillis(positions, order, this::readPositions);
        }
      }
      case ALERTS -> {
        Map<String, Long> ends =
            latestMillis(alerts, order, (segment, latest) -> readVisits(segment, order, latest));
        for (Map.Entry<String, Long> end : ends.entrySet()) {
          if (!end.getKey().equals(EVERY_OPERATOR)) {
            end.setValue(correctedMillis(end.getKey(), end.getValue(), order));
          }
        }
        yield ends;
      }
    };
  }

  /// A visit goes with its first version, though a correction that stays may have given it a later
  /// end than `latestMillis`. Returns the latest of all.
  private long correctedMillis(String operator, long latestMillis, Retention order)
      throws IOException {
    long keptStamp =
        alerts.view().segments().stream()
            .map(Segment::id)
            .filter(id -> order.changes(id) && !order.awaiting(id).contains(operator))
            .mapToLong(id -> id.lastStamp() + 1)
            .reduce(0, Math::max);
    Selection edge = Selection.of(operator).between(latestMillis, latestMillis + 1);
    String list = AlertRecords.correctionsOf(operator);
    Map<String, Correction> newest = new HashMap<>();
    AlertRecords.Visitor adder =
        record -> {
          Correction each = Correction.in(record);
          if (each.visit().version() > 1 && edge.overlaps(each.firstMillis(), each.lastMillis())) {
            newest.put(each.visit().episode(), each);
          }
          return true;
        };
    var from = new AlertPlace(keptStamp, 0, 0);
    log.forEachPart(
        keptStamp,
        Wanted.visits(edge, list),
        records -> records.forEach(records.list(list, edge), from, adder));
    newest.values().removeIf(each -> each.kind() != Correction.Kind.STANDS);
    if (!newest.isEmpty()) {
      new VisitLog(log)
          .newestVersions(edge, keptStamp, Long.MAX_VALUE, Integer.MAX_VALUE)
          .forEach(kept -> newest.remove(kept.visit().episode()));
    }
    return newest.values().stream()
        .mapToLong(each -> each.visit().endMillis())
        .reduce(latestMillis, Math::max);
  }

  /// The stamp through which some of this kind of history has been dropped already, or 0.
  public long droppedThroughStamp(SegmentId.Kind kind) {
    SegmentSeries.View<?> view =
        kind == SegmentId.Kind.POSITIONS ? positions.view() : alerts.view();
    return view.segments().stream()
        .map(Segment::id)
        .filter(id -> id.keeps(null))
        .findFirst()
        .map(SegmentId::afterStamp)
        .orElse(view.headAfterStamp());
  }

  /// Every position and alert that is kept, in spools too, was logged after this stamp. It is
  /// `Long.MAX_VALUE` if none is.
  public long keptAfterStamp() {
    return Math.min(keptAfterStamp(positions.view()), keptAfterStamp(alerts.view()));
  }

  private static long keptAfterStamp(SegmentSeries.View<?> view) {
    if (!view.segments().isEmpty()) {
      return view.segments().getFirst().id().afterStamp();
    }
    return view.head().isEmpty() ? Long.MAX_VALUE : view.headAfterStamp();
  }

  private interface Reading<H extends Head> {
    void read(Segment<H> segment, Latest latest) throws IOException;
  }

  /// Gathers the times of one segment.
  private record Latest(Map<String, Long> byOperator, long arrivedByMillis) {
    void add(String operator, long millis) {
      if (millis <= arrivedByMillis + MAX_AHEAD_MILLIS) {
        byOperator.merge(operator, millis, Math::max);
      }
    }
  }

  private <H extends Head> Map<String, Long> latestMillis(
      SegmentSeries<H> series, Retention order, Reading<H> reading) throws IOException {
    Map<String, Long> byOperator = new HashMap<>();
    long readBytes = 0;
    for (Segment<H> segment : series.view().segments().reversed()) {
      if (order.changes(segment.id())) {
        var latest = new Latest(byOperator, segment.id().lastStamp() / 1000);
        if (readBytes > MAX_READ_BYTES || !isRead(segment, reading, latest)) {
          latest.add(EVERY_OPERATOR, latest.arrivedByMillis());
        }
        SegmentId id = segment.id();
        readBytes += id.isArchived() ? id.object().sizeBytes() : reads.folder().sizeBytes(id);
      }
    }
    return byOperator;
  }

  private static <H extends Head> boolean isRead(
      Segment<H> segment, Reading<H> reading, Latest latest) throws IOException {
    try {
      reading.read(segment, latest);
      return true;
    } catch (DamagedSegmentException _) {
      return false;
    }
  }

  private void readPositions(Segment<PositionHead> segment, Latest latest) throws IOException {
    SlotRange slots = positions.slots();
    long from = CodedTrack.firstRankOf(slots.from());
    long to = CodedTrack.firstRankOf(slots.to());
    reads.forEach(
        segment,
        head -> {
          for (String operator : head.operators()) {
            head.forEach(operator, from, to, dating(operator, segment.id().afterStamp(), latest));
          }
          return true;
        },
        part -> {
          for (String operator : SegmentDirectory.readAll(part.pages()).keySet()) {
            PositionSegment.forEach(
                part.pages(), operator, from, to, dating(operator, part.afterStamp(), latest));
          }
          return true;
        });
  }

  private static CodedTrack.Visitor dating(String operator, long afterStamp, Latest latest) {
    var codec = new TrackCodec(afterStamp);
    var rows = new PositionWriter(256);
    return track ->
        codec.decode(
            track,
            rows,
            () -> {
              for (PositionCursor row = rows.cursor(); row.next(); ) {
                latest.add(operator, PositionArchive.takenAtMillis(row));
              }
              rows.clear();
              return true;
            });
  }

  private void readVisits(Segment<AlertHead> segment, Retention order, Latest latest)
      throws IOException {
    List<String> staying = order.awaiting(segment.id());
    var group = new AlertCursor();
    log.forEachPart(
        segment,
        0,
        records -> {
          for (String operator : records.alertedOperators()) {
            if (!staying.contains(operator)) {
              records.forEach(
                  records.list(operator, null),
                  AlertPlace.START,
                  record -> {
                    group.wrap(record.bytes(), 0, record.bytes().length).next();
                    if (group.isAttachment()) {
                      Correction version = Correction.at(group);
                      if (version.kind() == Correction.Kind.STANDS) {
                        latest.add(operator, version.visit().endMillis());
                      }
                      return true;
                    }
                    for (AlertItems item = group.items(); item.nextStay(); ) {
                      if (item.type() == Alert.Type.EXIT) {
                        latest.add(operator, item.timeMillis());
                      }
                    }
                    return true;
                  });
            }
          }
          return true;
        });
  }
}
