package dev.waypost.fleet.drive;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.waypost.client.HttpApi;
import dev.waypost.engine.tick.Limits;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/// Waits until a cluster has judged a load's last positions.
final class Settling {
  /// Longer than the longest wait for a backlog that has stopped coming.
  static final Duration PATIENCE = Duration.ofMinutes(5);

  /// A last position that may be a glitch is held for so many of its device's intervals.
  private static final int INTERVALS_HELD = 3;

  /// Of each operator that is not settled in time.
  private static final int DEVICES_ASKED = 1_000;

  private static final Duration SECOND_LOOK = Duration.ofSeconds(2);

  private static final JsonMapper JSON = new JsonMapper();

  private final UnaryOperator<String> get;
  private final Duration slowInterval;

  /// @param get gives the answer to a path, for the admin key
  /// @param slowInterval that of the load's slow devices, or zero if it has none
  Settling(UnaryOperator<String> get, Duration slowInterval) {
    this.get = get;
    this.slowInterval = slowInterval;
  }

  /// Only slow devices get more time than the patience.
  void await(Duration patience) throws IOException, InterruptedException {
    if (settlesWithin(patience)) {
      return;
    }
    Duration more = Duration.ZERO;
    if (slowInterval.isPositive()) {
      more = slowInterval.multipliedBy(INTERVALS_HELD).plusMillis(Limits.LONGEST_WAIT_MILLIS);
      for (JsonNode operator : ask("/v1/operators").required("operators")) {
        requireOnlySlowOnesToWait(operator.required("name").asText(), patience);
      }
    }
    if (!settlesWithin(more)) {
      throw stillWaiting(patience.plus(more), ask("/v1/settled") + ". " + whatIsAwaited());
    }
  }

  private boolean settlesWithin(Duration time) throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + time.toNanos();
    while (!ask("/v1/settled").path("settled").asBoolean()) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        return false;
      }
      Thread.sleep(500);
    }
    return true;
  }

  private void requireOnlySlowOnesToWait(String operator, Duration patience) throws IOException {
    for (String path : devicesIfUnsettled(operator)) {
      JsonNode device = ask(path);
      boolean slow =
          device.required("usual_interval_s").asDouble() * 2_000 > slowInterval.toMillis();
      if (!slow && !device.required("waits").isEmpty()) {
        throw stillWaiting(patience, device.toString());
      }
    }
  }

  /// The paths of some of an operator's devices.
  private List<String> devicesIfUnsettled(String operator) throws IOException {
    if (ask(HttpApi.path("/v1/settled", "operator", operator)).path("settled").asBoolean()) {
      return List.of();
    }
    return ask(HttpApi.path("/v1/devices", "operator", operator, "limit", "" + DEVICES_ASKED))
        .required("devices")
        .valueStream()
        .map(place -> "/v1/devices/" + HttpApi.escape(place.required("device").asText()))
        .map(path -> HttpApi.path(path, "operator", operator))
        .toList();
  }

  /// Tells long waits, waits that stand still and reviews apart, by a sample of the devices.
  private String whatIsAwaited() throws IOException, InterruptedException {
    List<String> sample = new ArrayList<>();
    for (JsonNode operator : ask("/v1/operators").required("operators")) {
      if (sample.size() < DEVICES_ASKED) {
        sample.addAll(devicesIfUnsettled(operator.required("name").asText()));
      }
    }
    Map<String, Integer> reasons = new TreeMap<>();
    String example = null;
    for (String path : sample) {
      for (JsonNode wait : ask(path).required("waits")) {
        reasons.merge(wait.required("reason").asText(), 1, Integer::sum);
        example = path;
      }
    }
    if (example == null) {
      return "None of %d devices asked has a wait, so see waypost_visits_reviews_due"
          .formatted(sample.size());
    }
    JsonNode before = ask(example).required("waits");
    Thread.sleep(SECOND_LOOK);
    return "%d devices asked have the waits %s. %s had %s, and %d s later %s"
        .formatted(
            sample.size(),
            reasons,
            example,
            before,
            SECOND_LOOK.toSeconds(),
            ask(example).required("waits"));
  }

  private JsonNode ask(String path) throws IOException {
    return JSON.readTree(get.apply(path));
  }

  private static IOException stillWaiting(Duration after, String answer) {
    return new IOException(
        "devices are still waiting %d minutes after the last position: %s"
            .formatted(after.toMinutes(), answer));
  }
}
