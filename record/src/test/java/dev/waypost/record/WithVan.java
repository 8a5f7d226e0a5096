package dev.waypost.record;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/// Gives each test a [Van] of its own.
abstract class WithVan {
  @TempDir Path folder;
  Van van;
  LoneShard shard;

  @BeforeEach
  void start() throws IOException {
    van = new Van(folder);
    shard = van.shard;
  }
}
