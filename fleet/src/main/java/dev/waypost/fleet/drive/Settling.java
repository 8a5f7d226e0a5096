package dev.waypost.fleet.drive;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.waypost.client.HttpApi;
import dev.waypost.engine.tick.Limits;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/// Waits until a cluster has judged a load's last positions.
final class Settling {
  /// Longer than the longest wait for a backlog that has stopped coming.
  static final Duration PATIENCE = Duration.ofMinutes(5);

  /// A last position that may be a glitch is held for so many of its device's intervals.
  private static final int INTERVALS_HELD = 3;

  private static final int PAGE = 1_000;

  /// Asking 30,000 operators takes many minutes, and the cluster may settle meanwhile.
  private static final int TURNS_BETWEEN_LOOKS = 100;

  private static final Duration SECOND_LOOK = Duration.ofSeconds(2);

  private static final JsonMapper JSON = new JsonMapper();

  private final UnaryOperator<String> get;
  private final Duration slowInterval;
  private final BiPredicate<String, String> isSlow;

  private record Page(String operator, @Nullable String cursor) {}

  /// @param get gives the answer to a path, for the admin key
  /// @param slowInterval that of the load's slow devices, or zero if it has none
  /// @param isSlow by operator and device, since the cluster may not have learned an interval yet
  Settling(UnaryOperator<String> get, Duration slowInterval, BiPredicate<String, String> isSlow) {
    this.get = get;
    this.slowInterval = slowInterval;
    this.isSlow = isSlow;
  }

  /// Only slow devices get more time than the patience.
  void await(Duration patience) throws IOException, InterruptedException {
    if (settlesBy(System.nanoTime() + patience.toNanos())) {
      return;
    }
    Duration more =
        slowInterval.isPositive()
            ? slowInterval.multipliedBy(INTERVALS_HELD).plusMillis(Limits.LONGEST_WAIT_MILLIS)
            : Duration.ZERO;
    long deadlineNanos = System.nanoTime() + more.toNanos();
    requireOnlySlowOnesToWait(patience, deadlineNanos);
    if (!settlesBy(deadlineNanos)) {
      throw stillWaiting(patience.plus(more), ask("/v1/settled") + ". " + whatIsAwaited());
    }
  }

  private boolean settlesBy(long deadlineNanos) throws IOException, InterruptedException {
    while (!isSettled()) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        return false;
      }
      Thread.sleep(500);
    }
    return true;
  }

  private boolean isSettled() throws IOException {
    return ask("/v1/settled").path("settled").asBoolean();
  }

  /// Asks every device of each operator for as long as that is not settled. Operators take turns,
  /// so that a large one holds up no other.
  private void requireOnlySlowOnesToWait(Duration patience, long deadlineNanos) throws IOException {
    Deque<Page> pages = new ArrayDeque<>(firstPages());
    for (int turn = 1; !pages.isEmpty() && System.nanoTime() - deadlineNanos < 0; turn++) {
      if (turn % TURNS_BETWEEN_LOOKS == 0 && isSettled()) {
        return;
      }
      for (String path : devicesIfUnsettled(pages.remove(), pages::add)) {
        JsonNode device = ask(path);
        boolean slow =
            isSlow.test(device.required("operator").asText(), device.required("device").asText());
        if (!slow && !device.required("waits").isEmpty()) {
          throw stillWaiting(patience, device.toString());
        }
      }
    }
  }

  private List<Page> firstPages() throws IOException {
    return ask("/v1/operators")
        .required("operators")
        .valueStream()
        .map(operator -> new Page(operator.required("name").asText(), null))
        .toList();
  }

  /// The paths of a page's devices.
  private List<String> devicesIfUnsettled(Page page, Consumer<Page> next) throws IOException {
    String operator = page.operator();
    if (ask(HttpApi.path("/v1/settled", "operator", operator)).path("settled").asBoolean()) {
      return List.of();
    }
    JsonNode answer =
        ask(
            HttpApi.path(
                "/v1/devices", "operator", operator, "limit", "" + PAGE, "cursor", page.cursor()));
    if (answer.has("next")) {
      next.accept(new Page(operator, answer.required("next").asText()));
    }
    return answer
        .required("devices")
        .valueStream()
        .map(place -> "/v1/devices/" + HttpApi.escape(place.required("device").asText()))
        .map(path -> HttpApi.path(path, "operator", operator))
        .toList();
  }

  /// Tells long waits, waits that stand still and reviews apart, by a sample of the devices.
  private String whatIsAwaited() throws IOException, InterruptedException {
    List<String> sample = new ArrayList<>();
    for (Page page : firstPages()) {
      if (sample.size() < PAGE) {
        sample.addAll(devicesIfUnsettled(page, _ -> {}));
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
    return new Trial.UnsettledException(
        "devices are still waiting %d minutes after the last position: %s"
            .formatted(after.toMinutes(), answer));
  }
}
