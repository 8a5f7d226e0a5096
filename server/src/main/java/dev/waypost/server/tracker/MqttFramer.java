package dev.waypost.server.tracker;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttQoS;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Stands before Netty's decoder, and reads past a publication that is too large for it. Before
/// MQTT 5 a client cannot be told of the limit, and would send that message again at each
/// connection, ahead of all the others.
final class MqttFramer extends ByteToMessageDecoder {
  private static final int MAX_LENGTH_BYTES = 4;

  /// Takes the place of a publication that was dropped.
  record Oversized(String topic, MqttQoS qos, int packetId) {}

  private final int maxBytes;
  private int left;
  private @Nullable Oversized dropping;

  MqttFramer(int maxBytes) {
    this.maxBytes = maxBytes;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
    if (left == 0 && !begin(in)) {
      return;
    }
    int bytes = Math.min(left, in.readableBytes());
    left -= bytes;
    if (dropping == null) {
      out.add(in.readRetainedSlice(bytes));
      return;
    }
    in.skipBytes(bytes);
    if (left == 0) {
      out.add(dropping);
      dropping = null;
    }
  }

  /// Looks at the head of the next packet, and returns false if it has yet to come.
  private boolean begin(ByteBuf in) {
    int first = in.getUnsignedByte(in.readerIndex());
    int at = in.readerIndex() + 1;
    int length = 0;
    for (int i = 0, digit = 0x80; digit >= 0x80 && i < MAX_LENGTH_BYTES; i++) {
      if (at == in.writerIndex()) {
        return false;
      }
      digit = in.getUnsignedByte(at++);
      length |= (digit & 0x7f) << (7 * i);
    }
    if (length > maxBytes && first >> 4 == MqttMessageType.PUBLISH.value()) {
      int topicAt = at + Short.BYTES;
      if (topicAt > in.writerIndex()
          || topicAt + in.getUnsignedShort(at) + Short.BYTES > in.writerIndex()) {
        return false;
      }
      int topicBytes = in.getUnsignedShort(at);
      dropping =
          new Oversized(
              in.toString(topicAt, topicBytes, UTF_8),
              MqttQoS.valueOf((first >> 1) & 3),
              in.getUnsignedShort(topicAt + topicBytes));
    }
    left = at - in.readerIndex() + length;
    return true;
  }
}
