package dev.waypost.cluster.catalog;

import dev.waypost.catalog.Generations;
import dev.waypost.catalog.ZoneStore;
import dev.waypost.geo.grid.IndexOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/// Reads this node's copy of the catalog into memory. That takes seconds of every core, while
/// finding the cluster takes seconds of one, so a node may do both at once. For one thread.
public final class CopyLoader implements AutoCloseable {
  private final Path folder;
  private @Nullable CompletableFuture<Generations.Loaded> ahead;

  public CopyLoader(Path folder) {
    this.folder = folder;
  }

  /// Until the copy is opened or this is closed, nothing may change or move the folder.
  public void begin(Executor thread) {
    if (ahead == null && Files.isDirectory(folder) && !new LostEdits(folder).isForked()) {
      ahead = CompletableFuture.supplyAsync(this::loadUnchecked, thread);
    }
  }

  Path folder() {
    return folder;
  }

  /// See [Generations.Loaded#open]. A load that has failed is tried again, and then says why.
  Generations open(long onlyHereThrough) throws IOException {
    Generations.Loaded loaded = take();
    return (loaded == null ? load() : loaded).open(onlyHereThrough);
  }

  private Generations.Loaded load() throws IOException {
    return Generations.load(folder, ZoneStore.defaultMemoryBytes(), IndexOptions.DEFAULT);
  }

  private Generations.Loaded loadUnchecked() {
    try {
      return load();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Generations.@Nullable Loaded take() {
    CompletableFuture<Generations.Loaded> begun = ahead;
    ahead = null;
    return begun == null ? null : begun.exceptionally(_ -> null).join();
  }

  /// Waits for a load that nobody has opened, and drops it.
  @Override
  public void close() throws IOException {
    Generations.Loaded loaded = take();
    if (loaded != null) {
      loaded.close();
    }
  }
}
