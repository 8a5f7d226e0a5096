package dev.waypost.engine.state;

import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Suspects;
import dev.waypost.engine.storage.StateWriter;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// The storage of devices, by number. Everything that an ordinary position touches is in [#words];
/// the other arrays are read only when a flag there says that they hold something.
///
/// It is one array rather than pages, so that moving to a device changes an int. Storing a
/// reference at each move would cost the collector's write barrier, whose fence ends the overlap of
/// reads.
public final class Rows {
  /// With the array's header, puts each row in four cache lines rather than five.
  private static final int PADDING_WORDS = 2;

  private static final int EXTRAS_DEPTH = 5;

  public static final byte[] NO_KEY = {};

  public long[] words = new long[0];
  public final EpisodeRows episodes;
  public @Nullable Extras[] extras = new Extras[0];

  /// A bit for each device whose extras have not been opened since its operator's [Tally] counted
  /// them.
  private long[] counted = new long[0];

  /// The whole key where it does not fit in the row, and otherwise [#NO_KEY].
  public byte[][] longKeys = new byte[0][];

  /// Whether any key is there.
  boolean hasLongKeys;

  /// For the devices with [Device#JOBS], once it has been asked for.
  @Nullable JobList[] jobs = new JobList[0];

  public final Suspects suspects = new Suspects();
  public final Tentatives tentatives;

  /// See [ShortVersions].
  final long firstVersion;

  private final Fix copied = new Fix();
  private final StateWriter scratch = new StateWriter();

  /// Keeps early reads from being optimised away.
  long readSum;

  Rows(EpisodeRows episodes, long firstVersion) {
    this.firstVersion = firstVersion;
    tentatives = new Tentatives(firstVersion);
    this.episodes = episodes;
    reserve(1);
  }

  /// Where a device's row starts in [#words].
  public static int offset(int index) {
    return PADDING_WORDS + index * DeviceRow.WORDS;
  }

  public void reserve(int devices) {
    if (devices > extras.length) {
      int old = extras.length;
      int capacity = Math.max(devices, extras.length + extras.length / 2 + 16);
      words = Arrays.copyOf(words, PADDING_WORDS + Math.multiplyExact(capacity, DeviceRow.WORDS));
      episodes.reserve(capacity);
      extras = Arrays.copyOf(extras, capacity);
      counted = Arrays.copyOf(counted, capacity / Long.SIZE + 1);
      jobs = Arrays.copyOf(jobs, capacity);
      suspects.reserve(capacity);
      tentatives.reserve(capacity);
      longKeys = Arrays.copyOf(longKeys, capacity);
      Arrays.fill(longKeys, old, capacity, NO_KEY);
    }
  }

  /// Gives a device the state of another, with which it then shares objects, and no clearance.
  public void copy(Rows from, int fromIndex, int index) {
    clear(index);
    System.arraycopy(from.words, offset(fromIndex), words, offset(index), DeviceRow.STATE_WORDS);
    episodes.copy(from.episodes, fromIndex, index);
    extras[index] = from.extras[fromIndex];
    jobs[index] = from.jobs[fromIndex];
    longKeys[index] = from.longKeys[fromIndex];
    hasLongKeys |= from.hasLongKeys;
    tentatives.copy(from.tentatives, fromIndex, index);
    for (int i = 0; i < from.suspects.count(fromIndex); i++) {
      suspects.add(index, from.suspects.read(fromIndex, i, copied));
    }
  }

  public void clear(int index) {
    Arrays.fill(words, offset(index), offset(index + 1), 0);
    episodes.drop(index);
    extras[index] = null;
    jobs[index] = null;
    suspects.drop(index);
    tentatives.drop(index);
    longKeys[index] = NO_KEY;
  }

  /// An empty writer, good until the next call. Unlike a new one, it is in the processor's cache.
  public StateWriter scratch() {
    scratch.bytes.clear();
    scratch.blocks.clear();
    return scratch;
  }

  void noteOpened(int index) {
    counted[index / Long.SIZE] &= ~(1L << index);
  }

  /// A device's extras, if they have been opened since this was last asked.
  @Nullable Extras takeIfOpened(int index) {
    long bit = counted[index / Long.SIZE] & 1L << index;
    counted[index / Long.SIZE] |= 1L << index;
    return bit == 0 ? extras[index] : null;
  }

  /// See `ReadAhead`.
  public long touchRow(int index) {
    long[] all = words;
    int at = offset(index);
    return all[at] + all[at + 8] + all[at + 16] + all[at + DeviceRow.WORDS - 1];
  }

  /// Reads the extras of some devices, one step down their references at a time.
  public long touchExtras(int[] devices, int count, boolean onlyOutages) {
    long read = 0;
    for (int depth = 0; depth < EXTRAS_DEPTH; depth++) {
      for (int i = 0; i < count; i++) {
        Extras more = extras[devices[i]];
        read += more == null ? 0 : onlyOutages ? more.touchOutages(depth) : more.touch(depth);
      }
    }
    return read;
  }

  /// The same for a range of devices.
  public void touchExtrasOfAll(int first, int end) {
    int[] devices = IntStream.range(first, end).filter(index -> extras[index] != null).toArray();
    readSum += touchExtras(devices, devices.length, false);
  }

  long touchLongKey(int index) {
    byte[] key = longKeys[index];
    return key.length == 0 ? 0 : key[key.length - 1];
  }
}
