package dev.waypost.cli.replay;

import dev.waypost.engine.storage.Spill;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;

/// Keeps each block in a mapped temporary file that has no name. It is for large blocks.
public final class ScratchSpill implements Spill {
  @Override
  public MemorySegment keep(byte[] block) {
    try (FileChannel file = HeldRows.temporaryFile()) {
      Channels.newOutputStream(file).write(block);
      return file.map(FileChannel.MapMode.READ_ONLY, 0, block.length, Arena.ofAuto());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
