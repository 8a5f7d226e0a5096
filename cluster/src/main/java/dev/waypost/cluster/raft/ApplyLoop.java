package dev.waypost.cluster.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.waypost.cluster.raft.CheckpointFile.Header;
import dev.waypost.model.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The thread that reads a replica's committed entries from its log and applies them to the
/// [Machine], and the checkpoints that it takes or is given. All that a replica has yet to apply is
/// in the log, so lag costs no memory. Safe for any thread.
final class ApplyLoop {
  private static final Logger LOG = LoggerFactory.getLogger(ApplyLoop.class);
  private static final byte[] NO_REPLY = {};
  private static final Duration POLL = Duration.ofMillis(250);
  private static final Duration NOTABLE_TAKEOVER = Duration.ofMillis(100);
  private static final Duration REPLAY_PATIENCE = Duration.ofSeconds(10);

  /// A follower that was asked to catch up goes on applying for this long, as it may be about to
  /// lead.
  private static final Duration WAKEFUL = Duration.ofSeconds(10);

  /// So often, a leader that is still replaying asks whether a follower would serve sooner.
  private static final Duration BETWEEN_SECOND_THOUGHTS = Duration.ofMillis(250);

  /// A leader serves once it has applied the entry at `index`.
  private record Takeover(long term, long index, long startNanos) {}

  private final Replica replica;
  private final Machine machine;
  private final SaveFile save;
  private final Thread thread;
  private final CheckpointRetries retries = new CheckpointRetries();

  /// By index: the machine's reply to an entry, or nothing if only the moment matters.
  private final ConcurrentSkipListMap<Long, CompletableFuture<byte[]>> waiting =
      new ConcurrentSkipListMap<>();

  private volatile @Nullable Header saved;
  private volatile @Nullable Takeover takeover;
  private volatile long savedBytes;
  private volatile long committedIndex;
  private volatile long requiredIndex = -1;
  private volatile long wakefulUntilNanos = System.nanoTime();
  private volatile boolean stopping;
  private volatile boolean lacksSequel;
  private long reconsideredNanos = System.nanoTime();

  /// Held while the machine changes or is captured, and to change the fields below.
  private final ReentrantLock applying = new ReentrantLock(true);

  private volatile Header state;
  private volatile boolean loaded;
  private volatile CompletableFuture<Void> writing = completedFuture(null);
  private volatile @Nullable Takeover served;
  private long entriesSince;
  private long bytesSince;

  /// The machine has been restored from the checkpoint.
  ApplyLoop(Replica replica, @Nullable Header checkpoint, LogEntryProto membership)
      throws IOException {
    this.replica = replica;
    machine = replica.machine();
    saved = checkpoint;
    save = new SaveFile(replica.folder(), machine, checkpoint);
    state = checkpoint != null ? checkpoint : new Header(TermIndex.valueOf(0, -1), membership);
    committedIndex = indexOf(checkpoint);
    savedBytes = checkpoint == null ? 0 : Files.size(replica.folder().checkpoint());
    thread = Thread.ofPlatform().daemon().name(replica.name() + "-apply").unstarted(this::run);
  }

  void start() {
    thread.start();
  }

  /// Afterwards the machine is left alone, and no checkpoint is being written.
  void stop() {
    halt();
    machine.onStopping();
    while (thread.isAlive()) {
      LockSupport.parkNanos(1_000_000);
    }
    applying.lock();
    try {
      writing.handle((_, _) -> null).join();
      save.awaitWritten();
    } finally {
      applying.unlock();
    }
  }

  /// Applies nothing more, and does not wait.
  void halt() {
    stopping = true;
    LockSupport.unpark(thread);
    abandonWaiters();
  }

  /// The log holds this entry and all before it, for good.
  void onCommitted(LogEntryProto entry) {
    if (entry.hasStateMachineLogEntry() && machine.isRequired(dataOf(entry))) {
      requiredIndex = entry.getIndex();
    }
    committedIndex = entry.getIndex();
    if (isInStep()) {
      LockSupport.unpark(thread);
    }
  }

  /// Has the replica apply all that is committed, and then lead for as long as that term lasts.
  synchronized void lead(long term) {
    Takeover known = takeover;
    if (known == null || known.term() < term) {
      takeover = new Takeover(term, committedIndex, System.nanoTime());
    }
    LockSupport.unpark(thread);
  }

  /// Entries that are deferred count as applied.
  long appliedIndex() {
    return isInStep() ? indexOf(state) : committedIndex;
  }

  /// It counts the one that is being applied.
  long entriesToApply() {
    return committedIndex - indexOf(state);
  }

  @Nullable Header saved() {
    return saved;
  }

  /// Whether a checkpoint is about to replace the one that is [#saved].
  boolean isWriting() {
    return !writing.isDone();
  }

  /// The machine's reply to an entry that [#onCommitted] has yet to be told of. It completes on the
  /// apply thread, and fails if the replica stops.
  CompletableFuture<byte[]> replyTo(long index) {
    CompletableFuture<byte[]> reply =
        waiting.computeIfAbsent(index, _ -> new CompletableFuture<>());
    if (stopping) {
      abandonWaiters();
    }
    return reply;
  }

  /// Completes once the machine has reached that entry, even if it would rather defer it.
  CompletableFuture<Void> awaitApplied(long index) {
    stayAwake();
    if (loaded && indexOf(state) >= index) {
      return completedFuture(null);
    }
    CompletableFuture<Void> applied = replyTo(index).thenAccept(_ -> {});
    LockSupport.unpark(thread);
    return applied;
  }

  /// Completes once a checkpoint of at least all that is now committed is on disk.
  CompletableFuture<Void> checkpoint() {
    return awaitApplied(committedIndex)
        .thenComposeAsync(
            _ -> {
              applying.lock();
              try {
                return writing.isDone() && loaded
                    ? startCheckpoint()
                    : writing.handle((_, _) -> null).thenCompose(_ -> checkpoint());
              } finally {
                applying.unlock();
              }
            },
            RaftHost.BACKGROUND);
  }

  void replay(LogViewer replay) throws IOException, InterruptedException {
    // The machine may hold the lock for as long as it lacks something.
    if (!applying.tryLock(REPLAY_PATIENCE.toNanos(), TimeUnit.NANOSECONDS)) {
      throw new IOException(replica.name() + " is applying its log; try again");
    }
    try {
      writing.handle((_, _) -> null).join();
      if (saved != null) {
        CheckpointFile.verify(replica.folder().checkpoint());
        try (InputStream checkpoint = openCheckpoint()) {
          replay.restore(checkpoint);
        }
      }
      RaftLog log = replica.division().getRaftLog();
      for (long index = indexOf(saved) + 1, end = log.getNextIndex(); index < end; index++) {
        LogEntryProto entry = log.get(index);
        if (entry == null) {
          throw new IOException("the log of " + replica.name() + " changed meanwhile; try again");
        }
        if (entry.hasStateMachineLogEntry()) {
          replay.apply(dataOf(entry));
        }
      }
    } finally {
      applying.unlock();
    }
  }

  /// Whether it has a use for the leader's checkpoint at this index.
  boolean wants(long index) {
    return !stopping
        && !leads()
        && writing.isDone()
        && !save.isBeingWritten()
        && index > indexOf(saved)
        && index <= committedIndex
        && indexOf(state) >= requiredIndex;
  }

  /// Makes the checkpoint that has arrived its own, if it [#wants] it. A replica that is behind
  /// jumps there.
  void receive(Header header) {
    applying.lock();
    try {
      if (!wants(indexOf(header)) || !isPreparedForIncoming()) {
        return;
      }
      save.delete();
      DurableFiles.move(replica.folder().incomingCheckpoint(), replica.folder().checkpoint());
      if (!(indexOf(state) >= indexOf(header) && adopt())) {
        skipTo(header);
      }
      entriesSince = 0;
      bytesSince = 0;
      onSaved(header);
    } catch (IOException | RuntimeException | Error e) {
      fail(e);
    } finally {
      applying.unlock();
    }
  }

  /// See [Machine#isPreparedFor].
  boolean isPreparedForIncoming() throws IOException {
    try (InputStream incoming = CheckpointFile.openState(replica.folder().incomingCheckpoint())) {
      return !lacksSequel && machine.isPreparedFor(incoming);
    }
  }

  private boolean isInStep() {
    return leads()
        || machine.pace() == Machine.Pace.IN_STEP
        || !waiting.isEmpty()
        || requiredIndex > indexOf(saved)
        || System.nanoTime() - wakefulUntilNanos < 0;
  }

  private boolean leads() {
    Takeover last = takeover;
    return last != null && leadsIn(last.term());
  }

  private boolean leadsIn(long term) {
    return term == replica.term() && replica.division().getInfo().isLeader();
  }

  private void stayAwake() {
    wakefulUntilNanos = System.nanoTime() + WAKEFUL.toNanos();
  }

  private void run() {
    while (!stopping) {
      boolean more = false;
      applying.lock();
      try {
        more = !stopping && step();
      } catch (IOException | RuntimeException | Error e) {
        fail(e);
      } finally {
        applying.unlock();
      }
      // The machine may have used up a wake-up, so what it was for is looked at once more.
      if (!more && !hasWork()) {
        LockSupport.parkNanos(POLL.toNanos());
      }
    }
  }

  private boolean hasWork() {
    return stopping
        || (isInStep() && !awaitsSave() && (!loaded || indexOf(state) < committedIndex))
        || waiting.floorKey(indexOf(state)) != null
        || (leads() && !Objects.equals(takeover, served));
  }

  /// Returns whether it did anything.
  private boolean step() throws IOException {
    Header checkpoint = saved;
    Header later = loaded ? null : save.header();
    if (later != null && indexOf(later) <= committedIndex && !isInLog(later)) {
      save.delete(); // An override has put another entry in its place.
    }
    if (!isInStep()) {
      if (loaded && checkpoint != null && writing.isDone()) {
        CheckpointFile.verify(replica.folder().checkpoint());
        skipTo(checkpoint);
      }
      return false;
    }
    if (awaitsSave()) {
      return false;
    }
    if (!loaded) {
      load();
    }
    long index = indexOf(state) + 1;
    boolean behind = index <= committedIndex;
    byte[] reply = behind ? apply(readEntry(index)) : NO_REPLY;
    machine.onStep();
    for (Map.Entry<Long, CompletableFuture<byte[]>> first = waiting.firstEntry();
        first != null && first.getKey() <= indexOf(state);
        first = waiting.firstEntry()) {
      stayAwake();
      waiting.remove(first.getKey(), first.getValue());
      first.getValue().complete(first.getKey() == index ? reply : NO_REPLY);
    }
    serveIfReady();
    if (writing.isDone()
        && retries.isDue(System.nanoTime())
        && machine.wantsCheckpoint(entriesSince, bytesSince, savedBytes)
        && replica.appenders().stream().noneMatch(PeerAppender::holdsCheckpoint)) {
      var _ = startCheckpoint();
    } else if (behind && writing.state() == Future.State.SUCCESS && !save.isBeingWritten()) {
      machine.save().ifPresent(capture -> save.startWriting(state, capture, this::startWriter));
    }
    return behind;
  }

  private void load() throws IOException {
    Header checkpoint = saved;
    if (checkpoint != null && !resumeFromSave(checkpoint)) {
      // It may have lain on disk for weeks since it was last checked.
      CheckpointFile.verify(replica.folder().checkpoint());
      try (InputStream in = openCheckpoint()) {
        machine.resume(in);
      }
    }
    loaded = true;
  }

  /// A replica that has just started has yet to hear that the entry of its save is committed. It
  /// loads nothing until then, unless somebody waits for an earlier entry.
  private boolean awaitsSave() {
    Header later = loaded ? null : save.header();
    return later != null
        && committedIndex < indexOf(later)
        && waiting.floorKey(committedIndex) == null
        && (committedIndex == indexOf(saved) || isInLog(later));
  }

  private boolean isInLog(Header header) {
    return replica.division().getRaftLog().contains(header.last());
  }

  /// Returns false if the machine is still to be resumed from its checkpoint.
  private boolean resumeFromSave(Header checkpoint) throws IOException {
    Header later = save.header();
    if (later == null || indexOf(later) > committedIndex || !isInLog(later)) {
      return false;
    }
    try (InputStream in = CheckpointFile.openState(save.path())) {
      CheckpointFile.verify(save.path());
      machine.resumeFrom(
          in,
          reader -> {
            for (long index = indexOf(checkpoint) + 1; index <= indexOf(later); index++) {
              LogEntryProto entry = readEntry(index);
              if (entry.hasStateMachineLogEntry()) {
                reader.read(counted(entry));
              }
            }
          });
      state = later;
      LOG.info("{} goes on from its save of entry {}", replica.name(), indexOf(later));
      return true;
    } catch (IOException | RuntimeException e) {
      if (stopping) {
        throw e;
      }
      LOG.warn("{} goes on from its checkpoint, not its save: {}", replica.name(), e.toString());
      save.delete();
      skipTo(checkpoint);
      return false;
    }
  }

  private ByteBuffer counted(LogEntryProto entry) {
    entriesSince++;
    bytesSince += dataOf(entry).remaining();
    return dataOf(entry);
  }

  private LogEntryProto readEntry(long index) throws IOException {
    LogEntryProto entry = replica.division().getRaftLog().get(index);
    if (entry == null) {
      throw new IOException("the log of " + replica.name() + " lacks a committed entry");
    }
    return entry;
  }

  private byte[] apply(LogEntryProto entry) throws IOException {
    byte[] reply =
        entry.hasStateMachineLogEntry()
            ? machine.apply(entry.getIndex(), counted(entry))
            : NO_REPLY;
    state =
        new Header(
            TermIndex.valueOf(entry), entry.hasConfigurationEntry() ? entry : state.membership());
    machine.takeSequel().ifPresent(this::start);
    return reply;
  }

  /// It counts as a write, so all that waits for a checkpoint waits for it too.
  private void start(Machine.Sequel sequel) {
    Runnable task =
        () -> {
          try {
            sequel.run();
          } catch (IOException | RuntimeException | Error e) {
            lacksSequel = true;
            fail(e);
          }
        };
    writing = CompletableFuture.allOf(writing, CompletableFuture.runAsync(task, this::startWriter));
  }

  /// Called often, by one thread. Never blocks. It is not left to the thread that applies, since
  /// that may be loading for seconds.
  void reconsiderLeading() {
    Takeover pending = takeover;
    long now = System.nanoTime();
    if (pending != null
        && isOpen(pending)
        && (!loaded || indexOf(state) < pending.index())
        && Math.min(now - pending.startNanos(), now - reconsideredNanos)
            > BETWEEN_SECOND_THOUGHTS.toNanos()) {
      reconsideredNanos = now;
      var _ = replica.applier().handsOver(TermIndex.valueOf(pending.term(), pending.index()));
    }
  }

  private boolean isOpen(Takeover pending) {
    return !pending.equals(served) && leadsIn(pending.term());
  }

  private void serveIfReady() {
    Takeover pending = takeover;
    if (pending == null || !isOpen(pending) || indexOf(state) < pending.index()) {
      return;
    }
    served = pending;
    Duration took = Duration.ofNanos(System.nanoTime() - pending.startNanos());
    if (took.compareTo(NOTABLE_TAKEOVER) >= 0) {
      LOG.info(
          "Took {} ms to catch up with {}, having been elected", took.toMillis(), replica.name());
    }
    replica.onLeadership(OptionalLong.of(pending.term()));
  }

  private boolean adopt() throws IOException {
    try (InputStream checkpoint = openCheckpoint()) {
      return machine.adopt(checkpoint);
    }
  }

  private void skipTo(Header header) throws IOException {
    loaded = false;
    state = header;
    entriesSince = 0;
    bytesSince = 0;
    try (InputStream checkpoint = openCheckpoint()) {
      machine.skipTo(checkpoint);
    }
  }

  private InputStream openCheckpoint() throws IOException {
    return CheckpointFile.openState(replica.folder().checkpoint());
  }

  private CompletableFuture<Void> startCheckpoint() {
    Header header = state;
    if (stopping || indexOf(header) < 0) {
      return CompletableFuture.failedFuture(new IOException(replica.name() + " is not running"));
    }
    Machine.Capture capture;
    try {
      capture = machine.capture();
    } catch (IOException e) {
      replica.fail(e);
      return CompletableFuture.failedFuture(e);
    }
    entriesSince = 0;
    bytesSince = 0;
    writing = CompletableFuture.runAsync(() -> write(header, capture), this::startWriter);
    return writing;
  }

  private void startWriter(Runnable task) {
    Thread.ofPlatform().daemon().name(replica.name() + "-checkpoint").start(task);
  }

  private void write(Header header, Machine.Capture capture) {
    try {
      CheckpointFile.write(
          replica.folder().checkpoint(),
          header,
          out -> {
            capture.writeTo(out);
            save.delete();
          });
      onSaved(header);
      capture.saved();
      retries.onSuccess();
    } catch (IOException | RuntimeException | Error e) {
      retries.onFailure(System.nanoTime());
      if (e instanceof DamageException) {
        replica.fail(e);
      } else if (!stopping) {
        LOG.warn("Could not write a checkpoint of {}", replica.name(), e);
      }
      throw new CompletionException(e);
    }
  }

  private void onSaved(Header header) throws IOException {
    long previous = indexOf(saved);
    saved = header;
    savedBytes = Files.size(replica.folder().checkpoint());
    replica.trimLog(previous, indexOf(header));
  }

  /// What goes wrong once the log is closing is no failure.
  private void fail(Throwable cause) {
    if (!stopping) {
      replica.fail(cause);
    }
    halt();
  }

  private void abandonWaiters() {
    for (var first = waiting.pollFirstEntry(); first != null; first = waiting.pollFirstEntry()) {
      first.getValue().completeExceptionally(replica.notLeader());
    }
  }

  private static long indexOf(@Nullable Header header) {
    return header == null ? -1 : header.last().getIndex();
  }

  static ByteBuffer dataOf(LogEntryProto entry) {
    return entry.getStateMachineLogEntry().getLogData().asReadOnlyByteBuffer();
  }
}
