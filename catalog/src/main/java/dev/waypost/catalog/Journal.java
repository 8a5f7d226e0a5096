package dev.waypost.catalog;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.waypost.geo.memory.Region;
import dev.waypost.model.Checksums;
import dev.waypost.model.DurableFiles;
import dev.waypost.model.UnknownFormatException;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// An append-only file of checksummed records. The index reads zones where they lie in its
/// [JournalBytes]. One thread appends; any may read or sync.
///
/// ```
/// file     "WPZJ0001"  frames  zeros
/// frame    length:4  CRC-32C of its own address and the record:4  record
/// ```
final class Journal implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(Journal.class);
  private static final byte[] MAGIC = "WPZJ0001".getBytes(US_ASCII);
  static final int FRAME_BYTES = 8;
  private static final long DIGEST_FACTOR = 0x9e3779b97f4a7c15L;
  private static final int LARGE_RECORD_BYTES = 64 << 10;
  private static final long SMALL_FILE_BYTES = 2 * Pages.HUGE_BYTES;
  private static final ByteBuffer ZEROS = ByteBuffer.allocateDirect(Pages.HUGE_BYTES);
  private static final ValueLayout.OfInt INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(LITTLE_ENDIAN);

  private final Path file;
  private final FileChannel channel;
  private final JournalBytes bytes;
  private final Region region;
  private final BlockSums sums = new BlockSums(MAGIC.length);
  private final MappedZones mappedZones;
  private final Force force;
  private final MemoryShare share;
  private final Object syncing = new Object();
  private volatile long end = MAGIC.length;
  private long syncedEnd;
  private boolean syncFailed;
  private long preparedEnd = SMALL_FILE_BYTES;
  private long digest;

  /// Makes a file's writes durable.
  interface Force {
    void force(FileChannel channel) throws IOException;
  }

  /// @param share the file is held in memory for as long as it fits in this
  Journal(Path file, MemoryShare share) throws IOException {
    this(file, share, channel -> channel.force(false));
  }

  Journal(Path file, Force force) throws IOException {
    this(file, MemoryShare.none(), force);
  }

  private Journal(Path file, MemoryShare share, Force force) throws IOException {
    this.share = share;
    this.force = force;
    if (Files.notExists(file)) {
      DurableFiles.write(file, out -> out.write(MAGIC));
    }
    this.file = file;
    channel = FileChannel.open(file, READ, WRITE);
    bytes = new JournalBytes(channel, share);
    region = new Region(bytes);
    mappedZones = new MappedZones(region, sums, channel::isOpen);
  }

  /// That of a file which is not open, if it has a sound one.
  static Optional<byte[]> firstRecord(Path file) throws IOException {
    try (Journal journal = new Journal(file, MemoryShare.none())) {
      long address = (long) MAGIC.length + FRAME_BYTES;
      journal.bytes.load(address, journal.region.memory());
      return journal.loadRecord(address) ? Optional.of(journal.read(address)) : Optional.empty();
    }
  }

  /// Says who mends the damage that readers of a mapped file meet.
  void mendWith(MappedZones.Mender mender) {
    mappedZones.mendWith(mender);
  }

  /// Only once recovered, since that checks every record.
  private void guardIfMapped() {
    if (region.memory().isMapped()) {
      region.setGuard(mappedZones);
    }
  }

  /// The file's bytes. Addresses are offsets in it.
  Region region() {
    return region;
  }

  /// Both [#load] and [#cut].
  void recover(LongConsumer records) throws IOException {
    load(records);
    cut();
  }

  /// Passes the address of each record up to the first bad one. Call it once, first.
  void load(LongConsumer records) throws IOException {
    MemorySegment memory = region.memory();
    bytes.load(end, memory);
    refuseOtherFormat(memory);
    while (loadRecord(end + FRAME_BYTES)) {
      digest = digest * DIGEST_FACTOR + memory.get(INT, end + Integer.BYTES);
      sums.add(memory.asSlice(end, (long) FRAME_BYTES + length(end + FRAME_BYTES)).asByteBuffer());
      records.accept(end + FRAME_BYTES);
      end = end + FRAME_BYTES + length(end + FRAME_BYTES);
    }
    region.allocate(end);
    guardIfMapped();
  }

  /// Ends the file after what was loaded, and moves the rest to its [CutEnds]. Call it before the
  /// first append.
  void cut() throws IOException {
    new CutEnds(file)
        .keep(channel, end)
        .ifPresent(
            kept ->
                LOG.warn(
                    "{} is torn or damaged at byte {}. The rest is kept as {}, and must be fetched again",
                    file,
                    end,
                    kept.getFileName()));
    channel.truncate(end);
    write(ByteBuffer.wrap(MAGIC), 0);
    write(ByteBuffer.allocate(1), Math.max(end, region.memory().byteSize() - 1));
    channel.force(true);
    syncedEnd = end;
  }

  /// Returns whether there is a good record at the address.
  private boolean loadRecord(long address) throws IOException {
    MemorySegment memory = region.memory();
    if (address <= memory.byteSize()) {
      bytes.load(address + length(address), memory);
    }
    return intact(address);
  }

  /// Returns the record's address. After a failure the journal is as it was.
  long append(byte[] record) throws IOException {
    long address = end + FRAME_BYTES;
    ByteBuffer frame = frame(address, record);
    prepareHugePages(end + frame.limit());
    write(frame, end);
    try {
      region.allocate(frame.limit());
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    bytes.show(frame.rewind(), end);
    sums.add(frame.duplicate());
    guardIfMapped();
    end = address + record.length;
    digest = digest * DIGEST_FACTOR + frame.getInt(Integer.BYTES);
    return address;
  }

  /// Writes a good copy over a damaged record.
  void overwrite(long address, byte[] record) throws IOException {
    ByteBuffer frame = frame(address, record);
    write(frame, address - FRAME_BYTES);
    bytes.show(frame.rewind(), address - FRAME_BYTES);
  }

  /// Lets go of the pages of a file that is mapped. They are read again when they are needed.
  void release() {
    MemorySegment memory = region.memory();
    if (memory.isMapped()) {
      Pages.release(memory);
    }
  }

  private static ByteBuffer frame(long address, byte[] record) {
    ByteBuffer frame = ByteBuffer.allocate(FRAME_BYTES + record.length).order(LITTLE_ENDIAN);
    frame.putInt(record.length).putInt(checksum(address, ByteBuffer.wrap(record))).put(record);
    return frame.flip();
  }

  /// The address of the first damaged record from one address to another, or -1. It reads the file
  /// itself, and the pages do not stay in this process's memory.
  long firstDamaged(long first, long last) throws IOException {
    try (var in = new BufferedInputStream(Files.newInputStream(file), LARGE_RECORD_BYTES)) {
      in.skipNBytes(first - FRAME_BYTES);
      byte[] piece = new byte[LARGE_RECORD_BYTES];
      ByteBuffer head = ByteBuffer.allocate(FRAME_BYTES).order(LITTLE_ENDIAN);
      CRC32C sum = new CRC32C();
      for (long address = first; address <= last; ) {
        int length =
            in.readNBytes(head.array(), 0, FRAME_BYTES) == FRAME_BYTES ? head.getInt(0) : 0;
        if (length <= 0 || length > bytes() - address) {
          return address;
        }
        sum.reset();
        sum.update(ByteBuffer.allocate(Long.BYTES).putLong(0, address));
        for (int left = length; left > 0; left -= piece.length) {
          sum.update(piece, 0, in.readNBytes(piece, 0, Math.min(left, piece.length)));
        }
        if ((int) sum.getValue() != head.getInt(Integer.BYTES)) {
          return address;
        }
        address += (long) length + FRAME_BYTES;
      }
      return -1;
    } catch (EOFException _) {
      return first;
    }
  }

  /// Of the checksums of all records so far. While recovering, that includes the one being passed.
  long digest() {
    return digest;
  }

  /// Passes the addresses of the first records again.
  void revisit(long count, LongConsumer records) {
    long address = (long) MAGIC.length + FRAME_BYTES;
    for (long i = 0; i < count; i++) {
      records.accept(address);
      address += length(address) + (long) FRAME_BYTES;
    }
  }

  /// The kernel takes the pages of a failed sync for written, so the next sync writes them again.
  /// It fails while any of them is lost.
  void sync() throws IOException {
    synchronized (syncing) {
      long upTo = end;
      for (long at = syncedEnd + FRAME_BYTES; syncFailed && at < upTo; ) {
        if (!intact(at)) {
          throw new IOException(file + " has lost the record at byte " + at);
        }
        byte[] record = record(at).toArray(ValueLayout.JAVA_BYTE);
        write(frame(at, record), at - FRAME_BYTES);
        at += (long) record.length + FRAME_BYTES;
      }
      syncFailed = true;
      force.force(channel);
      syncFailed = false;
      syncedEnd = upTo;
    }
  }

  int length(long address) {
    return region.memory().get(INT, address - FRAME_BYTES);
  }

  /// As its frame has it.
  int checksum(long address) {
    return region.memory().get(INT, address - Integer.BYTES);
  }

  MemorySegment record(long address) {
    return region.memory().asSlice(address, length(address));
  }

  /// A copy that is checked again, so that damage on this disk does not spread to other nodes.
  byte[] read(long address) {

    if (!intact(address)) {
      throw new UncheckedIOException(new IOException(file + " is damaged at byte " + address));
    }
    return record(address).toArray(ValueLayout.JAVA_BYTE);
  }

  long bytes() {
    return region.usedBytes();
  }

  long heldBytes() {
    return share.countedBytes();
  }

  @Override
  public void close() throws IOException {
    share.leave();
    channel.close();
  }

  /// A header that is merely damaged is rewritten, since the records have their own checksums.
  private void refuseOtherFormat(MemorySegment memory) throws IOException {
    byte[] header = memory.asSlice(0, MAGIC.length).toArray(ValueLayout.JAVA_BYTE);
    String text = new String(header, US_ASCII);
    if (text.matches("WPZJ[0-9]{4}")) {
      UnknownFormatException.unlessEqual(file, text, new String(MAGIC, US_ASCII));
    }
  }

  boolean intact(long address) {
    MemorySegment memory = region.memory();
    if (address > memory.byteSize()
        || length(address) <= 0
        || length(address) > memory.byteSize() - address) {
      return false;
    }
    MemorySegment record = record(address);
    if (record.isMapped() && record.byteSize() > LARGE_RECORD_BYTES) {
      record.load();
    }
    return checksum(address) == checksum(address, record.asByteBuffer());
  }

  private static int checksum(long address, ByteBuffer record) {
    return Checksums.of(ByteBuffer.allocate(Long.BYTES).putLong(0, address), record);
  }

  /// Linux caches an aligned write of 2 MiB as one page, which makes reading a random zone cheaper.
  private void prepareHugePages(long newEnd) throws IOException {
    preparedEnd = Math.max(preparedEnd, Math.ceilDiv(end, Pages.HUGE_BYTES) * Pages.HUGE_BYTES);
    for (; preparedEnd < newEnd; preparedEnd += Pages.HUGE_BYTES) {
      write(ZEROS.duplicate(), preparedEnd);
    }
  }

  private void write(ByteBuffer bytes, long address) throws IOException {
    while (bytes.hasRemaining()) {
      channel.write(bytes, address + bytes.position());
    }
  }
}
