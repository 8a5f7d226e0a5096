package dev.waypost.cluster.raft;

import dev.waypost.model.DurableFiles;
import dev.waypost.model.UncachedOutput;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/// A [CheckpointFile] on its way to the disk. It is checked as it is written, since reading it back
/// would cost more than all the rest. For one thread at a time.
final class IncomingCheckpoint extends OutputStream {
  private final CRC32C crc = new CRC32C();
  private final UncachedOutput out;

  /// The last bytes so far, which are left out of the checksum as they may be that.
  private final byte[] tail = new byte[Integer.BYTES];

  private long size;

  /// Replaces the file.
  IncomingCheckpoint(Path file) throws IOException {
    Files.deleteIfExists(file);
    out = new UncachedOutput(Files.createFile(file), DurableFiles.newScratch(Arena.ofAuto()));
  }

  long size() {
    return size;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value});
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    out.write(bytes, offset, length);
    int held = (int) Math.min(size, tail.length);
    int added = Math.min(length, tail.length);
    int released = Math.max(0, held + added - tail.length);
    crc.update(tail, 0, released);
    crc.update(bytes, offset, length - added);
    System.arraycopy(tail, released, tail, 0, held - released);
    System.arraycopy(bytes, offset + length - added, tail, held - released, added);
    size += length;
  }

  /// Whether all that has been written ends in its checksum.
  boolean isSound() {
    return size > tail.length && ByteBuffer.wrap(tail).getInt() == (int) crc.getValue();
  }

  /// It syncs.
  @Override
  public void close() throws IOException {
    out.close();
  }
}
