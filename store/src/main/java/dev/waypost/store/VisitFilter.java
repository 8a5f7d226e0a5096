package dev.waypost.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.waypost.model.Alert;
import dev.waypost.model.AlertItems;
import dev.waypost.model.Amendment;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.LittleEndian;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Objects;
import java.util.stream.Stream;

/// Says whether a few dozen records may hold a visit that a [Selection] picks, without reading
/// them.
///
/// ```
/// filter = zigzag earliest enter | zigzag latest exit - earliest enter | varint word count | words
/// ```
///
/// The words are a Bloom filter of the zones and devices of the exits and corrections. Each id sets
/// five bits of one word, so a test is one load.
final class VisitFilter {
  /// With four ids in a word, about one test in 200 is wrong.
  private static final int IDS_PER_WORD = 4;

  private static final Hasher64 HASH = Hashing.komihash5_0();

  private final Selection selection;
  private final long[] required;

  VisitFilter(Selection selection) {
    this.selection = selection;
    required =
        Stream.of(selection.device(), selection.zone())
            .filter(Objects::nonNull)
            .mapToLong(VisitFilter::hash)
            .toArray();
  }

  /// Reads a filter and tests it.
  boolean mayMatch(ByteReader in) {
    long first = in.signed();
    long last = first + in.signed();
    int words = in.count();
    int start = in.skip(words * Long.BYTES);
    boolean match = words > 0 && selection.overlaps(first, last);
    for (int i = 0; match && i < required.length; i++) {
      long word = LittleEndian.getLong(in.array(), start + wordOf(required[i], words) * Long.BYTES);
      match = (~word & bitsOf(required[i])) == 0;
    }
    return match;
  }

  /// Passes over a filter, as a test that everything passes.
  static boolean skip(ByteReader in) {
    in.signed();
    in.signed();
    in.skip(in.count() * Long.BYTES);
    return true;
  }

  /// Reads a filter, and adds the period outside which nothing passes it.
  static void addPeriodTo(Hours.Builder times, ByteReader in) {
    long first = in.signed();
    long last = first + in.signed();
    int words = in.count();
    in.skip(words * Long.BYTES);
    if (words > 0) {
      times.add(first, last);
    }
  }

  private static long hash(String id) {
    return HASH.hashBytesToLong(id.getBytes(UTF_8));
  }

  private static int wordOf(long hash, int words) {
    return (int) (((hash >>> 32) * words) >>> 32);
  }

  private static long bitsOf(long hash) {
    return 1L << hash
        | 1L << (hash >>> 6)
        | 1L << (hash >>> 12)
        | 1L << (hash >>> 18)
        | 1L << (hash >>> 24);
  }

  static final class Builder {
    private final LongArrayList hashes = new LongArrayList();
    private final AlertItems items = new AlertItems();
    private long first = Long.MAX_VALUE;
    private long last = Long.MIN_VALUE;

    /// @param ids as for [#drainTo]
    void addGroup(byte[] bytes, int offset, int length, boolean ids) {
      int before = hashes.size();
      if (items.wrap(bytes, offset, length).count() == 0) {
        Correction correction = Correction.at(bytes, offset, length);
        hashes.add(hash(correction.visit().zone()));
        first = Math.min(first, correction.firstMillis());
        last = Math.max(last, correction.lastMillis());
      }
      while (items.nextStay()) {
        if (items.type() == Alert.Type.EXIT) {
          hashes.add(ids ? HASH.hashBytesToLong(bytes, items.zoneOffset(), items.zoneLength()) : 0);
          first = Math.min(first, items.enteredAtMillis());
          last = Math.max(last, items.timeMillis());
        }
      }
      if (ids && hashes.size() > before) {
        hashes.add(
            HASH.hashBytesToLong(
                bytes,
                DeviceKey.deviceOffset(bytes, offset),
                DeviceKey.deviceLength(bytes, offset)));
      }
    }

    void addAmendment(ByteReader in) {
      Amendment amendment = Amendment.readFrom(in);
      hashes.add(hash(amendment.zone()));
      hashes.add(hash(amendment.device()));
      first = Math.min(first, amendment.loggedEnteredAtMillis());
      last = Math.max(last, amendment.loggedEnteredAtMillis());
    }

    /// Writes the filter of what was added, and starts another. Without `ids`, it has one word,
    /// which every id passes.
    void drainTo(ByteWriter out, boolean ids) {
      int count = Math.ceilDiv(hashes.size(), IDS_PER_WORD);
      long[] words = new long[ids ? count : Math.min(count, 1)];
      for (int i = 0; i < hashes.size(); i++) {
        words[wordOf(hashes.getLong(i), words.length)] |= ids ? bitsOf(hashes.getLong(i)) : -1;
      }
      out.signed(words.length == 0 ? 0 : first)
          .signed(words.length == 0 ? 0 : last - first)
          .varint(words.length);
      for (long word : words) {
        out.i64(word);
      }
      hashes.clear();
      first = Long.MAX_VALUE;
      last = Long.MIN_VALUE;
    }
  }
}
