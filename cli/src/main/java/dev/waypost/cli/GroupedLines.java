package dev.waypost.cli;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.AbstractList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Takes lines, and gives them back with those of one key together. Beyond a size they wait in a
/// temporary file, and take about 35 bytes of memory each.
final class GroupedLines implements Closeable {
  private final int memoryBytes;
  private final ByteArrayOutputStream recent = new ByteArrayOutputStream();

  /// Where each line begins, and then where the last ends.
  private final LongArrayList starts = LongArrayList.of(0);

  /// For each line the next of its key, or 0.
  private final IntArrayList next = new IntArrayList();

  private final BitSet followers = new BitSet();
  private final Long2IntOpenHashMap lastOfKey = new Long2IntOpenHashMap();
  private @Nullable FileChannel file;

  GroupedLines(int memoryBytes) {
    this.memoryBytes = memoryBytes;
    lastOfKey.defaultReturnValue(-1);
  }

  void add(long key, byte[] line) throws IOException {
    int before = lastOfKey.put(key, next.size());
    if (before >= 0) {
      next.set(before, next.size());
      followers.set(next.size());
    }
    next.add(0);
    starts.add(starts.topLong() + line.length);
    recent.writeBytes(line);
    if (recent.size() > memoryBytes) {
      spill();
    }
  }

  /// In the order of their first lines. A group can be read only during its call.
  void forEachGroup(Consumer<List<byte[]>> taker) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment all =
          file == null
              ? MemorySegment.ofArray(recent.toByteArray())
              : spill().map(FileChannel.MapMode.READ_ONLY, 0, starts.topLong(), arena);
      for (int first = 0; first < next.size(); first = followers.nextClearBit(first + 1)) {
        taker.accept(group(all, first));
      }
    }
  }

  private List<byte[]> group(MemorySegment all, int first) {
    IntArrayList lines = IntArrayList.of(first);
    while (next.getInt(lines.topInt()) != 0) {
      lines.add(next.getInt(lines.topInt()));
    }
    return new AbstractList<>() {
      @Override
      public byte[] get(int index) {
        int line = lines.getInt(index);
        long start = starts.getLong(line);
        return all.asSlice(start, starts.getLong(line + 1) - start).toArray(ValueLayout.JAVA_BYTE);
      }

      @Override
      public int size() {
        return lines.size();
      }
    };
  }

  private FileChannel spill() throws IOException {
    if (file == null) {
      file =
          FileChannel.open(
              Files.createTempFile("waypost-import", ".zones"),
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
    }
    recent.writeTo(Channels.newOutputStream(file));
    recent.reset();
    return file;
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }
}
