package dev.waypost.engine;

import dev.waypost.engine.query.EngineQuestions;
import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Tick;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.Outcome;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.Reclassification;
import dev.waypost.model.Rules;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// Turns positions into alerts for one shard, or for one file.
///
/// It is a deterministic state machine: the same ticks, rows and calls of [#reclassify] and
/// [#retire] give the same bytes, on any machine and across [#capture] and a restore. It reads no
/// clock and does no I/O of its own. Unless they say otherwise, calls are for one thread at a time.
public interface ShardEngine {
  /// The state at one moment. It can be written out on any thread while the engine goes on.
  interface Saved {
    /// Writes one byte that tells the form of the state, and then that. It flushes.
    void writeTo(OutputStream stream) throws IOException;

    /// Lets later captures use its memory. It can then no longer be written. Nobody has to call it.
    default void release() {}
  }

  /// The engine for an entry that was logged for these rules: this one, or a newer one that has
  /// taken over its state. In that case this one must get no more ticks.
  ShardEngine under(Rules rules);

  /// Lets the tick's time pass, then takes rows of positions in order, and appends the alerts of
  /// both to `out`. The rows must be valid. There may be none.
  void apply(Tick tick, PositionBatch batch, AlertWriter out);

  /// The same for a file, which has no replicas to be compared with.
  ///
  /// @param hasTrueClock false if the tick's clock is made of the positions' own times
  void replay(Tick tick, boolean hasTrueClock, PositionBatch batch, AlertWriter out);

  /// Ends every wait for positions, as at the end of a file. No time passes.
  void finish(AlertWriter out);

  /// Stops waiting for the silent devices that the edits up to a version have yet to reach, of one
  /// operator or of all. Their alerts come in the ticks of the next second or two.
  void reclassify(@Nullable String operator, long editVersion);

  /// Does to a device, at once, what [#reclassify] did to it in another engine.
  void repeat(Reclassification event, AlertWriter out);

  /// Retires a device in the next ticks, once all that it has sent so far has been judged.
  void retire(String operator, String device);

  /// How long after the last tick the next is needed even if no position comes. `Long.MAX_VALUE` if
  /// none is. It leaves out the ticks that a [#debt] needs.
  long millisUntilDue();

  /// How much [Allowance#work] ticks must bring before any operator that is behind can go on. 0 if
  /// none is behind, or one can go on now.
  long debt();

  /// Whether the last tick left a backlog waiting only for room in a [Tick.Portion]. It may miss
  /// one, and is for pacing alone.
  default boolean lacksRoom() {
    return false;
  }

  /// What it has made of the ticks since the last call, besides their alerts.
  Outcome takeOutcome();

  Saved capture();

  /// Takes all the state into the [#digest], and gives what [#capture] then would, at less cost.
  Saved audit();

  /// A hash of every alert so far and of the devices' state, which is taken in a few rows at each
  /// tick. Replicas that have applied the same entries agree on it.
  long digest();

  /// Those that it judges by. No later entry may name older ones.
  Rules rules();

  /// May be called from any thread, and is then a little out of date.
  long count(Counter counter);

  /// Whether the device whose key is at `offset` has been heard. For any thread, and seldom wrong:
  /// see `DeviceTable.mayHold`.
  boolean knows(byte[] key, int offset);

  /// Whether an operator has work left over from earlier ticks. For any thread.
  boolean isBehind(String operator);

  /// All the operators that are behind.
  Set<String> operatorsBehind();

  EngineQuestions queries();
}
