package dev.waypost.e2e;

import static dev.waypost.e2e.Itinerary.only;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.waypost.client.ClientOptions;
import dev.waypost.client.HttpApi;
import dev.waypost.client.WaypostClient;
import dev.waypost.e2e.Itinerary.Act;
import dev.waypost.e2e.Itinerary.Edit;
import dev.waypost.e2e.Itinerary.Fix;
import dev.waypost.e2e.Itinerary.Send;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.awaitility.core.ConditionFactory;

/// An operator that follows an [Itinerary] in real time. While the cluster does not answer it falls
/// behind, and then does all that is due at once.
final class Haulier implements AutoCloseable {
  private static final JsonMapper JSON = new JsonMapper();

  final String name;
  final boolean strict;
  final Itinerary itinerary;
  final WaypostClient client;
  final HttpApi http;

  /// The second by which each retired truck's retirement had been confirmed.
  final Map<String, Double> retired = new ConcurrentHashMap<>();

  private final Instant start;
  private final CalmTime calm;

  Haulier(ClientOptions admin, boolean strict, Itinerary itinerary, Instant start, CalmTime calm)
      throws IOException {
    this.calm = calm;
    this.strict = strict;
    this.itinerary = itinerary;
    this.start = start;
    name = strict ? "strict" : "usual";
    try (var administrator = WaypostClient.connect(admin)) {
      String created =
          administrator
              .http()
              .post("/v1/operators", "{\"name\": \"%s\", \"strict\": %b}".formatted(name, strict));
      byte[] shortWait = "{\"outage_wait_s\": 5}".getBytes(UTF_8);
      administrator.http().send("PATCH", "/v1/operators/" + name, "application/json", shortWait);
      client =
          WaypostClient.connect(admin.withKey(JSON.readTree(created).required("key").asText()));
    }
    http = client.http();
  }

  /// Returns once its last recomputation is applied.
  void work() throws IOException, InterruptedException, ExecutionException {
    List<Future<?>> recomputations = new ArrayList<>();
    try (var clerk = Executors.newSingleThreadExecutor()) {
      for (int second = 0; second < itinerary.seconds; ) {
        Thread.sleep(Duration.between(Instant.now(), timeOf(second)));
        List<Act> due = new ArrayList<>();
        while (second < itinerary.seconds && !timeOf(second).isAfter(Instant.now())) {
          due.addAll(itinerary.at(second++));
        }
        String features = features(only(Edit.class, due));
        if (!features.isEmpty()) {
          http.post("/v1/zones", features);
        }
        send(only(Send.class, due), false);
        send(only(Send.class, due), true);
        for (Itinerary.Erase erase : only(Itinerary.Erase.class, due)) {
          erase(erase);
        }
        for (Itinerary.Retire retire : only(Itinerary.Retire.class, due)) {
          http.delete("/v1/devices/" + retire.device());
          retired.put(retire.device(), secondOf(Instant.now()));
        }
        for (Itinerary.Recompute period : only(Itinerary.Recompute.class, due)) {
          recomputations.add(clerk.submit(() -> recompute(period)));
        }
      }
    }
    for (Future<?> recomputation : recomputations) {
      recomputation.get();
    }
  }

  Instant timeOf(int second) {
    return start.plusSeconds(second);
  }

  double secondOf(JsonNode time) {
    return secondOf(Instant.parse(time.asText()));
  }

  private double secondOf(Instant time) {
    return Duration.between(start, time).toMillis() / 1000.0;
  }

  JsonNode get(String path) throws IOException {
    return JSON.readTree(http.get(path));
  }

  String csv(List<Fix> fixes) {
    return fixes.stream()
        .map(
            fix ->
                "%s,%s,%s,%s,21\n"
                    .formatted(
                        fix.device(),
                        fix.numbered() ? fix.second() + 1 : "",
                        timeOf(fix.second()),
                        latOf(fix.meters())))
        .collect(joining("", "device,seq,time,lat,lon\n", ""));
  }

  String features(List<Edit> edits) {
    return edits.stream().map(this::feature).collect(joining());
  }

  private String feature(Edit edit) {
    String job =
        ", \"only_devices\": [\"%s\"], \"effective_until\": \"%s\""
            .formatted(edit.onlyDevice(), timeOf(edit.until()).plusMillis(500));
    return """
        {"type": "Feature", "id": "%s", "properties": {"radius_m": %d, \
        "opening_hours": "%s", "effective_at": "%s"%s}, "geometry": {"type": "Point", "coordinates": [21, %s]}}
        """
        .formatted(
            edit.zone(),
            edit.radius(),
            Books.hoursAround(start),
            timeOf(edit.from()).plusMillis(500),
            edit.onlyDevice().isEmpty() ? "" : job,
            latOf(edit.meters()));
  }

  @Override
  public void close() {
    client.close();
  }

  private void send(List<Send> sends, boolean asHistory) {
    List<Fix> fixes =
        sends.stream()
            .filter(send -> send.asHistory() == asHistory)
            .flatMap(send -> send.fixes().stream())
            .toList();
    if (!fixes.isEmpty()) {
      http.send(
          "POST", "/v1/positions?history=" + asHistory, "text/csv", csv(fixes).getBytes(UTF_8));
    }
  }

  private void erase(Itinerary.Erase erase) throws IOException {
    Instant from = timeOf(erase.from());
    Instant to = timeOf(erase.to());
    http.post(
        "/v1/erasures",
        "{\"device\": \"%s\", \"from\": \"%s\", \"to\": \"%s\"}"
            .formatted(erase.device(), from, to));
    String path =
        "/v1/positions?format=json&device=%s&from=%s&to=%s".formatted(erase.device(), from, to);
    assertThat(get(path).required("positions"))
        .as("what can be read just after %s", erase)
        .isEmpty();
  }

  /// As the manual says, it is done again if it disagreed about a stay that was still going on.
  private void recompute(Itinerary.Recompute period) {
    patiently("all of " + period + " is judged")
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofSeconds(3))
        .until(() -> recomputeOnce(period), this::leavesOnlyWhatErasuresDecide);
    System.out.printf("%s: %s is applied at %.0f%n", name, period, secondOf(Instant.now()));
  }

  /// No later one could judge those visits either.
  private boolean leavesOnlyWhatErasuresDecide(JsonNode job) {
    JsonNode named = job.required("unjudged");
    return job.required("unjudged_devices").asInt() <= named.size()
        && named.valueStream().allMatch(this::liesBesideAnErasure);
  }

  private boolean liesBesideAnErasure(JsonNode stretch) {
    String device = stretch.required("device").asText();
    return stretch.required("cause").asText().contains("erased")
        && itinerary.all(Itinerary.Erase.class).stream().anyMatch(e -> e.device().equals(device));
  }

  /// A recomputation needs the archive and every shard, so the time that faults last does not
  /// count.
  private ConditionFactory patiently(String what) {
    Duration limit = calm.elapsed().plus(Shuttles.PATIENCE);
    return await(what)
        .forever()
        .failFast("Not in time: " + what, () -> calm.elapsed().compareTo(limit) > 0);
  }

  private JsonNode recomputeOnce(Itinerary.Recompute period) throws IOException {
    String body =
        "{\"from\": \"%s\", \"to\": \"%s\"}".formatted(timeOf(period.from()), timeOf(period.to()));
    String id = JSON.readTree(http.post("/v1/recomputations", body)).required("id").asText();
    String path = "/v1/recomputations/" + id;
    awaitState(path, "done");
    http.post(path + "/apply", "");
    return awaitState(path, "applied");
  }

  private JsonNode awaitState(String path, String state) {
    JsonNode found =
        patiently(path)
            .until(() -> get(path), now -> !now.required("state").asText().equals("running"));
    assertThat(found.required("state").asText()).as("%s", found).isEqualTo(state);
    return found;
  }

  private static String latOf(double meters) {
    return String.format(Locale.ROOT, "%.7f", 52 + meters / 111_200);
  }
}
