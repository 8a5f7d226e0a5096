package dev.waypost.store;

import dev.waypost.model.Alert;
import dev.waypost.model.AlertCursor;
import dev.waypost.model.AlertItems;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/// Finds the visits, and the alerts beside them, that were logged long after their own times. The
/// segments' filters spare it from reading the rest.
public final class LateAlerts {
  /// An alert or a version of a visit, and the revision that it names.
  public record Mention(
      long loggedMillis, String operator, String zone, int revision, long lastInsideMillis) {}

  private final AlertLog log;
  private final SegmentSeries.View<AlertHead> view;
  private final long lateMillis;

  /// For the log as it is now, and what was logged more than `lateMillis` after its time.
  public LateAlerts(AlertLog log, long lateMillis) {
    this.log = log;
    this.lateMillis = lateMillis;
    view = log.view();
  }

  /// Oldest first.
  public List<SegmentId> segments() {
    return view.segments().stream().map(Segment::id).toList();
  }

  /// @param number a place in [#segments]
  public void readSegment(int number, Consumer<Mention> reader) throws IOException {
    Segment<AlertHead> segment = view.segments().get(number);
    Selection period =
        Selection.of(Selection.ALL_OPERATORS)
            .between(Long.MIN_VALUE, log.clock().millis(segment.id().lastStamp()) - lateMillis);
    if (segment.id().mayOverlap(period)) {
      var _ = log.forEachPart(segment, 0, records -> read(records, period, reader));
    }
  }

  /// Reads what is in no segment yet.
  public void readHead(Consumer<Mention> reader) throws IOException {
    var _ =
        view.head()
            .records()
            .forEach(AlertPlace.START, record -> record.group() == 0 || read(record, reader));
  }

  private boolean read(AlertRecords records, Selection period, Consumer<Mention> reader)
      throws IOException {
    for (String operator : records.alertedOperators()) {
      var _ =
          records.forEach(
              records.list(operator, period.withOperator(operator)),
              AlertPlace.START,
              record -> read(record, reader));
    }
    return true;
  }

  private boolean read(AlertRecords.Stored record, Consumer<Mention> reader) {
    long loggedMillis = log.clock().millis(record.stamp());
    var group = AlertCursor.over(record.bytes());
    if (group.next() && group.isAttachment()) {
      Correction version = Correction.at(group);
      Visit visit = version.visit();
      if (version.kind() != Correction.Kind.ERASED
          && visit.endMillis() < loggedMillis - lateMillis) {
        reader.accept(
            new Mention(
                loggedMillis,
                version.operator(),
                visit.zone(),
                visit.revision(),
                visit.lastInsideAtMillis()));
      }
      return true;
    }
    for (AlertItems item = group.items(); item.next(); ) {
      if (item.timeMillis() < loggedMillis - lateMillis) {
        Alert alert = item.toAlert();
        if (alert.hasZone()) {
          reader.accept(
              new Mention(
                  loggedMillis,
                  alert.operator(),
                  alert.zone(),
                  alert.revision(),
                  alert.lastInsideAtMillis()));
        }
      }
    }
    return true;
  }
}
