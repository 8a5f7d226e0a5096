package dev.waypost.fleet.drive;

import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.waypost.client.AlertFeed;
import dev.waypost.client.ClientOptions;
import dev.waypost.client.WaypostClient;
import dev.waypost.model.Alert;
import dev.waypost.model.AlertCursor;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/// A small operator with a key of its own, whose devices cross a fence every second. Its alerts are
/// timed from when each position was meant to be sent.
public final class Bystander implements AutoCloseable {
  private static final int DEVICES = 24;
  private static final long PERIOD_MILLIS = 1_000;
  private static final byte[] FENCE =
      """
      {"type":"Feature","id":"fence","properties":{"radius_m":200},"geometry":{"type":"Point","coordinates":[21,52]}}
      """
          .getBytes(StandardCharsets.UTF_8);

  private final String operator =
      "bystander-" + Long.toString(System.currentTimeMillis(), Character.MAX_RADIX);
  private final WaypostClient client;
  private final Uplink uplink;
  private final AlertFeed feed;
  private final Latencies latencies = new Latencies();
  private final LongAdder unseen = new LongAdder();
  private final Workers crew = new Workers();
  private volatile boolean stopping;
  private @Nullable Reader reader;

  /// Creates the operator, which is strict, and its zone. `options` has the admin key.
  public Bystander(ClientOptions options, Via via) throws IOException {
    String key;
    try (WaypostClient admin = WaypostClient.connect(options)) {
      String created =
          admin
              .http()
              .post("/v1/operators", "{\"name\":\"%s\",\"strict\":true}".formatted(operator));
      key = new JsonMapper().readTree(created).path("key").asText();
    }
    ClientOptions own = options.withKey(key);
    client = WaypostClient.connect(own);
    Zones.save(client.http(), FENCE);
    uplink = via == Via.BINARY ? Uplink.binary(client) : new HttpUplink(own, Via.SINGLE, DEVICES);
    feed = client.alerts(null, null);
  }

  public void start(RunClocks pace) {
    reader =
        new Reader(
            List.of(feed),
            pace,
            (groups, readMillis) -> {
              for (Alert alert : AlertCursor.over(groups).drain()) {
                latencies.record(
                    Latencies.Kind.PROMPT_ALERT,
                    alert.timeMillis() - pace.startEpochMillis(),
                    readMillis,
                    1);
                unseen.decrement();
              }
            });
    crew.start("bystander", () -> send(pace));
  }

  public Latencies latencies() {
    return latencies;
  }

  /// Stops, and returns how many more alerts were due than came.
  public long finish() throws InterruptedException {
    stopping = true;
    crew.join();
    Objects.requireNonNull(reader).finish();
    return unseen.sum();
  }

  @Override
  public void close() {
    crew.close();
    if (reader != null) {
      reader.close();
    }
    feed.close();
    uplink.close();
    client.close();
  }

  private void send(RunClocks pace) throws InterruptedException {
    for (long turn = 0; !stopping; turn++) {
      long dueMillis = turn * PERIOD_MILLIS / DEVICES;
      long seq = 1 + turn / DEVICES;
      pace.sleepUntil(dueMillis);
      Position position =
          Position.of(
              operator,
              "van-" + turn % DEVICES,
              seq,
              pace.startEpochMillis() + dueMillis,
              seq % 2 == 1 ? 52 : 52.01,
              21);
      unseen.increment();
      var _ =
          uplink.send(
              new PositionWriter(64).add(position),
              Duration.ofMillis(pace.nowMillis() - dueMillis));
    }
    uplink.flush();
  }
}
