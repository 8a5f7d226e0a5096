package dev.waypost.formats.position;

import static dev.waypost.model.Position.ABSENT;
import static dev.waypost.model.Position.UNKNOWN;

import dev.waypost.formats.text.CsvWriter;
import dev.waypost.formats.value.TimeReader;
import dev.waypost.model.ClusterEvent;
import dev.waypost.model.GuessedSpeed;
import dev.waypost.model.Hindrance;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.Rules;
import java.io.Flushable;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Writes positions as CSV that [PositionReader] reads back to the same rows. Flush it at the end.
public final class PositionCsvWriter implements Flushable {
  private static final String HEADER =
      "operator,device,seq,time,epoch,lat,lon,accuracy_m,speed_mps,floor,received_at";

  private static final String HISTORY_HEADER =
      ",cluster_time,cluster_event,cluster_rules,cluster_stood_ms,cluster_lead_ms,cluster_refusing"
          + ",cluster_guessed_speed";

  /// The `cluster_event` of the row that [#writePresumed] writes.
  static final String PRESUMED = "presumed";

  /// From `epoch` to `speed_mps`.
  private static final int COLUMNS_OF_A_FIX = 5;

  private final CsvWriter csv;
  private final boolean history;

  /// Writes the header.
  public PositionCsvWriter(OutputStream out) throws IOException {
    this(out, false);
  }

  /// @param history whether to add the columns that `replay` needs
  public PositionCsvWriter(OutputStream out, boolean history) throws IOException {
    this.history = history;
    csv = new CsvWriter(out);
    csv.plain(history ? HEADER + HISTORY_HEADER : HEADER).endRow();
  }

  /// Whether a header is one that this class writes.
  static boolean isOwn(List<String> header) {
    return String.join(",", header).startsWith(HEADER);
  }

  /// Writes a row that says when an alert was presumed for a device.
  public void writePresumed(String operator, String device, long millis) throws IOException {
    writePlaceless(operator, device, ABSENT, ABSENT, ABSENT);
    endRow(millis, PRESUMED, null, Hindrance.NONE, null);
  }

  public void write(PositionCursor row, long clusterMillis) throws IOException {
    if (row.event() == ClusterEvent.NONE) {
      writeFields(row.toPosition());
    } else {
      boolean timed = row.event() == ClusterEvent.RECLASSIFIED;
      writePlaceless(
          row.operator(),
          row.device(),
          timed ? row.timeMillis() : ABSENT,
          row.floor(),
          timed ? row.receivedAtMillis() : ABSENT);
    }
    endRow(
        clusterMillis,
        row.event().label(),
        row.rules(),
        row.hindrance(),
        GuessedSpeed.of(row.speedDmps()));
  }

  private void writePlaceless(
      String operator, String device, long timeMillis, long floor, long receivedAtMillis) {
    csv.text(operator).text(device).plain("");
    time(timeMillis);
    for (int i = 0; i < COLUMNS_OF_A_FIX; i++) {
      csv.plain("");
    }
    count(floor);
    time(receivedAtMillis);
  }

  public void write(Position position) throws IOException {
    writeFields(position);
    endRow(ABSENT, "", null, Hindrance.NONE, null);
  }

  private void endRow(
      long loggedAtMillis,
      String event,
      @Nullable Rules rules,
      Hindrance hindrance,
      @Nullable GuessedSpeed guess)
      throws IOException {
    if (history) {
      time(loggedAtMillis);
      csv.plain(event);
      count(rules == null || !event.isEmpty() ? ABSENT : rules.number());
      count(hindrance.stoodMillis() == 0 ? ABSENT : hindrance.stoodMillis());
      count(hindrance.leadMillis() == 0 ? ABSENT : hindrance.leadMillis());
      csv.plain(hindrance.refusing() ? "true" : "").plain(guess == null ? "" : guess.word());
    }
    csv.endRow();
  }

  private void writeFields(Position position) {
    csv.text(position.operator()).text(position.device());
    count(position.seq());
    time(position.timeMillis());
    count(position.epoch());
    csv.decimal(position.latE7(), 7).decimal(position.lonE7(), 7);
    tenths(position.accuracyDm());
    tenths(position.speedDmps());
    count(position.floor());
    time(position.receivedAtMillis());
  }

  @Override
  public void flush() throws IOException {
    csv.flush();
  }

  private void count(long value) {
    csv.plain(value == ABSENT ? "" : Long.toString(value));
  }

  private void time(long millis) {
    csv.plain(millis == ABSENT ? "" : TimeReader.format(millis));
  }

  private void tenths(int value) {
    if (value == UNKNOWN) {
      csv.plain("");
    } else {
      csv.decimal(value, 1);
    }
  }
}
