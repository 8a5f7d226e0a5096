package dev.waypost.e2e;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.waypost.e2e.Itinerary.Erase;
import dev.waypost.e2e.Itinerary.Fix;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;

/// Follows a [Haulier]'s feeds while it works, and then compares all that it was told with its
/// twin: a `replay` of the same positions in order, with every revision known from the start.
final class Laws {
  private static final JsonMapper JSON = new JsonMapper();
  private static final double OPEN = Double.POSITIVE_INFINITY;

  /// How many seconds away a position can decide a transition, unless the operator is strict.
  private static final int FILTERS_REACH = 20;

  /// How long a silent device is given to report, before an edit is applied where it stands.
  private static final int GRACE_SECONDS = 10;

  /// Its times are seconds of the run.
  private record Stay(String device, String zone, double from, double to) {
    boolean isWithin(Stay other) {
      return device.equals(other.device)
          && zone.equals(other.zone)
          && from >= other.from
          && to <= other.to;
    }
  }

  private final Haulier haulier;
  private final Itinerary itinerary;
  private final Shell shell;
  private final VisitReader changes;
  private final FeedReader alerts;
  private final Map<String, Erase> erased;

  /// The second of each device's last position.
  private final Map<String, Integer> last;

  Laws(Haulier haulier, Shell shell) {
    this.haulier = haulier;
    this.shell = shell;
    itinerary = haulier.itinerary;
    changes = new VisitReader(haulier.http);
    alerts = new FeedReader(haulier.http, "/v1/alerts", "alerts");
    erased = itinerary.all(Erase.class).stream().collect(toMap(Erase::device, erase -> erase));
    last = itinerary.fixes.stream().collect(toMap(Fix::device, Fix::second, Math::max));
  }

  void check(SoftAssertions softly) throws IOException, InterruptedException, ExecutionException {
    await(haulier.name + " has settled")
        .atMost(Shuttles.PATIENCE)
        .until(() -> haulier.get("/v1/settled"), now -> now.required("settled").asBoolean());
    await(haulier.name + "'s erasures are done")
        .atMost(Shuttles.PATIENCE)
        .until(
            () -> haulier.get("/v1/erasures"),
            now ->
                now.findValuesAsText("state").equals(Collections.nCopies(erased.size(), "done")));
    softly
        .assertThat(haulier.get("/v1/settled?unjudged_s=3600").required("unjudged"))
        .as("%s: stretches that reviews gave up", haulier.name)
        .filteredOn(stretch -> !stretch.required("cause").asText().startsWith("retention"))
        .isEmpty();
    // A run that fails keeps these.
    JSON.writeValue(shell.write(haulier.name + "-alerts.json", "").toFile(), alerts.finish());
    JSON.writeValue(shell.write(haulier.name + "-changes.json", "").toFile(), changes.finish());
    checkPositions(softly);
    checkAlerts(softly);
    checkVisits(softly);
  }

  private void checkPositions(SoftAssertions softly) throws IOException {
    JsonNode page = haulier.get("/v1/positions?format=json&limit=50000");
    softly.assertThat(page.has("complete_from")).as("retention has dropped some").isTrue();
    double completeFrom = page.optional("complete_from").map(haulier::secondOf).orElse(0.0);
    List<String> kept =
        page.required("positions")
            .valueStream()
            .filter(row -> haulier.secondOf(row.required("time")) >= completeFrom)
            .map(row -> deviceOf(row) + " " + (int) haulier.secondOf(row.required("time")))
            .distinct() // Repeats may be kept.
            .toList();
    List<String> sent =
        itinerary.fixes.stream()
            .filter(fix -> fix.second() >= completeFrom)
            .filter(
                fix -> !isNearErasure(new Stay(fix.device(), "", fix.second(), fix.second()), 0))
            .map(fix -> fix.device() + " " + fix.second())
            .toList();
    assertSame(softly, "positions that retention covers", kept, sent);
  }

  private void checkAlerts(SoftAssertions softly)
      throws IOException, InterruptedException, ExecutionException {
    List<JsonNode> log = alerts.finish();
    softly.assertThat(log).map(alert -> alert.required("id")).doesNotHaveDuplicates();
    Map<String, JsonNode> open = new HashMap<>();
    for (JsonNode alert : log) {
      String pair = pairOf(alert);
      boolean enters = alert.required("type").asText().equals("enter");
      JsonNode before = enters ? open.put(pair, alert) : open.remove(pair);
      if (!enters || before == null || !mayHaveLostItsExit(before, alert)) {
        softly
            .assertThat(before == null ? null : before.required("episode"))
            .as("the open episode at %s", alert)
            .isEqualTo(enters ? null : alert.required("episode"));
      }
    }

    softly
        .assertThat(haulier.get("/v1/alerts?limit=30000").required("alerts"))
        .as("%s: erased alerts", haulier.name)
        .filteredOn(
            alert ->
                isNearErasure(
                    stay(
                        deviceOf(alert),
                        "",
                        alert.optional("entered_at").orElse(alert.required("time")),
                        alert.required("time")),
                    0))
        .isEmpty();

    List<JsonNode> twin = new ArrayList<>();
    for (String line : replay("")) {
      twin.add(JSON.readTree(line));
    }
    // While a haulier is held up its trucks are silent, and what is then presumed may be wrong.
    Set<String> presumed =
        log.stream().filter(alert -> alert.has("presumed")).map(Laws::pairOf).collect(toSet());
    softly
        .assertThat(brief(twin, presumed))
        .as("%s: alerts that can be compared", haulier.name)
        .hasSizeGreaterThan(brief(twin, Set.of()).size() / 2);
    assertSame(softly, "punctual trucks' alerts", brief(log, presumed), brief(twin, presumed));
  }

  /// Whether an erasure lies between one enter and the next.
  private boolean mayHaveLostItsExit(JsonNode enter, JsonNode next) {
    Stay between = stay(deviceOf(enter), "", enter.required("time"), next.required("time"));
    return isNearErasure(between, FILTERS_REACH);
  }

  private List<String> brief(List<JsonNode> log, Set<String> pairsLeftOut) {
    return log.stream()
        .filter(alert -> itinerary.punctual.contains(deviceOf(alert)))
        .filter(alert -> !pairsLeftOut.contains(pairOf(alert)))
        .filter(alert -> !alert.required("zone").asText().equals(Itinerary.REDRAWN))
        .map(
            alert ->
                Stream.of("device", "zone", "type", "time", "id")
                    .map(field -> alert.required(field).asText())
                    .collect(joining(" ")))
        .toList();
  }

  private void checkVisits(SoftAssertions softly)
      throws IOException, InterruptedException, ExecutionException {
    softly
        .assertThat(changes.finish())
        .as("%s: corrections", haulier.name)
        .anyMatch(visit -> visit.path("amended").asBoolean());
    Stream<JsonNode> open =
        VisitReader.visits(haulier.http, "").stream().filter(visit -> !visit.has("exit_cause"));
    List<Stay> billed =
        Stream.concat(changes.lastVersions().stream(), open)
            .map(this::stay)
            .sorted(Comparator.comparingDouble(Stay::from).thenComparingDouble(Stay::to))
            .toList();
    softly.assertThat(changes.lastVersions()).containsAll(VisitReader.closedVisits(haulier.http));
    for (List<Stay> pair :
        billed.stream().collect(groupingBy(stay -> List.of(stay.device, stay.zone))).values()) {
      for (int i = 1; i < pair.size(); i++) {
        softly
            .assertThat(pair.get(i).from)
            .as("%s: %s after %s", haulier.name, pair.get(i), pair.get(i - 1))
            .isGreaterThanOrEqualTo(pair.get(i - 1).to);
      }
    }
    softly
        .assertThat(billed)
        .as("%s: erased visits", haulier.name)
        .filteredOn(stay -> isNearErasure(stay, 0))
        .isEmpty();

    List<Stay> twin = twinsStays();
    int reach = haulier.strict ? 1 : FILTERS_REACH;
    List<Stay> touched = twin.stream().filter(stay -> isNearErasure(stay, reach)).toList();
    assertSame(
        softly,
        "visits",
        billed.stream()
            .flatMap(stay -> endsBeforeRetirement(stay) ? toLastPosition(stay) : Stream.of(stay))
            .filter(
                stay -> !isNearErasure(stay, reach) && touched.stream().noneMatch(stay::isWithin))
            .toList(),
        twin.stream().filter(stay -> !touched.contains(stay)).toList());
  }

  /// A device that is retired, or was never live, ends its stays at its last position.
  private List<Stay> twinsStays() throws IOException, InterruptedException {
    return replay("--visits").stream()
        .skip(1)
        .map(row -> row.split(",", -1))
        .map(cells -> stay(cells[1], cells[2], new TextNode(cells[5]), new TextNode(cells[6])))
        .flatMap(
            stay ->
                last.get(stay.device) == itinerary.seconds - 1
                    ? Stream.of(stay)
                    : toLastPosition(stay))
        .toList();
  }

  /// Whether it ends at a date of its zone whose grace was over before its truck was retired. That
  /// takes a retirement that was held up, and the silent truck is then rightly reclassified.
  private boolean endsBeforeRetirement(Stay stay) {
    return stay.to + GRACE_SECONDS <= haulier.retired.getOrDefault(stay.device, 0.0)
        && itinerary.all(Itinerary.Edit.class).stream()
            .filter(edit -> edit.zone().equals(stay.zone))
            .anyMatch(edit -> stay.to == edit.from() + 0.5 || stay.to == edit.until() + 0.5);
  }

  private Stream<Stay> toLastPosition(Stay stay) {
    double to = Math.min(stay.to, last.get(stay.device));
    return stay.from <= to
        ? Stream.of(new Stay(stay.device, stay.zone, stay.from, to))
        : Stream.empty();
  }

  private List<String> replay(String options) throws IOException, InterruptedException {
    shell.write(
        "timely.csv",
        haulier.csv(
            itinerary.fixes.stream().sorted(Comparator.comparingInt(Fix::second)).toList()));
    shell.write("zones.ndjson", haulier.features(itinerary.all(Itinerary.Edit.class)));
    return shell.lines(
        "waypost replay --zones zones.ndjson --positions timely.csv --operator %s %s %s"
            .formatted(haulier.name, haulier.strict ? "--strict" : "", options));
  }

  private Stay stay(JsonNode visit) {
    String zone = visit.required("zone").asText();
    return stay(deviceOf(visit), zone, visit.required("entered_at"), visit.path("exited_at"));
  }

  private Stay stay(String device, String zone, JsonNode from, JsonNode to) {
    return new Stay(
        device, zone, haulier.secondOf(from), to.asText().isEmpty() ? OPEN : haulier.secondOf(to));
  }

  private boolean isNearErasure(Stay stay, int seconds) {
    Erase erase = erased.get(stay.device);
    return erase != null && stay.to >= erase.from() - seconds && stay.from < erase.to() + seconds;
  }

  private <T> void assertSame(SoftAssertions softly, String what, List<T> found, List<T> twin) {
    System.out.printf("%s: compared %d %s%n", haulier.name, twin.size(), what);
    softly.assertThat(twin).as("%s: %s", haulier.name, what).isNotEmpty();
    softly.assertThat(found).as("%s: %s", haulier.name, what).doesNotHaveDuplicates();
    softly
        .assertThat(
            Stream.concat(
                    found.stream()
                        .filter(each -> !twin.contains(each))
                        .map(each -> each + " is extra"),
                    twin.stream()
                        .filter(each -> !found.contains(each))
                        .map(each -> each + " is missing"))
                .sorted())
        .as("%s: %s", haulier.name, what)
        .isEmpty();
  }

  private static String pairOf(JsonNode alert) {
    return deviceOf(alert) + " " + alert.required("zone");
  }

  private static String deviceOf(JsonNode item) {
    return item.required("device").asText();
  }
}
