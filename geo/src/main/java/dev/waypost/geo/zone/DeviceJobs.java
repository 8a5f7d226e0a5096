package dev.waypost.geo.zone;

import static dev.waypost.geo.memory.Layouts.INT;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.waypost.geo.memory.HashSlots;
import dev.waypost.geo.memory.Image;
import dev.waypost.geo.memory.Memory;
import dev.waypost.geo.memory.Region;
import dev.waypost.model.DeviceKey;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.stream.IntStream;

/// For each device, the revisions that name it in `only_devices`: a chain, newest first. Devices
/// are given as a [DeviceKey] at offset 0. One thread adds; any may read.
///
/// ```
/// link   revision:4  the link before, counted from 1:4
/// ```
public final class DeviceJobs {
  private static final int LINK_BYTES = 8;

  private final Revisions revisions;
  private final Region links;
  private final HashSlots newest;
  private Hasher64 hasher;

  public DeviceJobs(Revisions revisions, Memory index) {
    this.revisions = revisions;
    links = index.newRegion();
    newest = new HashSlots(index);
    hasher = Hashing.komihash5_0(newest.seed());
  }

  /// Lists a revision, which is newer than any so far, for each of its devices.
  public void add(int revision) {
    for (byte[] key : revisions.deviceKeys(revision)) {
      int before = newest(key);
      long link = links.allocate(LINK_BYTES);
      links.memory().set(INT, link, revision);
      links.memory().set(INT, link + Integer.BYTES, before);
      newest.put(hash(key), before, Math.toIntExact(link / LINK_BYTES + 1));
    }
  }

  /// How often all revisions together name a device.
  public long names() {
    return links.usedBytes() / LINK_BYTES;
  }

  /// How many revisions name this one.
  public int names(byte[] key) {
    int count = 0;
    for (int link = newest(key); link != HashSlots.ABSENT; link = field(link, Integer.BYTES)) {
      count++;
    }
    return count;
  }

  /// Those that were made after one version and up to another, oldest first.
  public int[] between(byte[] key, long afterVersion, long throughVersion) {
    int first = revisions.endOf(afterVersion);
    int end = revisions.endOf(throughVersion);
    IntArrayList found = new IntArrayList(0);
    for (int link = newest(key);
        link != HashSlots.ABSENT && revision(link) >= first;
        link = field(link, Integer.BYTES)) {
      if (revision(link) < end) {
        found.add(revision(link));
      }
    }
    return IntArrays.reverse(found.toIntArray());
  }

  /// Those up to a version, and the later revisions of their zones: all that may change anything
  /// for the device.
  public IntStream concerning(byte[] key, long version) {
    int[] named = between(key, 0, version);
    int end = revisions.endOf(version);
    return Arrays.stream(named)
        .flatMap(
            first ->
                IntStream.iterate(
                    first,
                    each ->
                        each == first
                            || (each != Revisions.NONE
                                && each < end
                                && Arrays.binarySearch(named, each) < 0),
                    revisions::next));
  }

  private int newest(byte[] key) {
    return newest.find(
        hash(key), 0, (link, _) -> revisions.namesAt(revision(link), place(link), key));
  }

  /// A revision's links follow one another, in the order of its devices. Their count fits a byte.
  private int place(int link) {
    int revision = revision(link);
    int first = link;
    for (int step = Integer.highestOneBit(Byte.MAX_VALUE); step > 0; step /= 2) {
      first -= first > step && revision(first - step) == revision ? step : 0;
    }
    return link - first;
  }

  private int revision(int link) {
    return field(link, 0);
  }

  private int field(int link, int offset) {
    return links.memory().get(INT, (link - 1L) * LINK_BYTES + offset);
  }

  private int hash(byte[] key) {
    return (int) hasher.hashBytesToLong(key, 0, DeviceKey.length(key, 0));
  }

  public long bytes() {
    return links.usedBytes() + newest.bytes();
  }

  public void save(Image.Out out) {
    links.save(out);
    newest.save(out);
  }

  public void load(Image.In in) {
    links.load(in);
    newest.load(in);
    hasher = Hashing.komihash5_0(newest.seed());
  }
}
