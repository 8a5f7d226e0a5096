package dev.waypost.cluster.catalog;

import dev.waypost.catalog.CatalogRecords;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.raft.Follower;
import dev.waypost.cluster.raft.Machine;
import dev.waypost.cluster.raft.RaftHost;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/// The catalog group's state machine. It gives each record its version, once however often it is
/// logged. The records themselves live in the [LocalCopy], so a checkpoint is only a few numbers:
/// it is neither written nor loaded until this node has every record that it covers.
///
/// ```
/// entry:   u8 1 | request id (16 bytes) | varint newest version its sender holds | record
/// refusal: u8 2 | request id (16 bytes) | varint reason
/// group:   u8 3 | any number of those, each after its varint length
/// ```
///
/// A refusal takes no version. Its request is remembered with the complement of the reason instead.
final class CatalogMachine implements Machine {
  private static final int FORMAT = 1;

  /// Release 0.2.0 stops at it.
  private static final byte REFUSAL = 2;

  /// Release 0.3.0 stops at it.
  private static final byte GROUP = 3;

  /// Retries end within a minute, which is this many records when each has an entry of its own.
  private static final int REMEMBERED_REQUESTS = 100_000;

  /// Groups let that grow to a minute of 5,000 edits a second.
  private static final int REMEMBERED_WITH_GROUPS = 300_000;

  private final LocalCopy copy;
  private final LostEdits lost;
  private final SequencedMap<UUID, Long> requests = new LinkedHashMap<>();
  private volatile CompletableFuture<Void> stopping = new CompletableFuture<>();
  private volatile long version;

  CatalogMachine(LocalCopy copy, LostEdits lost) {
    this.lost = lost;
    this.copy = copy;
  }

  static byte[] entry(UUID request, long heldVersion, byte[] record) {
    ByteWriter out = new ByteWriter(record.length + 32).u8(FORMAT);
    return writeId(out, request).varint(heldVersion).raw(record).toByteArray();
  }

  static byte[] refusal(UUID request, int reason) {
    return writeId(new ByteWriter(32).u8(REFUSAL), request).varint(reason).toByteArray();
  }

  /// One entry that does what these would in turn. See [#versionsOf] for its reply.
  static byte[] group(List<byte[]> entries) {
    if (entries.size() == 1) {
      return entries.getFirst();
    }
    ByteWriter out = new ByteWriter().u8(GROUP);
    entries.forEach(out::blob);
    return out.toByteArray();
  }

  static long[] versionsOf(byte[] reply) {
    LongStream.Builder versions = LongStream.builder();
    for (ByteReader in = new ByteReader(reply); in.hasMore(); ) {
      versions.add(in.varint());
    }
    return versions.build().toArray();
  }

  static byte[] reply(long version) {
    return new ByteWriter(16).varint(version).toByteArray();
  }

  static long versionOf(byte[] reply) {
    return new ByteReader(reply).varint();
  }

  /// The checkpoint of a group whose first records are in its founders' copies already.
  static byte[] checkpointAt(long version) {
    return new ByteWriter().u8(FORMAT).varint(version).toByteArray();
  }

  /// That of this node's checkpoint, whose records its log need no longer have.
  static long lastTrimmedVersion(RaftHost host) {
    try (InputStream checkpoint = RaftHost.openCheckpointIn(host.folder(GroupPlacement.CATALOG))) {
      return versionIn(new ByteReader(checkpoint.readAllBytes()));
    } catch (IOException _) {
      return 0; // There is none, or the replica will find that it cannot be read.
    }
  }

  private static long versionIn(ByteReader checkpoint) throws IOException {
    requireKnown(checkpoint.u8());
    return checkpoint.varint();
  }

  long version() {
    return version;
  }

  @Override
  public byte[] apply(long index, ByteBuffer entry) throws IOException {
    ByteWriter replies = new ByteWriter(16);
    List<ByteReader> parts = partsOf(entry);
    for (ByteReader part : parts) {
      replies.varint(apply(part, parts.size() > 1 ? REMEMBERED_WITH_GROUPS : REMEMBERED_REQUESTS));
    }
    copy.syncSoon();
    return replies.toByteArray();
  }

  private long apply(ByteReader in, int remembered) throws IOException {
    int format = in.u8();
    if (format != REFUSAL) {
      requireKnown(format);
    }
    UUID request = readId(in);
    Long earlier = requests.get(request);
    if (earlier != null) {
      return earlier;
    }
    if (format == REFUSAL) {
      long refused = ~in.varint();
      remember(request, refused, remembered);
      return refused;
    }
    // The sender is ahead of the group only after a restore or an override. Its records stand.
    long previous = Math.max(version, in.varint());
    if (copy.store().version() < previous) {
      awaitCopy(previous);
    }
    byte[] record = in.raw(in.remaining());
    if (!copy.agrees(previous + 1, record)) {
      copy.doubt();
    }
    await(copy.cleared(), "its copy was in doubt");
    copy.append(previous + 1, record);
    version = previous + 1;
    remember(request, previous + 1, remembered);
    return previous + 1;
  }

  private void remember(UUID request, long given, int growsTo) {
    synchronized (requests) {
      requests.put(request, given);
      if (requests.size() > growsTo) {
        requests.pollFirstEntry();
      }
    }
  }

  @Override
  public Capture capture() {
    long captured = version;
    ByteWriter state = new ByteWriter().u8(FORMAT).varint(captured);
    requests.forEach((request, given) -> writeId(state, request).varint(given));
    return out -> {
      awaitCopy(captured);
      out.write(state.array(), 0, state.size());
    };
  }

  @Override
  public void restore(@Nullable InputStream checkpoint) throws IOException {
    stopping = new CompletableFuture<>();
    synchronized (requests) {
      requests.clear();
    }
    version = 0;
    if (checkpoint != null) {
      ByteReader in = new ByteReader(checkpoint.readAllBytes());
      version = versionIn(in);
      while (in.hasMore()) {
        remember(readId(in), in.varint(), Integer.MAX_VALUE);
      }
      awaitCopy(version);
    }
  }

  @Override
  public void onDropping(Entries entries) throws IOException {
    entries.forEach(
        entry -> {
          for (ByteReader in : partsOf(entry)) {
            if (in.u8() == FORMAT) {
              readId(in);
              in.varint();
              byte[] record = in.raw(in.remaining());
              lost.keepUnconfirmed(CatalogRecords.zones(record, copy.store().catalog()));
            }
          }
        });
  }

  private static List<ByteReader> partsOf(ByteBuffer entry) {
    byte[] bytes = new byte[entry.remaining()];
    entry.get(bytes);
    ByteReader in = new ByteReader(bytes);
    if (bytes[0] != GROUP) {
      return List.of(in);
    }
    in.u8();
    List<ByteReader> parts = new ArrayList<>();
    while (in.hasMore()) {
      parts.add(new ByteReader(in.blob()));
    }
    return parts;
  }

  @Override
  public boolean isHeldUp() {
    return !copy.cleared().isDone();
  }

  /// A leader's copy is never the wrong one.
  @Override
  public boolean couldGoOn(Follower follower) {
    return false;
  }

  @Override
  public void onStopping() {
    stopping.complete(null);
  }

  private void awaitCopy(long wanted) throws IOException {
    await(copy.await(wanted), "fetching catalog version " + wanted);
  }

  private void await(CompletableFuture<Void> held, String what) throws IOException {
    if (!held.isDone()) {
      CompletableFuture.anyOf(held, stopping).join();
    }
    if (!held.isDone()) {
      throw new InterruptedIOException("stopped while " + what);
    }
  }

  private static void requireKnown(int format) throws IOException {
    if (format != FORMAT) {
      throw new IOException("catalog format " + format + " needs a newer waypost");
    }
  }

  static ByteWriter writeId(ByteWriter out, UUID id) {
    return out.i64(id.getMostSignificantBits()).i64(id.getLeastSignificantBits());
  }

  static UUID readId(ByteReader in) {
    return new UUID(in.i64(), in.i64());
  }
}
