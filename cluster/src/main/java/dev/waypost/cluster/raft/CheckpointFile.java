package dev.waypost.cluster.raft;

import dev.waypost.model.Checksums;
import dev.waypost.model.DurableFiles;
import dev.waypost.model.UnknownFormatException;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.common.io.ByteStreams;
import org.apache.ratis.thirdparty.com.google.common.io.CountingInputStream;

/// A machine's state after one entry.
///
/// ```
/// i32 format | i64 term | i64 index | i32 n | n bytes of membership entry | state | i32 CRC-32C
/// ```
final class CheckpointFile {
  private static final int MAGIC = 0x57504300;
  private static final int FORMAT = 1;
  private static final int BUFFER_BYTES = 1 << 16;

  /// `membership` is the last configuration entry up to `last`.
  record Header(TermIndex last, LogEntryProto membership) {}

  private CheckpointFile() {}

  static void write(Path file, Header header, Machine.Capture state) throws IOException {
    DurableFiles.writeUncached(file, raw -> writeTo(raw, header, state));
  }

  /// The same for one that is about to be read.
  static void writeCached(Path file, Header header, Machine.Capture state) throws IOException {
    DurableFiles.write(file, raw -> writeTo(raw, header, state));
  }

  private static void writeTo(OutputStream raw, Header header, Machine.Capture state)
      throws IOException {
    CRC32C crc = new CRC32C();
    DataOutputStream out =
        new DataOutputStream(
            new BufferedOutputStream(new CheckedOutputStream(raw, crc), BUFFER_BYTES));
    out.writeInt(MAGIC + FORMAT);
    out.writeLong(header.last().getTerm());
    out.writeLong(header.last().getIndex());
    out.writeInt(header.membership().getSerializedSize());
    header.membership().writeTo(out);
    state.writeTo(out);
    out.flush();
    new DataOutputStream(raw).writeInt((int) crc.getValue());
  }

  /// Reads the whole file against its checksum.
  static Header verify(Path file) throws IOException {
    long length = Files.size(file) - Integer.BYTES;
    if (length <= 0) {
      throw new DamageException(file + " is cut short");
    }
    if (!UnreadableException.unlessRead(
        file,
        in -> Checksums.of(ByteStreams.limit(in, length)) == new DataInputStream(in).readInt())) {
      throw new DamageException(file + " fails its checksum");
    }
    return headerOf(file);
  }

  /// Does not verify it.
  static Header headerOf(Path file) throws IOException {
    try (InputStream in = content(file)) {
      return readHeader(in);
    }
  }

  /// The machine's bytes of a file that has been verified.
  static InputStream openState(Path file) throws IOException {
    InputStream in = content(file);
    readHeader(in);
    return in;
  }

  /// The file without the ending of its state, but with its checksum.
  static InputStream withoutEnding(FileChannel file, Machine machine) throws IOException {
    InputStream in = Channels.newInputStream(file);
    var head = new CountingInputStream(in);
    readHeader(head);
    machine.skipHead(head);
    file.position(file.size() - Integer.BYTES);
    var checksum = new ByteArrayInputStream(in.readNBytes(Integer.BYTES));
    file.position(0);
    return new SequenceInputStream(ByteStreams.limit(in, head.getCount()), checksum);
  }

  private static InputStream content(Path file) throws IOException {
    return new BufferedInputStream(
        ByteStreams.limit(new FileInputStream(file.toFile()), Files.size(file) - Integer.BYTES),
        BUFFER_BYTES);
  }

  static Header readHeader(InputStream stream) throws IOException {
    DataInputStream in = new DataInputStream(stream);
    UnknownFormatException.unlessEqual("a checkpoint", in.readInt() - MAGIC, FORMAT);
    TermIndex last = TermIndex.valueOf(in.readLong(), in.readLong());
    return new Header(last, LogEntryProto.parseFrom(in.readNBytes(in.readInt())));
  }
}
