package dev.waypost.cluster.raft;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/// Is shown all that a replica holds, committed or not, apart from its [Machine]. That stands still
/// meanwhile, so the files that the checkpoint needs stay.
public interface LogViewer {
  /// Comes first, unless the replica has no checkpoint.
  void restore(InputStream checkpoint) throws IOException;

  /// Each entry after the checkpoint.
  void apply(ByteBuffer entry) throws IOException;
}
