package dev.waypost.server.mqtt;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waypost.server.message.MessageReader;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttQoS;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/// Stands before Netty's decoder, and gives it whole packets, each once its [Gate] has let it in.
/// Until then the socket is not read.
///
/// It reads past a publication that is too large. Before MQTT 5 a client cannot be told of the
/// limit, and would send that message again at each connection, ahead of all the others.
final class MqttFramer extends ChannelInboundHandlerAdapter {
  /// Room for the largest message, with its topic and properties.
  static final int MAX_PACKET_BYTES = MessageReader.MAX_MESSAGE_BYTES + (128 << 10);

  /// The socket is read by this much, and a packet that is no longer is read without asking.
  static final int READ_BYTES = 2 << 10;

  /// All that a connection may hold before it has shown a key.
  static final int MAX_CONNECT_BYTES = 8 << 10;

  private static final int MAX_LENGTH_BYTES = 4;
  private static final int STALL_MILLIS = 1_000;

  /// Takes the place of a publication that was dropped.
  record Oversized(String topic, MqttQoS qos, int packetId) {}

  /// Packets that are let in together: those that have come whole, or else one that has begun.
  ///
  /// @param skippedBytes what follows them of an oversized publication
  record Run(int bytes, int publications, int skippedBytes) {}

  interface Gate {
    /// Whether to read these now. If not, they are offered again when the gate calls [#pass].
    boolean admits(Run run);

    /// All that was admitted has been passed on.
    void arrived();

    /// Says how much had come already when reading stopped, or 0 when it goes on.
    void keeps(int unreadBytes);

    /// What was admitted has stopped coming after so many bytes. Returns whether the gate has taken
    /// its admission back, and then keeps only those.
    boolean lapses(int comeBytes);

    void onBrokenPacket();
  }

  /// @param bodyAt where its fixed header ends
  private record Head(int type, int bodyAt, int end) {
    boolean publishes() {
      return type == MqttMessageType.PUBLISH.value();
    }
  }

  private final Gate gate;
  private @Nullable ChannelHandlerContext context;
  private ByteBuf held = Unpooled.buffer(0);
  private @Nullable Run run;
  private @Nullable Oversized dropping;
  private int toSkip;
  private boolean first = true;
  private boolean admitted;
  private boolean passing;

  /// Whether the run has lost its admission, and asks for none until more of it comes.
  private boolean stalled;

  private boolean watching;
  private long reads;

  MqttFramer(Gate gate) {
    this.gate = gate;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext added) {
    context = added;
  }

  @Override
  public void channelRead(ChannelHandlerContext ignored, Object message) {
    var bytes = (ByteBuf) message;
    if (context != null) {
      held.writeBytes(bytes);
    }
    bytes.release();
    reads++;
    stalled = false;
    pass();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext changed) {
    pass();
    changed.fireChannelWritabilityChanged();
  }

  /// With QoS 0 a client may hang up as soon as it has written its last message.
  @Override
  public void channelInactive(ChannelHandlerContext closed) {
    pass();
    stop();
    closed.fireChannelInactive();
  }

  /// Drops what it holds, and all that comes later.
  void stop() {
    context = null;
    hold(Unpooled.EMPTY_BUFFER);
  }

  /// The decoder goes on pointing at the last packet, whose bytes only a release takes from it.
  private void hold(ByteBuf next) {
    held.release();
    held = next;
  }

  /// Passes on all that it may, and then reads the socket or leaves it unread.
  void pass() {
    if (passing) {
      return;
    }
    passing = true;
    try {
      while (context != null && step(context)) {
        // Each step passes one run on.
      }
    } finally {
      passing = false;
    }
    if (context != null) {
      boolean waits = run != null && !admitted;
      if (held.readerIndex() > 0) {
        shrink();
      }
      context.channel().config().setAutoRead(!waits || stalled);
      gate.keeps(waits ? held.readableBytes() : 0);
    }
  }

  private boolean step(ChannelHandlerContext context) {
    if (run == null) {
      run = first ? connect() : nextRun();
    }
    Run next = run;
    if (next == null || stalled || (!admitted && !gate.admits(next))) {
      return false;
    }
    admitted = true;
    if (dropping == null && held.readableBytes() < next.bytes()) {
      held.capacity(Math.max(held.capacity(), held.readerIndex() + next.bytes() + READ_BYTES));
      watch(context);
      return false;
    }
    Object whole = next.skippedBytes() > 0 ? skip(next) : held.readRetainedSlice(next.bytes());
    if (whole == null) {
      return false;
    }
    run = null;
    dropping = null;
    admitted = false;
    first = false;
    context.fireChannelRead(whole);
    gate.arrived();
    return true;
  }

  /// A link that dies in the middle of a packet must not keep the memory for all of it.
  private void watch(ChannelHandlerContext context) {
    if (!watching) {
      watching = true;
      long before = reads;
      var _ =
          context
              .executor()
              .schedule(() -> lookForStall(before), STALL_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void lookForStall(long readsBefore) {
    watching = false;
    if (context != null
        && admitted
        && dropping == null
        && reads == readsBefore
        && gate.lapses(held.readableBytes())) {
      admitted = false;
      stalled = true;
      shrink();
    }
    pass();
  }

  private void shrink() {
    hold(Unpooled.buffer(held.readableBytes()).writeBytes(held));
  }

  /// Returns null until the whole of an oversized publication has gone by.
  private @Nullable Oversized skip(Run oversized) {
    if (dropping == null) {
      int start = held.readerIndex();
      int topicAt = bodyAt(start) + Short.BYTES;
      int idAt = start + oversized.bytes() - Short.BYTES;
      dropping =
          new Oversized(
              held.toString(topicAt, idAt - topicAt, UTF_8),
              MqttQoS.valueOf((held.getByte(start) >> 1) & 3),
              held.getUnsignedShort(idAt));
      toSkip = oversized.bytes() + oversized.skippedBytes();
    }
    int bytes = Math.min(toSkip, held.readableBytes());
    held.skipBytes(bytes);
    toSkip -= bytes;
    return toSkip == 0 ? dropping : null;
  }

  private @Nullable Run connect() {
    Head head = headAt(0);
    if (head == null) {
      return null;
    }
    if (head.type() != MqttMessageType.CONNECT.value() || head.end() > MAX_CONNECT_BYTES) {
      gate.onBrokenPacket();
      return null;
    }
    return head.end() <= held.writerIndex() ? new Run(head.end(), 0, 0) : null;
  }

  /// Null if more must be read first.
  private @Nullable Run nextRun() {
    int start = held.readerIndex();
    int end = start;
    int publications = 0;
    Head head = headAt(end);
    while (head != null
        && head.end() <= held.writerIndex()
        && head.end() - start <= 2 * READ_BYTES) {
      end = head.end();
      publications += head.publishes() ? 1 : 0;
      head = headAt(end);
    }
    if (end > start) {
      return new Run(end - start, publications, 0);
    }
    if (head == null || head.end() - start <= READ_BYTES) {
      return null;
    }
    return head.end() - start > MAX_PACKET_BYTES
        ? oversized(head)
        : new Run(head.end() - start, head.publishes() ? 1 : 0, 0);
  }

  /// Only its topic and its packet id are kept.
  private @Nullable Run oversized(Head head) {
    if (!head.publishes() || (held.getByte(held.readerIndex()) & 6) == 6) {
      gate.onBrokenPacket();
      return null;
    }
    if (head.bodyAt() + Short.BYTES > held.writerIndex()) {
      return null;
    }
    int end = head.bodyAt() + Short.BYTES + held.getUnsignedShort(head.bodyAt()) + Short.BYTES;
    return new Run(end - held.readerIndex(), 1, head.end() - end);
  }

  /// Null if it has yet to come.
  private @Nullable Head headAt(int start) {
    int bodyAt = bodyAt(start);
    if (bodyAt > held.writerIndex()) {
      return null;
    }
    int length = 0;
    for (int at = bodyAt - 1; at > start; at--) {
      length = (length << 7) | (held.getByte(at) & 0x7f);
    }
    return new Head(held.getUnsignedByte(start) >> 4, bodyAt, bodyAt + length);
  }

  /// Each byte of a packet's length but the last has its top bit set.
  private int bodyAt(int start) {
    int last = start + 1;
    while (last < held.writerIndex() && held.getByte(last) < 0 && last < start + MAX_LENGTH_BYTES) {
      last++;
    }
    return last + 1;
  }
}
