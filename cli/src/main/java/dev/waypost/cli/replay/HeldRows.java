package dev.waypost.cli.replay;

import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import org.apache.commons.io.function.IOConsumer;
import org.jspecify.annotations.Nullable;

/// Rows that wait in a temporary file until all have been read. None is added after the first read.
public final class HeldRows implements Closeable {
  private static final int BATCH_BYTES = 64 << 10;
  private static final int LENGTH_BITS = 16;

  private final FileChannel file;
  private final IntArrayList batchBytes = new IntArrayList();
  private final Arena arena = Arena.ofConfined();
  private final byte[] row = new byte[1 << LENGTH_BITS];
  private final PositionCursor cursor = new PositionCursor();
  private @Nullable MemorySegment mapped;

  public HeldRows() throws IOException {
    file = temporaryFile();
  }

  static FileChannel temporaryFile() throws IOException {
    return FileChannel.open(
        Files.createTempFile("waypost-replay", ".rows"),
        StandardOpenOption.READ,
        StandardOpenOption.WRITE,
        StandardOpenOption.DELETE_ON_CLOSE);
  }

  public void add(PositionWriter rows) throws IOException {
    Channels.newOutputStream(file).write(rows.array(), 0, rows.size());
    batchBytes.add(rows.size());
  }

  /// Shows the rows in the order in which they were added, a batch at a time.
  void play(IOConsumer<byte[]> batches) throws IOException {
    long at = 0;
    for (int bytes : batchBytes) {
      batches.accept(mapped().asSlice(at, bytes).toArray(ValueLayout.JAVA_BYTE));
      at += bytes;
    }
  }

  /// The same for the rows at some places, in that order.
  void play(long[] places, int from, int to, IOConsumer<byte[]> batches) throws IOException {
    PositionWriter batch = new PositionWriter();
    for (int i = from; i < to; i++) {
      batch.add(read(places[i]));
      if (batch.size() >= BATCH_BYTES || i == to - 1) {
        batches.accept(batch.toByteArray());
        batch.clear();
      }
    }
  }

  /// Where each row lies. They rise in the order in which the rows were added.
  long[] places() throws IOException {
    LongArrayList places = new LongArrayList();
    long[] start = {0};
    play(
        batch -> {
          for (PositionCursor each = PositionCursor.over(batch); each.next(); ) {
            places.add((start[0] + each.offset()) << LENGTH_BITS | each.length());
          }
          start[0] += batch.length;
        });
    return places.toLongArray();
  }

  /// The row at a place, until the next is read.
  PositionCursor read(long place) throws IOException {
    int length = (int) place & (row.length - 1);
    MemorySegment.copy(mapped(), ValueLayout.JAVA_BYTE, place >>> LENGTH_BITS, row, 0, length);
    cursor.wrap(row, 0, length).next();
    return cursor;
  }

  private MemorySegment mapped() throws IOException {
    if (mapped == null) {
      mapped = file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), arena);
    }
    return mapped;
  }

  @Override
  public void close() throws IOException {
    arena.close();
    file.close();
  }
}
