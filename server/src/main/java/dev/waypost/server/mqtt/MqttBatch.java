package dev.waypost.server.mqtt;

import dev.waypost.formats.position.OwnTracks;
import dev.waypost.formats.position.PositionOptions;
import dev.waypost.model.PositionWriter;
import dev.waypost.server.auth.Caller;
import dev.waypost.server.message.MessageReader;
import dev.waypost.server.message.WayIn;
import io.netty.handler.codec.mqtt.MqttFixedHeader;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttPubReplyMessageVariableHeader;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttReasonCodes;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Publications that are acknowledged together. Their rows are made and saved in parts, each about
/// as large as the publications, since the whole may be a hundred times that. For one thread at a
/// time.
final class MqttBatch {
  private static final String POSITIONS = "positions/";

  /// A part may overshoot by one row, which is at most this long.
  private static final int ROW_BYTES = 1 << 10;

  /// @param payload null if it was too large to keep
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Publication(String topic, MqttQoS qos, int packetId, byte @Nullable [] payload) {}

  /// Rows that are saved together.
  ///
  /// @param awaited the numbers of those whose sender has kept a copy, and awaits an
  ///   acknowledgement that can only say that they are saved
  record Part(PositionWriter rows, BitSet awaited, Sources sources) {}

  /// The publications that a part's rows came from.
  ///
  /// @param first the number of the publication that the first row is of
  /// @param ends for that publication and those after it, how many rows there are up to its last
  record Sources(int first, IntList ends) {}

  private final List<Publication> publications;
  private final int partBytes;
  private final @Nullable String operator;
  private final PositionOptions options;
  private final WayIn way;
  private final BitSet malformed = new BitSet();
  private final BitSet overLimit = new BitSet();
  private final boolean answersRefusals;
  private int next;
  private @Nullable MessageReader reading;

  /// @param bytes what the publications took on the wire
  /// @param answersRefusals whether the client has asked to be told of a limit, and not to wait
  MqttBatch(
      List<Publication> publications,
      int bytes,
      Caller caller,
      WayIn way,
      boolean answersRefusals) {
    this.answersRefusals = answersRefusals;
    this.publications = publications;
    partBytes = bytes + bytes / 2;
    operator = caller.operator();
    options = way.watching(PositionOptions.actingFor(operator, caller.ignoresOperator()));
    this.way = way;
  }

  /// Versions before MQTT 5 have no place for the reason.
  static MqttMessage receipt(MqttMessageType type, int packetId, byte reason) {
    return new MqttMessage(
        new MqttFixedHeader(type, false, MqttQoS.AT_MOST_ONCE, false, 0),
        new MqttPubReplyMessageVariableHeader(packetId, reason, MqttProperties.NO_PROPERTIES));
  }

  /// The most that it holds besides the publications: one's text, and a part in a growing buffer.
  long workingBytes() {
    return 4L * partBytes + ROW_BYTES;
  }

  /// Takes too long for an event loop.
  Part nextPart() {
    var rows = new PositionWriter(partBytes / 2);
    var sources = new Sources(next, new IntArrayList());
    var part = new Part(rows, new BitSet(), sources);
    while (!isRead() && rows.size() < partBytes) {
      if (reading == null) {
        reading = open(next);
      }
      int before = rows.rows();
      boolean more = reading != null && reading.fill(rows, partBytes);
      part.awaited().set(before, rows.rows(), !answersRefusals && isAnswered(next));
      sources.ends().size(next - sources.first());
      sources.ends().add(rows.rows());
      if (!more) {
        reading = null;
        next++;
      }
    }
    return part;
  }

  /// Notes the rows of a part that a limit has refused, and returns how many nobody is told of.
  int onLeftOut(Sources part, BitSet rows) {
    int untold = 0;
    for (int i = 0, from = 0; i < part.ends().size() && !rows.isEmpty(); i++) {
      int refused = rows.get(from, part.ends().getInt(i)).cardinality();
      from = part.ends().getInt(i);
      if (!isAnswered(part.first() + i)) {
        untold += refused;
      } else if (refused > 0) {
        overLimit.set(part.first() + i);
      }
    }
    return untold;
  }

  private boolean isAnswered(int index) {
    return publications.get(index).qos() != MqttQoS.AT_MOST_ONCE;
  }

  private MqttReasonCodes.PubAck reasonFor(int index) {
    if (overLimit.get(index)) {
      return MqttReasonCodes.PubAck.QUOTA_EXCEEDED;
    }
    return malformed.get(index)
        ? MqttReasonCodes.PubAck.PAYLOAD_FORMAT_INVALID
        : MqttReasonCodes.PubAck.SUCCESS;
  }

  /// Completes once its malformed messages so far may be acknowledged.
  CompletableFuture<Void> listed() {
    return malformed.isEmpty() ? CompletableFuture.completedFuture(null) : way.listed();
  }

  boolean hasMalformed() {
    return !malformed.isEmpty();
  }

  int publications() {
    return publications.size();
  }

  /// Keeps only what their acknowledgements need. It must have been read.
  void dropPayloads() {
    publications.replaceAll(each -> new Publication("", each.qos(), each.packetId(), null));
  }

  boolean isRead() {
    return next == publications.size();
  }

  /// @param unreleased where refusals are answered, takes the ids of QoS 2 that were not refused
  List<MqttMessage> receipts(BitSet unreleased) {
    List<MqttMessage> receipts = new ArrayList<>();
    for (int i = 0; i < publications.size(); i++) {
      int id = publications.get(i).packetId();
      switch (publications.get(i).qos()) {
        case AT_LEAST_ONCE ->
            receipts.add(receipt(MqttMessageType.PUBACK, id, reasonFor(i).byteValue()));
        case EXACTLY_ONCE -> {
          unreleased.set(id, answersRefusals && !overLimit.get(i));
          receipts.add(receipt(MqttMessageType.PUBREC, id, reasonFor(i).byteValue()));
        }
        default -> {}
      }
    }
    return receipts;
  }

  /// Null if there is nothing to read. A bridge also publishes its own state, under `$SYS`.
  private @Nullable MessageReader open(int index) {
    String topic = publications.get(index).topic();
    byte[] payload = publications.get(index).payload();
    Consumer<String> refused =
        way.causesOf(operator, topic, payload == null ? new byte[0] : payload)
            .andThen(_ -> malformed.set(index));
    if (topic.startsWith("$SYS/")) {
      return null;
    }
    if (payload == null) {
      refused.accept(MessageReader.TOO_LARGE);
      return null;
    }
    return new MessageReader(payload, options.withDevice(deviceOf(topic)), refused);
  }

  /// All that follows the topic's first level `positions`.
  private static @Nullable String deviceOf(String topic) {
    int at = topic.indexOf(POSITIONS);
    while (at > 0 && topic.charAt(at - 1) != '/') {
      at = topic.indexOf(POSITIONS, at + 1);
    }
    int device = at + POSITIONS.length();
    return at >= 0 && device < topic.length() ? topic.substring(device) : OwnTracks.deviceOf(topic);
  }
}
