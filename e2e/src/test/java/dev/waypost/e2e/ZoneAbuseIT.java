package dev.waypost.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.waypost.client.WaypostException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/// One operator tries to stop everyone with its zones, on an [AbuseStage].
@EnabledIfSystemProperty(named = "waypost.long", matches = ".*")
class ZoneAbuseIT {
  private static final String POINT = "\"geometry\":{\"type\":\"Point\",\"coordinates\":[21,52]}";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  private AbuseStage stage;

  @AfterEach
  void stop() {
    try (AbuseStage ending = stage) {
      ending.assertUnharmed();
    }
  }

  @Test
  void uploadsThatAreSmallOnlyAsText() throws Exception {
    stage = new AbuseStage(folder, false, "512m");
    String large = "x".repeat(31_000_000);
    refused(
        "a 31 MB property", "1.8 MB", "{\"properties\":{\"a\":\"" + large + "\"}," + POINT + "}");
    refused("a 31 MB column", "1.8 MB", "lat,lon,radius,note\n52,21,9," + large);
    refused(
        "31 MB of CDATA",
        "8 MiB",
        "<kml><Placemark><name><![CDATA[" + large + "]]></name></Placemark></kml>");
    refused(
        "8M vertices of WKT",
        "100000 vertices",
        "wkt\n\"LINESTRING(" + "1 2,".repeat(8_000_000) + "1 2)\"");
    refused(
        "8M vertices of KML",
        "8 MiB",
        "<kml><Placemark><LineString><coordinates>"
            + "1,2 ".repeat(8_000_000)
            + "</coordinates></LineString></Placemark></kml>");
    refused(
        "2.7M properties",
        "1.8 MB",
        "{\"properties\":{" + join(2_600_000, ",", i -> "\"" + i + "\":0") + "}," + POINT + "}");
    String circles =
        "id,lat,lon,radius\n" + join(1_900_000, "\n", i -> i + "," + i % 80 + "," + i % 97 + ",9");
    refused("1.9M circles", "48 MiB", circles);
    stage.during(
        "1.9M circles, four times at once",
        () -> {
          try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            Callable<JsonNode> upload = () -> post(circles);
            for (Future<JsonNode> answer : threads.invokeAll(Collections.nCopies(4, upload))) {
              assertThatThrownBy(answer::get).hasMessageContaining("48 MiB");
            }
          }
        });
    String some = circles.substring(0, circles.indexOf("\n600000,"));
    stage.during(
        "600,000 circles", () -> assertThat(post(some).get("changed").asInt()).isEqualTo(600_000));
    String nested =
        join(
            20_000,
            ",",
            i -> "[[[-D,-D],[D,-D],[D,D],[-D,D],[-D,-D]]]".replace("D", i + 1 + "e-5"));
    stage.during(
        "20,000 nested parts",
        () ->
            assertThat(
                    post("{\"type\":\"MultiPolygon\",\"coordinates\":[" + nested + "]}")
                        .get("changed")
                        .asInt())
                .isOne());
    stage.restart();
    assertThat(stage.used("zones")).isEqualTo(600_001);
  }

  @Test
  void theLargestZoneSavedOverAndOver() throws Exception {
    stage = new AbuseStage(folder, false);
    long quota = 60_000_000;
    stage
        .admin()
        .http()
        .send(
            "PATCH",
            "/v1/operators/abuser/limits",
            "application/json",
            ("{\"zone_bytes\":" + quota + "}").getBytes(UTF_8));
    String ring = ring(i -> 0.5 + 0.001 * (i % 2));
    stage.during(
        "100,000 vertices over and over",
        () ->
            assertThatThrownBy(
                    () -> {
                      for (int i = 0; i < 2_000; i++) {
                        post(polygon("big", i, ring));
                        send(20, i + 1);
                      }
                    })
                .hasMessageContaining("limit 'zone_bytes'"));
    assertThat(stage.used("zone_bytes")).isBetween(quota - 2_000_000, quota + 2_000_000);
    stage.during(
        "an export of them all",
        () -> {
          try (var export = stage.abuser().http().stream("/v1/zones?history=true")) {
            assertThat(export.transferTo(OutputStream.nullOutputStream())).isGreaterThan(quota);
          }
        });
    stage.abuser().http().delete("/v1/zones/big");
    stage.restart();
  }

  @Test
  void positionsAmongZonesThatAreSlowToIndexAndToTest() throws Exception {
    stage = new AbuseStage(folder, true);
    String star = ring(i -> i % 2 == 0 ? 0.5 : 0.05);
    stage.during(
        "saving 30 stars of 100,000 vertices",
        () -> IntStream.range(0, 30).forEach(i -> post(polygon("star" + i, 0, star))));
    stage.during(
        "positions in their middle",
        () -> {
          for (int seq = 1; seq <= 3; seq++) {
            send(1_000, seq);
          }
          stage.awaitJudged();
        });
    assertThat(stage.used("open_pairs")).isEqualTo(30_000);
  }

  @Test
  void twoMillionJobZonesCreatedAndDeleted() throws Exception {
    stage = new AbuseStage(folder, true);
    int batch = 10_000;
    for (int[] range : new int[][] {{0, 200_000}, {200_000, 2_000_000}}) {
      stage.during(
          "job zones up to " + range[1],
          () -> {
            for (int first = range[0]; first < range[1]; first += batch) {
              int from = first;
              post(
                  "id,lat,lon,radius\n"
                      + join(
                          batch,
                          "\n",
                          i ->
                              "job"
                                  + (from + i)
                                  + ","
                                  + (52 + (from + i) % 1_999 / 2e3)
                                  + ","
                                  + (21 + (from + i) % 2_003 / 2e3)
                                  + ",50"));
              post(join(batch, "\n", i -> "{\"id\":\"job" + (from + i) + "\",\"geometry\":null}"));
            }
            Thread.sleep(Duration.ofSeconds(10));
          });
      stage.restart();
      long began = System.nanoTime();
      for (int i = 0; i < 200; i++) {
        post(AbuseStage.circle("one" + range[1] + "-" + i));
        stage.abuser().http().delete("/v1/zones/one" + range[1] + "-" + i);
      }
      System.out.println("An edit takes " + (System.nanoTime() - began) / 400_000 + " us");
      assertThat(stage.used("zones")).isZero();
      assertThat(stage.get("/v1/zones/job7/revisions").get("revisions")).hasSize(2);
    }
  }

  @Test
  void deletesAtEverMoreDates() throws Exception {
    stage = new AbuseStage(folder, true);
    long second = System.currentTimeMillis() / 1000 + 86_400;
    stage.during(
        "ever more dates",
        () ->
            assertThatThrownBy(
                    () -> {
                      for (int first = 0; first < 2_000_000; first += 30_000) {
                        int from = first;
                        post(
                            "id,lat,lon,radius,effective_at\n"
                                + join(
                                    30_000,
                                    "\n",
                                    i ->
                                        from + i + ",50," + i / 1e3 + ",9," + (second + from + i)));
                      }
                    })
                .hasMessageContaining("limit 'zone_dates'"));
    stage.restart();
  }

  private void refused(String name, String cause, String body) throws Exception {
    stage.during(
        name,
        () -> {
          long began = System.nanoTime();
          assertThatThrownBy(() -> post(body))
              .isInstanceOf(WaypostException.class)
              .hasMessageContaining(cause);
          System.out.println("Refused in " + (System.nanoTime() - began) / 1_000_000 + " ms");
        });
  }

  private JsonNode post(String body) {
    String answer =
        stage.abuser().http().send("POST", "/v1/zones", "text/plain", body.getBytes(UTF_8)).body();
    try {
      return new JsonMapper().readTree(answer);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void send(int devices, int seq) {
    String rows =
        "device,seq,lat,lon\n"
            + join(
                devices,
                "\n",
                i -> "d" + i + "," + seq + "," + (52 + i / 1e5) + "," + (21 + seq % 7 / 1e3));
    stage.abuser().http().send("POST", "/v1/positions", "text/csv", rows.getBytes(UTF_8));
  }

  private static String polygon(String id, int number, String ring) {
    return "{\"id\":\"%s\",\"properties\":{\"n\":%d},\"geometry\":{\"type\":\"Polygon\",\"coordinates\":[[%s]]}}"
        .formatted(id, number, ring);
  }

  private static String ring(IntToDoubleFunction degrees) {
    return join(
        100_000,
        ",",
        i -> {
          double angle = 2 * Math.PI * i / 100_000;
          double radius = degrees.applyAsDouble(i);
          return String.format(
              Locale.ROOT,
              "[%.7f,%.7f]",
              21 + radius * Math.cos(angle),
              52 + radius * Math.sin(angle));
        });
  }

  private static String join(int count, String separator, IntFunction<String> part) {
    return IntStream.range(0, count).mapToObj(part).collect(joining(separator));
  }
}
