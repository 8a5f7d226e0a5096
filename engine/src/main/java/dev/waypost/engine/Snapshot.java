package dev.waypost.engine;

import dev.waypost.engine.pipeline.Pipeline;
import dev.waypost.engine.storage.SpilledBytes;
import dev.waypost.model.MalformedException;
import dev.waypost.model.Provision;
import dev.waypost.model.Rules;
import dev.waypost.model.SlotRange;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;

/// An engine's state at one moment. It can be written out on any thread while the engine goes on.
///
/// ```
/// snapshot: u8 0x40 + its format | u8 rules | the rest, as FlatSnapshot has it
/// ```
///
/// Up to release 0.5.0 it had no format of its own, and began with the rules.
public sealed interface Snapshot extends ShardEngine.Saved permits FlatSnapshot, FormerSnapshot {
  int FORMAT_MARK = 0x40;

  /// Whether a saved state that begins with this byte is for [Engine#restore].
  static boolean beginsWith(int first) {
    return first >= FORMAT_MARK || !Rules.of(first).isBeforeV4();
  }

  static Snapshot of(Pipeline pipeline) {
    return pipeline.world.has(Provision.STATE_HAS_ONE_FORM)
        ? new FlatSnapshot(pipeline, false)
        : new FormerSnapshot(pipeline);
  }

  /// Fills a new pipeline as [#read] would from a snapshot of another, but with no whole snapshot
  /// on the heap. The other must not be used again.
  static void move(Pipeline from, Pipeline to) throws IOException {
    if (from.world.has(Provision.STATE_HAS_ONE_FORM)) {
      FlatSnapshot.move(from, to);
    } else {
      var state = new SpilledBytes(to.world.spill);
      new FormerSnapshot(from).writeTo(new BufferedOutputStream(state, 256 << 10));
      read(state.drain(), SlotRange.ALL, to);
    }
  }

  /// Fills a new pipeline with the state of the devices in `keep`. It reads no further than that.
  static void read(InputStream stream, SlotRange keep, Pipeline pipeline) throws IOException {
    var in = new DataInputStream(stream);
    int first = in.readUnsignedByte();
    if (!beginsWith(first)) {
      throw new MalformedException("the state is that of another release's engine");
    }
    try {
      if (first < FORMAT_MARK) {
        FormerSnapshot.read(Rules.of(first), in, keep, pipeline);
      } else {
        FlatSnapshot.read(first - FORMAT_MARK, in, keep, pipeline);
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }
}
