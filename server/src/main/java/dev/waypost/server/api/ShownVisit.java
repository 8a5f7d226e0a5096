package dev.waypost.server.api;

import dev.waypost.formats.text.CsvWriter;
import dev.waypost.formats.value.TimeReader;
import dev.waypost.model.Alert;
import dev.waypost.record.Difference;
import dev.waypost.store.Correction;
import dev.waypost.store.Visit;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/// A visit in JSON and in CSV. `exitedAt` and `exitCause` are absent while the device is inside.
/// `removed` is only in the feed of changes, and only when true. `change` and `before` are only
/// among the differences of a recomputation.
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
    @Nullable Boolean removed,
    @Nullable String change,
    @Nullable ShownVisit before) {

  static List<ShownVisit> of(String operator, List<Visit> visits, ExitCauses causes) {
    return visits.stream().map(visit -> of(operator, visit, causes)).toList();
  }

  static ShownVisit of(Correction change, ExitCauses causes) {
    return of(
        change.operator(), change.visit(), causes, change.kind() == Correction.Kind.REMOVED, null);
  }

  static ShownVisit of(String operator, Difference difference, ExitCauses causes) {
    return of(operator, difference.visit(), causes, false, difference);
  }

  public static ShownVisit of(String operator, Visit visit, ExitCauses causes) {
    return of(operator, visit, causes, false, null);
  }

  private static ShownVisit of(
      String operator,
      Visit visit,
      ExitCauses causes,
      boolean removed,
      @Nullable Difference difference) {
    Visit before = difference == null ? null : difference.before();
    return new ShownVisit(
        operator,
        visit.device(),
        visit.zone(),
        visit.revision(),
        visit.episode(),
        TimeReader.format(visit.enteredAtMillis()),
        visit.exitedAtMillis() == null ? null : TimeReader.format(visit.exitedAtMillis()),
        TimeReader.format(visit.lastInsideAtMillis()),
        Units.seconds(visit.dwellMillis()),
        Units.seconds(visit.unobservedMillis()),
        visit.amended(),
        (visit.flags() & Alert.LATE) != 0,
        (visit.flags() & Alert.PRESUMED) != 0,
        (visit.flags() & Alert.CROSSED) != 0,
        visit.version(),
        visit.exitedAtMillis() == null ? null : causes.of(operator, visit),
        visit.doubtfulMillis() > 0 ? Units.seconds(visit.doubtfulMillis()) : null,
        (visit.flags() & Alert.DOUBTFUL_TIME) != 0 ? Boolean.TRUE : null,
        removed ? Boolean.TRUE : null,
        difference == null ? null : difference.change().name().toLowerCase(Locale.ROOT),
        before == null ? null : of(operator, before, causes));
  }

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
            "doubtful_time")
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
    csv.plain(Boolean.toString(doubtfulTime != null)).row(moreValues);
  }
}
