package dev.waypost.server.api;

import dev.waypost.formats.text.CsvWriter;
import dev.waypost.formats.value.Times;
import dev.waypost.model.Alert;
import dev.waypost.store.Visit;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/// A visit in JSON and in CSV. `exitedAt` is absent while the device is inside.
record ShownVisit(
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
    boolean crossed) {

  static List<ShownVisit> of(String operator, List<Visit> visits) {
    return visits.stream().map(visit -> of(operator, visit)).toList();
  }

  private static ShownVisit of(String operator, Visit visit) {
    return new ShownVisit(
        operator,
        visit.device(),
        visit.zone(),
        visit.revision(),
        visit.episode(),
        Times.format(visit.enteredAtMillis()),
        visit.exitedAtMillis() == null ? null : Times.format(visit.exitedAtMillis()),
        Times.format(visit.lastInsideAtMillis()),
        Units.seconds(visit.dwellMillis()),
        Units.seconds(visit.unobservedMillis()),
        visit.amended(),
        (visit.flags() & Alert.LATE) != 0,
        (visit.flags() & Alert.PRESUMED) != 0,
        (visit.flags() & Alert.CROSSED) != 0);
  }

  static void writeHeader(CsvWriter csv) throws IOException {
    csv.row(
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
        "crossed");
  }

  void writeTo(CsvWriter csv) throws IOException {
    csv.text(operator).text(device).text(zone).number(revision).plain(episode);
    csv.plain(enteredAt).plain(Objects.requireNonNullElse(exitedAt, "")).plain(lastInsideAt);
    csv.plain(dwellS.toPlainString()).plain(unobservedS.toPlainString());
    csv.plain(Boolean.toString(amended)).plain(Boolean.toString(late));
    csv.plain(Boolean.toString(presumed)).plain(Boolean.toString(crossed)).endRow();
  }
}
