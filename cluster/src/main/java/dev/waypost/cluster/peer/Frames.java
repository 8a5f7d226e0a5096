package dev.waypost.cluster.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandler;
import io.netty.handler.codec.ByteToMessageDecoder;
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
    var splitter =
        new LengthFieldBasedFrameDecoder(Peers.MAX_BODY_BYTES + MAX_HEADER_BYTES, 0, 4, 0, 4);
    // The pieces of a frame are copied once, by readBody, and not each time that it grows.
    splitter.setCumulator(ByteToMessageDecoder.COMPOSITE_CUMULATOR);
    return splitter;
  }

  static ByteBuf request(
      ByteBufAllocator allocator, long call, String node, String method, Body body) {
    ByteBuf frame = start(allocator, call, VERSION, body);
    writeName(frame, node);
    writeName(frame, method);
    return finish(frame, body);
  }

  static ByteBuf reply(ByteBufAllocator allocator, long call, int status, Body body) {
    return finish(start(allocator, call, status, body), body);
  }

  static String readName(ByteBuf frame) {
    return frame.readString(frame.readUnsignedByte(), UTF_8);
  }

  static byte[] readBody(ByteBuf frame) {
    return ByteBufUtil.getBytes(frame);
  }

  private static ByteBuf start(ByteBufAllocator allocator, long call, int code, Body body) {
    return allocator.directBuffer(128 + body.size()).writeInt(0).writeLong(call).writeByte(code);
  }

  private static void writeName(ByteBuf frame, String name) {
    byte[] bytes = name.getBytes(UTF_8);
    frame.writeByte(bytes.length).writeBytes(bytes);
  }

  private static ByteBuf finish(ByteBuf frame, Body body) {
    int start = frame.ensureWritable(body.size()).writerIndex();
    body.writer().accept(frame.nioBuffer(start, body.size()));
    return frame.writerIndex(start + body.size()).setInt(0, frame.readableBytes() - Integer.BYTES);
  }
}
