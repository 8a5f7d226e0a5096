package dev.waypost.server.api;

import dev.waypost.formats.text.CsvWriter;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/// A visit in JSON and in CSV. `exitedAt` and `exitCause` are absent while the device is inside.
/// `removed` is only in the feed of changes, and only when true. `change` and `before` are only
/// among the differences of a recomputation, and `episodes` only among joined stays.
public record ShownVisit(
    String operator,
    String device,
    String zone,
    int revision,
    String episode,
    String enteredAt,
    @Nullable String exitedAt,
    String lastInsideAt,
    BigDecimal dwellS,
    BigDecimal unobservedS,
    boolean amended,
    boolean late,
    boolean presumed,
    boolean crossed,
    int version,
    @Nullable String exitCause,
    @Nullable BigDecimal doubtfulS,
    @Nullable Boolean doubtfulTime,
    @Nullable BigDecimal inHoursS,
    @Nullable List<String> episodes,
    @Nullable Boolean removed,
    @Nullable String change,
    @Nullable ShownVisit before) {

  public static void writeHeader(CsvWriter csv, String... moreColumns) throws IOException {
    List.of(
            "operator",
            "device",
            "zone",
            "revision",
            "episode",
            "entered_at",
            "exited_at",
            "last_inside_at",
            "dwell_s",
            "unobserved_s",
            "amended",
            "late",
            "presumed",
            "crossed",
            "version",
            "exit_cause",
            "doubtful_s",
            "doubtful_time",
            "in_hours_s")
        .forEach(csv::text);
    csv.row(moreColumns);
  }

  public void writeTo(CsvWriter csv, String... moreValues) throws IOException {
    csv.text(operator).text(device).text(zone).number(revision).plain(episode);
    csv.plain(enteredAt).plain(Objects.requireNonNullElse(exitedAt, "")).plain(lastInsideAt);
    csv.plain(dwellS.toPlainString()).plain(unobservedS.toPlainString());
    csv.plain(Boolean.toString(amended)).plain(Boolean.toString(late));
    csv.plain(Boolean.toString(presumed)).plain(Boolean.toString(crossed));
    csv.number(version).plain(Objects.requireNonNullElse(exitCause, ""));
    csv.plain(doubtfulS == null ? "0" : doubtfulS.toPlainString());
    csv.plain(Boolean.toString(doubtfulTime != null));
    csv.plain(inHoursS == null ? "" : inHoursS.toPlainString()).row(moreValues);
  }
}
