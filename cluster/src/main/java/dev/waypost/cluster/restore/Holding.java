package dev.waypost.cluster.restore;

import dev.waypost.cluster.backup.BackupHold;
import dev.waypost.cluster.chore.Chore;
import dev.waypost.cluster.identity.CheckedFile;
import dev.waypost.cluster.identity.Identity;
import dev.waypost.cluster.objects.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Keeps up a new node's [BackupHold] until it has read its backup. A node that may only read the
/// place goes on without one.
public final class Holding implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Holding.class);

  private final BackupHold hold;
  private final Chore renewals;

  private Holding(ObjectStore backup) {
    hold = new BackupHold(backup);
    renewals =
        new Chore("keep the backup from being replaced", BackupHold.BETWEEN_RENEWALS, hold::renew);
  }

  /// Null if the node will read no backup.
  public static @Nullable Holding begin(@Nullable ObjectStore backup, Path stateFolder)
      throws IOException {
    try {
      return backup == null || Identity.read(stateFolder).filter(Identity::hasFounded).isPresent()
          ? null
          : new Holding(backup);
    } catch (CheckedFile.DamagedException _) {
      return null;
    }
  }

  @Override
  public void close() {
    renewals.stop();
    try {
      hold.release();
    } catch (IOException e) {
      LOG.debug("The hold on the backup is left to lapse", e);
    }
  }
}
