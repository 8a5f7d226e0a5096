package dev.waypost.cluster.shard;

import static java.util.Objects.requireNonNull;

import dev.waypost.cluster.raft.RaftGroup;
import dev.waypost.cluster.raft.Replay;
import dev.waypost.cluster.raft.Voter;
import dev.waypost.model.ByteReader;
import dev.waypost.model.DurableFiles;
import dev.waypost.model.SlotRange;
import dev.waypost.store.SegmentFolder;
import dev.waypost.store.ShardHistory;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/// Makes a new shard from a replica that missed the split, for an override. It judges that
/// replica's log on the side, so the replica never owns anything, and stays as it is.
public final class Salvage implements Replay {
  private static final Duration CATALOG_PATIENCE = Duration.ofSeconds(10);

  private final Surroundings node;
  private final String source;
  private final SlotRange part;
  private final Path folder;
  private @Nullable ShardState state;
  private boolean splitOff;

  private Salvage(Surroundings node, String source, SlotRange part) {
    this.node = node;
    this.source = source;
    this.part = part;
    folder = node.raft().folder(source).resolve("salvage");
  }

  /// Writes the files of the shard with `part` of the source's slots, with this node as its only
  /// voter.
  public static void found(Surroundings node, RaftGroup source, SlotRange part)
      throws IOException, InterruptedException {
    Salvage salvage = new Salvage(node, source.name(), part);
    DurableFiles.deleteTree(salvage.folder);
    try {
      source.replay(salvage);
      Voter self = Voter.founder(node.self());
      salvage.copy().found(node.raft(), part, List.of(self), self);
    } finally {
      DurableFiles.deleteTree(salvage.folder);
    }
  }

  @Override
  public void restore(InputStream checkpoint) throws IOException {
    Preamble preamble = Preamble.readFrom(checkpoint);
    SlotRange slots = preamble.ledger().slots();
    if (!slots.contains(part.from()) || slots.to() < part.to()) {
      throw new IOException(source + " no longer has the slots " + part + "; try again");
    }
    SegmentFolder segments = ShardState.segments(folder);
    segments.linkFrom(ShardState.segments(node.raft().folder(source)), preamble.manifest());
    ShardState restored =
        new ShardState(
            preamble,
            ShardHistory.open(segments, slots, preamble.manifest(), Runnable::run),
            node.catalog().zones(),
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
      splitOff = split.at() <= part.from();
      if (!splitOff) {
        try (InputStream engine = copy().openEngineState()) {
          state().narrow(new SlotRange(state().ledger().slots().from(), split.at()), engine);
        }
      }
    }
  }

  private void awaitCatalog(long version) throws IOException {
    node.catalog()
        .await(version)
        .thenRun(() -> {})
        .completeOnTimeout(null, CATALOG_PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
        .join();
    if (node.catalog().version() < version) {
      throw new IOException(source + " waits for catalog version " + version + "; try again");
    }
  }

  private ShardCopy copy() throws IOException {
    return ShardCopy.write(folder.resolve("copy"), state().capture(), state().history().folder());
  }

  private ShardState state() {
    return requireNonNull(state, "a shard that is not blank has a checkpoint");
  }
}
