package org.apache.ratis.server.storage;

import dev.waypost.cluster.raft.Ballot;
import dev.waypost.cluster.raft.SyncedLog;
import java.io.File;
import java.io.IOException;
import org.apache.ratis.protocol.RaftPeerId;

/// Takes the place of Ratis's class of this name, and keeps the term in a [Ballot].
///
/// That one replaces a file for each term, with no checksum. It leaves the file empty on a full
/// disk, and fails on a sound one when a candidate and a vote write it at once.
final class RaftStorageMetadataFileImpl implements RaftStorageMetadataFile {
  private final File file;

  RaftStorageMetadataFileImpl(File file) {
    this.file = file;
  }

  /// Ratis asks only as it starts, when the vote counts as spent.
  @Override
  public RaftStorageMetadata getMetadata() throws IOException {
    return RaftStorageMetadata.valueOf(ballot().firstTerm(), RaftPeerId.valueOf("nobody.0"));
  }

  @Override
  public void persist(RaftStorageMetadata metadata) throws IOException {
    ballot().syncTerm(metadata.getTerm());
  }

  private Ballot ballot() throws IOException {
    return SyncedLog.of(file.toPath()).ballot();
  }
}
