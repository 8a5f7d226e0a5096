package dev.waypost.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.waypost.client.AlertFeed;
import dev.waypost.client.AlertPage;
import dev.waypost.client.ClientOptions;
import dev.waypost.client.PositionSender;
import dev.waypost.client.WaypostClient;
import dev.waypost.model.Alert;
import dev.waypost.model.Position;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/// Trucks that shuttle in and out of one depot for as long as a test runs, and a reader that
/// follows their alerts throughout. The right alerts follow from arithmetic alone.
final class Shuttles implements AutoCloseable {
  static final Duration PATIENCE = Duration.ofMinutes(2);

  private static final String OPERATOR = "shuttles";
  private static final long START_MILLIS = Instant.parse("2026-03-01T08:00:00Z").toEpochMilli();
  private static final int STEP_MILLIS = 10_000;
  private static final int STAY = 5;
  private static final int LINGER_STEP = 3;
  private static final String DEPOT =
      """
      {"type": "Feature", "properties": {"radius_m": 200, "linger_s": 25},
       "geometry": {"type": "Point", "coordinates": [21, 52]}}""";

  private final WaypostClient client;
  private final int trucks;
  private final Queue<Alert> followed = new ConcurrentLinkedQueue<>();
  private final AtomicInteger roundsSaved = new AtomicInteger();
  private final CompletableFuture<Void> driving;
  private final CompletableFuture<Void> following;
  private volatile boolean parked;
  private volatile boolean closed;

  Shuttles(ClientOptions admin, int trucks) {
    this.trucks = trucks;
    client = WaypostClient.connect(admin.withPatience(PATIENCE.multipliedBy(2)));
    client.http().post("/v1/operators", "{\"name\": \"shuttles\", \"strict\": true}");
    putZone(OPERATOR, "depot", DEPOT);
    driving = CompletableFuture.runAsync(this::drive, Thread::startVirtualThread);
    following = CompletableFuture.runAsync(this::follow, Thread::startVirtualThread);
  }

  WaypostClient client() {
    return client;
  }

  void putZone(String operator, String id, String feature) {
    String path = "/v1/zones/" + id + "?operator=" + operator;
    client.http().send("PUT", path, "application/geo+json", feature.getBytes(UTF_8));
  }

  int roundsSaved() {
    return roundsSaved.get();
  }

  /// Waits until every truck has had a whole new visit acknowledged.
  void awaitProgress() {
    int goal = roundsSaved.get() + 2 * STAY;
    await().atMost(PATIENCE).until(() -> driving.isDone() || roundsSaved.get() >= goal);
    driving.getNow(null);
  }

  /// Parks the trucks. The follower, a new reader and the archive must then each have everything,
  /// once.
  void assertNothingLostOrRepeated() throws IOException {
    parked = true;
    driving.join();
    Map<String, List<String>> expected = expectedByTruck();
    int count = expected.values().stream().mapToInt(List::size).sum();
    await().atMost(PATIENCE).until(() -> following.isDone() || followed.size() >= count);
    following.getNow(null);
    List<Alert> logged = readLog(OPERATOR);
    assertThat(byTruck(logged)).isEqualTo(expected);
    assertThat(byTruck(List.copyOf(followed))).isEqualTo(expected);
    assertThat(followed.stream().map(Alert::id).sorted().toList())
        .isEqualTo(logged.stream().map(Alert::id).sorted().toList());
    try (var csv = client.http().stream("/v1/positions?operator=" + OPERATOR)) {
      // A retried position may be saved twice, and then differs in the last column, its arrival.
      long saved =
          new BufferedReader(new InputStreamReader(csv, UTF_8))
              .lines()
              .skip(1)
              .map(row -> row.substring(0, row.lastIndexOf(',')))
              .distinct()
              .count();
      assertThat(saved).isEqualTo((long) trucks * roundsSaved.get());
    }
  }

  List<Alert> readLog(String operator) {
    List<Alert> alerts = new ArrayList<>();
    try (AlertFeed feed = client.alerts(operator, null)) {
      AlertPage page;
      do {
        page = feed.next(Duration.ZERO);
        alerts.addAll(page.alerts());
      } while (!page.caughtUp());
    }
    return alerts;
  }

  @Override
  public void close() {
    parked = true;
    closed = true;
    client.close();
  }

  private void drive() {
    try (PositionSender sender = client.newSender()) {
      // In one round of each cycle every truck is outside, and tests need an open episode.
      for (int seq = 1; !closed && !(parked && phase(0, seq - 1) != 0); seq++) {
        for (int truck = 0; truck < trucks; truck++) {
          double lat = phase(truck, seq) >= STAY ? 52 : 52.01;
          long time = START_MILLIS + (long) seq * STEP_MILLIS;
          var _ = sender.send(Position.of(OPERATOR, name(truck), seq, time, lat, 21));
        }
        sender.flush();
        roundsSaved.set(seq);
      }
    }
  }

  private void follow() {
    try (AlertFeed feed = client.alerts(OPERATOR, null)) {
      while (!closed) {
        followed.addAll(feed.next(Duration.ofSeconds(1)).alerts());
      }
    }
  }

  /// From 0 to `2 * STAY - 1`, and inside from `STAY` on. Every truck starts outside.
  private static int phase(int truck, int seq) {
    return (seq - 1 + truck % STAY) % (2 * STAY);
  }

  private Map<String, List<String>> expectedByTruck() {
    return IntStream.range(0, trucks).boxed().collect(toMap(Shuttles::name, this::expected));
  }

  private List<String> expected(int truck) {
    List<String> alerts = new ArrayList<>();
    for (int seq = 2; seq <= roundsSaved.get(); seq++) {
      switch (phase(truck, seq)) {
        case STAY -> alerts.add("enter " + seq);
        case STAY + LINGER_STEP -> alerts.add("linger " + seq);
        case 0 -> alerts.add("exit " + seq);
        default -> {}
      }
    }
    return alerts;
  }

  private static Map<String, List<String>> byTruck(List<Alert> alerts) {
    return alerts.stream()
        .collect(
            groupingBy(Alert::device, mapping(a -> a.type().label() + " " + a.seq(), toList())));
  }

  private static String name(int truck) {
    return "truck-" + truck;
  }
}
