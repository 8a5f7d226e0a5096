package dev.waypost.store;

import java.util.Arrays;

/// Zeroed memory that is handed out in pieces and freed all at once. An address counts 8-byte
/// words, and is never 0. Pieces never move, and the collector sees only a few large arrays.
final class Arena {
  private static final int PAGE_SHIFT = 14;
  private static final int PAGE_WORDS = 1 << PAGE_SHIFT;

  private long[][] pages = new long[0][];
  private int next = 1;

  int allocate(int words) {
    if ((next & (PAGE_WORDS - 1)) + words > PAGE_WORDS) {
      next = (next | (PAGE_WORDS - 1)) + 1;
    }
    int address = next;
    next += words;
    if (address >>> PAGE_SHIFT == pages.length) {
      pages = Arrays.copyOf(pages, pages.length + 1);
      pages[pages.length - 1] = new long[PAGE_WORDS];
    }
    return address;
  }

  /// The pieces so far, for another thread to read while this one allocates more.
  Arena share() {
    var shared = new Arena();
    shared.pages = pages;
    shared.next = next;
    return shared;
  }

  long[] page(int address) {
    return pages[address >>> PAGE_SHIFT];
  }

  /// Where the word at this address lies in its [#page].
  static int offset(int address) {
    return address & (PAGE_WORDS - 1);
  }

  long get(int address) {
    return page(address)[offset(address)];
  }

  void set(int address, long value) {
    page(address)[offset(address)] = value;
  }
}
