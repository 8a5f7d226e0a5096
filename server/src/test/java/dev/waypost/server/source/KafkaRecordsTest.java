package dev.waypost.server.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.ErasureOrders;
import dev.waypost.model.Erasure;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import dev.waypost.server.malformed.ListedCauses;
import dev.waypost.server.malformed.MalformedList;
import dev.waypost.server.message.WayIn;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class KafkaRecordsTest {
  private final SimpleMeterRegistry registry = new SimpleMeterRegistry();
  private final MalformedList list = new MalformedList(() -> 0);
  private ControlView view = ControlView.EMPTY;
  private final KafkaRecords records =
      new KafkaRecords(
          new KafkaSource(
              "s", "acme", "b:1", "t", MessageFormat.POSITIONS, "g", 3, Map.of(), false),
          new WayIn("kafka", list, registry),
          () -> view);

  @Test
  void aKeyThatIsNoTextNamesNoDevice() {
    byte[] key = {'v', (byte) 0x80};
    assertThat(devices(key, "{\"device\":\"van\",\"seq\":1,\"lat\":1,\"lon\":1}"))
        .containsExactly("van");
    assertThat(devices(key, "{\"seq\":1,\"lat\":1,\"lon\":1}")).isEmpty();
    assertThat(registry.get("waypost.tracker.malformed").counter().count()).isEqualTo(1);
  }

  @Test
  void aKeyThatCanBeNoIdLeavesARowItsOwnDevice() {
    for (byte[] key :
        List.of(
            new byte[] {0, 0, 0, 41},
            new byte[0],
            " ".getBytes(UTF_8),
            "k".repeat(257).getBytes(UTF_8))) {
      assertThat(devices(key, "{\"unit\":\"van\",\"seq\":1,\"lat\":1,\"lon\":1}"))
          .containsExactly("van");
    }
  }

  /// One producer keys by device, and its `unit` is a depot. The other keys by a customer's number,
  /// and its `unit` is the device.
  @Test
  void aPrintableBinaryKeyIsTakenForTheIdThatItSpellsUnlessTheRowHasADevice() {
    byte[] id = "van7".getBytes(UTF_8);
    byte[] number = ByteBuffer.allocate(Integer.BYTES).putInt(1_986_096_695).array();
    assertThat(number).isEqualTo(id);

    for (byte[] key : List.of(id, number)) {
      assertThat(devices(key, "{\"unit\":\"north\",\"seq\":1,\"lat\":1,\"lon\":1}"))
          .containsExactly("van7");
      assertThat(devices(key, "{\"device\":\"north\",\"seq\":1,\"lat\":1,\"lon\":1}"))
          .containsExactly("north");
    }
  }

  @Test
  void aKeyIsTakenWithoutItsLineEnd() {
    String row = "{\"seq\":1,\"lat\":1,\"lon\":1}";
    assertThat(devices("van\r\n".getBytes(UTF_8), row)).containsExactly("van");
    assertThat(devices("van ".getBytes(UTF_8), row)).containsExactly("van ");
  }

  @Test
  void aRecordOfManyRowsIsReadWhole() {
    assertThat(devices("wóz".getBytes(UTF_8), "seq,lat,lon\n" + "1,1,1\n".repeat(20_000)))
        .hasSize(20_000)
        .containsOnly("wóz");
  }

  @Test
  void recordsWithTheSameFaultAreOneItemAndPushNoOtherOut() {
    byte[] key = "van".getBytes(UTF_8);
    devices(key, "{\"seq\":1,\"lon\":1}");
    for (int offset = 1; offset <= 200; offset++) {
      records.read(
          new ConsumerRecord<>("t", 0, offset, key, "{\"seq\":1,\"lat\":1}".getBytes(UTF_8)),
          true,
          _ -> true);
    }

    assertThat(ListedCauses.of(list, "acme"))
        .containsExactlyInAnyOrder("line 1: lat is missing", "line 1: lon is missing");
  }

  @Test
  void aRowWithNoTimeIsNotReadAgainOnceItIsErased() {
    long ordered = 1_800_000_000_000L;
    String rows = "device,seq,lat,lon\nvan,1,52,21\nbus,1,52,21";
    assertThat(devices(null, rows, ordered - 1)).containsExactly("van", "bus");

    erase(new Erasure("1", "acme", "van", Long.MIN_VALUE, Long.MAX_VALUE, ordered));
    erase(new Erasure("2", "globex", null, Long.MIN_VALUE, Long.MAX_VALUE, ordered));

    assertThat(devices(null, rows, ordered - 1)).containsExactly("bus");
    for (long laterOrUnknown : List.of(ordered, ordered / 1_000, ConsumerRecord.NO_TIMESTAMP)) {
      assertThat(devices(null, rows, laterOrUnknown)).containsExactly("van", "bus");
    }
    assertThat(devices(null, "device,time,lat,lon\nvan,1800000001,52,21", ordered - 1))
        .as("the shard goes by a row's own time")
        .containsExactly("van");

    erase(new Erasure("3", "acme", null, ordered - 9, ordered - 5, ordered));

    assertThat(devices(null, rows, ordered - 9)).isEmpty();
    assertThat(devices(null, rows, ordered - 5)).containsExactly("bus");
  }

  @Test
  void norIsItTriedAgainFromMemoryAfterARefusal() {
    long ordered = 1_800_000_000_000L;
    assertThat(devices(null, "device,seq,lat,lon\nvan,1,52,21\nbus,1,52,21", ordered - 1))
        .hasSize(2);
    var refused = new PositionWriter();
    for (String device : List.of("van", "bus")) {
      refused.add(Position.of("acme", device, 1, Position.ABSENT, 52, 21));
    }
    records.erasures().keepOnly(Stream.of(refused));
    assertThat(records.erasures().sift(refused).rows()).isEqualTo(2);

    erase(new Erasure("1", "acme", "van", Long.MIN_VALUE, Long.MAX_VALUE, ordered));

    PositionCursor left = records.erasures().sift(refused).cursor();
    assertThat(Stream.generate(left::next).takeWhile(more -> more).map(_ -> left.device()))
        .containsExactly("bus");
  }

  private void erase(Erasure order) {
    view = view.with(new Change().put(ErasureOrders.ALL, order.id(), order)).orElseThrow();
  }

  private List<String> devices(byte[] key, String value) {
    return devices(key, value, ConsumerRecord.NO_TIMESTAMP);
  }

  private List<String> devices(byte @Nullable [] key, String value, long timestamp) {
    List<String> devices = new ArrayList<>();
    records.read(
        new ConsumerRecord<>(
            "t",
            0,
            0,
            timestamp,
            TimestampType.CREATE_TIME,
            -1,
            -1,
            key,
            value.getBytes(UTF_8),
            new RecordHeaders(),
            Optional.empty()),
        true,
        row -> devices.add(row.device()));
    return devices;
  }
}
