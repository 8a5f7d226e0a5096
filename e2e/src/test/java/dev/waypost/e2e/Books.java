package dev.waypost.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.ZoneOffset.UTC;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.summingLong;
import static java.util.stream.Collectors.toSet;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.assertj.core.api.SoftAssertions;

/// A [Haulier]'s pages and invoices, held against its plain feed and visits. Its zones are open in
/// even minutes, and its even trucks are a group.
final class Books {
  private static final DateTimeFormatter CLOCK = DateTimeFormatter.ofPattern("HH:mm").withZone(UTC);

  /// Lists that were read while retention dropped nothing.
  private record Reading(JsonNode visits, JsonNode totals, JsonNode joined, JsonNode visitsAfter) {}

  private final Haulier haulier;
  private final Set<String> members;
  private final FeedReader all;
  private final FeedReader pages;

  Books(Haulier haulier) {
    this.haulier = haulier;
    members =
        haulier.itinerary.fixes.stream()
            .map(Itinerary.Fix::device)
            .filter(device -> device.matches(".*[02468]"))
            .collect(toSet());
    change("PUT", members.stream().collect(joining("\",\"", "{\"devices\": [\"", "\"]}")));
    all = new FeedReader(haulier.http, "/v1/alerts", "alerts");
    pages = new FeedReader(haulier.http, "/v1/alerts?group=even&hours=out", "alerts");
  }

  /// For three hours round a time.
  static String hoursAround(Instant time) {
    long first = time.getEpochSecond() / 120 - 30;
    return IntStream.range(0, 90)
        .mapToObj(i -> Instant.ofEpochSecond(120 * (first + i)))
        .map(from -> CLOCK.format(from) + "-" + CLOCK.format(from.plusSeconds(60)))
        .collect(joining(", ", "UTC; daily ", ""));
  }

  private void change(String method, String body) {
    haulier.http.send(method, "/v1/groups/even", "application/json", body.getBytes(UTF_8));
  }

  /// Leaves the group with other members than it had, for a backup to keep apart.
  void check(SoftAssertions softly) throws IOException, InterruptedException, ExecutionException {
    checkPages(softly);
    checkTotals(softly);
    change("PATCH", "{\"add\": [\"truck-1\"], \"remove\": [\"truck-2\"]}");
  }

  /// One reader may have had an alert that was erased before the other came to it.
  private void checkPages(SoftAssertions softly) throws InterruptedException, ExecutionException {
    Set<String> erased =
        haulier.itinerary.all(Itinerary.Erase.class).stream()
            .map(Itinerary.Erase::device)
            .collect(toSet());
    Predicate<JsonNode> isKept = alert -> !erased.contains(alert.required("device").asText());
    List<JsonNode> log = all.finish();
    softly
        .assertThat(log)
        .as("%s: in_hours", haulier.name)
        .allMatch(
            alert ->
                alert
                    .path("in_hours")
                    .asText()
                    .equals(Boolean.toString(isOpenAt(millis(alert, "time")))));
    softly
        .assertThat(pages.finish().stream().filter(isKept))
        .as("%s: the group's alerts out of hours", haulier.name)
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(
            log.stream()
                .filter(isKept)
                .filter(alert -> members.contains(alert.required("device").asText()))
                .filter(alert -> !alert.path("in_hours").asBoolean())
                .toList());
  }

  private void checkTotals(SoftAssertions softly) {
    Reading read =
        await()
            .atMost(Shuttles.PATIENCE)
            .until(this::read, now -> now.visits.equals(now.visitsAfter));
    List<JsonNode> closed =
        read.visits
            .required("visits")
            .valueStream()
            .filter(visit -> visit.has("exited_at"))
            .toList();
    softly
        .assertThat(closed)
        .as("%s: closed visits", haulier.name)
        .anyMatch(visit -> visit.path("in_hours_s").asDouble() > 0);
    for (JsonNode visit : closed) {
      long from = millis(visit, "entered_at");
      softly.assertThat(visit.has("in_hours_s")).as("%s has hours", visit).isTrue();
      softly
          .assertThat(length(visit, "in_hours_s"))
          .as("in_hours_s of %s", visit)
          .isEqualTo(
              LongStream.range(from, from + length(visit, "dwell_s"))
                  .filter(Books::isOpenAt)
                  .count());
    }
    for (String field : List.of("dwell_s", "in_hours_s", "unobserved_s")) {
      softly
          .assertThat(sums(read.totals.valueStream().toList(), "key", field))
          .as("%s: totals of %s", haulier.name, field)
          .isEqualTo(sums(closed, "zone", field));
    }
    softly
        .assertThat(read.joined.findValues("episodes").stream().flatMap(JsonNode::valueStream))
        .as("%s: the visits of joined stays", haulier.name)
        .containsExactlyInAnyOrderElementsOf(read.visits.findValues("episode"));
  }

  private Reading read() throws IOException {
    String visits = "/v1/visits?partial=true&limit=50000";
    return new Reading(
        haulier.get(visits),
        haulier.get("/v1/visits/totals?partial=true&by=zone").required("totals"),
        haulier.get(visits + "&join_gap_s=30").required("visits"),
        haulier.get(visits));
  }

  private static Map<String, Long> sums(List<JsonNode> rows, String key, String field) {
    return rows.stream()
        .collect(
            groupingBy(row -> row.required(key).asText(), summingLong(row -> length(row, field))));
  }

  private static boolean isOpenAt(long millis) {
    return millis / 60_000 % 2 == 0;
  }

  private static long millis(JsonNode row, String field) {
    return Instant.parse(row.required(field).asText()).toEpochMilli();
  }

  private static long length(JsonNode row, String field) {
    JsonNode seconds = field.equals("in_hours_s") ? row.path(field) : row.required(field);
    return Math.round(1000 * seconds.asDouble());
  }
}
