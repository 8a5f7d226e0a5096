package dev.waypost.cluster.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.identity.DataFolder;
import dev.waypost.cluster.peer.Method;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peer;
import dev.waypost.model.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;

/// Whether this node may be a copy of one that still exists elsewhere. A folder that was vouched
/// for, or that starts at a new address or on another [Volume], has been either moved or cloned,
/// and nothing in it tells which.
final class Origin implements Marks.Doubt {
  static final Method<String, Boolean> IS_ORIGINAL =
      new Method<>("archive.original/1", String.class, Boolean.class);

  private final Path note;
  private final Function<NodeId, CompletableFuture<Boolean>> ask;

  /// The note comes to list the members that were there when the folder was copied. One that has
  /// joined since knows nothing of the original.
  Origin(
      Path stateFolder,
      String volume,
      Peer self,
      ControlView view,
      Function<NodeId, CompletableFuture<Boolean>> ask)
      throws IOException {
    this.ask = ask;
    note = DataFolder.copyNote(stateFolder);
    Path volumeNote = stateFolder.resolve("volume");
    byte[] serials = volume.getBytes(UTF_8);
    byte[] lastVolume = Files.exists(volumeNote) ? Files.readAllBytes(volumeNote) : new byte[0];
    boolean isOnAnotherVolume = lastVolume.length > 0 && !Arrays.equals(lastVolume, serials);
    if (isOnAnotherVolume
        || view.member(self.id())
            .filter(was -> !was.address().equals(self.address()))
            .isPresent()) {
      DataFolder.noteCopy(stateFolder);
    }
    if (!Arrays.equals(lastVolume, serials)) {
      DurableFiles.write(volumeNote, out -> out.write(serials));
    }
    if (Files.exists(note) && Files.size(note) == 0) {
      String ids =
          view.members().stream()
              .map(member -> member.id().text() + "\n")
              .collect(Collectors.joining());
      DurableFiles.write(note, out -> out.write(ids.getBytes(UTF_8)));
    }
  }

  boolean isOriginal() {
    return !Files.exists(note);
  }

  /// One of those members that was not copied shows that this is the cluster itself.
  @Override
  public boolean remains() throws IOException {
    if (!isOriginal()
        && Files.readAllLines(note).stream().map(NodeId::new).map(ask).toList().stream()
            .anyMatch(answer -> answer.exceptionally(_ -> false).join())) {
      end();
    }
    return !isOriginal();
  }

  @Override
  public void end() throws IOException {
    Files.deleteIfExists(note);
  }
}
