package dev.waypost.cli;

import static dev.waypost.cli.InProcessNodes.assertRefused;
import static dev.waypost.cli.InProcessNodes.await;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.waypost.client.AlertFeed;
import dev.waypost.client.ClientOptions;
import dev.waypost.client.HttpApi;
import dev.waypost.client.WaypostClient;
import dev.waypost.cluster.Node;
import dev.waypost.cluster.doubt.DoubtedErasures;
import dev.waypost.cluster.group.DeviceGroups;
import dev.waypost.cluster.objects.FolderStore;
import dev.waypost.model.Alert;
import dev.waypost.model.Erasure;
import io.micrometer.core.instrument.Gauge;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Groups of devices, through HTTP and the Java client's feed.
class GroupsTest {
  @TempDir Path folder;
  private InProcessNodes nodes;

  @BeforeEach
  void start() throws Exception {
    nodes = new InProcessNodes(folder, 1);
    nodes.putZone("yard", "'name': 'Yard'");
  }

  @AfterEach
  void stop() {
    nodes.close();
  }

  @Test
  void theFeedGoesByTheMembersThenAndOtherListsByTodays() throws IOException {
    nodes.call("PUT", "groups/parked", "{'devices': ['early', 'both', 'never-seen']}");
    nodes.call("PUT", "groups/other", "{'devices': ['both', 'stranger']}");
    for (String device : List.of("early", "late", "both", "stranger")) {
      nodes.park(device);
    }
    await().until(() -> devices("alerts").size() == 4);
    nodes.call("PATCH", "groups/parked", "{'add': ['late'], 'remove': ['early']}");
    nodes.call("DELETE", "zones/yard", "");
    await().until(() -> devices("alerts").size() == 8);

    assertThat(devices("alerts?group=parked&types=enter"))
        .containsExactlyInAnyOrder("early", "both");
    assertThat(devices("alerts?group=parked&types=exit")).containsExactlyInAnyOrder("late", "both");
    assertThat(devices("alerts?group=parked&group=other")).hasSize(6);
    for (String list : List.of("visits?", "devices?", "devices?near=21,52&")) {
      assertThat(devices(list + "group=parked")).containsExactlyInAnyOrder("late", "both");
    }
    try (AlertFeed feed = nodes.client().alerts("acme", null).ofGroups(List.of("parked"))) {
      assertThat(feed.next(Duration.ZERO).alerts())
          .extracting(Alert::device)
          .containsExactlyInAnyOrder("early", "late", "both", "both");
    }
  }

  @Test
  void pagesOfOneAlertLoseNoneAmongStrangers() throws IOException {
    nodes.call("PUT", "groups/few", "{'devices': ['van-7', 'van-150', 'van-299']}");
    nodes.call("POST", "positions", "device,seq,lat,lon\n" + ids(300, "van-%d,1,52,21", "\n"));
    await().until(() -> devices("alerts").size() == 300);

    List<String> seen = new ArrayList<>();
    JsonNode page = nodes.get("alerts?group=few&limit=1");
    for (; ; page = nodes.get("alerts?group=few&limit=1&cursor=" + page.path("cursor").asText())) {
      seen.addAll(page.findValuesAsText("device"));
      if (page.path("caught_up").asBoolean()) {
        break;
      }
    }
    assertThat(seen).containsExactlyInAnyOrder("van-7", "van-150", "van-299");
    assertThat(devices("zones/yard/devices?group=few")).hasSameElementsAs(seen);
    JsonNode two = nodes.get("devices?group=few&limit=2");
    assertThat(devices("devices?group=few&cursor=" + two.path("next").asText()))
        .hasSize(1)
        .doesNotContainAnyElementsOf(two.findValuesAsText("device"));
  }

  @Test
  void aGroupHoldsAHundredThousandDevices() throws IOException {
    nodes.call("PUT", "groups/all", "{'devices': [" + ids(100_000, "'35693803%07d'", ",") + "]}");
    assertThat(nodes.get("groups/all").path("devices")).hasSize(100_000);
    assertRefused(403, "100,000", () -> nodes.call("PATCH", "groups/all", "{'add': ['one more']}"));
    nodes.park("356938030099999");
    nodes.park("stranger");
    await().until(() -> devices("alerts").size() == 2);
    for (String list : List.of("alerts?", "devices?", "devices?near=21,52&")) {
      assertThat(devices(list + "group=all")).containsExactly("356938030099999");
    }
  }

  @Test
  void pastMembersAreChargedAndKeptAndOnlyJoiningIsRefused() throws IOException {
    nodes.call("PUT", "groups/parked", "{'devices': ['stolen', 'other']}");
    nodes.park("stolen");
    await().until(() -> devices("alerts").size() == 1);
    nodes.call("PUT", "groups/parked", "{'devices': [" + ids(300, "'van-%d'", ",") + "]}");
    nodes.call("PUT", "groups/parked", "{'devices': ['a', 'b']}");
    long used = nodes.get("operators/acme/limits").at("/limits/group_bytes/used").asLong();
    assertThat(used).isBetween(304 * 100L, 304 * 200L);
    Gauge charged =
        nodes.first().registry().get("waypost.memory.held.bytes").tag("use", "groups").gauge();
    await().until(() -> charged.value() == used);

    nodes.call("PATCH", "operators/acme/limits", "{'group_bytes': " + used + "}");
    assertRefused(403, "group_bytes", () -> nodes.call("PATCH", "groups/parked", "{'add': ['c']}"));
    nodes.call("PUT", "groups/parked", "{'devices': ['a']}");
    assertThat(devices("alerts?group=parked")).containsExactly("stolen");
  }

  @Test
  void mistakesAreRefusedByName() throws IOException {
    nodes.call("PUT", "groups/parked", "{'devices': []}");
    for (String path : List.of("alerts", "visits", "devices", "zones/yard/devices")) {
      assertRefused(404, "no group 'praked'", () -> nodes.get(path + "?group=praked"));
    }
    assertRefused(404, "praked", () -> nodes.call("PATCH", "groups/praked", "{'add': ['a']}"));
    assertRefused(
        404,
        "praked",
        () -> nodes.call("POST", "sinks", nodes.unusedWebhook(", 'groups': ['praked']")));
    assertRefused(400, "devices must be a list", () -> nodes.call("PUT", "groups/parked", "{}"));
    assertRefused(
        400, "both", () -> nodes.call("PATCH", "groups/parked", "{'add': ['a'], 'remove': ['a']}"));
    assertRefused(400, "an id in add", () -> nodes.call("PATCH", "groups/parked", "{'add': ['']}"));
    try (AlertFeed feed = nodes.client().alerts("acme", null).ofGroups(List.of("praked"))) {
      assertRefused(404, "praked", () -> feed.next(Duration.ZERO));
    }
  }

  @Test
  void aGroupStaysWhileASinkUsesIt() throws IOException {
    nodes.call("PUT", "groups/parked", "{'devices': ['a']}");
    String sink =
        nodes
            .call("POST", "sinks", nodes.unusedWebhook(", 'groups': ['parked']"))
            .path("id")
            .asText();
    assertRefused(409, sink, () -> nodes.call("DELETE", "groups/parked", ""));
    nodes.call("DELETE", "sinks/" + sink, "");
    nodes.call("DELETE", "groups/parked", "");
    assertThat(nodes.get("groups").path("groups")).isEmpty();
  }

  @Test
  void anotherOperatorSeesNothingOfIt() throws IOException {
    nodes.call("PUT", "groups/parked", "{'devices': ['a']}");
    HttpApi rival = nodes.clientOf("rival").http();
    assertThat(rival.get("/v1/groups")).doesNotContain("parked");
    assertRefused(404, "parked", () -> rival.get("/v1/groups/parked"));
    assertRefused(403, "", () -> rival.get("/v1/groups/parked?operator=acme"));
  }

  @Test
  void erasingAWholeDeviceLeavesNoTraceOfItsMembership() throws IOException {
    for (int spell = 0; spell < 17; spell++) {
      nodes.call("PUT", "groups/staff", "{'devices': ['jan']}");
      nodes.call("PUT", "groups/staff", "{'devices': ['anna', 'jan']}");
    }
    nodes.park("anna");
    nodes.park("jan");
    erase("{'device': 'jan', 'from': '2020-01-01', 'to': '2020-01-02'}");
    erase("{'device': 'anna'}");

    assertThat(nodes.get("groups/staff").path("devices").valueStream().map(JsonNode::asText))
        .containsExactly("jan");
    assertThat(nodes.ownerOf("anna").notes().keySet())
        .noneMatch(key -> key.startsWith("member") && key.contains("anna"));
  }

  @Test
  void aRestoreKeepsTheSpellsThatBeganAfterAnErasure() throws Exception {
    nodes.call("PUT", "groups/parked", "{'devices': ['van']}");
    erase("{'device': 'van'}");
    nodes.call("PUT", "groups/parked", "{'devices': ['van']}");
    nodes.park("van");
    await().until(() -> devices("alerts").size() == 1);
    nodes.call("PUT", "groups/parked", "{'devices': []}");

    restore(backUp(), null);

    assertThat(devices("alerts?group=parked")).containsExactly("van");
  }

  @Test
  void aRestoreTakesOutADeviceThatWasErasedSinceAndSuspendsKeys() throws Exception {
    nodes.call("PUT", "groups/parked", "{'devices': ['anna', 'jan']}");
    String key = nodes.call("POST", "keys", "{}").path("key").asText();
    Path saved = backUp();
    erase("{'device': 'anna'}");
    Path list =
        Files.writeString(
            folder.resolve("list"), nodes.get("erasures").at("/erasures/0").toString());

    restore(saved, list);

    assertThat(nodes.get("groups/parked").path("devices").toString()).isEqualTo("[\"jan\"]");
    assertThat(nodes.ownerOf("anna").notes().keySet()).noneMatch(note -> note.contains("anna"));
    var options = ClientOptions.of(nodes.url(), key).withPatience(Duration.ofMillis(100));
    try (var own = WaypostClient.connect(options)) {
      assertRefused(503, "confirm keys", () -> own.http().get("/v1/groups"));
    }
  }

  @Test
  void aRepeatOfAnErasureLeavesTheGroupsThatItsDeviceHasJoinedSince() throws IOException {
    Node node = nodes.first();
    var order =
        new Erasure("1", "acme", "van", Long.MIN_VALUE, Long.MAX_VALUE, System.currentTimeMillis());
    nodes.call("PUT", "groups/parked", "{'devices': ['van']}");
    node.erasures().order(order, "", node.control());
    assertThat(nodes.get("groups/parked").path("devices")).isEmpty();
    nodes.call("PUT", "groups/parked", "{'devices': ['van']}");

    node.erasures().order(order, "", node.control());

    assertThat(nodes.get("groups/parked").path("devices")).hasSize(1);
  }

  @Test
  void anOperatorWithManyGroupsIsErasedAndItsMembersLeaveTheFiles() throws IOException {
    String name = "g".repeat(250);
    for (int group = 0; group < 45; group++) {
      nodes.call(
          "PUT", "groups/" + name + group, "{'devices': [" + ids(300, "'Kowalska-%d'", ",") + "]}");
    }

    awaitDone(nodes.call("DELETE", "operators/acme", ""));

    assertThat(nodes.first().control().view().list(DeviceGroups.HEADS)).isEmpty();
    nodes.close();
    try (Stream<Path> files = Files.walk(folder)) {
      assertThat(files.filter(Files::isRegularFile))
          .allSatisfy(
              file ->
                  assertThat(Files.readString(file, ISO_8859_1).contains("Kowalska"))
                      .as(file.toString())
                      .isFalse());
    }
  }

  @Test
  void groupsAndMalformedMessagesCannotBeReadWhileAnErasureIsInDoubt() throws IOException {
    nodes.call("PUT", "groups/parked", "{'devices': ['van']}");
    nodes
        .first()
        .control()
        .put(
            DoubtedErasures.TABLE,
            "1",
            new Erasure("1", "acme", null, Long.MIN_VALUE, Long.MAX_VALUE, 1));

    try (var client = nodes.impatientClient()) {
      for (String path : List.of("groups", "groups/parked", "malformed")) {
        assertRefused(
            503, "confirm erasures", () -> client.http().get("/v1/" + path + "?operator=acme"));
      }
    }
  }

  private Path backUp() {
    Path saved = folder.resolve("saved");
    assertThat(nodes.run("backup", saved.toString()).exitCode()).isZero();
    return saved;
  }

  private void restore(Path saved, @Nullable Path erasures) throws Exception {
    nodes.close();
    nodes = new InProcessNodes(folder.resolve("restored"), 1, new FolderStore(saved), erasures);
    await().until(() -> nodes.get("erasures/count").path("erasing").asInt() == 0);
  }

  private void erase(String body) throws IOException {
    awaitDone(nodes.call("POST", "erasures", body));
  }

  private void awaitDone(JsonNode erasure) {
    String id = erasure.path("id").asText();
    await().until(() -> nodes.get("erasures/" + id).path("state").asText().equals("done"));
  }

  private List<String> devices(String path) throws IOException {
    return nodes.get(path).findValuesAsText("device");
  }

  private static String ids(int count, String pattern, String between) {
    return IntStream.range(0, count)
        .mapToObj(pattern::formatted)
        .collect(Collectors.joining(between));
  }
}
