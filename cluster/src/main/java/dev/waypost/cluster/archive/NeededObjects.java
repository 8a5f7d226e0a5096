package dev.waypost.cluster.archive;

import dev.waypost.cluster.backup.Exports;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.peer.Method;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.raft.RaftHost;
import dev.waypost.cluster.route.Shards;
import dev.waypost.cluster.shard.DroppedRows;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.store.SegmentId;
import java.io.IOException;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/// Asks every member which of one day's objects it needs, and which mark is its own.
final class NeededObjects {
  private static final Method<String, Names> METHOD =
      new Method<>("archive.needed/1", String.class, Names.class);
  private static final Method<String, Names> MARK =
      new Method<>("archive.mark/1", String.class, Names.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  record Names(List<String> names) {}

  private final Shards shards;
  private final RaftHost raft;
  private final Exports exports;
  private final Peers peers;
  private final Control control;

  NeededObjects(
      Shards shards, RaftHost raft, Exports exports, Peers peers, Control control, Marks marks) {
    this.shards = shards;
    this.raft = raft;
    this.exports = exports;
    this.peers = peers;
    this.control = control;
    peers.register(METHOD, day -> here(LocalDate.parse(day)));
    peers.register(MARK, _ -> new Names(List.of(marks.name())));
  }

  /// Throws unless every member can tell.
  Set<String> on(String day) {
    return askAll(METHOD, day);
  }

  /// Likewise, the names of their [Marks].
  Set<String> marks() {
    return askAll(MARK, "");
  }

  private Set<String> askAll(Method<String, Names> method, String question) {
    return control.refresh().members().stream()
        .map(member -> peers.call(member.id(), method, question, TIMEOUT))
        .toList()
        .stream()
        .flatMap(answer -> Peers.await(answer).names().stream())
        .collect(Collectors.toSet());
  }

  private Names here(LocalDate day) throws IOException {
    List<SegmentId> needed = new ArrayList<>();
    for (String group : raft.stored().stream().filter(GroupPlacement::isShard).toList()) {
      Shard shard = shards.local(group);
      if (shard == null) {
        throw new IOException(group + " is not open on every node");
      }
      needed.addAll(shard.history().neededObjects());
    }
    if (!shards.missedHalves().isEmpty()) {
      throw new IOException("a node still keeps history outside its replicas");
    }
    needed.addAll(new DroppedRows(raft).neededObjects());
    needed.addAll(exports.neededObjects());
    return new Names(
        needed.stream()
            .filter(id -> id.day().equals(day))
            .map(SegmentId::objectName)
            .distinct()
            .toList());
  }
}
