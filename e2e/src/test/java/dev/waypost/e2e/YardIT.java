package dev.waypost.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.waypost.client.HttpApi;
import dev.waypost.client.WaypostClient;
import dev.waypost.fleet.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;

/// Pages on theft and invoices for one shared yard, through the command and the console, on a
/// cluster that loses a node.
@EnabledIfSystemProperty(named = "waypost.long", matches = ".*")
class YardIT {
  private static final int TRAILERS = 12;
  private static final String IN = "52";
  private static final String OUT = "52.02";
  private static final String INVOICE =
      "waypost visits totals --by property.customer --join-gap 15m --free 1h --hours in";

  @TempDir Path folder;
  private int seq;

  @Test
  void parkedTrailersPageOutOfHoursAndEachStayIsBilledOnce() throws Exception {
    try (var cluster =
            LocalCluster.onFreePorts(folder.resolve("cluster"), 3, 3).start().awaitHealthy();
        var client = WaypostClient.connect(cluster.clientOptions());
        var pager = new WebhookReceiver();
        var platform = new WebhookReceiver()) {
      HttpApi http = client.http();
      Shell shell = new Shell(folder.resolve("shell")).use(cluster);
      shell.write(
          "yard.csv",
          """
          id,lat,lon,radius_m,customer,locked,opening_hours
          yard,52,21,200,Nowak,true,Europe/Warsaw; mon-fri 07:00-17:00
          """);
      shell.write("parked.csv", "Vehicle ID\n" + String.join("\n", trailers().subList(0, 8)));
      List<String> secrets =
          shell.lines(
              """
              waypost zones import yard.csv --operator acme >&2
              waypost groups set parked --file parked.csv --operator acme
              waypost sinks add webhook %s --operator acme --type exit --group parked --hours out
              waypost sinks add webhook %s --all-operators --zone yard
              waypost zones import yard.csv --operator later >&2"""
                  .formatted(pager.url(), platform.url()));
      pager.expect(secrets.getFirst());
      platform.expect(secrets.getLast());

      report(http, "13:00", IN);
      report(http, "14:00", OUT);
      cluster.node(0).kill();
      report(http, "14:10", IN);
      await().atMost(Shuttles.PATIENCE).until(() -> platform.deliveries.distinct() == 6 * TRAILERS);
      assertThat(shell.lines("waypost devices inside yard --all-operators"))
          .hasSize(1 + 2 * TRAILERS);
      shell.lines("waypost groups remove parked trailer-0 trailer-1 --operator acme");
      report(http, "22:00", OUT);
      await().atMost(Shuttles.PATIENCE).until(() -> platform.deliveries.distinct() == 8 * TRAILERS);
      shell.lines("waypost groups add parked trailer-0 trailer-11 --operator acme");
      cluster.start(0).awaitHealthy();
      cluster.node(1).kill();

      await().atMost(Shuttles.PATIENCE).until(() -> pager.deliveries.distinct() >= 6);
      List<JsonNode> pages = JobZonesIT.parse(pager.bodies).stream().distinct().toList();
      assertThat(pages)
          .allMatch(alert -> alert.path("in_hours").asText().equals("false"))
          .extracting(alert -> alert.path("device").asText())
          .containsExactlyInAnyOrderElementsOf(trailers().subList(2, 8));
      assertThat(
              JobZonesIT.parse(
                  shell.lines(
                      "waypost alerts --operator acme --type exit --group parked --hours out")))
          .containsExactlyInAnyOrderElementsOf(pages);
      assertThat(shell.lines(INVOICE + " --all-operators | cut -d, -f1-6"))
          .containsExactly(
              "operator,key,visits,dwell_s,in_hours_s,over_s",
              "acme,Nowak,12,381600,122400,79200",
              "later,Nowak,12,381600,122400,79200");
      assertReplayAgrees(shell);
      useTheConsole(cluster, http);
    }
  }

  private static void assertReplayAgrees(Shell shell) throws IOException, InterruptedException {
    shell.lines(
        "waypost zones export --history --operator acme > zones.ndjson; waypost positions --operator acme > saved.csv");
    String replay = "waypost replay --zones zones.ndjson --positions saved.csv";
    assertThat(shell.lines(replay))
        .allMatch(line -> line.contains("in_hours"))
        .containsExactlyInAnyOrderElementsOf(shell.lines("waypost alerts --operator acme"));
    assertThat(shell.lines(replay + " --visits"))
        .containsExactlyInAnyOrderElementsOf(shell.lines("waypost visits --operator acme"));
  }

  private static void useTheConsole(LocalCluster cluster, HttpApi http) throws IOException {
    try (var tab = new ConsoleTab()) {
      String console =
          "%s/console/#key=%s&operator=acme".formatted(cluster.node(2).url(), cluster.adminKey());
      tab.browser.get(console + "&zone=yard");
      tab.see("panel", "Europe/Warsaw; mon-fri 07:00-17:00");
      tab.see("alerts", "(out of hours)");
      tab.press("panel", "Edit");
      tab.find(By.name("opening_hours")).sendKeys("\nsat 8:00-25:00");
      tab.press("panel", "Save");
      tab.see("notice", "no time from 00:00 to 24:00");
      assertThat(tab.text("notice")).startsWith("Opening hours").doesNotContain("--");
      tab.photograph("hours");
      tab.find(By.name("opening_hours")).sendKeys(Keys.BACK_SPACE.toString().repeat(5), "12:00");
      tab.click(By.name("locked"));
      tab.press("panel", "Save");
      tab.see("panel", "07:00-17:00; sat 8:00-12:00");
      assertThat(http.get("/v1/zones/yard?operator=acme"))
          .contains("Nowak")
          .doesNotContain("locked");

      tab.click(By.id("show-groups"));
      tab.find(By.name("group")).sendKeys("<b>two");
      tab.find(By.name("devices")).sendKeys(" trailer-1\n\ntrailer-2\ntrailer-3");
      tab.press("group-form", "Save");
      tab.see("group-form", "Delete");
      tab.find(By.name("devices")).sendKeys(Keys.BACK_SPACE.toString().repeat(9));
      tab.press("group-form", "Save");
      tab.see("groups-page", "<b>two 2");
      tab.photograph("groups");
      tab.press("groups-page", "Visits");
      tab.see("visits", "4 visits");
      tab.find(By.name("join")).sendKeys("15", Keys.ENTER);
      tab.see("visits", "2 joined");
      tab.find(By.name("group")).clear();
      tab.click(By.name("all"));
      tab.find(By.name("by")).sendKeys("property.customer", Keys.ENTER);
      tab.see("visits", "2 totals of 24 closed visits");
      tab.photograph("totals");

      tab.click(By.id("show-map"));
      tab.find(By.id("feed-hours")).sendKeys("Out");
      tab.find(By.id("feed-group")).sendKeys("parked", Keys.ENTER);
      await()
          .atMost(Shuttles.PATIENCE)
          .until(() -> tab.browser.findElements(By.cssSelector("#alerts button")).size() == 6);
    }
  }

  /// Every trailer of both operators is at that latitude, at a time in UTC on a Monday.
  private void report(HttpApi http, String time, String lat) {
    var rows = new StringBuilder("operator,device,seq,time,lat,lon\n");
    seq++;
    for (String operator : List.of("acme", "later")) {
      trailers()
          .forEach(
              id ->
                  rows.append(
                      "%s,%s,%d,2026-03-02T%s:00Z,%s,21\n"
                          .formatted(operator, id, seq, time, lat)));
    }
    http.post("/v1/positions", rows.toString());
  }

  private static List<String> trailers() {
    return IntStream.range(0, TRAILERS).mapToObj(number -> "trailer-" + number).toList();
  }
}
