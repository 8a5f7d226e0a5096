package dev.waypost.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// The end of a segment: where each operator's part of it lies. A look-up reads the root and one
/// leaf, however many operators there are.
///
/// ```
/// leaf = (text name | varint offset | varint length | varint weight)*, up to 64, in order of name
/// root = (text first name | varint offset | varint length)*, one per leaf
/// ```
final class SegmentDirectory {
  private static final int LEAF_ENTRIES = 64;

  /// A stretch of a segment. `weight` is the amount of history that it stands for.
  record Extent(long offset, int length, long weight) {
    ByteReader read(PageReader file) throws IOException {
      return new ByteReader(file.read(offset, length));
    }
  }

  private final Map<String, Extent> entries = new TreeMap<>();

  /// Writes `bytes` to the segment, to be found under `name`.
  void add(String name, ByteWriter bytes, long weight, PageWriter out) throws IOException {
    entries.put(name, new Extent(out.position(), bytes.size(), weight));
    out.write(bytes);
  }

  /// Writes the directory and ends the file.
  void finish(PageWriter out, int format) throws IOException {
    var root = new ByteWriter();
    var leaf = new ByteWriter();
    int written = 0;
    for (Map.Entry<String, Extent> entry : entries.entrySet()) {
      if (leaf.size() == 0) {
        root.text(entry.getKey());
      }
      Extent extent = entry.getValue();
      leaf.text(entry.getKey())
          .varint(extent.offset())
          .varint(extent.length())
          .varint(extent.weight());
      if (++written % LEAF_ENTRIES == 0 || written == entries.size()) {
        root.varint(out.position()).varint(leaf.size());
        out.write(leaf);
        leaf.clear();
      }
    }
    out.finish(root, format);
  }

  static @Nullable Extent find(PageReader file, String name) throws IOException {
    Extent leaf = null;
    for (ByteReader root = file.root(); root.hasMore() && root.text().compareTo(name) <= 0; ) {
      leaf = new Extent(root.varint(), root.count(), 0);
    }
    return leaf == null ? null : findIn(leaf.read(file), name.getBytes(UTF_8));
  }

  private static @Nullable Extent findIn(ByteReader leaf, byte[] name) {
    while (leaf.hasMore()) {
      boolean found = Arrays.equals(leaf.blob(), name);
      Extent extent = readExtent(leaf);
      if (found) {
        return extent;
      }
    }
    return null;
  }

  private static Extent readExtent(ByteReader leaf) {
    return new Extent(leaf.varint(), leaf.count(), leaf.varint());
  }

  static Map<String, Extent> readAll(PageReader file) throws IOException {
    Map<String, Extent> all = new TreeMap<>();
    for (ByteReader root = file.root(); root.hasMore(); ) {
      root.skip(root.count());
      all.putAll(readLeaf(new Extent(root.varint(), root.count(), 0).read(file)));
    }
    return all;
  }

  private static Map<String, Extent> readLeaf(ByteReader leaf) {
    Map<String, Extent> extents = new TreeMap<>();
    while (leaf.hasMore()) {
      extents.put(leaf.text(), readExtent(leaf));
    }
    return extents;
  }
}
