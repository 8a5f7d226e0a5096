package dev.waypost.catalog;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.waypost.geo.memory.Image;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.Checksums;
import dev.waypost.model.DurableFiles;
import dev.waypost.model.HeapPlan;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// A checkpoint of the index, so that opening need not apply the journal from its start. It is only
/// a cache: one that is damaged, of another format or for another journal is ignored.
///
/// ```
/// file      blocks, each at a multiple of the chunk size  trailer  trailer's length:4
/// trailer   format:1  records  journal's digest:8  mapped:1  blocks  fields  CRC-32C:4
/// block     offset  bytes  CRC-32C of each chunk:4
/// ```
final class IndexFile implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(IndexFile.class);

  /// Raise it with any change to what the index saves.
  private static final int FORMAT = 7;

  private static final int CHUNK_BYTES = 256 << 10;

  /// A draft is synced after so many. Flushing gigabytes at once would hold up the logs' syncs.
  private static final int STEP_BYTES = 16 << 20;

  /// What a checkpoint covers.
  ///
  /// @param mapped whether most of the index is history, and so is read from the file as needed
  record Header(long records, long journalDigest, boolean mapped) {}

  /// @param room the most that it may grow to while it is written
  private record Block(long offset, long room, IntArrayList checksums) {}

  private final Path path;
  private final FileChannel channel;
  private final ByteBuffer buffer = ByteBuffer.allocateDirect(CHUNK_BYTES);
  private final List<Block> blocks = new ArrayList<>();
  private Header header = new Header(0, 0, false);
  private ByteReader fields = new ByteReader();

  private IndexFile(Path path, OpenOption... options) throws IOException {
    this.path = path;
    channel = FileChannel.open(path, options);
  }

  /// Null unless the file is there and whole.
  static @Nullable IndexFile open(Path path) {
    if (Files.notExists(path)) {
      return null;
    }
    try {
      IndexFile file = new IndexFile(path, READ);
      try {
        file.verify();
        return file;
      } catch (IOException e) {
        file.close();
        throw e;
      }
    } catch (IOException e) {
      LOG.warn("{} cannot be used, so the zone index is rebuilt: {}", path, e.getMessage());
      return null;
    }
  }

  /// Starts a new file with a first copy of the blocks, which may be changing meanwhile.
  static IndexFile draft(Path path, List<MemorySegment> memory) throws IOException {
    Files.deleteIfExists(path);
    IndexFile file = new IndexFile(path, CREATE_NEW, READ, WRITE);
    try {
      long offset = 0;
      for (MemorySegment block : memory) {
        long room = Math.ceilDiv(2 * block.byteSize() + 1, CHUNK_BYTES) * CHUNK_BYTES;
        file.blocks.add(new Block(offset, room, new IntArrayList()));
        for (long at = 0; at < block.byteSize(); at += STEP_BYTES) {
          long end = Math.min(at + STEP_BYTES, block.byteSize());
          file.writeChanged(file.blocks.getLast(), block.asSlice(0, end), at);
          if (end < block.byteSize()) {
            file.channel.force(false);
          }
        }
        offset += room;
      }
      return file;
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  /// Writes what has changed since the draft, while nothing changes. False if it has no room.
  boolean finish(Header covered, Image.Out image) throws IOException {
    ByteWriter trailer = new ByteWriter().u8(FORMAT).varint(covered.records());
    trailer.i64(covered.journalDigest()).bool(covered.mapped()).varint(blocks.size());
    long end = 0;
    for (int i = 0; i < blocks.size(); i++) {
      Block block = blocks.get(i);
      MemorySegment memory = image.blocks().get(i);
      if (memory.byteSize() > block.room()) {
        return false;
      }
      writeChanged(block, memory, 0);
      trailer.varint(block.offset()).varint(memory.byteSize());
      block.checksums().forEach(trailer::i32);
      end = block.offset() + memory.byteSize();
    }
    Checksums.seal(trailer.raw(image.fields().toByteArray()));
    write(ByteBuffer.wrap(trailer.i32(trailer.size()).toByteArray()), end);
    for (int i = 0; covered.mapped() && i < blocks.size(); i++) {
      Pages.mapOver(image.blocks().get(i), path, blocks.get(i).offset());
    }
    return true;
  }

  /// Makes a finished draft the checkpoint.
  void publish(Path target) throws IOException {
    channel.force(true);
    DurableFiles.move(path, target);
  }

  Header header() {
    return header;
  }

  long bytes() {
    return blocks.stream().mapToLong(Block::room).sum();
  }

  /// Its reads throw [UncheckedIOException].
  Image.In image() {
    Iterator<Block> next = blocks.iterator();
    return new Image.In(
        fields,
        memory -> {
          long offset = next.next().offset();
          long mapped = header.mapped() ? Pages.mapOver(memory, path, offset) : 0;
          try {
            Stripes.read(
                mapped,
                memory.byteSize(),
                (at, length) -> readFully(memory.asSlice(at, length).asByteBuffer(), offset + at));
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  private void verify() throws IOException {
    long end = channel.size() - Integer.BYTES;
    int length = end < 0 ? 0 : read(end, Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN).getInt();
    if (length <= 0 || length > Math.min(end, HeapPlan.HERE.heapBytes() / 4)) {
      throw new IOException("it is cut short");
    }
    byte[] trailer = new byte[length];
    readFully(ByteBuffer.wrap(trailer), end - length);
    fields = new ByteReader(trailer);
    if (!Checksums.isSealed(trailer) || fields.u8() != FORMAT) {
      throw new IOException("it is damaged, or of another release");
    }
    header = new Header(fields.varint(), fields.i64(), fields.bool());
    for (int count = fields.count(); count > 0; count--) {
      Block block = new Block(fields.varint(), fields.varint(), new IntArrayList());
      blocks.add(block);
      for (long at = 0; at < block.room(); at += CHUNK_BYTES) {
        block.checksums().add(fields.i32());
      }
      Stripes.read(0, block.room(), (from, bytes) -> verify(block, from, from + bytes));
    }
  }

  private void verify(Block block, long from, long to) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      ByteBuffer chunk = arena.allocate(CHUNK_BYTES).asByteBuffer();
      for (long at = from; at < to; at += CHUNK_BYTES) {
        readFully(chunk.clear().limit(chunk(to, at)), block.offset() + at);
        if (Checksums.of(chunk.flip()) != block.checksums().getInt((int) (at / CHUNK_BYTES))) {
          throw new IOException("it is damaged at byte " + (block.offset() + at));
        }
      }
    }
  }

  private void writeChanged(Block block, MemorySegment memory, long from) throws IOException {
    IntArrayList checksums = block.checksums();
    for (long at = from; at < memory.byteSize(); at += CHUNK_BYTES) {
      int index = (int) (at / CHUNK_BYTES);
      MemorySegment chunk = memory.asSlice(at, chunk(memory.byteSize(), at));
      boolean whole = chunk.byteSize() == CHUNK_BYTES;
      if (whole
          && index < checksums.size()
          && Checksums.of(chunk.asByteBuffer()) == checksums.getInt(index)) {
        continue;
      }
      buffer.clear().put(chunk.asByteBuffer()).flip();
      checksums.size(Math.max(checksums.size(), index + 1));
      checksums.set(index, Checksums.of(buffer.duplicate()));
      write(buffer, block.offset() + at);
    }
  }

  private static int chunk(long bytes, long at) {
    return (int) Math.min(CHUNK_BYTES, bytes - at);
  }

  private ByteBuffer read(long offset, int length) throws IOException {
    readFully(buffer.clear().limit(length), offset);
    return buffer.flip();
  }

  private void readFully(ByteBuffer into, long offset) throws IOException {
    while (into.hasRemaining()) {
      if (channel.read(into, offset + into.position()) < 0) {
        throw new EOFException("it is cut short");
      }
    }
  }

  private void write(ByteBuffer bytes, long offset) throws IOException {
    while (bytes.hasRemaining()) {
      channel.write(bytes, offset + bytes.position());
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
