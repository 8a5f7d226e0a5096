package dev.waypost.cluster.raft;

import dev.waypost.cluster.peer.NodeId;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/// The deterministic state that one group's log drives.
///
/// A replica runs as [#restore], any number of [#apply] and [#capture], [#onStopping], [#release].
/// It starts over with the same object when a checkpoint arrives from the leader and after a
/// failure. Calls that change or capture the state never overlap. A method that throws
/// [DamageException] has the replica set aside and rebuilt; any other exception restarts it.
public interface Machine {
  /// The state at one moment, to be written out while later entries are applied.
  @FunctionalInterface
  interface Capture {
    /// Runs on a background thread. It must not close the stream.
    void writeTo(OutputStream out) throws IOException;

    /// What was written is now on disk, and the replica will never restart from anything older.
    default void saved() throws IOException {}
  }

  /// Slow work that an entry calls for, and that later entries need not wait for.
  @FunctionalInterface
  interface Sequel {
    void run() throws IOException;
  }

  /// Some entries of the log, in order.
  @FunctionalInterface
  interface Entries {
    @FunctionalInterface
    interface Reader {
      void read(ByteBuffer entry) throws IOException;
    }

    void forEach(Reader reader) throws IOException;
  }

  /// What a follower does with its committed entries. Those that it leaves in the log are applied
  /// once it leads or must answer; or never, if the leader's checkpoint covers them first.
  enum Pace {
    IN_STEP,
    /// It keeps only its checkpoint.
    UNLOADED
  }

  /// Drops all state and takes that of a checkpoint, or starts empty if there is none. What only
  /// [#apply] and [#capture] need may be left for [#resume].
  void restore(@Nullable InputStream checkpoint) throws IOException;

  /// A checkpoint has arrived from the leader. Gets whatever [#restore] will need for it, while the
  /// replica still runs. It may take long, and if it throws, the leader sends a checkpoint again.
  default void prepareFor(InputStream checkpoint, NodeId sender) throws IOException {}

  /// Whether all that [#prepareFor] got is still there. A checkpoint of the replica's own may have
  /// deleted some of it since. None is being written during this call, and the replica may have
  /// stopped.
  default boolean isPreparedFor(InputStream checkpoint) throws IOException {
    return true;
  }

  /// Applies a committed entry and returns the reply for whoever submitted it. Indexes rise, with
  /// gaps.
  byte[] apply(long index, ByteBuffer entry) throws IOException;

  /// Asked after each [#apply]. What it gives runs on a thread of its own. Until that has ended,
  /// the replica takes no later checkpoint and is not released. If it throws, the replica restarts.
  /// So after any crash it has either been done, or its entry is applied again.
  default Optional<Sequel> takeSequel() {
    return Optional.empty();
  }

  /// Comes after [#restore] or [#skipTo] and before the next [#apply] or [#capture], with the same
  /// checkpoint.
  default void resume(InputStream checkpoint) throws IOException {}

  /// Any thread may ask.
  default Pace pace() {
    return Pace.IN_STEP;
  }

  /// Whether even a follower that is not [Pace#IN_STEP] must apply this entry, and not skip it. It
  /// is asked while earlier entries are being applied, and must be quick.
  default boolean isRequired(ByteBuffer entry) {
    return false;
  }

  /// As [#restore], while the replica runs. The checkpoint is its own, or one for which
  /// [#prepareFor] has been called.
  default void skipTo(InputStream checkpoint) throws IOException {
    restore(checkpoint);
  }

  /// The leader's checkpoint, of an entry that has been applied here, is now this replica's too.
  /// Returns whether the present state can go on beside it. Otherwise [#skipTo] follows.
  default boolean adopt(InputStream checkpoint) throws IOException {
    return true;
  }

  /// What follows the head in the leader's checkpoint of the entry at `index`, if this follower can
  /// write that itself. The leader's checksum shows whether it was right. Any thread may ask, and
  /// it must be quick.
  default Optional<Capture> endingAt(long index) {
    return Optional.empty();
  }

  /// What [#endingAt] gave has failed the leader's checksum.
  default void onEndingDiffers() {}

  /// Reads the head of a checkpoint, which is all that [#endingAt] leaves out, and no further.
  default void skipHead(InputStream checkpoint) throws IOException {}

  /// This replica has just been elected. Gives the follower that should lead in its place, if any.
  /// It must be quick.
  default Optional<Voter> successor(List<Follower> followers) {
    return Optional.empty();
  }

  /// Whether an [#apply] has been waiting a while for something that this node lacks. Any thread
  /// may ask.
  default boolean isHeldUp() {
    return false;
  }

  /// While it [#isHeldUp]: whether that follower has what is lacking here.
  default boolean couldGoOn(Follower follower) {
    return true;
  }

  /// Follows each entry, and comes now and then without one, while the state is loaded.
  default void onStep() {}

  /// Holds up [#apply], so it must be quick.
  Capture capture() throws IOException;

  /// Asked after each entry and now and then, unless a checkpoint is being written.
  default boolean wantsCheckpoint(long entriesSince, long bytesSince, long lastCheckpointBytes) {
    return entriesSince >= 10_000 || bytesSince >= Math.max(16 << 20, lastCheckpointBytes);
  }

  /// Asked after each entry, unless a checkpoint is due or something is being written. Gives what
  /// [#resumeFrom] would need to get here from the checkpoint, if it is time to save that.
  default Optional<Capture> save() {
    return Optional.empty();
  }

  /// Follows [#restore] if an earlier run has left a save, which is not verified yet. Returns
  /// whether it is of any use.
  default boolean onSaveFound(InputStream save) throws IOException {
    return false;
  }

  default void onSaveGone() {}

  /// In place of [#resume], and of applying the `entries` from the checkpoint up to the save. If it
  /// throws, [#skipTo] follows with the checkpoint.
  default void resumeFrom(InputStream save, Entries entries) throws IOException {
    throw new IOException("it takes no saves");
  }

  /// This replica became the leader in that term and has applied all earlier entries. With no term,
  /// it no longer leads. It must not block.
  default void onLeadership(OptionalLong term) {}

  /// What the leader sees of this replica in [RaftGroup#followers]. It is sent with every reply to
  /// the leader, so it must be small and ready.
  default byte[] report() {
    return new byte[0];
  }

  /// Whether this replica's disk has room for more entries. One that has none is sent none, as long
  /// as those that have are a majority. Like [#report], it must be ready.
  default boolean hasRoom() {
    return true;
  }

  /// The size of the files that its checkpoint lists. A replica with no room takes the leader's
  /// checkpoint in place of the entries that it is not sent, if that is less. It must be ready.
  default long listedBytes() {
    return 0;
  }

  /// Whether followers hear of each commit at once, at the price of one more message. Otherwise
  /// they hear with the next entry or heartbeat.
  default boolean announcesCommits() {
    return true;
  }

  /// These entries are about to leave the log, as the leader has others. See [Overruled]. It may be
  /// shown them again, and if it throws, they stay for now.
  default void onDropping(Entries entries) throws IOException {}

  /// The replica is about to give up its checkpoint and log, which the leader's may not cover. It
  /// gets that checkpoint in their place, or none. If this throws, they stay for now.
  default void onReplacing(@Nullable InputStream checkpoint) throws IOException {}

  /// The replica is stopping. An [#apply] that is waiting for something must give up and throw.
  default void onStopping() {}

  /// The replica has stopped. Lets go of every file in [RaftHost#folder].
  default void release() throws IOException {}
}
