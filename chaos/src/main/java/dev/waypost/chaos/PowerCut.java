package dev.waypost.chaos;

import dev.waypost.chaos.FaultyDisk.Loss;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/// Takes unsynced writes back out of a folder. Files that lose nothing are not touched, so they
/// keep their inodes and times, as they would in a real power cut.
final class PowerCut {
  private static final int SECTOR_BYTES = 512;

  private final Path root;
  private final SyncedFiles synced;
  private final Loss loss;
  private final RandomGenerator dice;
  private final boolean latestNames;
  private final Map<String, Path> present = new HashMap<>();
  private final Map<String, byte[]> contents = new HashMap<>();
  private final List<Path> deletions = new ArrayList<>();
  private final List<Path> folders = new ArrayList<>();
  private final Map<Path, byte[]> writes = new LinkedHashMap<>();

  PowerCut(Path root, SyncedFiles synced, Loss loss, RandomGenerator dice) {
    this.root = root;
    this.synced = synced;
    this.loss = loss;
    this.dice = dice;
    latestNames = loss == Loss.BYTES || (loss == Loss.SOME && dice.nextBoolean());
  }

  void apply() throws IOException {
    index(root);
    plan(SyncedFiles.idOf(root), root, true);
    for (Path path : deletions) {
      SyncedFiles.deleteTree(path);
    }
    for (Path folder : folders) {
      Files.createDirectories(folder);
    }
    for (var write : writes.entrySet()) {
      Files.write(write.getKey(), write.getValue());
    }
  }

  private void index(Path file) throws IOException {
    present.put(SyncedFiles.idOf(file), file);
    if (Files.isDirectory(file)) {
      for (Path child : SyncedFiles.children(file)) {
        index(child);
      }
    }
  }

  /// @param inPlace whether that inode is at `path` now
  private void plan(String id, Path path, boolean inPlace) throws IOException {
    if (!SyncedFiles.isFolder(id)) {
      if (!inPlace || !synced.isSynced(id, path)) {
        if (!contents.containsKey(id)) {
          contents.put(id, remains(id));
        }
        writes.put(path, contents.get(id));
      }
      return;
    }
    folders.add(path);
    Map<String, String> now = inPlace ? SyncedFiles.presentNames(path) : Map.of();
    Map<String, String> kept = latestNames ? now : synced.names(id);
    now.forEach(
        (name, child) -> {
          if (!child.equals(kept.get(name))) {
            deletions.add(path.resolve(name));
          }
        });
    for (var child : kept.entrySet()) {
      String name = child.getKey();
      plan(child.getValue(), path.resolve(name), child.getValue().equals(now.get(name)));
    }
  }

  private byte[] remains(String id) throws IOException {
    byte[] old = synced.bytes(id);
    Path now = present.get(id);
    if (now == null || loss == Loss.EVERYTHING || loss == Loss.BYTES) {
      return old;
    }
    byte[] latest = Files.readAllBytes(now);
    int same = Arrays.mismatch(old, latest);
    if (same < 0 || loss == Loss.NAMES || dice.nextBoolean()) {
      return latest;
    }
    int written = dice.nextInt(same, latest.length + 1) / SECTOR_BYTES * SECTOR_BYTES;
    byte[] torn = Arrays.copyOf(old, Math.max(old.length, written));
    System.arraycopy(latest, 0, torn, 0, written);
    return torn;
  }
}
