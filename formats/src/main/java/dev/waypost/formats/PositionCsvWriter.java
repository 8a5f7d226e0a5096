package dev.waypost.formats;

import static dev.waypost.model.Position.ABSENT;
import static dev.waypost.model.Position.UNKNOWN;

import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import java.io.Flushable;
import java.io.IOException;
import java.io.OutputStream;

/// Writes positions as CSV that [PositionReader] reads back to the same rows. Flush it at the end.
public final class PositionCsvWriter implements Flushable {
  private final CsvWriter csv;

  /// Writes the header.
  public PositionCsvWriter(OutputStream out) throws IOException {
    csv = new CsvWriter(out);
    csv.row(
        "operator",
        "device",
        "seq",
        "time",
        "epoch",
        "lat",
        "lon",
        "accuracy_m",
        "speed_mps",
        "floor",
        "received_at");
  }

  public void write(PositionCursor row) throws IOException {
    write(row.toPosition());
  }

  public void write(Position position) throws IOException {
    csv.text(position.operator()).text(position.device());
    count(position.seq());
    time(position.timeMillis());
    count(position.epoch());
    csv.decimal(position.latE7(), 7).decimal(position.lonE7(), 7);
    tenths(position.accuracyDm());
    tenths(position.speedDmps());
    count(position.floor());
    time(position.receivedAtMillis());
    csv.endRow();
  }

  @Override
  public void flush() throws IOException {
    csv.flush();
  }

  private void count(long value) {
    csv.plain(value == ABSENT ? "" : Long.toString(value));
  }

  private void time(long millis) {
    csv.plain(millis == ABSENT ? "" : Times.format(millis));
  }

  private void tenths(int value) {
    if (value == UNKNOWN) {
      csv.plain("");
    } else {
      csv.decimal(value, 1);
    }
  }
}
