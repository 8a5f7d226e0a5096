package dev.waypost.server.tracker;

import dev.waypost.formats.PositionOptions;
import dev.waypost.model.PositionWriter;
import dev.waypost.server.auth.Authenticator;
import dev.waypost.server.auth.Caller;
import dev.waypost.server.ingest.Ingest;
import dev.waypost.server.problem.Problem;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.mqtt.MqttFixedHeader;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttPubReplyMessageVariableHeader;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttReasonCodes;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.internal.net.NetSocketInternal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// Saves one connection's publications in order, and acknowledges each only once it is saved.
///
/// One batch is on its way while the next gathers. When that one is full, or the client does not
/// read its acknowledgements, we stop reading. Runs on the socket's event loop.
final class MqttPublications {
  static final int MAX_WAITING = 4096;

  private static final int MAX_WAITING_BYTES = 128 << 10;

  /// After this long we hang up. The client still holds what was not acknowledged.
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private static final Duration MIN_RETRY_GAP = Duration.ofMillis(100);
  private static final Pattern DEVICE_TOPIC = Pattern.compile("(?:^|/)positions/(.+)");

  private static final class Batch {
    final PositionWriter rows = new PositionWriter(64);
    final List<MqttMessage> receipts = new ArrayList<>();
    final long startNanos = System.nanoTime();
  }

  private final NetSocketInternal socket;
  private final Context context;
  private final Caller caller;
  private final Authenticator keys;
  private final Ingest ingest;
  private final WayIn way;
  private final PositionOptions options;
  private @Nullable Batch gathering;
  private boolean saving;
  private boolean paused;

  MqttPublications(
      NetSocketInternal socket,
      Context context,
      Caller caller,
      Authenticator keys,
      Ingest ingest,
      WayIn way) {
    this.socket = socket;
    this.context = context;
    this.caller = caller;
    this.keys = keys;
    this.ingest = ingest;
    this.way = way;
    String operator = caller.operator();
    options = PositionOptions.actingFor(operator);
    socket.drainHandler(_ -> pace());
  }

  /// MQTT 5 tells the client of a malformed payload. Earlier versions have no place for that.
  static MqttMessage receipt(MqttMessageType type, int packetId, boolean malformed) {
    byte reason =
        (malformed ? MqttReasonCodes.PubAck.PAYLOAD_FORMAT_INVALID : MqttReasonCodes.PubAck.SUCCESS)
            .byteValue();
    return new MqttMessage(
        new MqttFixedHeader(type, false, MqttQoS.AT_MOST_ONCE, false, 0),
        new MqttPubReplyMessageVariableHeader(packetId, reason, MqttProperties.NO_PROPERTIES));
  }

  /// A bridge also publishes its own state, under `$SYS`.
  void add(MqttPublishMessage message) {
    String topic = message.variableHeader().topicName();
    boolean malformed =
        !topic.startsWith("$SYS/") && !read(topic, ByteBufUtil.getBytes(message.payload()));
    took(message.fixedHeader().qosLevel(), message.variableHeader().packetId(), malformed);
  }

  void passOver(MqttFramer.Oversized message) {
    refuse(message.topic(), MessageFormat.TOO_LARGE);
    took(message.qos(), message.packetId(), true);
  }

  /// Returns whether every row was good.
  private boolean read(String topic, byte[] payload) {
    Matcher device = DEVICE_TOPIC.matcher(topic);
    boolean ownTopic = device.find();
    boolean traccar = !ownTopic && (topic.equals("traccar") || topic.endsWith("/traccar"));
    boolean[] flawless = {true};
    (traccar ? MessageFormat.TRACCAR : MessageFormat.POSITIONS)
        .read(
            payload,
            ownTopic ? options.withDevice(device.group(1)) : options,
            gathering().rows,
            cause -> {
              flawless[0] = false;
              refuse(topic, cause);
            });
    return flawless[0];
  }

  private void refuse(String topic, String cause) {
    way.refused("operator " + options.operator() + ", topic " + topic, cause);
  }

  private void took(MqttQoS qos, int id, boolean malformed) {
    switch (qos) {
      case AT_LEAST_ONCE ->
          gathering().receipts.add(receipt(MqttMessageType.PUBACK, id, malformed));
      case EXACTLY_ONCE -> gathering().receipts.add(receipt(MqttMessageType.PUBREC, id, malformed));
      default -> {}
    }
    saveNext();
  }

  private Batch gathering() {
    if (gathering == null) {
      gathering = new Batch();
    }
    return gathering;
  }

  /// Answers at once, out of turn with the publications.
  void reply(MqttMessage answer) {
    socket.writeMessage(answer);
    pace();
  }

  private void saveNext() {
    Batch batch = gathering;
    if (!saving && batch != null) {
      gathering = null;
      saving = true;
      save(batch);
    }
    pace();
  }

  private void save(Batch batch) {
    Future.<Void>future(
            live -> {
              keys.checkLive(caller);
              live.complete();
            })
        .compose(_ -> Future.fromCompletionStage(ingest.submit(caller, batch.rows), context))
        .onComplete(_ -> acknowledge(batch), failure -> retry(batch, Problem.of(failure)));
  }

  private void acknowledge(Batch batch) {
    way.saved(batch.rows.rows());
    var channel = socket.channelHandlerContext();
    for (MqttMessage receipt : batch.receipts) {
      var _ = channel.write(receipt, channel.voidPromise());
    }
    channel.flush();
    saving = false;
    saveNext();
  }

  /// Giving up leaves `saving` set, so nothing that came later is saved ahead of this batch.
  private void retry(Batch batch, Problem problem) {
    if (problem.isTransient() && System.nanoTime() - batch.startNanos < PATIENCE.toNanos()) {
      long gapMillis = Math.max(MIN_RETRY_GAP.toMillis(), problem.retryAfter().toMillis());
      context.owner().setTimer(gapMillis, _ -> save(batch));
    } else {
      socket.close();
    }
  }

  private void pace() {
    Batch next = gathering;
    boolean full =
        next != null
            && (next.rows.size() >= MAX_WAITING_BYTES || next.receipts.size() >= MAX_WAITING);
    boolean stop = full || socket.writeQueueFull();
    if (stop != paused) {
      paused = stop;
      var _ = stop ? socket.pause() : socket.resume();
    }
  }
}
