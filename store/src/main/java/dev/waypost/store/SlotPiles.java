package dev.waypost.store;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/// Sorts bytes by slot, however many they are. What does not fit in memory goes to a scratch file,
/// which has no name and so cannot outlast the process. Safe for any thread.
///
/// ```
/// chunk = i64 offset of the slot's chunk before | i32 its length, or 0 | bytes
/// ```
public final class SlotPiles implements AutoCloseable {
  private static final int LINK_BYTES = Long.BYTES + Integer.BYTES;

  private record Link(long offset, int length) {
    static final Link NONE = new Link(0, 0);
  }

  private final Path folder;
  private final long memoryBytes;
  private final BooleanSupplier isDiskFull;
  private final Map<Integer, ByteWriter> held = new HashMap<>();
  private final Map<Integer, Link> lastChunks = new HashMap<>();
  private final NavigableMap<Integer, Long> sizes = new TreeMap<>();
  private long heldBytes;
  private @Nullable FileChannel file;

  public SlotPiles(Path folder, long memoryBytes, BooleanSupplier isDiskFull) {
    this.isDiskFull = isDiskFull;
    this.folder = folder;
    this.memoryBytes = memoryBytes;
  }

  /// For so little that it needs no file.
  public static SlotPiles inMemory() {
    return new SlotPiles(Path.of(""), Long.MAX_VALUE, () -> true);
  }

  public synchronized void add(int slot, ByteWriter bytes) throws IOException {
    held.computeIfAbsent(slot, _ -> new ByteWriter(bytes.size()))
        .raw(bytes.array(), 0, bytes.size());
    sizes.merge(slot, (long) bytes.size(), Long::sum);
    heldBytes += bytes.size();
    if (heldBytes > memoryBytes) {
      spill();
    }
  }

  private void spill() throws IOException {
    if (isDiskFull.getAsBoolean()) {
      throw new IOException("a node's disk has no room for more scratch space");
    }
    FileChannel channel = file();
    for (Map.Entry<Integer, ByteWriter> pile : held.entrySet()) {
      Link before = lastChunks.getOrDefault(pile.getKey(), Link.NONE);
      ByteWriter bytes = pile.getValue();
      var chunk = new ByteWriter(LINK_BYTES + bytes.size()).i64(before.offset).i32(before.length);
      chunk.raw(bytes.array(), 0, bytes.size());
      lastChunks.put(pile.getKey(), new Link(channel.size(), chunk.size()));
      Channels.newOutputStream(channel.position(channel.size()))
          .write(chunk.array(), 0, chunk.size());
    }
    held.clear();
    heldBytes = 0;
  }

  private FileChannel file() throws IOException {
    if (file == null) {
      Path path = folder.resolve("scratch-" + UUID.randomUUID());
      file = FileChannel.open(path, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
    }
    return file;
  }

  /// The first slot from this one on that has any bytes, or [SlotRange#SLOTS].
  public synchronized int next(int slot) {
    return Objects.requireNonNullElse(sizes.ceilingKey(slot), SlotRange.SLOTS);
  }

  public synchronized long sizeBytes(int slot) {
    return sizes.getOrDefault(slot, 0L);
  }

  /// All of a slot's bytes, in the order in which they were added.
  public synchronized ByteReader read(int slot) throws IOException {
    byte[] all = new byte[Math.toIntExact(sizeBytes(slot))];
    ByteWriter newest = held.getOrDefault(slot, new ByteWriter(0));
    int end = all.length - newest.size();
    System.arraycopy(newest.array(), 0, all, end, newest.size());
    for (Link link = lastChunks.getOrDefault(slot, Link.NONE); link.length > 0; ) {
      byte[] chunk = Channels.newInputStream(file().position(link.offset)).readNBytes(link.length);
      end -= link.length - LINK_BYTES;
      System.arraycopy(chunk, LINK_BYTES, all, end, link.length - LINK_BYTES);
      var in = new ByteReader(chunk);
      link = new Link(in.i64(), in.i32());
    }
    return new ByteReader(all);
  }

  @Override
  public synchronized void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }
}
