package dev.waypost.cluster.shard;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.waypost.engine.storage.Spill;
import dev.waypost.model.HeapPlan;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Keeps one engine's held positions and surplus episodes off the heap, in mapped files that the
/// system writes out when it is short of memory. The files have no names, so a crash leaves nothing
/// behind, and each goes once no block in it is reachable. Checkpoints copy the blocks, so nothing
/// here is synced.
final class FileSpill implements Spill {
  private static final Logger LOG = LoggerFactory.getLogger(FileSpill.class);
  // Each slice has a few of these, so their files begin small.
  private static final int FIRST_FILE_BYTES = 256 << 10;
  private static final int FILE_BYTES = 4 << 20;

  private final Path folder;
  private final DiskSpace disk;
  private final IntSupplier groupsHere;
  private int nextFileBytes = FIRST_FILE_BYTES;
  private MemorySegment free = MemorySegment.NULL;

  FileSpill(Path folder, DiskSpace disk, IntSupplier groupsHere) {
    this.disk = disk;
    this.groupsHere = groupsHere;
    this.folder = folder;
  }

  @Override
  public MemorySegment keep(byte[] block) {
    if (block.length > free.byteSize()) {
      free = newFile(Math.max(block.length, nextFileBytes));
      nextFileBytes = Math.min(FILE_BYTES, 2 * nextFileBytes);
    }
    MemorySegment kept = free.asSlice(0, block.length);
    MemorySegment.copy(block, 0, kept, ValueLayout.JAVA_BYTE, 0, block.length);
    free = free.asSlice(block.length);
    return kept;
  }

  @Override
  public boolean outlivesErasures() {
    return true;
  }

  @Override
  public long heapBytesForEpisodes() {
    return HeapPlan.HERE.bytes(HeapPlan.Part.LARGE_EPISODES) / Math.max(1, groupsHere.getAsInt());
  }

  @Override
  public long heapBytesForPasts() {
    return HeapPlan.HERE.bytes(HeapPlan.Part.LONG_PASTS) / Math.max(1, groupsHere.getAsInt());
  }

  @Override
  public byte[] lendSheet() {
    return SheetPool.SHARED.take();
  }

  @Override
  public void takeBack(byte[] sheet) {
    SheetPool.SHARED.giveBack(sheet);
  }

  @Override
  public Spill apart() {
    return new FileSpill(folder, disk, groupsHere);
  }

  /// The file is written in full before it is mapped, as a full disk under a mapping is a crash.
  private MemorySegment newFile(int bytes) {
    byte[] zeros = new byte[bytes];
    try (FileChannel file =
        FileChannel.open(Files.createTempFile(folder, "held", ""), READ, WRITE, DELETE_ON_CLOSE)) {
      for (ByteBuffer buffer = ByteBuffer.wrap(zeros); buffer.hasRemaining(); ) {
        file.write(buffer);
      }
      MemorySegment mapping = file.map(FileChannel.MapMode.READ_WRITE, 0, bytes, Arena.ofAuto());
      disk.onMapped(mapping);
      return mapping;
    } catch (IOException e) {
      LOG.warn("Held positions stay on the heap, as {} cannot take them: {}", folder, e.toString());
      return MemorySegment.ofArray(zeros);
    }
  }
}
