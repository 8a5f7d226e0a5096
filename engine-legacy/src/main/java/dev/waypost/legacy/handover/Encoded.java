package dev.waypost.legacy.handover;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.storage.StateReader;
import dev.waypost.legacy.frozen.storage.StateWriter;
import dev.waypost.model.ByteReader;
import java.util.function.Consumer;

/// Passes on a part of the state that both engines encode alike.
final class Encoded {
  private Encoded() {}

  static StateReader of(Consumer<StateWriter> part, Spill spill) {
    StateWriter out = new StateWriter();
    part.accept(out);
    return new StateReader(
        new ByteReader(out.bytes.array(), 0, out.bytes.size()),
        out.blocks.stream().map(block -> block.toArray(JAVA_BYTE)).iterator(),
        spill);
  }
}
