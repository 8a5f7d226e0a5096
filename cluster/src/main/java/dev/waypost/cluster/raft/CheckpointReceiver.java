package dev.waypost.cluster.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.raft.Wire.Kind;
import dev.waypost.cluster.raft.Wire.Status;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/// Takes in what a [CheckpointSender] sends to one group's replica. For one thread, which it does
/// not hold while a checkpoint is installed.
final class CheckpointReceiver {
  /// In place of an index: the checkpoint fails its checksum.
  static final long DAMAGED = -1;

  /// A checkpoint of which no part has come for so long is not on its way any more.
  private static final Duration ABANDONED = Duration.ofSeconds(10);

  @FunctionalInterface
  private interface Installation {
    long run() throws IOException;
  }

  private final RaftGroup group;
  private final AtomicInteger keptWaiting = new AtomicInteger();
  private long transfer;
  private long lastPartNanos = System.nanoTime();
  private CompletableFuture<byte[]> installing = completedFuture(new byte[0]);

  // What has come of a whole checkpoint, or else of a head.
  private @Nullable IncomingCheckpoint whole;
  private ByteWriter head = new ByteWriter(0);

  CheckpointReceiver(RaftGroup group) {
    this.group = group;
  }

  /// Any thread may call this.
  static byte[] considerOffer(Replica replica, ByteReader offer) {
    long index = offer.varint();
    Machine machine = replica.machine();
    boolean wanted =
        replica.loop().wants(index)
            || (!machine.hasRoom()
                && index > replica.synced().index()
                && offer.varint() < machine.listedBytes());
    return Wire.reply(Status.OK)
        .bool(wanted)
        .bool(machine.endingAt(index).isPresent())
        .toByteArray();
  }

  CompletableFuture<byte[]> receive(Replica replica, Kind kind, ByteReader in) throws IOException {
    NodeId sender = replica.standing().leader();
    if (sender == null || in.varint() != replica.term()) {
      throw new IOException("the checkpoint comes from a leader of another term");
    }
    if (!installing.isDone()) {
      // Its sender would otherwise try again and again, and may have no need to by then.
      keptWaiting.incrementAndGet();
      return installing.handle(
          (_, _) -> {
            throw new CompletionException(
                new IOException("an earlier checkpoint was still being installed"));
          });
    }
    lastPartNanos = System.nanoTime();
    Path file = replica.folder().incomingCheckpoint();
    long id = in.i64();
    long offset = in.varint();
    boolean last = in.bool();
    if (offset == 0) {
      forget();
      transfer = id;
      whole = kind == Kind.CHECKPOINT ? new IncomingCheckpoint(file) : null;
    }
    IncomingCheckpoint incoming = whole;
    if (transfer != id
        || offset != (incoming == null ? head.size() : incoming.size())
        || (incoming != null && !Files.exists(file))) {
      throw new IOException("part of the checkpoint is missing");
    }
    if (incoming == null) {
      head.raw(in.array(), in.position(), in.remaining());
    } else {
      incoming.write(in.array(), in.position(), in.remaining());
    }
    if (!last) {
      return Inbox.status(Status.OK);
    }
    byte[] wholeHead = head.toByteArray();
    whole = null;
    forget();
    return inBackground(
        () ->
            incoming == null
                ? complete(replica, wholeHead, sender)
                : install(replica, incoming, sender));
  }

  private CompletableFuture<byte[]> inBackground(Installation installation) {
    installing =
        CompletableFuture.supplyAsync(
            () -> {
              try {
                return Wire.reply(Status.OK).signed(installation.run()).toByteArray();
              } catch (IOException e) {
                throw new CompletionException(e);
              }
            },
            task -> Thread.ofPlatform().daemon().name(group.name() + "-install").start(task));
    return installing;
  }

  /// Puts the replica's own ending between a head and the checksum that follows it.
  private long complete(Replica replica, byte[] sent, NodeId sender) throws IOException {
    long index = CheckpointFile.readHeader(new ByteArrayInputStream(sent)).last().getIndex();
    Machine.Capture ending = replica.machine().endingAt(index).orElse(null);
    if (ending == null) {
      return DAMAGED;
    }
    var incoming = new IncomingCheckpoint(replica.folder().incomingCheckpoint());
    try (incoming) {
      incoming.write(sent, 0, sent.length - Integer.BYTES);
      ending.writeTo(incoming);
      incoming.write(sent, sent.length - Integer.BYTES, Integer.BYTES);
    }
    if (install(replica, incoming, sender) == DAMAGED) {
      replica.machine().onEndingDiffers();
      return DAMAGED;
    }
    ending.saved();
    return index;
  }

  private long install(Replica replica, IncomingCheckpoint incoming, NodeId sender)
      throws IOException {
    incoming.close();
    if (!incoming.isSound()) {
      return DAMAGED;
    }
    Path file = replica.folder().incomingCheckpoint();
    CheckpointFile.Header header = CheckpointFile.headerOf(file);
    Overruled.beforeInstall(replica, header.last(), file);
    try (InputStream state = CheckpointFile.openState(file)) {
      replica.machine().prepareFor(state, sender);
    }
    group.install(replica, header);
    return header.last().getIndex();
  }

  /// How many checkpoints have come while another was being installed. Any thread may ask.
  int keptWaiting() {
    return keptWaiting.get();
  }

  /// Deletes what a sender has left of a checkpoint.
  void dropIfAbandoned(Path file) throws IOException {
    if (installing.isDone() && System.nanoTime() - lastPartNanos > ABANDONED.toNanos()) {
      forget();
      Files.deleteIfExists(file);
    }
  }

  /// Lets go of whatever has come.
  void forget() {
    IncomingCheckpoint unfinished = whole;
    whole = null;
    head = new ByteWriter(0);
    try (unfinished) {
      transfer = 0;
    } catch (IOException _) {
      // Nothing of it is wanted.
    }
  }
}
