package dev.waypost.cluster.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;

/// The wire format between nodes. A name is one length byte and UTF-8.
///
/// ```
/// request: length:i32 call:i64 VERSION:u8 node:name method:name body
/// reply:   length:i32 call:i64 status:u8 body
/// ```
///
/// `node` is the id that the caller means, or empty for whoever is there. The body of a reply whose
/// status is not `OK` is a message.
final class Frames {
  static final int VERSION = 1;
  static final int OK = 0;
  static final int FAILED = 1;
  static final int WRONG_NODE = 2;

  private static final int MAX_HEADER_BYTES = 1024;

  private Frames() {}

  static ChannelHandler splitter() {
    return new LengthFieldBasedFrameDecoder(Peers.MAX_BODY_BYTES + MAX_HEADER_BYTES, 0, 4, 0, 4);
  }

  static ByteBuf request(
      ByteBufAllocator allocator, long call, String node, String method, byte[] body) {
    ByteBuf frame = start(allocator, call, VERSION, body);
    writeName(frame, node);
    writeName(frame, method);
    return finish(frame, body);
  }

  static ByteBuf reply(ByteBufAllocator allocator, long call, int status, byte[] body) {
    return finish(start(allocator, call, status, body), body);
  }

  static String readName(ByteBuf frame) {
    return frame.readString(frame.readUnsignedByte(), UTF_8);
  }

  static byte[] readBody(ByteBuf frame) {
    return ByteBufUtil.getBytes(frame);
  }

  private static ByteBuf start(ByteBufAllocator allocator, long call, int code, byte[] body) {
    return allocator.heapBuffer(128 + body.length).writeInt(0).writeLong(call).writeByte(code);
  }

  private static void writeName(ByteBuf frame, String name) {
    byte[] bytes = name.getBytes(UTF_8);
    frame.writeByte(bytes.length).writeBytes(bytes);
  }

  private static ByteBuf finish(ByteBuf frame, byte[] body) {
    return frame.writeBytes(body).setInt(0, frame.readableBytes() - Integer.BYTES);
  }
}
