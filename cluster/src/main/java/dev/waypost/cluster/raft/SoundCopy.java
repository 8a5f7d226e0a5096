package dev.waypost.cluster.raft;

import dev.waypost.model.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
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
    var files = new ReplicaFolder(group(), folder, folder);
    long index = -1;
    if (Files.exists(files.checkpoint())) {
      index = CheckpointFile.verify(files.checkpoint()).last().getIndex();
      try (InputStream state = CheckpointFile.openState(files.checkpoint())) {
        viewer.restore(state);
      }
    }
    LogInspector.forEachAfter(files.log(), index, viewer::apply);
  }

  public void markSearched() throws IOException {
    DurableFiles.write(folder.resolve(SEARCHED), _ -> {});
  }
}
