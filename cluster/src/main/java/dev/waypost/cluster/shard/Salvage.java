package dev.waypost.cluster.shard;

import static java.util.Objects.requireNonNull;

import dev.waypost.cluster.raft.LogViewer;
import dev.waypost.cluster.raft.RaftGroup;
import dev.waypost.model.ByteReader;
import dev.waypost.model.SlotRange;
import dev.waypost.store.SegmentFolder;
import dev.waypost.store.ShardHistory;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/// Copies all that a replica holds of slots whose split it has missed. It judges that replica's log
/// on the side, so the replica needs no quorum, and stays as it is.
final class Salvage implements LogViewer {
  private static final Duration CATALOG_PATIENCE = Duration.ofSeconds(10);

  private final Surroundings node;
  private final String source;
  private final SlotRange part;
  private final Path folder;
  private @Nullable ShardState state;
  private boolean splitOff;

  private Salvage(Surroundings node, String source, SlotRange part, Path folder) {
    this.node = node;
    this.source = source;
    this.part = part;
    this.folder = folder;
  }

  /// Writes a [ShardCopy] that covers `part`, somewhere in an empty `folder`, and returns where.
  static Path copy(Surroundings node, RaftGroup source, SlotRange part, Path folder)
      throws IOException, InterruptedException {
    Salvage salvage = new Salvage(node, source.name(), part, folder);
    source.replay(salvage);
    Path copy = folder.resolve("copy");
    salvage.writeTo(copy);
    return copy;
  }

  @Override
  public void restore(InputStream checkpoint) throws IOException {
    Preamble preamble = Preamble.readOwn(checkpoint, node.raft().folder(source));
    SlotRange slots = preamble.ledger().slots();
    if (!slots.contains(part.from()) || slots.to() < part.to()) {
      throw new IOException(source + " no longer has the slots " + part + "; try again");
    }
    SegmentFolder segments = ShardState.segments(folder, node.archive());
    segments.linkFrom(ShardState.segments(node.raft().folder(source)), preamble.manifest());
    ShardState restored =
        new ShardState(
            preamble,
            ShardHistory.open(segments, slots, preamble.manifest(), Runnable::run),
            node.catalog(),
            new FileSpill(folder, node.disk(), () -> node.raft().groups().size()));
    restored.loadEngine(checkpoint);
    state = restored;
  }

  @Override
  public void apply(ByteBuffer bytes) throws IOException {
    byte[] array = new byte[bytes.remaining()];
    bytes.get(array);
    ByteReader rows = new ByteReader(array);
    Entry entry = Entry.readFrom(rows);
    if (splitOff || !state().ledger().accepts(entry)) {
      return;
    }
    awaitCatalog(entry.catalogVersion());
    state().apply(entry, rows);
    if (!entry.commands().isEmpty() && entry.commands().getLast() instanceof Command.Split split) {
      splitOff = split.at() < part.to();
      if (!splitOff) {
        var _ = state().splitAt(split.at());
      }
    }
  }

  private void awaitCatalog(long version) throws IOException {
    node.catalog()
        .awaitLogged(version)
        .thenRun(() -> {})
        .completeOnTimeout(null, CATALOG_PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
        .join();
    if (node.catalog().version() < version) {
      throw new IOException(source + " waits for catalog version " + version + "; try again");
    }
  }

  private ShardCopy writeTo(Path copy) throws IOException {
    return ShardCopy.write(copy, state().capture(), state().history().folder());
  }

  private ShardState state() {
    return requireNonNull(state, "a shard that is not blank has a checkpoint");
  }
}
