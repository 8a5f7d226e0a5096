package dev.waypost.server.tracker;

import dev.waypost.server.auth.Authenticator;
import dev.waypost.server.http.BufferGuards;
import dev.waypost.server.ingest.Ingest;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.handler.codec.mqtt.MqttDecoder;
import io.netty.handler.codec.mqtt.MqttEncoder;
import io.vertx.core.Context;
import io.vertx.core.internal.net.NetSocketInternal;
import io.vertx.core.net.NetSocket;

/// Takes positions over MQTT 3.1, 3.1.1 and 5. It is an endpoint for publishers, not a broker.
///
/// Netty's codec is used directly, as Vert.x's own MQTT server uses it, because that server cannot
/// stop reading from a publisher that is faster than the cluster.
public final class MqttService {
  private static final int MAX_CLIENT_ID_CHARS = 256;

  private final Authenticator keys;
  private final Ingest ingest;
  private final WayIn way;
  private final MqttResumptions resumptions = new MqttResumptions();

  public MqttService(Authenticator keys, Ingest ingest, MeterRegistry registry) {
    this.keys = keys;
    this.ingest = ingest;
    way = new WayIn("mqtt", registry);
  }

  /// Call on `context`, the socket's event loop.
  public void serve(NetSocket socket, Context context) {
    var internal = (NetSocketInternal) socket;
    var handler = internal.channelHandlerContext();
    handler
        .pipeline()
        .addBefore(handler.name(), "mqtt-encoder", MqttEncoder.INSTANCE)
        .addBefore(handler.name(), "mqtt-framer", new MqttFramer(MessageFormat.MAX_MESSAGE_BYTES));
    BufferGuards.surround(
        handler,
        "mqtt-decoder",
        new MqttDecoder(MessageFormat.MAX_MESSAGE_BYTES, MAX_CLIENT_ID_CHARS));
    new MqttSession(internal, context, keys, ingest, way, resumptions).start();
  }
}
