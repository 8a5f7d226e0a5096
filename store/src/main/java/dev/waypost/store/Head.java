package dev.waypost.store;

import java.io.IOException;

/// The newest part of a series, in memory. One thread appends to it while others read.
interface Head {
  /// A segment's content, fixed at some moment.
  @FunctionalInterface
  interface Image {
    void writeTo(PageWriter out) throws IOException;
  }

  boolean isEmpty();

  /// Whether it should become a segment now. Depends only on what was appended.
  boolean isFull();

  /// Quickly fixes what it holds now, for another thread to write while appends go on.
  Image capture();

  /// Takes in a segment that an image of a head with the same start was written to.
  void load(PageReader segment) throws IOException;

  /// Hands its memory on to later heads. Nothing reads it or any image of it afterwards.
  default void recycle() {}
}
