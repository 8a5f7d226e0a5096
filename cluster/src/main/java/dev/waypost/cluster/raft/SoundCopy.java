package dev.waypost.cluster.raft;

import dev.waypost.model.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;

/// A replica's files that were set aside for no damage of theirs. After an override, they may hold
/// what the group has gone on without.
public record SoundCopy(Path folder) {
  /// An empty file in a copy from which all of that has been taken.
  static final String SEARCHED = "searched";

  public static List<SoundCopy> unsearchedIn(RaftHost host, Predicate<String> groups)
      throws IOException {
    return host.setAsideCopies(groups).entrySet().stream()
        .filter(
            copy ->
                copy.getValue().equals(RaftHost.OVERRIDDEN)
                    || ReplicaFolder.LACKED_ZONES.matcher(copy.getValue()).matches())
        .map(copy -> new SoundCopy(copy.getKey()))
        .filter(
            copy ->
                !Files.exists(copy.folder.resolve(SEARCHED)) && !host.isSettingAside(copy.group()))
        .toList();
  }

  public String group() {
    return String.valueOf(folder.resolveSibling("").getFileName());
  }

  /// As [RaftGroup#replay].
  public void replay(LogViewer viewer) throws IOException {
    new ReplicaFolder(group(), folder, folder).replay(viewer);
  }

  public void markSearched() throws IOException {
    DurableFiles.write(folder.resolve(SEARCHED), _ -> {});
  }
}
