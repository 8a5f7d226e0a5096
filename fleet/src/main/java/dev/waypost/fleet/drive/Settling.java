package dev.waypost.fleet.drive;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.waypost.client.HttpApi;
import java.io.IOException;
import java.time.Duration;
import java.util.function.UnaryOperator;

/// Waits until a cluster has judged a load's last positions.
final class Settling {
  /// Longer than the longest wait for a backlog that has stopped coming.
  static final Duration PATIENCE = Duration.ofMinutes(5);

  /// A last position that may be a glitch is held for so many of its device's intervals.
  private static final int INTERVALS_HELD = 3;

  /// Of each operator that is not settled in time.
  private static final String DEVICES_ASKED = "1000";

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
    if (slowInterval.isPositive()) {
      for (JsonNode operator : ask("/v1/operators").required("operators")) {
        requireOnlySlowOnesToWait(operator.required("name").asText(), patience);
      }
    }
    Duration more = slowInterval.multipliedBy(INTERVALS_HELD);
    if (!settlesWithin(more)) {
      throw stillWaiting(patience.plus(more), ask("/v1/settled"));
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
    if (ask(HttpApi.path("/v1/settled", "operator", operator)).path("settled").asBoolean()) {
      return;
    }
    String listing = HttpApi.path("/v1/devices", "operator", operator, "limit", DEVICES_ASKED);
    for (JsonNode place : ask(listing).required("devices")) {
      String path = "/v1/devices/" + HttpApi.escape(place.required("device").asText());
      JsonNode device = ask(HttpApi.path(path, "operator", operator));
      boolean slow =
          device.required("usual_interval_s").asDouble() * 2_000 > slowInterval.toMillis();
      if (!slow && !device.required("waits").isEmpty()) {
        throw stillWaiting(patience, device);
      }
    }
  }

  private JsonNode ask(String path) throws IOException {
    return JSON.readTree(get.apply(path));
  }

  private static IOException stillWaiting(Duration after, JsonNode answer) {
    return new IOException(
        "devices are still waiting %d minutes after the last position: %s"
            .formatted(after.toMinutes(), answer));
  }
}
