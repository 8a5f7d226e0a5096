package dev.waypost.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.mqtt.MqttEncoder;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttVersion;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;

/// An MQTT client that does only what it is told, and never waits for an acknowledgement.
final class MqttPublisher implements AutoCloseable {
  final Socket socket;
  private final EmbeddedChannel encoder = new EmbeddedChannel(MqttEncoder.INSTANCE);

  String clientId = "van";
  int keepAliveSeconds;
  final MqttProperties properties = new MqttProperties();

  MqttPublisher(TestNodes nodes) throws IOException {
    socket = new Socket(InetAddress.getLoopbackAddress(), nodes.mqttPort(0));
    socket.setSoTimeout(30_000);
  }

  /// Asks to resume a session, and returns whether it is present.
  boolean connect(String key, MqttVersion version) throws IOException {
    write(connection(key, version));
    return read()[0] == 1;
  }

  byte[] connection(String key, MqttVersion version) {
    return encode(
        MqttMessageBuilders.connect()
            .protocolVersion(version)
            .clientId(clientId)
            .keepAlive(keepAliveSeconds)
            .properties(properties)
            .username("van")
            .password(key.getBytes(UTF_8))
            .build());
  }

  byte[] publication(int id, String topic, String payload) {
    return encode(publishing(topic, payload).qos(MqttQoS.AT_LEAST_ONCE).messageId(id).build());
  }

  static MqttMessageBuilders.PublishBuilder publishing(String topic, String payload) {
    return MqttMessageBuilders.publish()
        .topicName(topic)
        .payload(Unpooled.wrappedBuffer(payload.getBytes(UTF_8)));
  }

  byte[] encode(MqttMessage packet) {
    encoder.writeOutbound(packet);
    ByteBuf encoded = encoder.readOutbound();
    byte[] bytes = ByteBufUtil.getBytes(encoded);
    encoded.release();
    return bytes;
  }

  void write(byte[] bytes) throws IOException {
    socket.getOutputStream().write(bytes);
  }

  /// Returns the packet id of the next acknowledgement.
  int acknowledged() throws IOException {
    return Short.toUnsignedInt(ByteBuffer.wrap(read()).getShort());
  }

  /// Returns the body of the next packet, which is short.
  byte[] read() throws IOException {
    var in = new DataInputStream(socket.getInputStream());
    return in.readNBytes(in.readUnsignedShort() & 0x7f);
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
