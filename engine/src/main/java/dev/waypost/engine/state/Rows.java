package dev.waypost.engine.state;

import dev.waypost.engine.sequence.Suspects;
import dev.waypost.engine.storage.StateWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// The storage of devices, by number. Everything that an ordinary position touches is in [#words];
/// each [Part] is read only when a flag there says that it holds something.
///
/// It is one array rather than pages, so that moving to a device changes an int. Storing a
/// reference at each move would cost the collector's write barrier, whose fence ends the overlap of
/// reads.
public final class Rows {
  /// With the array's header, puts each row in four cache lines rather than five.
  private static final int PADDING_WORDS = 6;

  public static final byte[] NO_KEY = {};

  public long[] words = new long[0];
  public final EpisodeRows episodes;
  public final ExtrasRows extras = new ExtrasRows();
  final Watches watches = new Watches();

  /// The whole key where it does not fit in the row, and otherwise [#NO_KEY].
  public byte[][] longKeys = new byte[0][];

  /// Whether any key is there.
  boolean hasLongKeys;

  /// For the devices with [Device#JOBS], once it has been asked for.
  @Nullable JobList[] jobs = new JobList[0];

  public final Suspects suspects = new Suspects();
  public final Tentatives tentatives;
  public final GapNotes notes = new GapNotes();
  public final LonePositions lonePositions = new LonePositions();

  /// See [ShortVersions].
  final long firstVersion;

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
    if (devices > capacity()) {
      resize(Math.max(devices, capacity() + capacity() / 2 + 16));
    }
  }

  public int capacity() {
    return longKeys.length;
  }

  /// No device may have a number beyond the new capacity.
  public void resize(int capacity) {
    int old = Math.min(capacity(), capacity);
    words = Arrays.copyOf(words, PADDING_WORDS + Math.multiplyExact(capacity, DeviceRow.WORDS));
    longKeys = Arrays.copyOf(longKeys, capacity);
    Arrays.fill(longKeys, old, capacity, NO_KEY);
    resizeParts(capacity);
  }

  private void resizeParts(int capacity) {
    episodes.reserve(capacity);
    extras.reserve(capacity);
    jobs = Arrays.copyOf(jobs, capacity);
    suspects.reserve(capacity);
    tentatives.reserve(capacity);
    notes.reserve(capacity);
    lonePositions.reserve(capacity);
  }

  /// For rows with no device yet: goes on with another's rows and keys, but none of their parts.
  public void takeOver(Rows from) {
    words = from.words;
    longKeys = from.longKeys;
    hasLongKeys = from.hasLongKeys;
    resizeParts(capacity());
  }

  /// Gives a device the state of another, with which it then shares objects, and no clearance.
  public void copy(Rows from, int fromIndex, int index) {
    clear(index);
    System.arraycopy(from.words, offset(fromIndex), words, offset(index), DeviceRow.STATE_WORDS);
    jobs[index] = from.jobs[fromIndex];
    longKeys[index] = from.longKeys[fromIndex];
    hasLongKeys |= from.hasLongKeys;
    Part.copyAll(from, fromIndex, this, index);
  }

  public void clear(int index) {
    Arrays.fill(words, offset(index), offset(index + 1), 0);
    jobs[index] = null;
    longKeys[index] = NO_KEY;
    Part.dropAll(this, index);
  }

  /// An empty writer, good until the next call. Unlike a new one, it is in the processor's cache.
  public StateWriter scratch() {
    scratch.clear();
    return scratch;
  }

  /// See `ReadAhead`.
  public long touchRow(int index) {
    long[] all = words;
    int at = offset(index);
    return all[at] + all[at + 8] + all[at + 16] + all[at + 24] + all[at + DeviceRow.WORDS - 1];
  }

  /// Reads the parts of a range of devices that do not lie in their order.
  public void touchParts(int first, int end) {
    int[] devices = new int[end - first];
    int count = 0;
    for (int index = first; index < end; index++) {
      devices[count] = index;
      count += extras.object(index) == null ? 0 : 1;
    }
    readSum += extras.touch(devices, count, false) + extras.touchPacked(first, end);
    Arrays.setAll(devices, i -> first + i);
    readSum += suspects.touch(devices, devices.length) + tentatives.touch(devices, devices.length);
    readSum += notes.touch(devices, devices.length);
  }

  long touchLongKey(int index) {
    byte[] key = longKeys[index];
    return key.length == 0 ? 0 : key[key.length - 1];
  }
}
