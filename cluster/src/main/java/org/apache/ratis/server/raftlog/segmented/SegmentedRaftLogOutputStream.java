package org.apache.ratis.server.raftlog.segmented;

import dev.waypost.model.UncachedOutput;
import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/// Takes the place of Ratis's class of this name, which no setting can replace, and writes the same
/// bytes. That one checksums in plain Java, and writes each entry's place twice through the page
/// cache, which costs more than all the rest of Raft. Ratis's asynchronous flushes are left out.
public final class SegmentedRaftLogOutputStream implements Closeable {
  private final UncachedOutput out;

  @SuppressWarnings("UnusedVariable") // Ratis dictates the signature.
  public SegmentedRaftLogOutputStream(
      File file, boolean append, long segmentBytes, long preallocatedBytes, ByteBuffer scratch)
      throws IOException {
    if (!append) {
      Files.write(file.toPath(), new byte[0]);
    }
    out = new UncachedOutput(file.toPath(), scratch);
    if (!append) {
      try {
        Channels.newChannel(out).write(SegmentedRaftLogFormat.getHeaderBytebuffer());
        out.sync();
      } catch (IOException e) {
        try (out) {
          throw e;
        }
      }
    }
  }

  public void write(LogEntryProto entry) throws IOException {
    CRC32C crc = new CRC32C();
    entry.writeDelimitedTo(new CheckedOutputStream(out, crc));
    new DataOutputStream(out).writeInt((int) crc.getValue());
  }

  public void flush() throws IOException {
    out.sync();
  }

  @Override
  public void close() throws IOException {
    out.close();
  }
}
