package dev.waypost.store;

import dev.waypost.model.AlertCursor;
import dev.waypost.model.Amendment;
import dev.waypost.model.ByteReader;
import dev.waypost.model.DeviceKey;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.SortedMap;
import java.util.TreeMap;

/// Works out all the lists of some [AlertRecords].
final class AlertLists {
  static final int RECORDS_PER_SAMPLE = 64;

  /// Where a list's records start, and the bytes of those that it is the first list of.
  static final class Listing {
    final IntArrayList offsets = new IntArrayList(2);
    long weight;
  }

  private final SortedMap<String, Listing> byName = new TreeMap<>();
  private final Long2ObjectMap<Listing> byOperator = new Long2ObjectOpenHashMap<>();
  private final AlertCursor group = new AlertCursor();

  private AlertLists() {}

  static SortedMap<String, Listing> of(byte[] records, int size) {
    var lists = new AlertLists();
    var in = new ByteReader(records, 0, size);
    for (int number = 0; in.hasMore(); number++) {
      int start = in.position();
      in.varint();
      boolean isGroup = in.count() > 0;
      int length = in.count();
      int offset = in.skip(length);
      Listing own =
          isGroup
              ? lists.ofGroup(records, offset, length, start)
              : lists.ofAmendment(new ByteReader(records, offset, length));
      own.offsets.add(start);
      own.weight += in.position() - start;
      if (number % RECORDS_PER_SAMPLE == 0) {
        lists.named(AlertRecords.SAMPLE).offsets.add(start);
      }
    }
    return lists.byName;
  }

  private Listing ofGroup(byte[] records, int offset, int length, int start) {
    if (group.wrap(records, offset, length).next() && group.isAttachment()) {
      named(AlertRecords.correctionsOf(group.operator())).offsets.add(start);
    }
    long code = DeviceKey.operatorCode(records, offset);
    Listing own = byOperator.get(code);
    if (own == null) {
      own = named(group.operator());
      byOperator.put(code, own);
    }
    return own;
  }

  private Listing ofAmendment(ByteReader in) {
    return named(AlertRecords.amendmentsOf(Amendment.readFrom(in).operator()));
  }

  private Listing named(String name) {
    return byName.computeIfAbsent(name, _ -> new Listing());
  }
}
