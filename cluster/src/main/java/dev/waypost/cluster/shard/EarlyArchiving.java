package dev.waypost.cluster.shard;

import dev.waypost.cluster.identity.CheckedFile;
import dev.waypost.cluster.raft.DamageException;
import dev.waypost.store.Manifest;
import dev.waypost.store.SegmentId;
import dev.waypost.store.ShardHistory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;

/// The archived segments that a replica on a full disk deletes while its own checkpoint still lists
/// their files. It has no room to write that checkpoint again, so a file beside it has the list
/// with the objects.
record EarlyArchiving(Path replicaFolder) {
  /// Goes on with the objects of a later checkpoint, if that one's segments need the room.
  void makeRoom(ShardHistory history, Manifest later) throws IOException {
    Manifest own = history.saved();
    Manifest lighter = own.withObjectsOf(later);
    Set<SegmentId> archived = new HashSet<>(own.local());
    lighter.local().forEach(archived::remove);
    if (archived.isEmpty()
        || !own.slots().equals(later.slots())
        || history.folder().missing(later).isEmpty()) {
      return;
    }
    CheckedFile.write(file(), lighter.toBytes());
    if (history.adopt(lighter)) {
      for (SegmentId segment : archived) {
        Files.deleteIfExists(history.folder().file(segment));
      }
    }
  }

  /// The start of the replica's own checkpoint, with any objects that it has taken since.
  Preamble amend(Preamble own) throws IOException {
    try {
      return CheckedFile.read(file(), byte[].class)
          .map(Manifest::fromBytes)
          .filter(lighter -> lighter.stamp() == own.manifest().stamp())
          .map(
              lighter ->
                  new Preamble(own.ledger(), own.notes(), own.manifest().withObjectsOf(lighter)))
          .orElse(own);
    } catch (CheckedFile.DamagedException e) {
      throw new DamageException(String.valueOf(e.getMessage()), e);
    }
  }

  private Path file() {
    return replicaFolder.resolve("archived-early");
  }
}
