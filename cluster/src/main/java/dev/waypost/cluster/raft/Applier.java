package dev.waypost.cluster.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.waypost.cluster.raft.CheckpointFile.Header;
import dev.waypost.model.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListMap;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Ratis's view of a [Machine]: applies committed entries to it and takes its checkpoints.
final class Applier extends BaseStateMachine {
  /// The reply to an entry that was deferred, or passed over because the replica is stopping.
  private static final Message NOT_APPLIED = Message.valueOf("not applied");

  private static final Logger LOG = LoggerFactory.getLogger(Applier.class);

  private static final long NOTABLE_MILLIS = 100;

  private final Replica replica;
  private final Machine machine;
  private final ConcurrentSkipListMap<Long, CompletableFuture<Void>> waiting =
      new ConcurrentSkipListMap<>();
  private volatile @Nullable Header saved;
  private volatile LogEntryProto membership;
  private volatile long appliedIndex = -1;
  private volatile long savedBytes;
  private volatile boolean stopping;

  /// Held while the machine changes or is captured. It guards the fields below.
  private final Object applying = new Object();

  private CompletableFuture<Void> writing = completedFuture(null);
  private final Deferred deferred = new Deferred();
  private boolean skipped;
  private long entriesSince;
  private long bytesSince;

  Applier(Replica replica, @Nullable Header checkpoint, LogEntryProto membership)
      throws IOException {
    this.replica = replica;
    this.membership = membership;
    machine = replica.machine();
    saved = checkpoint;
    if (checkpoint != null) {
      setLastAppliedTermIndex(checkpoint.last());
      appliedIndex = checkpoint.last().getIndex();
      savedBytes = Files.size(replica.folder().checkpoint());
    }
  }

  @SuppressWarnings("ReferenceEquality") // A machine may reply with the same bytes.
  static boolean isNotApplied(Message reply) {
    return reply == NOT_APPLIED;
  }

  /// Deferred entries count as applied.
  long appliedIndex() {
    return appliedIndex;
  }

  /// The last configuration applied.
  RaftConfigurationProto membership() {
    return membership.getConfigurationEntry();
  }

  /// Completes on the apply thread. It may never complete.
  CompletableFuture<Void> awaitApplied(long index) {
    if (appliedIndex >= index) {
      return completedFuture(null);
    }
    CompletableFuture<Void> applied =
        waiting.computeIfAbsent(index, _ -> new CompletableFuture<>());
    wakeWaiters();
    return applied;
  }

  /// Completes once a checkpoint of at least the present state is on disk.
  CompletableFuture<Void> checkpoint() {
    return completedFuture(null)
        .thenComposeAsync(
            _ -> {
              synchronized (applying) {
                return writing.isDone()
                    ? startCheckpoint()
                    : writing.handle((_, _) -> null).thenCompose(_ -> checkpoint());
              }
            },
            RaftHost.BACKGROUND);
  }

  /// Applies whatever was deferred. Returns false if the replica is stopping instead.
  boolean catchUp() {
    synchronized (applying) {
      try {
        if (!stopping) {
          applyDeferred();
        }
      } catch (IOException | RuntimeException | Error e) {
        fail(e);
      }
      return !stopping;
    }
  }

  /// Whether the leader's checkpoint at this index would spare it deferred entries.
  boolean wouldSkipTo(long index) {
    synchronized (applying) {
      return !stopping && index <= appliedIndex && deferred.startsBy(index) && writing.isDone();
    }
  }

  /// Takes the checkpoint that has arrived for its own, if [#wouldSkipTo].
  void skipTo(Header header) {
    synchronized (applying) {
      if (!wouldSkipTo(header.last().getIndex())) {
        return;
      }
      Path file = replica.folder().checkpoint();
      try {
        DurableFiles.move(replica.folder().incomingCheckpoint(), file);
        try (InputStream state = CheckpointFile.openState(file)) {
          machine.skipTo(state);
        }
        skipped = true;
        deferred.dropThrough(header.last().getIndex());
        entriesSince = 0;
        bytesSince = 0;
        onSaved(header);
      } catch (IOException | RuntimeException | Error e) {
        fail(e);
      }
    }
  }

  /// Afterwards the machine is left alone, and no checkpoint is being written.
  void stop() {
    stopping = true;
    machine.onStopping();
    CompletableFuture<Void> last;
    synchronized (applying) {
      last = writing;
    }
    last.handle((_, _) -> null).join();
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    ByteBuffer bytes = dataOf(entry);
    awaitSynced(entry.getIndex());
    synchronized (applying) {
      if (stopping) {
        return completedFuture(NOT_APPLIED);
      }
      try {
        if (!isElected() && deferred.hasRoom() && machine.defers(bytes.duplicate())) {
          deferred.add(new Deferred.Entry(entry.getIndex(), bytes.remaining()));
          advance(entry.getTerm(), entry.getIndex());
          return completedFuture(NOT_APPLIED);
        }
        applyDeferred();
        byte[] reply = apply(entry.getIndex(), bytes);
        advance(entry.getTerm(), entry.getIndex());
        if (writing.isDone() && machine.wantsCheckpoint(entriesSince, bytesSince, savedBytes)) {
          var _ = startCheckpoint();
        }
        return completedFuture(Message.valueOf(UnsafeByteOperations.unsafeWrap(reply)));
      } catch (IOException | RuntimeException | Error e) {
        fail(e);
        return completedFuture(NOT_APPLIED);
      }
    }
  }

  @Override
  public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto changed) {
    awaitSynced(index);
    synchronized (applying) {
      // A leader's first entry is one of these. Ratis looks at its role again afterwards.
      if (isElected()) {
        catchUp();
      }
      if (!stopping) {
        membership =
            LogEntryProto.newBuilder()
                .setTerm(term)
                .setIndex(index)
                .setConfigurationEntry(changed)
                .build();
        advance(term, index);
      }
    }
  }

  /// The only entries without a transaction are configurations, which are handled above.
  @Override
  public void notifyTermIndexUpdated(long term, long index) {}

  @Override
  public void notifyLeaderReady() {
    if (catchUp()) {
      replica.onLeadership(true);
    }
  }

  @Override
  public void notifyNotLeader(Collection<TransactionContext> pending) {
    replica.onLeadership(false);
  }

  @Override
  public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto entry) {
    replica.fail(cause);
  }

  @Override
  public CompletableFuture<Void> truncate(long index) {
    return replica.synced().truncating(index);
  }

  /// Ratis calls this just before it closes the log, whoever began the closing.
  @Override
  public void close() {
    CacheEviction.stop(replica.division().getRaftLog());
  }

  @Override
  public @Nullable SnapshotInfo getLatestSnapshot() {
    Header header = saved;
    return header == null ? null : new Saved(header.last());
  }

  /// Ratis's commit index can run ahead of this disk, and no reply or checkpoint may.
  private void awaitSynced(long index) {
    if (!replica.synced().await(index)) {
      stopping = true;
    }
  }

  private boolean isElected() {
    return replica.division().getInfo().isLeader();
  }

  private byte[] apply(long index, ByteBuffer entry) throws IOException {
    entriesSince++;
    bytesSince += entry.remaining();
    return machine.apply(index, entry);
  }

  private void applyDeferred() throws IOException {
    if (!skipped && !deferred.startsBy(appliedIndex)) {
      return;
    }
    long startNanos = System.nanoTime();
    if (skipped) {
      try (InputStream state = CheckpointFile.openState(replica.folder().checkpoint())) {
        machine.resume(state);
      }
      skipped = false;
    }
    for (Deferred.Entry next = deferred.poll(); next != null; next = deferred.poll()) {
      if (stopping) {
        throw new IOException(replica.name() + " is stopping");
      }
      apply(next.index(), dataOf(replica.division().getRaftLog().get(next.index())));
    }
    long millis = (System.nanoTime() - startNanos) / 1_000_000;
    if (millis >= NOTABLE_MILLIS && isElected()) {
      LOG.info("Took {} ms to catch up with {}, having rested", millis, replica.name());
    }
  }

  private static ByteBuffer dataOf(LogEntryProto entry) {
    return entry.getStateMachineLogEntry().getLogData().asReadOnlyByteBuffer();
  }

  private void fail(Throwable cause) {
    stopping = true;
    replica.fail(cause);
  }

  private void advance(long term, long index) {
    setLastAppliedTermIndex(TermIndex.valueOf(term, index));
    appliedIndex = index;
    wakeWaiters();
  }

  private void wakeWaiters() {
    for (Map.Entry<Long, CompletableFuture<Void>> first = waiting.firstEntry();
        first != null && first.getKey() <= appliedIndex;
        first = waiting.firstEntry()) {
      waiting.remove(first.getKey(), first.getValue());
      first.getValue().complete(null);
    }
  }

  private CompletableFuture<Void> startCheckpoint() {
    if (appliedIndex < 0 || !catchUp()) {
      return CompletableFuture.failedFuture(new IOException(replica.name() + " is not running"));
    }
    Header header = new Header(getLastAppliedTermIndex(), membership);
    Machine.Capture capture;
    try {
      capture = machine.capture();
    } catch (IOException e) {
      replica.fail(e);
      return CompletableFuture.failedFuture(e);
    }
    entriesSince = 0;
    bytesSince = 0;
    writing =
        CompletableFuture.runAsync(
            () -> write(header, capture),
            task -> Thread.ofPlatform().daemon().name(replica.name() + "-checkpoint").start(task));
    return writing;
  }

  private void write(Header header, Machine.Capture capture) {
    try {
      CheckpointFile.write(replica.folder().checkpoint(), header, capture);
      onSaved(header);
      capture.saved();
      if (capture.sparesFollowers()) {
        replica.appenders().forEach(follower -> follower.offerCheckpoint(header.last().getIndex()));
      } else {
        PageCache.forget(replica.folder().checkpoint());
      }
    } catch (IOException | RuntimeException e) {
      if (e instanceof DamageException) {
        replica.fail(e);
      } else if (!stopping) {
        LOG.warn("Could not write a checkpoint of {}", replica.name(), e);
      }
      throw new CompletionException(e);
    }
  }

  private void onSaved(Header header) throws IOException {
    Header previous = saved;
    saved = header;
    savedBytes = Files.size(replica.folder().checkpoint());
    replica.trimLog(previous == null ? -1 : previous.last().getIndex(), header.last().getIndex());
  }

  /// Ratis needs only a checkpoint's place in the log, since [PeerAppender] sends the file.
  private record Saved(TermIndex getTermIndex) implements SnapshotInfo {
    @Override
    public List<FileInfo> getFiles() {
      return List.of();
    }
  }
}
