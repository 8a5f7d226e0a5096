package dev.waypost.cluster.archive;

import dev.waypost.cluster.control.Member;
import dev.waypost.cluster.identity.DataFolder;
import dev.waypost.cluster.peer.Method;
import dev.waypost.cluster.peer.Peer;
import dev.waypost.cluster.peer.Peers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/// Whether this node may be a copy of one that still exists elsewhere. A folder that was vouched
/// for, or that starts at a new address, has been either moved or cloned, and nothing in it tells
/// which.
final class Origin implements Marks.Doubt {
  private static final Method<String, Boolean> IS_ORIGINAL =
      new Method<>("archive.original/1", String.class, Boolean.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final Path note;
  private final Peers peers;
  private final List<Member> witnesses;

  /// @param members those that the folder knew when the node started
  Origin(Path stateFolder, Peers peers, List<Member> members) throws IOException {
    this.peers = peers;
    note = DataFolder.copyNote(stateFolder);
    witnesses = members;
    Peer self = peers.self();
    if (members.stream()
        .anyMatch(each -> each.id().equals(self.id()) && !each.address().equals(self.address()))) {
      DataFolder.noteCopy(stateFolder);
    }
    peers.register(IS_ORIGINAL, _ -> !Files.exists(note));
  }

  /// One fellow member that was not copied shows that this is the cluster itself.
  @Override
  public boolean remains() throws IOException {
    if (Files.exists(note)
        && witnesses.stream()
            .map(member -> peers.call(member.id(), IS_ORIGINAL, "", TIMEOUT))
            .toList()
            .stream()
            .anyMatch(answer -> answer.exceptionally(_ -> false).join())) {
      end();
    }
    return Files.exists(note);
  }

  @Override
  public void end() throws IOException {
    Files.deleteIfExists(note);
  }
}
