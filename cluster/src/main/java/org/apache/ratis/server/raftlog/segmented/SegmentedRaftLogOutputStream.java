package org.apache.ratis.server.raftlog.segmented;

import dev.waypost.cluster.raft.SyncedLog;
import dev.waypost.model.UncachedOutput;
import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/// Takes the place of Ratis's class of this name, which no setting can replace, and writes the same
/// bytes. That one checksums in plain Java, and writes each entry's place twice through the page
/// cache, which costs more than all the rest of Raft. Ratis's asynchronous flushes are left out.
///
/// It tells [SyncedLog] what it has synced. Ratis may close it from another thread while a sync
/// hangs.
public final class SegmentedRaftLogOutputStream implements Closeable {
  private final SyncedLog record;
  private final UncachedOutput out;
  private long written = -1;
  private boolean closed;

  @SuppressWarnings("UnusedVariable") // Ratis dictates the signature.
  public SegmentedRaftLogOutputStream(
      File file, boolean append, long segmentBytes, long preallocatedBytes, ByteBuffer scratch)
      throws IOException {
    record = SyncedLog.of(file.toPath());
    if (!append) {
      Files.write(file.toPath(), new byte[0]);
    }
    out = new UncachedOutput(file.toPath(), scratch);
    if (!append) {
      try {
        Channels.newChannel(out).write(SegmentedRaftLogFormat.getHeaderBytebuffer());
        record.onSegmentCreated();
      } catch (IOException e) {
        try (out) {
          throw e;
        }
      }
    }
  }

  public synchronized void write(LogEntryProto entry) throws IOException {
    requireOpen();
    record.beforeWrite(entry.getTerm());
    CRC32C crc = new CRC32C();
    entry.writeDelimitedTo(new CheckedOutputStream(out, crc));
    new DataOutputStream(out).writeInt((int) crc.getValue());
    written = entry.getIndex();
  }

  public synchronized void flush() throws IOException {
    requireOpen();
    out.sync();
    record.onSynced(written);
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    out.close();
  }

  /// Ratis frees the buffer once it has closed the stream.
  private void requireOpen() throws IOException {
    if (closed) {
      throw new ClosedChannelException();
    }
  }
}
