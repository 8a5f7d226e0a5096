package dev.waypost.store;

import dev.waypost.model.ByteReader;
import dev.waypost.model.DeviceKey;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/// The records that an [AlertHead] had at one moment. It has no lists, and picks records by running
/// through their [RecordMarks]. For one thread.
final class HeadRecords implements AlertRecords {
  private final long afterStamp;
  private final boolean isIndexed;
  private final byte[] bytes;
  private final int size;
  private final int[] offsets;
  private final int count;
  private final RecordMarks marks;
  private final ByteReader in;
  private @Nullable SortedMap<String, AlertLists.Listing> lists;

  HeadRecords(
      long afterStamp, boolean isIndexed, ByteReader body, IntArrayList starts, RecordMarks marks) {
    this.afterStamp = afterStamp;
    this.isIndexed = isIndexed;
    this.marks = marks;
    in = body;
    bytes = body.array();
    size = body.remaining();
    offsets = starts.elements();
    count = starts.size();
  }

  @Override
  public long afterStamp() {
    return afterStamp;
  }

  @Override
  public boolean isIndexed() {
    return isIndexed;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public byte[] read(int offset, int length) {
    return Arrays.copyOfRange(bytes, offset, offset + length);
  }

  @Override
  public Stored record(int offset) {
    in.position(offset);
    return new Stored(afterStamp + in.varint(), in.count(), in.blob(), in.position());
  }

  /// Moves `in` to the bytes of the record with this number, and returns its group's number.
  private int open(int number) {
    in.position(offsets[number]);
    in.varint();
    int group = in.count();
    in.count();
    return group;
  }

  /// The number of the first record with this stamp or a later one.
  private int firstFrom(long stamp) {
    int low = 0;
    for (int high = stamp <= afterStamp ? 0 : count; low < high; ) {
      int middle = (low + high) >>> 1;
      in.position(offsets[middle]);
      if (afterStamp + in.varint() < stamp) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /// The operators with groups after a stamp.
  Set<String> alertedAfter(long stamp) {
    Set<String> operators = new HashSet<>();
    LongSet met = new LongOpenHashSet();
    for (int i = firstFrom(stamp + 1); i < count; i++) {
      if (open(i) > 0 && met.add(DeviceKey.operatorCode(bytes, in.position()))) {
        operators.add(DeviceKey.operator(bytes, in.position()));
      }
    }
    return operators;
  }

  @Override
  public boolean forEach(AlertPlace from, Visitor visitor) {
    for (int i = firstFrom(from.stamp()); i < count; i++) {
      if (!visit(i, from, visitor)) {
        return false;
      }
    }
    return true;
  }

  @Override
  public boolean forEachOf(String operator, AlertPlace from, Visitor visitor) {
    long code = DeviceKey.operatorCode(operator);
    IntList numbers = marks.mayBeOf(code, firstFrom(from.stamp()), bytes, offsets, count);
    for (int i = numbers.size() - 1; i >= 0; i--) {
      if (isGroupOf(code, numbers.getInt(i)) && !visit(numbers.getInt(i), from, visitor)) {
        return false;
      }
    }
    return true;
  }

  /// Returns whether to go on.
  private boolean visit(int number, AlertPlace from, Visitor visitor) {
    Stored record = record(offsets[number]);
    return record.isBefore(from) || visitor.visit(record);
  }

  private boolean isGroupOf(long operatorCode, int number) {
    return open(number) > 0 && DeviceKey.operatorCode(bytes, in.position()) == operatorCode;
  }

  /// A list would go through all records for each page.
  @Override
  public boolean forEachOf(Selection selection, AlertPlace from, Visitor visitor)
      throws IOException {
    return (selection.device() == null && AlertKeys.of(selection, afterStamp) == null)
        ? forEachOf(selection.operator(), from, visitor)
        : AlertRecords.super.forEachOf(selection, from, visitor);
  }

  @Override
  public IntList list(String name, @Nullable Selection selection) {
    if (selection != null && name.equals(selection.operator())) {
      return picked(selection);
    }
    if (selection != null && name.equals(AlertRecords.correctionsOf(selection.operator()))) {
      IntPredicate corrections = groupsOf(selection.operator(), RecordMarks.CORRECTION, marks());
      return selection.device() == null
          ? offsetsOf(corrections)
          : offsetsOf(selection.operator(), selection.device(), corrections);
    }
    if (selection != null && !marks.hasAmendments(bytes, offsets, count)) {
      return IntList.of();
    }
    AlertLists.Listing list = lists().get(name);
    return list == null ? IntList.of() : list.offsets;
  }

  private IntList picked(Selection selection) {
    long[] all = marks();
    IntPredicate own = groupsOf(selection.operator(), 0, all);
    if (selection.device() != null) {
      return offsetsOf(selection.operator(), selection.device(), own);
    }
    int[] keys = AlertKeys.of(selection, afterStamp);
    if (keys != null && keys.length == 0) {
      return IntList.of();
    }
    return offsetsOf(keys == null ? own : own.and(having(keys, selection.episode() != null)));
  }

  @Override
  public IntList notices(@Nullable String operator, int[] keys) {
    long[] all = marks();
    IntPredicate notices =
        operator == null
            ? i -> (all[i] & RecordMarks.NOTICE) != 0
            : groupsOf(operator, RecordMarks.NOTICE, all);
    return offsetsOf(notices);
  }

  private IntPredicate having(int[] keys, boolean ofEpisodes) {
    var reader = new AlertKeys();
    return i -> {
      open(i);
      IntList own = reader.of(bytes, in.position(), in.remaining(), ofEpisodes);
      for (int k = 0; k < own.size(); k++) {
        if (Arrays.binarySearch(keys, own.getInt(k)) >= 0) {
          return true;
        }
      }
      return false;
    };
  }

  /// An operator's groups that have these flags.
  private IntPredicate groupsOf(String operator, long flags, long[] all) {
    long code = DeviceKey.operatorCode(operator);
    long wanted = RecordMarks.operatorOf(code) | flags;
    long mask = RecordMarks.OPERATOR | flags;
    return i -> (all[i] & mask) == wanted && isGroupOf(code, i);
  }

  private IntList offsetsOf(String operator, String device, IntPredicate picks) {
    int hash = RecordMarks.deviceOf(DeviceKey.of(operator, device), 0);
    IntList found = marks.ofDevice(hash, bytes, offsets, count);
    found.removeIf(picks.negate());
    found.replaceAll((int number) -> offsets[number]);
    return found;
  }

  private IntList offsetsOf(IntPredicate picks) {
    var found = new IntArrayList();
    for (int i = 0; i < count; i++) {
      if (picks.test(i)) {
        found.add(offsets[i]);
      }
    }
    return found;
  }

  private long[] marks() {
    return marks.of(bytes, offsets, count);
  }

  private SortedMap<String, AlertLists.Listing> lists() {
    if (lists == null) {
      lists = AlertLists.of(bytes, size);
    }
    return lists;
  }

  @Override
  public Set<String> names() {
    return lists().keySet();
  }

  @Override
  public long weight(String name) {
    AlertLists.Listing list = lists().get(name);
    return list == null ? 0 : list.weight;
  }
}
