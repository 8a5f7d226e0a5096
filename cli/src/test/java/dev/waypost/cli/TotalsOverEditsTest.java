package dev.waypost.cli;

import static dev.waypost.cli.InProcessNodes.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Totals of a dock whose hours and customer keep changing, beside a count hour by hour. All times
/// are in hours from a Monday's start, over a month's end.
class TotalsOverEditsTest {
  private static final Instant START = Instant.parse("2026-02-23T00:00:00Z");
  private static final int MARCH = 6 * 24;
  private static final int END = 14 * 24;
  private static final int FREE = 3;
  private static final int GAP = 4;

  /// @param opens equal to `closes` if it has no hours
  private record Terms(int from, String customer, int opens, int closes) {}

  private record Call(int enter, int exit) {}

  @TempDir Path folder;
  private InProcessNodes nodes;
  private final List<Terms> terms = new ArrayList<>();
  private final List<List<Call>> vans = new ArrayList<>();

  @BeforeEach
  void start() throws Exception {
    nodes = new InProcessNodes(folder, 1);
    assertThat(nodes.run("operators", "create", "acme", "--strict").exitCode()).isZero();
  }

  @AfterEach
  void stop() {
    nodes.close();
  }

  @Test
  void eachHourIsBilledByWhatWasInForceThen() throws IOException {
    var random = new Random(5);
    for (int from = -1; from < END; from += 1 + random.nextInt(40)) {
      int opens = random.nextInt(12);
      save(new Terms(from, "c" + random.nextInt(3), opens, opens + 3 * random.nextInt(4)));
    }
    for (int van = 0; van < 12; van++) {
      List<Call> calls = new ArrayList<>();
      for (int enter = 1 + random.nextInt(9); enter < END; ) {
        calls.add(new Call(enter, enter + 1 + random.nextInt(van % 2 == 0 ? 6 : 70)));
        enter = calls.getLast().exit + 1 + random.nextInt(2 * GAP);
      }
      drive(calls);
    }

    for (String hours : List.of("", "in", "out")) {
      for (int gap : List.of(0, GAP)) {
        assertThat(totals(gap, hours, "")).as("%s %d", hours, gap).isEqualTo(count(gap, hours));
      }
    }
  }

  @Test
  void aTagTakesOnlyItsOwnVisitsOfAJoinedStay() throws IOException {
    save(new Terms(0, "adler", 0, 0));
    save(new Terms(MARCH + 12, "berg", 0, 0));
    drive(List.of(new Call(MARCH + 5, MARCH + 11), new Call(MARCH + 13, MARCH + 14)));

    assertThat(totals(GAP, "", "&tag=adler")).isEqualTo(Map.of("adler", List.of(1, 6, 0, 3)));
    assertThat(totals(GAP, "", "&tag=berg")).isEqualTo(Map.of("berg", List.of(1, 1, 0, 0)));
  }

  @Test
  void aStayThatAnEditEndsIsNotBilledToTheCustomerThatItBrings() throws IOException {
    save(new Terms(0, "adler", 0, 24));
    nodes.call(
        "POST",
        "zones",
        "id,lat,lon,radius_m,customer,effective_at\ndock,53,21,500,berg," + time(MARCH + 9));
    drive(List.of(new Call(MARCH + 1, MARCH + 20)));

    assertThat(totals(0, "", "")).isEqualTo(Map.of("adler", List.of(1, 8, 8, 5)));
    assertThat(totals(0, "", "&tag=adler")).containsOnlyKeys("adler");
  }

  @Test
  void norIsOneThatIsRetiredAfterAnUndatedEdit() throws IOException {
    save(new Terms(0, "adler", 0, 24));
    nodes.call(
        "POST",
        "positions",
        "device,seq,time,lat,lon\nvan,1,%s,52,21\nvan,2,%s,52,21"
            .formatted(time(MARCH), time(MARCH + 10)));
    await().until(() -> nodes.get("visits").findValuesAsText("dwell_s").contains("36000"));
    nodes.putZone("dock", "'customer': 'berg', 'opening_hours': 'UTC; daily 23:00-23:10'");
    nodes.call(
        "POST", "positions", "device,seq,time,lat,lon\nvan,3,%s,52,21".formatted(time(MARCH + 11)));
    nodes.client().http().delete("/v1/devices/van?operator=acme");

    await()
        .untilAsserted(
            () ->
                assertThat(totals(0, "in", "")).isEqualTo(Map.of("adler", List.of(1, 11, 11, 8))));
  }

  private void save(Terms next) throws IOException {
    terms.add(next);
    String hours =
        next.opens == next.closes
            ? ""
            : "UTC; daily %02d:00-%02d:00".formatted(next.opens, next.closes);
    nodes.call(
        "POST",
        "zones",
        "id,lat,lon,radius_m,customer,tags,opening_hours,effective_at\ndock,52,21,500,%s,%1$s,%s,%s"
            .formatted(next.customer, hours, time(next.from)));
  }

  private void drive(List<Call> calls) throws IOException {
    String van = "van-" + vans.size();
    vans.add(calls);
    var rows = new StringBuilder("device,seq,time,lat,lon\n");
    for (int hour = 0; hour <= calls.getLast().exit; hour++) {
      int now = hour;
      boolean inside = calls.stream().anyMatch(call -> call.enter <= now && now < call.exit);
      rows.append("%s,%d,%s,%s,21\n".formatted(van, hour + 1, time(hour), inside ? "52" : "52.1"));
    }
    nodes.call("POST", "positions", rows.toString());
    await()
        .until(
            () -> nodes.get("visits?device=" + van).findValuesAsText("exit_cause").size(),
            closed -> closed == calls.size());
  }

  private static Instant time(int hour) {
    return START.plusSeconds(3600L * hour);
  }

  /// For March, by customer: visits, and the hours of dwell, in hours and over.
  private Map<String, List<Integer>> totals(int gap, String hours, String more) throws IOException {
    String query =
        "visits/totals?by=property.customer&exited_from=2026-03-01&free_s=%d%s%s%s"
            .formatted(
                3600 * FREE,
                gap == 0 ? "" : "&join_gap_s=" + 3600 * gap,
                hours.isEmpty() ? "" : "&hours=" + hours,
                more);
    Map<String, List<Integer>> totals = new TreeMap<>();
    for (JsonNode row : nodes.get(query).path("totals")) {
      totals.put(
          row.path("key").asText(),
          List.of(
              row.path("visits").asInt(),
              row.path("dwell_s").asInt() / 3600,
              row.path("in_hours_s").asInt() / 3600,
              row.path("over_s").asInt() / 3600));
    }
    return totals;
  }

  private Map<String, List<Integer>> count(int gap, String hours) {
    Map<String, int[]> sums = new TreeMap<>();
    for (List<Call> calls : vans) {
      for (int first = 0, last = 0; first < calls.size(); first = ++last) {
        while (last + 1 < calls.size() && calls.get(last + 1).enter - calls.get(last).exit <= gap) {
          last++;
        }
        if (calls.get(last).exit >= MARCH) {
          count(calls.subList(first, last + 1), hours, sums);
        }
      }
    }
    Map<String, List<Integer>> counts = new TreeMap<>();
    sums.forEach((key, sum) -> counts.put(key, Arrays.stream(sum).boxed().toList()));
    return counts;
  }

  private void count(List<Call> stay, String hours, Map<String, int[]> sums) {
    int counted = 0;
    for (Call call : stay) {
      int[] sum = sums.computeIfAbsent(at(call.exit).customer, _ -> new int[4]);
      for (int hour = call.enter; hour < call.exit; hour++) {
        Terms now = at(hour);
        boolean isOpen = now.opens <= hour % 24 && hour % 24 < now.closes;
        boolean counts = hours.isEmpty() || now.opens == now.closes || isOpen == hours.equals("in");
        sum[1]++;
        sum[2] += isOpen ? 1 : 0;
        sum[3] += counts && ++counted > FREE ? 1 : 0;
      }
    }
    stay.stream().map(call -> at(call.exit).customer).distinct().forEach(key -> sums.get(key)[0]++);
  }

  private Terms at(int hour) {
    return terms.stream().filter(each -> each.from <= hour).toList().getLast();
  }
}
