package dev.waypost.cluster.shard;

import dev.waypost.cluster.raft.RaftHost;
import dev.waypost.cluster.raft.Voter;
import dev.waypost.engine.ShardEngine;
import dev.waypost.model.DurableFiles;
import dev.waypost.model.SlotRange;
import dev.waypost.store.Manifest;
import dev.waypost.store.SegmentFolder;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// A shard's whole state in a folder of its own: the file `state`, and its segments under
/// `history`. It is how a shard is backed up, and how a half whose split was missed is kept.
public final class ShardCopy {
  private final Path folder;
  private final Preamble preamble;

  private ShardCopy(Path folder, Preamble preamble) {
    this.folder = folder;
    this.preamble = preamble;
  }

  static ShardCopy write(Path folder, ShardState.Image image, SegmentFolder segments)
      throws IOException {
    Preamble preamble = image.preamble();
    ShardState.segments(folder).linkFrom(segments, preamble.manifest());
    DurableFiles.write(folder.resolve("state"), image::writeTo);
    return new ShardCopy(folder, preamble);
  }

  public static ShardCopy read(Path folder) throws IOException {
    try (InputStream in = Files.newInputStream(folder.resolve("state"))) {
      return new ShardCopy(folder, Preamble.readFrom(in));
    }
  }

  public SlotRange slots() {
    return preamble.ledger().slots();
  }

  public Manifest manifest() {
    return preamble.manifest();
  }

  /// See [Manifest#withArchiveAt].
  public ShardCopy withArchiveAt(@Nullable String place) {
    return new ShardCopy(
        folder, new Preamble(preamble.ledger(), preamble.notes(), manifest().withArchiveAt(place)));
  }

  public Map<String, byte[]> notes() {
    return preamble.notes();
  }

  public SegmentFolder segments() throws IOException {
    return ShardState.segments(folder);
  }

  public ShardCopy with(Manifest other, List<Command.Note> changed) {
    Map<String, byte[]> notes = new TreeMap<>(notes());
    changed.forEach(note -> notes.put(note.key(), note.value()));
    return new ShardCopy(folder, new Preamble(preamble.ledger(), notes, other));
  }

  /// A replica made from this copy starts only on a node that holds this version.
  public long catalogVersion() {
    return preamble.ledger().catalogVersion();
  }

  /// The same, of a copy's file `state`.
  public static long catalogVersionOf(InputStream state) throws IOException {
    return Preamble.readFrom(state).ledger().catalogVersion();
  }

  /// The stamp of the last entry that a copy's file `state` covers.
  public static long stampOf(InputStream state) throws IOException {
    return Preamble.readFrom(state).ledger().stamp();
  }

  /// Writes the files of one founder of a new shard with `part` of these slots, unless the node has
  /// that shard already. The copy must be on the node's disk, and may be deleted afterwards.
  public void found(RaftHost raft, SlotRange part, List<Voter> founders, Voter self)
      throws IOException {
    ShardEngine.Saved saved =
        out -> {
          try (InputStream engine = openEngineState()) {
            engine.transferTo(out);
          }
        };
    Splitting.found(raft, preamble.narrowedTo(part), segments(), saved, founders, self);
  }

  private InputStream openEngineState() throws IOException {
    InputStream in =
        new BufferedInputStream(Files.newInputStream(folder.resolve("state")), 1 << 16);
    Preamble.readFrom(in);
    return in;
  }
}
