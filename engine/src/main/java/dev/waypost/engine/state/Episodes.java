package dev.waypost.engine.state;

import static it.unimi.dsi.fastutil.Arrays.quickSort;
import static java.util.Objects.requireNonNull;

import dev.waypost.engine.storage.Sealed;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.storage.StateWriter;
import dev.waypost.geo.zone.Survivors;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.Halves;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// One device's open episodes: 8 bytes a pair, in order of zone. A closed pair stays as a hole
/// until a new one nearby takes its room, so a change moves only a few neighbours however many are
/// open. Pairs that opened at one position share a record of it.
///
/// ```
/// pair     zone:32  opening:30  lingered:1  closed:1
/// revised  present revision:32  opening revision's number:32; or 0 if both are the zone's revision 1
/// opening  unobserved rest:8 + seq      time      epoch | unobserved      pairs that use it, or the next free opening
/// ```
///
/// Zones and revisions are the catalog's handles. A pair is named by its index, which is good until
/// the next [#open] or [#reserve]. The layout depends on history, so nothing may show it.
public final class Episodes {
  public static final int NONE = -1;

  static final int OPENING_WORDS = 4;
  static final int SEQ = 0;
  static final int TIME = 1;
  static final int EPOCH_UNOBSERVED = 2;
  static final int USERS = 3;
  private static final long CLOSED = 1;
  static final long LINGERED = 2;
  static final int FLAG_BITS = 2;
  private static final int REST_SHIFT = 56;
  private static final int LONGS_PER_LINE = 8;
  static final int IN_BLOCK = 1;
  private static final int MOST_INLINE_BYTES = 512;

  /// More pairs than this take longer to read ahead than a search waits for the few it needs.
  private static final int MOST_TOUCHED = 512;

  // Generations that no world has, so that such episodes are copied before any change.
  private static final int PACKED = -2;
  private static final int UNPACKED = -3;

  private static final long[] NO_WORDS = {0};
  private static final long[] NONE_REVISED = {};
  private static final int[] NO_ZONES = {};

  /// That of the [EpisodeRows] that may change these in place.
  final int generation;

  long[] pairs;

  /// Beside `pairs`, from the first revision that needs it.
  long[] revised = NONE_REVISED;

  long[] openings;

  /// Pairs and holes together.
  int end;

  int size;
  int openingsEnd;
  private int freeOpening = NONE;
  private int newestOpening = NONE;

  /// The zones that the device is outside, but within the exit margin of.
  int[] inMargin = NO_ZONES;

  int inMarginCount;

  private volatile byte @Nullable [] written;

  /// The same bytes in the [Spill], for as long as these episodes do not change.
  private @Nullable MemorySegment spilled;

  Episodes(int generation) {
    this(generation, new long[2], new long[OPENING_WORDS]);
  }

  private Episodes(int generation, long[] pairs, long[] openings) {
    this.generation = generation;
    this.pairs = pairs;
    this.openings = openings;
  }

  public Episodes copy(int newGeneration) {
    Episodes copy = new Episodes(newGeneration, pairs.clone(), openings.clone());
    copy.revised = revised.length == 0 ? NONE_REVISED : revised.clone();
    copy.end = end;
    copy.size = size;
    copy.openingsEnd = openingsEnd;
    copy.freeOpening = freeOpening;
    copy.newestOpening = newestOpening;
    copy.inMargin = inMarginCount == 0 ? NO_ZONES : inMargin.clone();
    copy.inMarginCount = inMarginCount;
    return copy;
  }

  public int size() {
    return size;
  }

  /// The pair for a zone, or [#NONE].
  public int find(int zone) {
    int pair = countBelow(zone);
    return isOpen(pair, zone) ? pair : NONE;
  }

  private boolean isOpen(int pair, int zone) {
    return pair < end && zone(pair) == zone && !isHole(pair);
  }

  private boolean isHole(int pair) {
    return (pairs[pair] & CLOSED) != 0;
  }

  /// A binary search with no branch to mispredict.
  private int countBelow(int zone) {
    if (end == 0 || zone(end - 1) < zone) {
      return end;
    }
    int low = 0;
    for (int left = end; left > 1; left -= left >> 1) {
      low += ((zone(low + (left >> 1)) - zone) >> 31) & (left >> 1);
    }
    return low + ((zone(low) - zone) >>> 31);
  }

  /// The pair after this one, in order of zone. Starts and ends with [#NONE].
  public int next(int pair) {
    for (int at = pair + 1; at < end; at++) {
      if (!isHole(at)) {
        return at;
      }
    }
    return NONE;
  }

  /// The open zones, in order.
  public int[] zones() {
    int[] zones = new int[size];
    int count = 0;
    for (int pair = next(NONE); pair != NONE; pair = next(pair)) {
      zones[count++] = zone(pair);
    }
    return zones;
  }

  /// Makes room for `more` pairs at once.
  public void reserve(int more) {
    if (end + more > pairs.length) {
      dropHoles();
      int wanted = size + more + Math.max(1, (size + more) / 8);
      if (wanted > pairs.length || wanted < pairs.length / 4) {
        resize(wanted + size / 8);
      }
    }
  }

  private void dropHoles() {
    int kept = 0;
    for (int pair = 0; pair < end; pair++) {
      long word = pairs[pair];
      pairs[kept] = word;
      if (revised.length > 0) {
        revised[kept] = revised[pair];
      }
      kept += (int) (~word & CLOSED);
    }
    end = kept;
  }

  void resize(int capacity) {
    pairs = Arrays.copyOf(pairs, capacity);
    revised = revised.length == 0 ? NONE_REVISED : Arrays.copyOf(revised, capacity);
  }

  /// Opens an episode and returns its pair, or [#NONE] if the zone has one already.
  public int open(
      int zone,
      int revision,
      int number,
      long epoch,
      long seq,
      long time,
      int unobservedDs,
      int unobservedRest) {
    reserve(1);
    int pair = countBelow(zone);
    if (isOpen(pair, zone)) {
      return NONE;
    }
    moveAside(pair);
    size++;
    long restAndSeq = ((long) unobservedRest << REST_SHIFT) + seq;
    int opening = opening(restAndSeq, time, epoch << 32 | Integer.toUnsignedLong(unobservedDs));
    pairs[pair] = (long) zone << 32 | (long) opening << FLAG_BITS;
    setRevised(pair, revision, number);
    return pair;
  }

  /// Gives a pair the opening that it has among other episodes, whose total of unobserved time is
  /// `lessDs` less. Returns the pair.
  public int reopenAs(int changed, Episodes others, int model, int lessDs) {
    int revision = revision(changed);
    long lingered = pairs[changed] & LINGERED;
    close(changed);
    int reopened =
        open(
            others.zone(model),
            revision,
            others.openingNumber(model),
            others.openingEpoch(model),
            others.openingSeq(model),
            others.enteredAtMillis(model),
            others.openingUnobservedDs(model) + lessDs,
            others.openingUnobservedRest(model));
    pairs[reopened] |= lingered;
    return reopened;
  }

  /// Frees a place by moving the pairs from there to the next hole.
  private void moveAside(int pair) {
    int hole = pair;
    while (hole < end && !isHole(hole)) {
      hole++;
    }
    end = Math.max(end, hole + 1);
    if (hole > pair) {
      System.arraycopy(pairs, pair, pairs, pair + 1, hole - pair);
      if (revised.length > 0) {
        System.arraycopy(revised, pair, revised, pair + 1, hole - pair);
      }
    }
  }

  void setRevised(int pair, int revision, int openingNumber) {
    long word =
        revision == zone(pair) && openingNumber == 1 ? 0 : (long) revision << 32 | openingNumber;
    if (word != 0 && revised.length == 0) {
      revised = new long[pairs.length];
    }
    if (revised.length > 0) {
      revised[pair] = word;
    }
  }

  long revised(int pair) {
    return revised.length == 0 ? 0 : revised[pair];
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
  public void close(int pair) {
    if (isHole(pair)) {
      // A wrong size would make the whole shard's checkpoint unreadable.
      throw new IllegalStateException("the episode in zone " + zone(pair) + " is closed already");
    }
    int opening = openingOf(pair);
    if (--openings[opening + USERS] == 0) {
      free(opening);
    }
    size--;
    pairs[pair] |= CLOSED;
  }

  void free(int opening) {
    openings[opening + USERS] = freeOpening;
    freeOpening = opening;
    newestOpening = newestOpening == opening ? NONE : newestOpening;
  }

  /// See `ReadAhead`.
  long touch() {
    return pairs[0] + openings[0] + inMargin.length;
  }

  /// Reads every cache line of the pairs, so that searches need not wait for one after another.
  public long touchPairs() {
    long sum = openings[Math.max(freeOpening, 0)] + openings[Math.max(newestOpening, 0)];
    for (int pair = end > MOST_TOUCHED ? -1 : end - 1; pair >= 0; pair -= LONGS_PER_LINE) {
      sum += pairs[pair];
    }
    return sum;
  }

  public long touchOpenings(int[] somePairs, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      int opening = openingOf(somePairs[i]);
      sum += openings[opening] + openings[opening + USERS];
    }
    return sum;
  }

  int openingOf(int pair) {
    return (int) pairs[pair] >>> FLAG_BITS;
  }

  public int zone(int pair) {
    return (int) (pairs[pair] >>> 32);
  }

  public int revision(int pair) {
    return revised(pair) == 0 ? zone(pair) : (int) (revised(pair) >>> 32);
  }

  public void setRevision(int pair, int revision) {
    setRevised(pair, revision, openingNumber(pair));
  }

  public boolean lingered(int pair) {
    return (pairs[pair] & LINGERED) != 0;
  }

  public void setLingered(int pair) {
    pairs[pair] |= LINGERED;
  }

  public int openingNumber(int pair) {
    return revised(pair) == 0 ? 1 : (int) revised(pair);
  }

  public long openingEpoch(int pair) {
    return openings[openingOf(pair) + EPOCH_UNOBSERVED] >>> 32;
  }

  public long openingSeq(int pair) {
    return openings[openingOf(pair) + SEQ] << (64 - REST_SHIFT) >> (64 - REST_SHIFT);
  }

  /// What rounding left of [#openingUnobservedDs], in milliseconds.
  public int openingUnobservedRest(int pair) {
    return rest(openingOf(pair));
  }

  /// A `seq` may be negative, and has then borrowed from it.
  private int rest(int opening) {
    return (int) ((openings[opening + SEQ] + (1L << (REST_SHIFT - 1))) >> REST_SHIFT);
  }

  public long enteredAtMillis(int pair) {
    return openings[openingOf(pair) + TIME];
  }

  public int openingUnobservedDs(int pair) {
    return (int) openings[openingOf(pair) + EPOCH_UNOBSERVED];
  }

  /// Moves every start by `shiftMillis`, but not beyond `latestMillis`.
  void shiftTimes(long shiftMillis, long latestMillis) {
    for (int at = 0; at < openingsEnd; at += OPENING_WORDS) {
      openings[at + TIME] = Math.min(openings[at + TIME] + shiftMillis, latestMillis);
    }
  }

  /// Moves back the starts before a time.
  void antedate(long beforeMillis, long millis) {
    for (int at = 0; at < openingsEnd; at += OPENING_WORDS) {
      openings[at + TIME] -= openings[at + TIME] < beforeMillis ? millis : 0;
    }
  }

  /// No open pair was entered before this.
  long firstEnteredAtMillis() {
    long first = Long.MAX_VALUE;
    for (int pair = next(NONE); pair != NONE; pair = next(pair)) {
      first = Math.min(first, enteredAtMillis(pair));
    }
    return first;
  }

  /// Whether the catalog's next generation keeps all their revisions.
  boolean survive(Survivors survivors) {
    int pair = next(NONE);
    while (pair != NONE && survivors.keeps(revision(pair))) {
      pair = next(pair);
    }
    return pair == NONE;
  }

  /// Takes the handles of that generation, if they [#survive].
  void renumber(Survivors survivors) {
    dropHoles();
    boolean inOrder = true;
    for (int pair = 0; pair < end; pair++) {
      int revision = survivors.revision(revision(pair));
      int number = openingNumber(pair);
      pairs[pair] = Halves.pair(survivors.zone(zone(pair)), Halves.low(pairs[pair]));
      setRevised(pair, revision, number);
      inOrder &= pair == 0 || zone(pair - 1) < zone(pair);
    }
    if (!inOrder) {
      quickSort(0, end, (a, b) -> Integer.compare(zone(a), zone(b)), this::swap);
    }
    for (int i = 0; i < inMarginCount; i++) {
      inMargin[i] = survivors.revision(inMargin[i]);
    }
  }

  private void swap(int a, int b) {
    LongArrays.swap(pairs, a, b);
    if (revised.length > 0) {
      LongArrays.swap(revised, a, b);
    }
  }

  /// Leaves out of each episode the part of an unobserved period that came before it opened.
  void skipUnobserved(long fromMillis, long toMillis) {
    for (int at = 0; at < openingsEnd; at += OPENING_WORDS) {
      long before = Math.clamp(openings[at + TIME], fromMillis, toMillis) - fromMillis;
      int tenths = Unobserved.tenths(before + rest(at));
      long word = openings[at + EPOCH_UNOBSERVED];
      openings[at + EPOCH_UNOBSERVED] = Halves.pair(Halves.high(word), Halves.low(word) + tenths);
      openings[at + SEQ] += (before - 100L * tenths) << REST_SHIFT;
    }
  }

  public int inMarginCount() {
    return inMarginCount;
  }

  /// The revision of one of the zones that the device is in the margin of.
  public int inMargin(int index) {
    return inMargin[index];
  }

  public void addInMargin(int revision) {
    if (inMarginCount == inMargin.length) {
      inMargin = Arrays.copyOf(inMargin, Math.max(2, inMarginCount * 2));
    }
    inMargin[inMarginCount++] = revision;
  }

  /// The array that [#inMargin(int)] reads.
  public int[] inMargin() {
    return inMargin;
  }

  /// Moves to `dropped` those in the margin for which `kept` has 0, and returns how many.
  public int keepInMargin(int[] kept, int[] dropped) {
    int listed = inMarginCount;
    int count = 0;
    for (int i = 0; i < listed; i++) {
      int revision = inMargin[i];
      inMargin[count] = revision;
      dropped[i - count] = revision;
      count += kept[i];
    }
    inMarginCount = count;
    return listed - count;
  }

  public void removeInMargin(int revision) {
    for (int i = 0; i < inMarginCount; i++) {
      if (inMargin[i] == revision) {
        inMargin[i] = inMargin[--inMarginCount];
        return;
      }
    }
  }

  /// A hash of the contents, whatever their layout.
  public long digest() {
    long sum = inMarginCount;
    for (int pair = next(NONE); pair != NONE; pair = next(pair)) {
      int opening = openingOf(pair);
      long start = Digest.mix(openings[opening + SEQ], Long.reverseBytes(openings[opening + TIME]));
      long state =
          Digest.mix(openings[opening + EPOCH_UNOBSERVED], Long.reverseBytes(revised(pair)));
      sum += Digest.mix(start + state, (long) zone(pair) << FLAG_BITS | (pairs[pair] & LINGERED));
    }
    return sum;
  }

  /// Only for episodes that will not change again, as those of a snapshot. Large ones follow their
  /// length, and keep their bytes for [#packed]. Spilled ones are a block, and write a 1 and their
  /// size. Others follow a 0.
  public void writeTo(StateWriter state) {
    ByteWriter out = state.bytes;
    if (spilled != null) {
      out.varint(IN_BLOCK).varint(size);
      state.blocks.add(Sealed.plain(spilled));
      return;
    }
    byte[] kept = written;
    if (kept == null && size > LONGS_PER_LINE) {
      kept = EpisodeCodec.encoded(this, null);
      written = kept;
    }
    if (kept == null) {
      EpisodeCodec.encode(this, null, out.varint(0));
    } else {
      out.blob(kept);
    }
  }

  /// The same in a form that does not depend on how they are kept. Only long ones are a block.
  void save(OpeningOrder order, StateWriter state) {
    MemorySegment bytes = spilled;
    if (bytes == null) {
      byte[] kept = written;
      kept = kept == null ? EpisodeCodec.encoded(this, order) : kept;
      written = kept;
      bytes = MemorySegment.ofArray(kept);
    }
    if (bytes.byteSize() > MOST_INLINE_BYTES) {
      state.bytes.varint(IN_BLOCK).varint(size);
      state.blocks.add(Sealed.plain(bytes));
    } else {
      state.bytes.blob(bytes.toArray(ValueLayout.JAVA_BYTE));
    }
  }

  /// Large episodes come back [#packed]. `blocks` are in the [Spill].
  public static Episodes readFrom(ByteReader in, Supplier<MemorySegment> blocks, int generation) {
    int length = in.count();
    if (length == IN_BLOCK) {
      return packed(in.count(), null, blocks.get());
    }
    if (length == 0) {
      return EpisodeCodec.decode(in, new Episodes(generation));
    }
    byte[] bytes = in.raw(length);
    return packed(EpisodeCodec.countIn(new ByteReader(bytes)), bytes, null);
  }

  /// What these take of the [EpisodeCache], which is 0 for a few pairs or for spilled ones.
  long heapBytes() {
    byte[] kept = written;
    if (isPacked()) {
      return kept == null ? 0 : kept.length;
    }
    long words = (long) pairs.length + revised.length + openings.length + inMargin.length / 2;
    return pairs.length <= 2 * EpisodeCache.FEW ? 0 : words * Long.BYTES;
  }

  /// The same, [#packed] and off the heap.
  Episodes spilled(Spill spill, @Nullable OpeningOrder order) {
    if (spilled != null) {
      return packed(size, null, spilled);
    }
    byte[] kept = written;
    return packed(size, null, spill.keep(kept != null ? kept : EpisodeCodec.encoded(this, order)));
  }

  /// Whether a snapshot has written these, and kept their bytes.
  public boolean canPack() {
    return written != null && !isPacked();
  }

  /// The same in a fifth of the memory, which can only be counted, written, touched or [#unpacked].
  public Episodes packed() {
    return packed(size, written, null);
  }

  private static Episodes packed(
      int size, byte @Nullable [] bytes, @Nullable MemorySegment spilled) {
    Episodes packed = new Episodes(PACKED, NO_WORDS, NO_WORDS);
    packed.size = size;
    packed.written = bytes;
    packed.spilled = spilled;
    return packed;
  }

  boolean isPacked() {
    return generation == PACKED;
  }

  Episodes unpacked() {
    byte[] bytes = spilled != null ? spilled.toArray(ValueLayout.JAVA_BYTE) : written;
    Episodes unpacked =
        EpisodeCodec.decode(new ByteReader(requireNonNull(bytes)), new Episodes(UNPACKED));
    unpacked.written = written;
    unpacked.spilled = spilled;
    return unpacked;
  }

  /// Closes all, and keeps the room.
  Episodes clear() {
    end = 0;
    size = 0;
    openingsEnd = 0;
    freeOpening = NONE;
    newestOpening = NONE;
    inMarginCount = 0;
    return this;
  }
}
