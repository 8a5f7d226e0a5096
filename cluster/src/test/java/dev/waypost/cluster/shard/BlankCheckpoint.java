package dev.waypost.cluster.shard;

import dev.waypost.model.SlotRange;
import dev.waypost.store.Manifest;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Map;

/// The start of a checkpoint, of a shard that has had no entry.
public final class BlankCheckpoint {
  private BlankCheckpoint() {}

  public static void writeTo(OutputStream out) throws IOException {
    new Preamble(LogTally.empty(SlotRange.ALL), Map.of(), Manifest.empty(SlotRange.ALL))
        .writeTo(out);
  }
}
