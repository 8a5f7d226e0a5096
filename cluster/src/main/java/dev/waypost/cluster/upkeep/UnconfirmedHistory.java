package dev.waypost.cluster.upkeep;

import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.doubt.Doubts;
import dev.waypost.cluster.identity.CheckedFile;
import dev.waypost.cluster.shard.Shard;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;

/// Names the files of release 0.3.0 that may have been cut short, where no other copy can tell: on
/// a lone node, and after a restore. They are served as they are, since most are whole.
public final class UnconfirmedHistory implements Doubts.Source {
  private static final String FILE = "unconfirmed-history";
  private static final int MOST_NAMED = 3;

  /// @param restored the files that came from a backup, and so are alike on all replicas
  record Saved(List<String> restored, boolean confirmed) {}

  private final Path file;
  private volatile Saved saved;
  private volatile List<String> lone = List.of();

  public UnconfirmedHistory(Path stateFolder) throws IOException {
    file = stateFolder.resolve(FILE);
    saved = CheckedFile.read(file, Saved.class).orElse(new Saved(List.of(), false));
  }

  public static void noteRestored(Path stateFolder, List<String> files) throws IOException {
    CheckedFile.write(stateFolder.resolve(FILE), new Saved(files, false));
  }

  /// Looks through those of a node's shards that have no other replica.
  public void look(Collection<Shard> local, ControlView view) throws IOException {
    List<String> found = new ArrayList<>();
    for (Shard shard : local) {
      if (isLone(shard, view)) {
        found.addAll(shard.history().folder().unconfirmed(shard.history().segments()));
      }
    }
    lone = found;
  }

  private static boolean isLone(Shard shard, ControlView view) {
    return shard.isOwner()
        && view.get(GroupPlacement.TABLE, GroupPlacement.shardGroup(shard.slots().from()))
            .filter(placement -> placement.holders().size() == 1)
            .isPresent();
  }

  @Override
  public Optional<String> reason() {
    SortedSet<String> files = new TreeSet<>(lone);
    files.addAll(saved.restored());
    if (saved.confirmed() || files.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        ("Release 0.3.0 listed no length for some files of history, and no other copy can show"
                + " that they are whole: %s%s. They are served as they are. If one was ever cut"
                + " short, as by a broken copy, put a whole one in its place.")
            .formatted(
                String.join(", ", files.stream().limit(MOST_NAMED).toList()),
                files.size() > MOST_NAMED ? " and " + (files.size() - MOST_NAMED) + " more" : ""));
  }

  @Override
  public void confirm() throws IOException {
    var confirmed = new Saved(List.of(), true);
    CheckedFile.write(file, confirmed);
    saved = confirmed;
  }
}
