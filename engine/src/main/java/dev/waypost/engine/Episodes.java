package dev.waypost.engine;

import dev.waypost.geo.Revisions;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.util.Arrays;

/// One device's open episodes: a hash table of pairs by zone, so that a change costs the same
/// however many are open. Pairs that opened at one position share a record of it.
///
/// ```
/// pair     zone + 1 | present revision      opening | lingered (1 bit), opening revision's number
/// opening  seq      time      epoch | unobserved      pairs that use it, or the next free opening
/// ```
///
/// Zones and revisions are the catalog's handles. A pair is named by its offset, which is good
/// until the next [#open] or [#close]. The layout depends on history, so nothing may show it.
final class Episodes {
  static final int NONE = -1;

  private static final int PAIR_WORDS = 2;
  private static final int OPENING_WORDS = 4;
  private static final int SEQ = 0;
  private static final int TIME = 1;
  private static final int EPOCH_UNOBSERVED = 2;
  private static final int USERS = 3;
  private static final long LINGERED = 1L << 31;
  private static final int[] NO_ZONES = {};

  /// See [World#generation].
  final int generation;

  private long[] pairs;
  private long[] openings;
  private int size;
  private int openingsEnd;
  private int freeOpening = NONE;
  private int newestOpening = NONE;

  /// The zones that the device is outside, but within the exit margin of.
  private int[] inMargin = NO_ZONES;

  private int inMarginCount;

  Episodes(int generation) {
    this(generation, new long[2 * PAIR_WORDS], new long[OPENING_WORDS]);
  }

  private Episodes(int generation, long[] pairs, long[] openings) {
    this.generation = generation;
    this.pairs = pairs;
    this.openings = openings;
  }

  Episodes copy(int newGeneration) {
    Episodes copy = new Episodes(newGeneration, pairs.clone(), openings.clone());
    copy.size = size;
    copy.openingsEnd = openingsEnd;
    copy.freeOpening = freeOpening;
    copy.newestOpening = newestOpening;
    copy.inMargin = inMarginCount == 0 ? NO_ZONES : inMargin.clone();
    copy.inMarginCount = inMarginCount;
    return copy;
  }

  int size() {
    return size;
  }

  /// The pair for a zone, or [#NONE].
  int find(int zone) {
    for (int pair = home(zone); pairs[pair] != 0; pair = after(pair)) {
      if (zone(pair) == zone) {
        return pair;
      }
    }
    return NONE;
  }

  /// The pair after this one, in no useful order. Starts and ends with [#NONE].
  int next(int pair) {
    for (int at = pair == NONE ? 0 : pair + PAIR_WORDS; at < pairs.length; at += PAIR_WORDS) {
      if (pairs[at] != 0) {
        return at;
      }
    }
    return NONE;
  }

  /// The open zones, in order.
  int[] zones() {
    int[] zones = new int[size];
    int count = 0;
    for (int pair = next(NONE); pair != NONE; pair = next(pair)) {
      zones[count++] = zone(pair);
    }
    Arrays.sort(zones);
    return zones;
  }

  /// Makes room for `more` pairs at once.
  void reserve(int more) {
    int words = pairs.length;
    while ((size + more) * 4L * PAIR_WORDS > words * 3L) {
      words *= 2;
    }
    if (words > pairs.length) {
      long[] old = pairs;
      pairs = new long[words];
      for (int at = 0; at < old.length; at += PAIR_WORDS) {
        if (old[at] != 0) {
          insert(old[at], old[at + 1]);
        }
      }
    }
  }

  /// Opens an episode in a zone that has none, and returns its pair.
  int open(int zone, int revision, int number, long epoch, long seq, long time, int unobservedDs) {
    reserve(1);
    size++;
    int opening = opening(seq, time, epoch << 32 | Integer.toUnsignedLong(unobservedDs));
    return insert((zone + 1L) << 32 | revision, (long) opening << 32 | number);
  }

  private int insert(long first, long second) {
    int pair = home((int) (first >>> 32) - 1);
    while (pairs[pair] != 0) {
      pair = after(pair);
    }
    pairs[pair] = first;
    pairs[pair + 1] = second;
    return pair;
  }

  private int opening(long seq, long time, long epochUnobserved) {
    int at = newestOpening;
    if (at == NONE
        || openings[at + SEQ] != seq
        || openings[at + TIME] != time
        || openings[at + EPOCH_UNOBSERVED] != epochUnobserved) {
      at = newOpening();
      openings[at + SEQ] = seq;
      openings[at + TIME] = time;
      openings[at + EPOCH_UNOBSERVED] = epochUnobserved;
      openings[at + USERS] = 0;
      newestOpening = at;
    }
    openings[at + USERS]++;
    return at;
  }

  private int newOpening() {
    if (freeOpening != NONE) {
      int at = freeOpening;
      freeOpening = (int) openings[at + USERS];
      return at;
    }
    if (openingsEnd == openings.length) {
      openings = Arrays.copyOf(openings, openingsEnd * 2);
    }
    openingsEnd += OPENING_WORDS;
    return openingsEnd - OPENING_WORDS;
  }

  /// Closes a pair that is not listed as in the margin.
  void close(int pair) {
    int opening = openingOf(pair);
    if (--openings[opening + USERS] == 0) {
      openings[opening + USERS] = freeOpening;
      freeOpening = opening;
      newestOpening = newestOpening == opening ? NONE : newestOpening;
    }
    size--;
    // Later pairs of the run move back, so that no search stops short at the hole.
    int mask = pairs.length - 1;
    int hole = pair;
    for (int at = after(hole); pairs[at] != 0; at = after(at)) {
      if (((at - home(zone(at))) & mask) >= ((at - hole) & mask)) {
        pairs[hole] = pairs[at];
        pairs[hole + 1] = pairs[at + 1];
        hole = at;
      }
    }
    pairs[hole] = 0;
  }

  /// See [ReadAhead].
  long touch() {
    return pairs[0] + openings[0] + inMargin.length;
  }

  /// Reads where the searches for some zones start, then the openings of those from `firstOpen` on.
  long touch(int[] zones, int firstOpen, int count) {
    long sum = openings[Math.max(freeOpening, 0)] + openings[Math.max(newestOpening, 0)];
    for (int i = 0; i < count; i++) {
      int pair = home(zones[i]);
      sum += pairs[pair] + pairs[after(after(pair))];
    }
    for (int i = firstOpen; i < count; i++) {
      int pair = find(zones[i]);
      sum += pair == NONE ? 0 : openings[openingOf(pair)];
    }
    return sum;
  }

  /// Reads the shapes that the device is in the margin of.
  long touchMargins(Revisions revisions) {
    return revisions.touchShapes(inMargin, inMarginCount);
  }

  private int home(int zone) {
    return (int) ((zone * 0x9e3779b97f4a7c15L) >>> 40) * PAIR_WORDS & (pairs.length - 1);
  }

  private int after(int pair) {
    return (pair + PAIR_WORDS) & (pairs.length - 1);
  }

  private int openingOf(int pair) {
    return (int) (pairs[pair + 1] >>> 32);
  }

  int zone(int pair) {
    return (int) (pairs[pair] >>> 32) - 1;
  }

  int revision(int pair) {
    return (int) pairs[pair];
  }

  void setRevision(int pair, int revision) {
    pairs[pair] = pairs[pair] >>> 32 << 32 | revision;
  }

  boolean lingered(int pair) {
    return (pairs[pair + 1] & LINGERED) != 0;
  }

  void setLingered(int pair) {
    pairs[pair + 1] |= LINGERED;
  }

  int openingNumber(int pair) {
    return (int) (pairs[pair + 1] & (LINGERED - 1));
  }

  long openingEpoch(int pair) {
    return openings[openingOf(pair) + EPOCH_UNOBSERVED] >>> 32;
  }

  long openingSeq(int pair) {
    return openings[openingOf(pair) + SEQ];
  }

  long enteredAtMillis(int pair) {
    return openings[openingOf(pair) + TIME];
  }

  int openingUnobservedDs(int pair) {
    return (int) openings[openingOf(pair) + EPOCH_UNOBSERVED];
  }

  /// Moves every start by `shiftMillis`, but not beyond `latestMillis`.
  void shiftTimes(long shiftMillis, long latestMillis) {
    for (int at = 0; at < openingsEnd; at += OPENING_WORDS) {
      openings[at + TIME] = Math.min(openings[at + TIME] + shiftMillis, latestMillis);
    }
  }

  int inMarginCount() {
    return inMarginCount;
  }

  /// The revision of one of the zones that the device is in the margin of.
  int inMargin(int index) {
    return inMargin[index];
  }

  void addInMargin(int revision) {
    if (inMarginCount == inMargin.length) {
      inMargin = Arrays.copyOf(inMargin, Math.max(2, inMarginCount * 2));
    }
    inMargin[inMarginCount++] = revision;
  }

  /// Puts the last entry in this one's place.
  void removeInMarginAt(int index) {
    inMargin[index] = inMargin[--inMarginCount];
  }

  void removeInMargin(int revision) {
    for (int i = 0; i < inMarginCount; i++) {
      if (inMargin[i] == revision) {
        removeInMarginAt(i);
        return;
      }
    }
  }

  /// A hash of the contents, whatever their layout.
  long digest() {
    long sum = inMarginCount;
    for (int pair = next(NONE); pair != NONE; pair = next(pair)) {
      long hash = Digest.mix(pairs[pair], pairs[pair + 1] << 32);
      for (int word = 0; word < USERS; word++) {
        hash = Digest.mix(hash, openings[openingOf(pair) + word]);
      }
      sum += hash;
    }
    return sum;
  }

  /// Writes the pairs grouped by opening, so that they share it again when read.
  void writeTo(ByteWriter out) {
    long[] order = new long[size];
    int count = 0;
    for (int pair = next(NONE); pair != NONE; pair = next(pair)) {
      order[count++] = (long) openingOf(pair) << 32 | pair;
    }
    Arrays.sort(order);
    out.varint(size);
    int previous = NONE;
    for (long entry : order) {
      int pair = (int) entry;
      int opening = openingOf(pair);
      out.varint(zone(pair)).varint(revision(pair) - zone(pair));
      out.varint(
          openingNumber(pair) * 4L + (lingered(pair) ? 2 : 0) + (opening == previous ? 0 : 1));
      if (opening != previous) {
        out.varint(openingEpoch(pair)).signed(openingSeq(pair));
        out.signed(enteredAtMillis(pair)).signed(openingUnobservedDs(pair));
      }
      previous = opening;
    }
    out.varint(inMarginCount);
    for (int i = 0; i < inMarginCount; i++) {
      out.varint(inMargin[i]);
    }
  }

  static Episodes readFrom(ByteReader in, int generation) {
    Episodes episodes = new Episodes(generation);
    int count = in.count();
    episodes.reserve(count);
    long epoch = 0;
    long seq = 0;
    long time = 0;
    int unobserved = 0;
    for (int i = 0; i < count; i++) {
      int zone = in.count();
      int revision = zone + in.count();
      long head = in.varint();
      if ((head & 1) != 0) {
        epoch = in.varint();
        seq = in.signed();
        time = in.signed();
        unobserved = (int) in.signed();
      }
      int pair = episodes.open(zone, revision, (int) (head >>> 2), epoch, seq, time, unobserved);
      if ((head & 2) != 0) {
        episodes.setLingered(pair);
      }
    }
    for (int left = in.count(); left > 0; left--) {
      episodes.addInMargin(in.count());
    }
    return episodes;
  }
}
