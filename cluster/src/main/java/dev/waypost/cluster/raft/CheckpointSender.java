package dev.waypost.cluster.raft;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Sends a leader's checkpoint to one follower.
final class CheckpointSender {
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointSender.class);
  private static final Duration CHUNK_TIMEOUT = Duration.ofSeconds(10);
  private static final int CHUNK_BYTES = 1 << 20;

  /// A follower that is deferring entries lacks only the newest segments.
  private static final Duration SKIP_TIMEOUT = Duration.ofMinutes(1);

  @FunctionalInterface
  interface Waiter {
    ByteReader await(CompletableFuture<ByteReader> call) throws IOException, InterruptedException;
  }

  private final Replica replica;
  private final Voter voter;
  private final long term;
  private final AtomicBoolean offering = new AtomicBoolean();

  CheckpointSender(Replica replica, Voter voter, long term) {
    this.replica = replica;
    this.voter = voter;
    this.term = term;
  }

  /// Returns the checkpoint's index once the follower has taken it in. The open file stays readable
  /// even if a newer checkpoint replaces it meanwhile.
  long send(Duration installTimeout, Waiter waiter) throws IOException, InterruptedException {
    return checked(send(Wire.Kind.CHECKPOINT, installTimeout, waiter));
  }

  private long send(Wire.Kind kind, Duration installTimeout, Waiter waiter)
      throws IOException, InterruptedException {
    long transfer = ThreadLocalRandom.current().nextLong();
    try (var file = new FileInputStream(replica.folder().checkpoint().toFile())) {
      InputStream in =
          kind == Wire.Kind.CHECKPOINT
              ? file
              : CheckpointFile.withoutEnding(file.getChannel(), replica.machine());
      byte[] chunk = new byte[CHUNK_BYTES];
      for (long offset = 0; ; offset += CHUNK_BYTES) {
        int length = in.readNBytes(chunk, 0, CHUNK_BYTES);
        boolean last = length < CHUNK_BYTES;
        ByteWriter request = replica.wire().request(kind, voter);
        request.varint(term).i64(transfer).varint(offset).bool(last);
        Duration timeout = last ? installTimeout : CHUNK_TIMEOUT;
        ByteReader reply =
            waiter.await(replica.wire().callBulk(voter, request, chunk, length, timeout));
        if (last) {
          return reply.signed();
        }
      }
    }
  }

  /// Sends the checkpoint at `index` in the background, if the follower has a use for it.
  void offer(long index) {
    if (!offering.getAndSet(true)) {
      RaftHost.BACKGROUND.execute(() -> sendIfWanted(index));
    }
  }

  private void sendIfWanted(long index) {
    try {
      ByteWriter request = replica.wire().request(Wire.Kind.OFFER, voter);
      byte[] offer = request.varint(index).varint(replica.machine().listedBytes()).toByteArray();
      ByteReader reply = Wire.await(replica.wire().call(voter, offer, CHUNK_TIMEOUT));
      boolean wanted = reply.bool();
      boolean hasEnding = reply.hasMore() && reply.bool(); // Release 0.3.0 does not say.
      if (wanted && !(hasEnding && sendHead())) {
        send(SKIP_TIMEOUT, Wire::await);
      }
    } catch (IOException | InterruptedException e) {
      LOG.debug("{} did not take the checkpoint of {}", voter, replica.name(), e);
    } finally {
      offering.set(false);
    }
  }

  /// Returns false if the follower's ending differs from the one here.
  private boolean sendHead() throws IOException, InterruptedException {
    return send(Wire.Kind.CHECKPOINT_HEAD, SKIP_TIMEOUT, Wire::await) != CheckpointReceiver.DAMAGED;
  }

  private long checked(long index) throws IOException {
    if (index == CheckpointReceiver.DAMAGED) {
      replica.verifyFiles();
      throw new IOException(voter + " received a damaged checkpoint");
    }
    return index;
  }
}
