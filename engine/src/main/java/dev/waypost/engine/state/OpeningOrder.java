package dev.waypost.engine.state;

import static dev.waypost.engine.state.Episodes.NONE;
import static dev.waypost.engine.state.Episodes.OPENING_WORDS;
import static dev.waypost.engine.state.Episodes.USERS;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/// Numbers the openings of some [Episodes] by what they hold. Where they lie, and whether equal
/// ones are shared, depends on when a replica last decoded them.
final class OpeningOrder {
  private Episodes episodes = new Episodes(0);

  /// Where each lies, by number.
  private int[] openings = new int[4];

  /// The reverse.
  private int[] numbers = new int[4];

  /// Numbers those that are in use, and returns how many differ.
  int take(Episodes of) {
    episodes = of;
    int slots = of.openingsEnd / OPENING_WORDS;
    if (slots > numbers.length) {
      numbers = new int[2 * slots];
      openings = new int[2 * slots];
    }
    Arrays.fill(numbers, 0, slots, NONE);
    int used = 0;
    for (int pair = of.next(NONE); pair != NONE; pair = of.next(pair)) {
      int at = of.openingOf(pair);
      if (number(at) == NONE) {
        numbers[at / OPENING_WORDS] = 0;
        openings[used++] = at;
      }
    }
    if (used <= 1) {
      return used;
    }
    IntArrays.unstableSort(openings, 0, used, this::compare);
    int last = 0;
    for (int i = 0; i < used; i++) {
      int at = openings[i];
      last += compare(at, openings[last]) == 0 ? 0 : 1;
      openings[last] = at;
      numbers[at / OPENING_WORDS] = last;
    }
    return last + 1;
  }

  private int compare(int a, int b) {
    long[] words = episodes.openings;
    int word = 0;
    while (word < USERS - 1 && words[a + word] == words[b + word]) {
      word++;
    }
    return Long.compare(words[a + word], words[b + word]);
  }

  int opening(int number) {
    return openings[number];
  }

  int number(int opening) {
    return numbers[opening / OPENING_WORDS];
  }
}
