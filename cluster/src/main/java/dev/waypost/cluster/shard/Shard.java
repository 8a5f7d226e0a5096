package dev.waypost.cluster.shard;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.waypost.cluster.raft.NotLeaderException;
import dev.waypost.engine.ShardEngine;
import dev.waypost.engine.tick.Counter;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.model.SlotRange;
import dev.waypost.record.Dossiers;
import dev.waypost.store.Retention;
import dev.waypost.store.ShardHistory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/// A replica on this node. It shows only committed state, but may be behind. When the replica
/// starts over from a checkpoint, a new object takes this one's place. Safe for any thread.
///
/// The methods that give a future log something. They work on the owner, and otherwise fail with
/// [NotLeaderException], in which case it may have been logged or not. What is chained to the
/// future must not block.
public final class Shard {
  /// The most that a note's key and value may take together.
  public static final int MAX_NOTE_BYTES = 64 << 10;

  /// A shard with fewer is loaded, caught up and split in a moment, so nothing is readied for that.
  public static final long LARGE_DEVICES = 10_000;

  private static final int NOTES_AT_ONCE = 1_000;

  private final String group;
  private final ShardState state;
  private final Lock changeLock = new ReentrantLock();
  private final Condition changed = changeLock.newCondition();
  private volatile @Nullable Ownership owner;
  private volatile Footprint footprint = Footprint.NONE;

  Shard(String group, ShardState state) {
    this.group = group;
    this.state = state;
  }

  public String group() {
    return group;
  }

  /// They shrink when the shard splits.
  public SlotRange slots() {
    return state.ledger().slots();
  }

  /// Whether it owns the shard, as far as it knows.
  public boolean isOwner() {
    return owner != null;
  }

  /// Whether it owns the shard, and backlog comes faster than it can be judged.
  public boolean isInStorm() {
    Ownership now = owner;
    return now != null && now.isInStorm();
  }

  /// The catalog version of the last entry.
  public long catalogVersion() {
    return state.ledger().catalogVersion();
  }

  /// Waits until it has applied an entry with this catalog version or a later one, or is no longer
  /// the owner, or until a time by [System#nanoTime].
  public void awaitCatalogVersion(long version, long deadlineNanos) throws InterruptedException {
    changeLock.lockInterruptibly();
    try {
      long leftNanos = deadlineNanos - System.nanoTime();
      while (catalogVersion() < version && isOwner() && leftNanos > 0) {
        leftNanos = changed.awaitNanos(leftNanos);
      }
    } finally {
      changeLock.unlock();
    }
  }

  /// It has applied an entry as the owner, or its owner has changed.
  void onChange() {
    changeLock.lock();
    try {
      changed.signalAll();
    } finally {
      changeLock.unlock();
    }
  }

  /// How many it had after the last entry that this replica judged.
  public long devices() {
    return state.devices();
  }

  /// What its engine held a moment ago. It takes no lock.
  public Footprint footprint() {
    return footprint;
  }

  void setFootprint(Footprint footprint) {
    this.footprint = footprint;
  }

  public ShardHistory history() {
    return state.history();
  }

  public ErasedArrivals erasedArrivals() {
    return state.erasures().arrivals();
  }

  public Dossiers dossiers() {
    return state.dossiers();
  }

  /// The catalog by which it judges.
  public ZoneCatalog zones() {
    return state.zones();
  }

  /// Runs a query between two entries. The shard waits meanwhile. It must not change the engine.
  public <T extends @Nullable Object> T withEngine(Function<ShardEngine, T> query) {
    synchronized (state) {
      return query.apply(state.engine());
    }
  }

  /// Small values that are replicated with the shard. Both halves of a split keep them all.
  public NavigableMap<String, byte[]> notes() {
    return Collections.unmodifiableNavigableMap(state.notes());
  }

  /// A null value deletes the note.
  public CompletableFuture<Void> putNote(String key, byte @Nullable [] value) {
    if (key.length() + (value == null ? 0 : value.length) > MAX_NOTE_BYTES) {
      throw new IllegalArgumentException("the note " + key + " is too large");
    }
    return log(new Command.Note(key, value));
  }

  /// Waits until all are logged, and throws where the future of one would fail.
  public void putNotes(List<Command.Note> notes) {
    for (List<Command.Note> some :
        notes.stream().gather(Gatherers.windowFixed(NOTES_AT_ONCE)).toList()) {
      some.stream()
          .map(note -> putNote(note.key(), note.value()))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  public CompletableFuture<Void> retain(Retention retention) {
    return logInPieces(new Command.Retain(retention));
  }

  /// Stops waiting for the silent devices of an edit. A null operator means all of them.
  public CompletableFuture<Void> reclassify(@Nullable String operator, long editVersion) {
    return log(new Command.Reclassify(operator, editVersion));
  }

  /// Has a device retired in the entries that follow.
  public CompletableFuture<Void> retire(String operator, String device) {
    return log(new Command.Retire(operator, device));
  }

  /// Has a checkpoint written soon.
  public CompletableFuture<Void> checkpoint() {
    return log(new Command.Checkpoint(false, false));
  }

  /// Logs an entry even if there is nothing to put in it, which moves the stamp on.
  public CompletableFuture<Void> tick() {
    return log(new Command.Nothing());
  }

  /// Refuses these operators' positions, each with its reason, until called again or until this
  /// replica stops being the owner.
  public void refuse(Map<String, String> reasonByOperator) {
    Ownership now = owner;
    if (now != null) {
      now.refuse(reasonByOperator);
    }
  }

  /// Writes the present state and history into a folder on the same disk, as a [ShardCopy].
  public ShardCopy export(Path folder) throws IOException {
    ShardState.Image image;
    synchronized (state) {
      image = state.capture();
    }
    return ShardCopy.write(folder, image, state.history().folder());
  }

  public CompletableFuture<Void> log(Command command) {
    Ownership now = owner;
    if (now == null) {
      return failedFuture(new NotLeaderException("this node does not own " + group));
    }
    return now.log(command);
  }

  /// For a command of any size that is given again if it comes to nothing, as it may: see [Pieces].
  public CompletableFuture<Void> logInPieces(Command command) {
    return CompletableFuture.allOf(
        Pieces.of(command).stream().map(this::log).toArray(CompletableFuture<?>[]::new));
  }

  long count(Counter counter) {
    return state.engine().count(counter);
  }

  /// For those of its methods that any thread may call.
  public ShardEngine engine() {
    return state.engine();
  }

  public LogTally ledger() {
    return state.ledger();
  }

  ShardState state() {
    return state;
  }

  public @Nullable Ownership owner() {
    return owner;
  }

  void setOwner(@Nullable Ownership owner) {
    this.owner = owner;
    onChange();
  }
}
