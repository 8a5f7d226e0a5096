package dev.waypost.cluster.identity;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/// The last catalog version that a founder took from its backup. Later ones are its own cluster's.
public record RestoredCatalog(long version) {
  private static final String FILE = "restored-catalog";

  /// Empty unless the node was restored, by release 0.5.0 or later.
  public static Optional<RestoredCatalog> in(Path stateFolder) throws IOException {
    return CheckedFile.read(stateFolder.resolve(FILE), RestoredCatalog.class);
  }

  public void saveIn(Path stateFolder) throws IOException {
    CheckedFile.write(stateFolder.resolve(FILE), this);
  }
}
