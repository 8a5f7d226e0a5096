package dev.waypost.server;

import static io.netty.handler.codec.mqtt.MqttVersion.MQTT_3_1_1;
import static io.netty.handler.codec.mqtt.MqttVersion.MQTT_5;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.Level;
import dev.waypost.cluster.delay.Holdup;
import dev.waypost.cluster.limit.MemoryBudget.Use;
import dev.waypost.cluster.owner.FlowKey;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Position;
import dev.waypost.model.SlotRange;
import dev.waypost.server.auth.Scope;
import dev.waypost.server.ingest.Credit;
import dev.waypost.testing.KnownBug;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttReasonCodes;
import io.netty.handler.codec.mqtt.MqttVersion;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// What MQTT connections may hold, and that nothing is lost meanwhile.
@Timeout(60)
class MqttTest {
  @AutoClose private final TestNodes nodes = new TestNodes(1, 1);

  private final String key = nodes.keys.issue("acme", Scope.OF_OPERATOR, "").key();
  private final List<MqttPublisher> publishers = new ArrayList<>();
  private final ExecutorService writers = Executors.newVirtualThreadPerTaskExecutor();

  @AfterEach
  void hangUp() throws IOException {
    for (MqttPublisher publisher : publishers) {
      publisher.close();
    }
    writers.close();
  }

  @Test
  void theDeviceIsAllThatFollowsTheFirstWholeLevelNamedPositions() throws IOException {
    MqttPublisher bridge = connected(key);
    List<String> topics =
        List.of(
            "positions/a", "x/positions/b/positions/c", "depositions/positions/d", "positions/");
    for (String topic : topics) {
      bridge.write(bridge.publication(1, topic, fix(1)));
      bridge.acknowledged();
    }

    assertThat(nodes.shards.saved())
        .extracting(Position::device)
        .containsExactly("a", "b/positions/c", "d");
  }

  @Test
  void aStormWaitsAtItsSendersAndIsThenSavedInOrder() throws Exception {
    int trackers = 100;
    int messages = 2_000;
    nodes.shards.ownerHeard = true;
    nodes.shards.answering = new CompletableFuture<>();
    List<Future<List<Integer>>> receipts = new ArrayList<>();
    for (int i = 0; i < trackers; i++) {
      MqttPublisher tracker = connected(key);
      var replay = new ByteArrayOutputStream();
      for (int seq = 1; seq <= messages; seq++) {
        replay.write(tracker.publication(seq, "positions/van-" + i, fix(seq)));
      }
      receipts.add(send(tracker, replay.toByteArray(), messages));
    }
    // A replay is 131 kB and the credit 512 KiB, so up to four may have been read to their end.
    awaitThat(() -> nodes.credit.waiting() >= trackers - 4);
    assertThat(nodes.credit.heldBytes()).isLessThan(2 << 20);
    awaitThat(() -> nodes.reported.stream().anyMatch(late -> late.kind() == Holdup.Kind.LATE));

    nodes.shards.answering.complete(null);
    for (var received : receipts) {
      assertThat(received.get()).isEqualTo(IntStream.rangeClosed(1, messages).boxed().toList());
    }
    assertThat(nodes.shards.saved().stream().collect(Collectors.groupingBy(Position::device)))
        .hasSize(trackers)
        .allSatisfy((_, track) -> assertIsWhole(track, messages));
    awaitThat(() -> nodes.budget.heldBytes() == 0 && nodes.credit.heldBytes() == 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLateShardHoldsUpOnlyItsOwnRowsAndTheAcknowledgements(boolean thenRefuses) throws Exception {
    SlotRange late = nodes.shards.ranges().get(1);
    nodes.shards.ownerHeard = true;
    nodes.shards.stall(late);
    List<String> vans = IntStream.range(0, 30).mapToObj(i -> "van-" + i).toList();
    Map<Boolean, List<String>> areLate =
        vans.stream()
            .collect(Collectors.partitioningBy(van -> late.contains(DeviceKey.slot("acme", van))));
    MqttPublisher gateway = connected(key);
    int id = 0;
    for (int seq = 1; seq <= 5; seq++) {
      for (String van : vans) {
        gateway.write(gateway.publication(++id, "positions/" + van, fix(seq)));
      }
      int prompt = seq * areLate.get(false).size();
      awaitThat(() -> nodes.shards.saved().size() == prompt);
    }
    awaitThat(() -> nodes.reported.stream().anyMatch(each -> each.kind() == Holdup.Kind.LATE));
    int before = vans.indexOf(areLate.get(true).getFirst());
    assertThat(gateway.socket.getInputStream().available()).isLessThanOrEqualTo(4 * before);

    var refusals = new AtomicInteger(thenRefuses ? 3 : 0);
    nodes.shards.limitedFor = Duration.ofMillis(100);
    nodes.shards.limited = row -> row.seq() == 1 && refusals.getAndDecrement() > 0;
    nodes.shards.resume();

    assertThat(send(gateway, new byte[0], id).get())
        .isEqualTo(IntStream.rangeClosed(1, id).boxed().toList());
    assertThat(nodes.shards.saved().stream().collect(Collectors.groupingBy(Position::device)))
        .hasSize(vans.size())
        .allSatisfy((_, track) -> assertIsWhole(track, 5));
    awaitThat(() -> nodes.budget.heldBytes() == 0 && nodes.credit.heldBytes() == 0);
  }

  @Test
  void uploadsThatStallHoldUpNobodyAndAreSavedWhenTheyGoOn() throws Exception {
    var memory = nodes.budget.memory();
    long others = memory.spareBytes(Use.REQUESTS) - (12 << 20);
    memory.charge("globex", Use.REQUESTS, others);
    List<byte[]> rests = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      MqttPublisher tracker = connected(key);
      byte[] upload = tracker.publication(1, "positions/van-" + i, fix(1) + " ".repeat(50_000));
      tracker.write(Arrays.copyOf(upload, 1_400));
      rests.add(Arrays.copyOfRange(upload, 1_400, upload.length));
    }

    MqttPublisher sound = connected(key);
    sound.write(sound.publication(1, "positions/sound", fix(1) + " ".repeat(50_000)));
    assertThat(sound.acknowledged()).isOne();

    for (int i = 0; i < rests.size(); i++) {
      assertThat(send(publishers.get(i), rests.get(i), 1).get()).containsExactly(1);
    }
    assertThat(nodes.shards.saved()).hasSize(101);
    awaitThat(() -> nodes.budget.heldBytes() == others);
  }

  /// Each message is 300 kB, and its rows are 8 MB.
  @Test
  void rowsThatOutgrowTheOperatorsMemoryAreSavedInParts() throws Exception {
    var memory = nodes.budget.memory();
    long others = memory.spareBytes(Use.REQUESTS) - (12 << 20);
    memory.charge("globex", Use.REQUESTS, others);
    List<Future<List<Integer>>> receipts = new ArrayList<>();
    for (int i = 0; i < 10; i++) {
      MqttPublisher tracker = connected(key);
      String topic = "positions/" + "v".repeat(250) + i;
      receipts.add(send(tracker, tracker.publication(7, topic, csv(30_000)), 1));
    }
    for (var received : receipts) {
      assertThat(received.get()).containsExactly(7);
    }
    assertThat(nodes.shards.saved().stream().collect(Collectors.groupingBy(Position::device)))
        .hasSize(10)
        .allSatisfy((_, track) -> assertIsWhole(track, 30_000));
    awaitThat(() -> nodes.budget.heldBytes() == others);
  }

  @Test
  void aPacketIsChargedBeforeItIsReadAndUntilItsConnectionEnds() throws Exception {
    MqttPublisher tracker = connected(key);
    tracker.socket.getOutputStream().write(tracker.publication(1, "a", csv(50_000)), 0, 100);
    awaitThat(() -> nodes.budget.heldBytes() > 400_000);
    tracker.close();
    awaitThat(() -> nodes.budget.heldBytes() == 0 && nodes.credit.heldBytes() == 0);
  }

  /// The heads of a publication and of a CONNECT, each of just under 1 MiB.
  @ParameterizedTest
  @ValueSource(strings = {"30f0ff3f000174", "10f0ff3f00044d51545404c20000ffff"})
  void nothingLargeIsKeptBeforeAKey(String head) throws Exception {
    try (var stranger = new MqttPublisher(nodes)) {
      stranger.socket.setSoTimeout(5_000);
      stranger.write(HexFormat.of().parseHex(head));
      assertThat(stranger.socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void aMessageOfAnySizeIsAcknowledgedAndSavedUpToOneMebibyte() throws Exception {
    MqttPublisher tracker = connected(key);
    String topic = "positions/van";
    int id = 0;
    int saved = 0;
    for (int edge : List.of(1 << 20, (1 << 20) + (128 << 10))) {
      for (int size = edge - topic.length() - 10; size <= edge + 1; size++) {
        String row = fix(++id);
        tracker.write(tracker.publication(id, topic, row + "\n".repeat(size - row.length())));
        assertThat(tracker.acknowledged()).isEqualTo(id);
        saved += size <= 1 << 20 ? 1 : 0;
      }
    }
    assertIsWhole(nodes.shards.saved(), saved);
  }

  @Test
  void whatAClientWroteBeforeItHungUpIsSavedThoughItHadNoCredit() throws Exception {
    Credit.Grant flood = nodes.credit.take(new FlowKey("acme", false), 8 << 20);
    try (var tracker = new MqttPublisher(nodes)) {
      var all = new ByteArrayOutputStream();
      all.write(tracker.connection(key, MQTT_3_1_1));
      for (int seq = 1; seq <= 500; seq++) {
        var publishing = MqttPublisher.publishing("positions/van", fix(seq));
        all.write(tracker.encode(publishing.qos(MqttQoS.AT_MOST_ONCE).build()));
      }
      all.write(tracker.encode(MqttMessage.DISCONNECT));
      tracker.write(all.toByteArray());
      tracker.socket.shutdownOutput();
      flood.cancel();
      awaitThat(() -> nodes.shards.saved().size() == 500);
    }
    assertIsWhole(nodes.shards.saved(), 500);
    awaitThat(() -> nodes.budget.heldBytes() == 0);
  }

  @Test
  void aPublicationThatAsksToBeRetainedIsSavedLikeAnyOther() throws Exception {
    MqttPublisher tracker = connected(key);
    var publishing = MqttPublisher.publishing("positions/van", fix(1)).retained(true);
    tracker.write(tracker.encode(publishing.qos(MqttQoS.AT_LEAST_ONCE).messageId(1).build()));
    assertThat(tracker.acknowledged()).isOne();
    assertIsWhole(nodes.shards.saved(), 1);
  }

  @Test
  void traccarAndOwnTracksAreReadAtTheirDefaultTopics() throws Exception {
    MqttPublisher bridge = connected(key);
    String forwarded =
        "{'position': {'fixTime': 1, 'latitude': 5, 'longitude': 2}, 'device': {'uniqueId': 'van'}}";
    String phone = "{'_type': 'location', 'tst': 1, 'lat': 5, 'lon': 2}";
    bridge.write(bridge.publication(1, "positions", forwarded.replace('\'', '"')));
    bridge.write(bridge.publication(2, "owntracks/jane/phone", phone.replace('\'', '"')));
    bridge.acknowledged();
    bridge.acknowledged();
    assertThat(nodes.shards.saved())
        .extracting(Position::device)
        .containsExactlyInAnyOrder("van", "jane/phone");
  }

  @Test
  void aConnectionThatMixesOperatorsHoldsUpOnlyThose() throws Exception {
    MqttPublisher gateway = connected(nodes.secret.adminKey());
    String header = "operator,device,seq,lat,lon\n";
    gateway.write(gateway.publication(1, "all", header + "a,van,1,1,1\nb,van,1,1,1\n"));
    gateway.acknowledged();
    nodes.shards.ownerHeard = true;
    nodes.shards.answering = new CompletableFuture<>();
    gateway.write(gateway.publication(2, "all", header + "a,van,2,1,1\n"));
    gateway.write(gateway.publication(3, "all", header + "b,van,2,1,1\n"));

    awaitThat(() -> reportsOf("b") > 0);
    nodes.reported.clear();
    awaitThat(() -> reportsOf("b") > 3);
    assertThat(nodes.reported).extracting(Holdup::operator).containsOnly("a", "b");
  }

  @Test
  void aBridgeThatALimitHasStoppedIsReportedForAllThatItCarries() throws Exception {
    nodes.shards.limitedFor = Duration.ofMillis(100);
    nodes.shards.limited = row -> row.device().equals("new");
    MqttPublisher bridge = connected(nodes.secret.adminKey());
    String header = "operator,device,seq,lat,lon\n";
    bridge.write(bridge.publication(1, "all", header + "neighbour,known,1,1,1\n"));
    assertThat(bridge.acknowledged()).isOne();
    bridge.write(bridge.publication(2, "all", header + "acme,new,1,1,1\n"));

    Supplier<List<String>> stopped =
        () -> nodes.reported.stream().filter(Holdup::stopsWaits).map(Holdup::operator).toList();
    awaitThat(() -> stopped.get().containsAll(List.of("acme", "neighbour")));
    assertThat(stopped.get()).containsOnly("acme", "neighbour");
  }

  @Test
  @KnownBug("mqtt-limit-stops-connection")
  void aDeviceOverALimitStopsNoOtherOnItsConnection() throws Exception {
    var refusals = new AtomicInteger();
    nodes.shards.limitedFor = Duration.ofMillis(100);
    nodes.shards.limited = row -> row.device().equals("new") && refusals.incrementAndGet() > 0;
    MqttPublisher bridge = connected(key);
    bridge.write(bridge.publication(1, "positions/new", fix(1)));
    // Only now is it sure that the two are not read together.
    awaitThat(() -> refusals.get() > 2);
    bridge.write(bridge.publication(2, "positions/known", fix(1)));
    int before = refusals.get();
    awaitThat(() -> refusals.get() > before + 5);
    assertIsWhole(nodes.shards.saved(), 1);
  }

  @Test
  void aClientThatAsksIsToldOfEachRefusedMessageAndItsOthersGoOn() throws Exception {
    nodes.shards.limited = row -> row.device().equals("new");
    try (var gateway = new MqttPublisher(nodes)) {
      gateway.properties.add(new MqttProperties.UserProperty("refusals", "answer"));
      gateway.connect(key, MQTT_5);
      var all = new ByteArrayOutputStream();
      for (int seq = 1; seq <= 200; seq++) {
        all.writeBytes(gateway.publication(2 * seq - 1, "positions/new", fix(seq)));
        all.writeBytes(gateway.publication(2 * seq, "positions/known", fix(seq)));
      }
      gateway.write(all.toByteArray());

      for (int id = 1; id <= 400; id++) {
        ByteBuffer receipt = ByteBuffer.wrap(gateway.read());
        assertThat(receipt.getShort()).isEqualTo((short) id);
        assertThat(receipt.hasRemaining() ? receipt.get() : 0)
            .isEqualTo(id % 2 == 1 ? MqttReasonCodes.PubAck.QUOTA_EXCEEDED.byteValue() : 0);
      }
    }
    assertIsWhole(nodes.shards.saved().stream().distinct().toList(), 200);
  }

  @Test
  void aRefusedMessageThatIsReleasedAllTheSameIsNoSuccess() throws Exception {
    nodes.shards.limited = row -> row.device().equals("new");
    try (var gateway = new MqttPublisher(nodes)) {
      gateway.properties.add(new MqttProperties.UserProperty("refusals", "answer"));
      gateway.connect(key, MQTT_5);
      List<Integer> reasons = new ArrayList<>();
      for (String device : List.of("known", "new", "known")) {
        var publishing = MqttPublisher.publishing("positions/" + device, fix(1));
        gateway.write(gateway.encode(publishing.qos(MqttQoS.EXACTLY_ONCE).messageId(7).build()));
        assertThat(gateway.acknowledged()).isEqualTo(7);
        gateway.write(new byte[] {0x62, 2, 0, 7}); // PUBREL
        byte[] completion = gateway.read();
        reasons.add(completion.length > 2 ? completion[2] & 0xff : 0);
      }
      assertThat(reasons).containsExactly(0, 0x92, 0);
    }
  }

  /// Nothing is acknowledged at QoS 0, so nothing has to wait for what is refused.
  @Test
  void atQos0ADeviceOverALimitCostsNoOtherItsPositions() throws Exception {
    nodes.shards.limited = row -> row.device().equals("new");
    MqttPublisher bridge = connected(key);
    for (int seq = 1; seq <= 200; seq++) {
      for (String device : List.of("new", "known", "other")) {
        var publishing = MqttPublisher.publishing("positions/" + device, fix(seq));
        bridge.write(bridge.encode(publishing.qos(MqttQoS.AT_MOST_ONCE).build()));
      }
    }
    awaitThat(() -> nodes.shards.saved().stream().distinct().count() == 400);
    for (String device : List.of("known", "other")) {
      assertIsWhole(
          nodes.shards.saved().stream()
              .filter(row -> row.device().equals(device))
              .distinct()
              .toList(),
          200);
    }
  }

  @Test
  void aRefusedRowOfQos0HoldsUpNoMessageOfQos1ThatCameWithIt() throws Exception {
    nodes.shards.limited = row -> row.device().equals("new");
    MqttPublisher bridge = connected(key);
    for (int seq = 1; seq <= 20; seq++) {
      bridge.write(besideQos0(bridge, "new", "known", seq));
      assertThat(bridge.acknowledged()).isEqualTo(seq);
    }
    assertIsWhole(nodes.shards.saved().stream().distinct().toList(), 20);
  }

  @Test
  void aRefusedMessageOfQos1IsNotLeftOutWithThoseOfQos0() throws Exception {
    var refusals = new AtomicInteger();
    nodes.shards.limited = row -> row.device().equals("new") && refusals.incrementAndGet() <= 2;
    MqttPublisher bridge = connected(key);
    bridge.write(besideQos0(bridge, "known", "new", 1));
    assertThat(bridge.acknowledged()).isOne();
    assertThat(nodes.shards.saved()).anyMatch(row -> row.device().equals("new"));
  }

  @Test
  void aRefusedDeviceOfQos1IsTriedAgainWithoutThoseThatAreSaved() throws Exception {
    nodes.shards.limitedFor = Duration.ofMillis(100);
    var refusals = new AtomicInteger();
    nodes.shards.limited = row -> row.device().equals("new") && refusals.incrementAndGet() <= 10;
    MqttPublisher bridge = connected(key);
    String rows =
        IntStream.range(0, 30)
            .mapToObj(number -> "van-" + number + ",1,1,1\n")
            .collect(Collectors.joining("", "device,seq,lat,lon\nnew,1,1,1\n", ""));
    bridge.write(bridge.publication(1, "all", rows));
    assertThat(bridge.acknowledged()).isOne();
    // One copy may come of the first attempt, which has all rows.
    assertThat(nodes.shards.saved().stream().collect(Collectors.groupingBy(Position::device)))
        .hasSize(31)
        .allSatisfy((_, copies) -> assertThat(copies).hasSizeLessThanOrEqualTo(2));
  }

  /// Two messages, of QoS 0 and 1, for one write.
  private static byte[] besideQos0(MqttPublisher bridge, String atQos0, String atQos1, int seq) {
    var publishing = MqttPublisher.publishing("positions/" + atQos0, fix(seq));
    var both = new ByteArrayOutputStream();
    both.writeBytes(bridge.encode(publishing.qos(MqttQoS.AT_MOST_ONCE).build()));
    both.writeBytes(bridge.publication(seq, "positions/" + atQos1, fix(seq)));
    return both.toByteArray();
  }

  @Test
  void aSecondConnectionOfOneClientEndsItsFirstAndNoOtherKeys() throws Exception {
    try (var first = new MqttPublisher(nodes);
        var stranger = new MqttPublisher(nodes);
        var second = new MqttPublisher(nodes)) {
      first.connect(key, MQTT_5);
      stranger.connect(nodes.keys.issue("globex", Scope.OF_OPERATOR, "").key(), MQTT_5);
      second.connect(key, MQTT_5);

      first.socket.setSoTimeout(5_000);
      assertThat(first.socket.getInputStream().readAllBytes()).startsWith(0xe0).contains(0x8e);
      for (MqttPublisher open : List.of(stranger, second)) {
        open.write(open.publication(1, "positions/van", fix(1)));
        assertThat(open.acknowledged()).isOne();
      }
    }
  }

  @Test
  void aSessionNeedsAClientId() throws Exception {
    try (var client = new MqttPublisher(nodes)) {
      client.clientId = "";
      client.write(client.connection(key, MQTT_3_1_1));
      assertThat(client.read()).containsExactly(0, 2);
    }
  }

  @Test
  void aClientIsHeldToItsOwnKeepAliveOrToldOurs() throws Exception {
    try (var sleeper = new MqttPublisher(nodes)) {
      sleeper.keepAliveSeconds = 1_200;
      sleeper.connect(key, MQTT_5);
      assertThat(nodes.lastMqttPipeline.toMap().values())
          .filteredOn(IdleStateHandler.class::isInstance)
          .map(timer -> ((IdleStateHandler) timer).getReaderIdleTimeInMillis())
          .containsExactly(1_800_000L);
    }
    try (var other = new MqttPublisher(nodes)) {
      other.write(other.connection(key, MQTT_5));
      assertThat(other.read()).as("Server Keep Alive, 400 s").containsSequence(0x13, 0x01, 0x90);
    }
  }

  /// The same bytes: a modem's network, and another customer's rows under the wrong key.
  @Test
  void aForeignOperatorIsMalformedUnlessTheKeyIgnoresIt() throws Exception {
    var level = new Change();
    Level.found(level);
    nodes.control.commit(level);
    String message = "{\"operator\": \"Vodafone\", \"positions\": [" + fix(1) + "]}";
    for (boolean ignores : List.of(false, true)) {
      MqttPublisher van = connected(nodes.keys.issue("acme", Scope.OF_OPERATOR, "", ignores).key());
      van.write(van.publication(1, "positions/van", message));
      van.acknowledged();
      assertThat(nodes.shards.saved().stream().map(Position::operator))
          .isEqualTo(ignores ? List.of("acme") : List.of());
    }
  }

  /// A client that has lost its session and one on a bad link hang up alike, and only the second
  /// has positions to lose. 0 stands for hanging up without a word, and 128 is "unspecified error".
  @ParameterizedTest
  @CsvSource({"MQTT_3_1_1,0", "MQTT_5,0", "MQTT_5,128"})
  void aClientWhoseConnectionsKeepFailingKeepsItsSession(MqttVersion version, int reason)
      throws Exception {
    for (int i = 0; i < 12; i++) {
      assertThat(connectAndLeave(version, reason)).as("session present").isTrue();
    }
  }

  @Test
  void oneThatCallsItsSessionAProtocolErrorIsToldOnceThatItHasNone() throws Exception {
    assertThat(connectAndLeave(MQTT_5, 0x82)).isTrue();
    assertThat(connectAndLeave(MQTT_5, 0)).isFalse();
    assertThat(connectAndLeave(MQTT_5, 0)).isTrue();
  }

  private boolean connectAndLeave(MqttVersion version, int reason) throws IOException {
    try (var client = new MqttPublisher(nodes)) {
      boolean present = client.connect(key, version);
      if (reason != 0) {
        client.write(
            client.encode(MqttMessageBuilders.disconnect().reasonCode((byte) reason).build()));
      }
      client.socket.shutdownOutput();
      client.socket.getInputStream().readAllBytes();
      return present;
    }
  }

  private long reportsOf(String operator) {
    return nodes.reported.stream().filter(late -> late.operator().equals(operator)).count();
  }

  private MqttPublisher connected(String withKey) throws IOException {
    var publisher = new MqttPublisher(nodes);
    publisher.clientId = "van-" + publishers.size();
    publishers.add(publisher);
    publisher.connect(withKey, MQTT_3_1_1);
    return publisher;
  }

  /// Returns the ids that are acknowledged.
  private Future<List<Integer>> send(MqttPublisher publisher, byte[] packets, int count) {
    return writers.submit(
        () -> {
          publisher.write(packets);
          List<Integer> ids = new ArrayList<>();
          while (ids.size() < count) {
            ids.add(publisher.acknowledged());
          }
          return ids;
        });
  }

  private static String fix(int seq) {
    return "{\"seq\": %d, \"lat\": 52.2297, \"lon\": 21.0122}".formatted(seq);
  }

  private static String csv(int rows) {
    return IntStream.rangeClosed(1, rows)
        .mapToObj(seq -> seq + ",1,1\n")
        .collect(Collectors.joining("", "seq,lat,lon\n", ""));
  }

  private static void assertIsWhole(List<Position> track, int count) {
    assertThat(track.stream().mapToLong(Position::seq).toArray())
        .isEqualTo(LongStream.rangeClosed(1, count).toArray());
  }

  private static void awaitThat(BooleanSupplier condition) throws InterruptedException {
    for (int i = 0; i < 2_000 && !condition.getAsBoolean(); i++) {
      Thread.sleep(10);
    }
    assertThat(condition.getAsBoolean()).isTrue();
  }
}
