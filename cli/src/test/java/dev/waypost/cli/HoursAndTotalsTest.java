package dev.waypost.cli;

import static dev.waypost.cli.InProcessNodes.assertRefused;
import static dev.waypost.cli.InProcessNodes.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.waypost.client.AlertFeed;
import dev.waypost.model.Alert;
import dev.waypost.model.HoursFilter;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A van's Monday at a dock that is open from 08:00 to 12:00.
class HoursAndTotalsTest {
  @TempDir Path folder;
  private InProcessNodes nodes;
  private int seq;

  @BeforeEach
  void start() throws Exception {
    nodes = new InProcessNodes(folder, 1);
    nodes.putZone("dock", "'customer': 'Nowak', 'opening_hours': 'UTC; mon 08:00-12:00'");
    nodes.putZone("town", "'name': 'Town'");
    stay("07:00", "09:00");
    stay("09:10", "10:10");
    stay("11:30", "13:00");
    await().until(() -> nodes.get("visits?exited_from=2026-01-01").path("visits").size() == 6);
  }

  @AfterEach
  void stop() {
    nodes.close();
  }

  /// It comes in and goes out at these times exactly, and reports every ten minutes.
  private void stay(String from, String to) throws IOException {
    var rows = new StringBuilder("device,seq,time,lat,lon\n");
    Instant end = Instant.parse("2026-03-02T" + to + ":00Z");
    for (Instant time = Instant.parse("2026-03-02T" + from + ":00Z");
        !time.isAfter(end);
        time = time.plusSeconds(600)) {
      rows.append("van,%d,%s,%s,21\n".formatted(++seq, time, time.equals(end) ? "52.02" : "52"));
    }
    nodes.call("POST", "positions", rows.toString());
  }

  @Test
  void anAlertGoesByItsOwnTimeAndAZoneWithNoHoursPassesBothWays() throws IOException {
    assertThat(nodes.get("alerts").findValuesAsText("in_hours"))
        .containsExactly("false", "true", "true", "true", "true", "false");
    assertThat(nodes.get("alerts?hours=out").findValuesAsText("zone"))
        .hasSize(8)
        .filteredOn("dock"::equals)
        .hasSize(2);
    assertThat(nodes.get("alerts?hours=in").findValuesAsText("in_hours"))
        .hasSize(4)
        .containsOnly("true");
    try (AlertFeed feed = nodes.client().alerts("acme", null).during(HoursFilter.OUT)) {
      List<Alert> alerts = feed.next(Duration.ZERO).alerts();
      assertThat(alerts)
          .extracting(Alert::id)
          .isEqualTo(nodes.get("alerts?hours=out").findValuesAsText("id"));
      assertThat(alerts)
          .allMatch(alert -> alert.has(Alert.OUT_OF_HOURS) == alert.zone().equals("dock"));
    }
  }

  @Test
  void newHoursChangeNothingThatIsPast() throws IOException {
    JsonNode alerts = nodes.get("alerts").path("alerts");
    nodes.putZone("dock", "'opening_hours': 'UTC; daily 00:00-24:00'");

    assertThat(nodes.get("alerts").path("alerts")).isEqualTo(alerts);
    assertThat(numbers("visits", "in_hours_s")).containsExactly(3600, 3600, 1800);
  }

  @Test
  void visitsAreJoinedBeforeTheyArePicked() throws IOException {
    assertThat(numbers("visits?zone=dock&join_gap_s=599", "dwell_s"))
        .containsExactly(7200, 3600, 5400);
    JsonNode joined =
        nodes
            .get("visits?zone=dock&join_gap_s=600&min_dwell_s=10000&from=2026-03-02T10:00:00Z")
            .path("visits");

    assertThat(joined).hasSize(1);
    assertThat(joined.at("/0/entered_at").asText()).isEqualTo("2026-03-02T07:00:00Z");
    assertThat(joined.at("/0/exited_at").asText()).isEqualTo("2026-03-02T10:10:00Z");
    assertThat(joined.at("/0/dwell_s").asInt()).isEqualTo(10_800);
    assertThat(joined.at("/0/in_hours_s").asInt()).isEqualTo(7200);
    assertThat(joined.at("/0/episodes").valueStream().map(JsonNode::asText))
        .isEqualTo(nodes.get("visits?zone=dock").findValuesAsText("episode").subList(0, 2))
        .startsWith(joined.at("/0/episode").asText());
  }

  @Test
  void totalsGiveEachStayItsFreeTimeOnce() throws IOException {
    String totals = "visits/totals?by=zone&zone=dock&free_s=3600";
    assertThat(numbers(totals, "over_s")).containsExactly(3600 + 1800);
    assertThat(numbers(totals + "&join_gap_s=900", "over_s")).containsExactly(7200 + 1800);
    assertThat(numbers(totals + "&join_gap_s=900&hours=in", "over_s")).containsExactly(3600);
    assertThat(
            nodes
                .client()
                .http()
                .get("/v1/visits/totals?operator=acme&by=property.customer&format=csv")
                .lines())
        .containsExactly(
            "operator,key,visits,dwell_s,in_hours_s,over_s,unobserved_s",
            "acme,Nowak,3,16200,9000,16200,0",
            "acme,,3,16200,0,16200,0");
  }

  @Test
  void aChainThatEndsInAnOpenVisitIsOpenAndInNoTotal() throws IOException {
    nodes.call(
        "POST",
        "positions",
        "device,seq,time,lat,lon\nvan,%d,2026-03-02T13:10:00Z,52,21".formatted(++seq));
    await().until(() -> nodes.get("visits").path("visits").size() == 8);

    assertThat(nodes.get("visits?zone=dock&join_gap_s=600").findValuesAsText("exited_at"))
        .hasSize(1);
    assertThat(numbers("visits/totals?by=device&zone=dock&join_gap_s=600", "visits"))
        .containsExactly(1);
  }

  @Test
  void mistakesAreRefusedByName() {
    assertRefused(400, "by must be", () -> nodes.get("visits/totals?by=customer"));
    assertRefused(400, "'exited_to' is empty", () -> nodes.get("visits/totals?by=zone&exited_to="));
    assertRefused(400, "'operator' is empty", () -> nodes.getOfAll("positions?operator="));
    assertRefused(400, "free_s", () -> nodes.get("visits/totals?by=zone&free_s=1h"));
    assertRefused(400, "join_gap_s", () -> nodes.get("visits?join_gap_s=-1"));
    assertRefused(400, "hours must be in or out", () -> nodes.get("alerts?hours=night"));
    assertRefused(404, "dokc", () -> nodes.get("visits/totals?by=zone&zone=dokc"));
    assertRefused(
        404, "some have 'customer'", () -> nodes.get("visits/totals?by=property.Customer"));
    assertRefused(404, "dokc", () -> nodes.get("visits/totals?by=zone&tag=dokc"));
    assertRefused(404, "vna", () -> nodes.get("visits/totals?by=zone&device=vna"));
  }

  @Test
  void aRightNameWithNoVisitsIsNoMistake() throws IOException {
    nodes.putZone("gate", "'tags': ['gates'], 'owner': 'Berg'");
    for (String query : List.of("by=property.owner", "by=zone&tag=gates", "by=zone&device=van")) {
      assertThat(nodes.get("visits/totals?exited_to=2020-01-01&" + query).path("totals")).isEmpty();
    }
  }

  @Test
  void anExitPassesBothWaysIfItsDeviceWasUnheardInTheOtherKindOfTime() throws IOException {
    var rows = new StringBuilder("device,seq,time,lat,lon\n");
    for (String stay : List.of("night 04:00 08:10", "dawn 07:56 11:00", "noon 11:00 14:00")) {
      String[] words = stay.split(" ", -1);
      rows.append("%s,1,2026-03-02T%s:00Z,52,21\n".formatted(words[0], words[1]));
      rows.append("%s,2,2026-03-02T%s:00Z,52.2,21\n".formatted(words[0], words[2]));
    }
    nodes.call("POST", "positions", rows.toString());
    await().until(() -> nodes.get("visits?exited_from=2026-01-01").path("visits").size() == 12);

    assertThat(exitsFromTheDock("out")).containsExactlyInAnyOrder("night true", "noon false");
    assertThat(exitsFromTheDock("in"))
        .containsExactlyInAnyOrder("night true", "dawn true", "noon false");
  }

  private List<String> exitsFromTheDock(String hours) throws IOException {
    return nodes
        .get("alerts?types=exit&device=night&device=dawn&device=noon&hours=" + hours)
        .path("alerts")
        .valueStream()
        .filter(alert -> alert.has("in_hours"))
        .map(alert -> alert.path("device").asText() + " " + alert.path("in_hours"))
        .toList();
  }

  private List<Integer> numbers(String path, String name) throws IOException {
    return nodes.get(path).findValues(name).stream().map(JsonNode::asInt).toList();
  }
}
