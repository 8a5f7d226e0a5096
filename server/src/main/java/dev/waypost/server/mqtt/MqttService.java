package dev.waypost.server.mqtt;

import dev.waypost.server.auth.Authenticator;
import dev.waypost.server.http.Budget;
import dev.waypost.server.http.Parsers;
import dev.waypost.server.ingest.Credit;
import dev.waypost.server.ingest.Ingest;
import dev.waypost.server.malformed.MalformedList;
import dev.waypost.server.message.WayIn;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.handler.codec.mqtt.MqttDecoder;
import io.netty.handler.codec.mqtt.MqttEncoder;
import io.vertx.core.internal.net.NetSocketInternal;
import io.vertx.core.net.NetSocket;

/// Takes positions over MQTT 3.1, 3.1.1 and 5. It is an endpoint for publishers, not a broker.
///
/// Netty's codec is used directly, as Vert.x's own MQTT server uses it, because that server cannot
/// stop reading from a publisher that is faster than the cluster.
public final class MqttService {
  private static final int MAX_CLIENT_ID_CHARS = 256;

  /// What all connections share.
  record Parts(
      Authenticator keys,
      Ingest ingest,
      Credit credit,
      MqttRoom room,
      Parsers parsers,
      WayIn way,
      MqttClients clients) {}

  private final Parts parts;

  public MqttService(
      Authenticator keys,
      Ingest ingest,
      Credit credit,
      Budget budget,
      Parsers parsers,
      MalformedList malformed,
      MeterRegistry registry) {
    parts =
        new Parts(
            keys,
            ingest,
            credit,
            new MqttRoom(budget),
            parsers,
            new WayIn("mqtt", malformed, registry),
            new MqttClients());
  }

  /// Call on the socket's event loop.
  public void serve(NetSocket socket) {
    var vertx = ((NetSocketInternal) socket).channelHandlerContext();
    var session = new MqttSession(parts, vertx.channel());
    vertx
        .channel()
        .config()
        .setRecvByteBufAllocator(new FixedRecvByteBufAllocator(MqttFramer.READ_BYTES));
    vertx
        .pipeline()
        .addBefore(vertx.name(), "mqtt-encoder", MqttEncoder.INSTANCE)
        .addBefore(vertx.name(), "mqtt-framer", session.framer())
        .addBefore(
            vertx.name(),
            "mqtt-decoder",
            new MqttDecoder(MqttFramer.MAX_PACKET_BYTES, MAX_CLIENT_ID_CHARS))
        .addBefore(vertx.name(), "mqtt-session", session);
  }
}
