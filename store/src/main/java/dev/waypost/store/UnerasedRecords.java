package dev.waypost.store;

import dev.waypost.model.Alert;
import dev.waypost.model.AlertCursor;
import dev.waypost.model.AlertItems;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.Amendment;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.SlotRange;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Records as erasure leaves them. Only the `forEach` methods differ from the source's.
record UnerasedRecords(AlertRecords source, Erased erased) implements AlertRecords {
  static AlertRecords of(AlertRecords source, Erased erased) {
    return erased.all().isEmpty() ? source : new UnerasedRecords(source, erased);
  }

  @Override
  public boolean forEach(IntList offsets, AlertPlace from, Visitor visitor) throws IOException {
    return source.forEach(offsets, from, sifting(visitor));
  }

  @Override
  public boolean forEach(AlertPlace from, Visitor visitor) throws IOException {
    return source.forEach(from, sifting(visitor));
  }

  @Override
  public boolean forEachOf(String operator, AlertPlace from, Visitor visitor) throws IOException {
    return source.forEachOf(operator, from, sifting(visitor));
  }

  /// Whether the source has none of this operator's records that erasure would change. Only a
  /// device's own shard knows which of its visits go, so the other half of a split keeps none.
  boolean leavesAlone(String operator, SlotRange slots) throws IOException {
    Visitor unchanged = record -> !isStray(keyOf(record), slots) && record.equals(restOf(record));
    return source.forEach(list(operator, null), AlertPlace.START, unchanged)
        && source.forEach(
            list(AlertRecords.amendmentsOf(operator), null), AlertPlace.START, unchanged);
  }

  private boolean isStray(byte[] key, SlotRange slots) {
    return !erased.of(key, 0).isEmpty() && !slots.contains(DeviceKey.slot(DeviceKey.hash(key, 0)));
  }

  /// It lies at offset 0.
  private static byte[] keyOf(Stored record) {
    if (record.group() != 0) {
      return record.bytes();
    }
    Amendment amendment = Amendment.readFrom(new ByteReader(record.bytes()));
    return DeviceKey.of(amendment.operator(), amendment.device());
  }

  private Visitor sifting(Visitor visitor) {
    return record -> {
      Stored rest = restOf(record);
      return rest == null || visitor.visit(rest);
    };
  }

  private @Nullable Stored restOf(Stored record) {
    if (record.group() == 0) {
      Amendment amendment = Amendment.readFrom(new ByteReader(record.bytes()));
      List<Erased.Logged> own =
          erased.of(DeviceKey.of(amendment.operator(), amendment.device()), 0);
      long millis = amendment.loggedEnteredAtMillis();
      return covers(own, record, amendment.episode(), millis, millis) ? null : record;
    }
    List<Erased.Logged> own = erased.of(record.bytes(), 0);
    if (own.isEmpty()) {
      return record;
    }
    AlertCursor group = AlertCursor.over(record.bytes());
    group.next();
    if (!group.isAttachment()) {
      return restOfGroup(own, record, group);
    }
    Correction version = Correction.at(group);
    if (version.kind() == Correction.Kind.ERASED) {
      // A reader of changes may have yet to hear of it, for as long as the operator is there.
      return hiding(own, record).anyMatch(each -> each.order().device() == null) ? null : record;
    }
    boolean goes =
        covers(own, record, version.visit().episode(), version.firstMillis(), version.lastMillis());
    return goes ? null : record;
  }

  private static @Nullable Stored restOfGroup(
      List<Erased.Logged> own, Stored record, AlertCursor group) {
    if (hiding(own, record).anyMatch(each -> coversAll(each, record, group.items()))) {
      return null;
    }
    List<Alert> all = new ArrayList<>();
    Set<Alert> lost = new HashSet<>();
    var kept = new AlertWriter();
    AlertItems item = group.items();
    item.beginCopy(kept);
    while (item.next()) {
      Alert alert = item.toAlert();
      all.add(alert);
      if (covers(own, record, alert.episode(), item.sinceMillis(), item.timeMillis())
          || own.stream().anyMatch(each -> each.hidesOpen(alert.episode(), record.stamp()))) {
        lost.add(alert);
      } else {
        item.copyTo(kept, item.flags());
      }
    }
    kept.endGroup();
    if (lost.isEmpty() || kept.alerts() == 0) {
      return lost.isEmpty() ? record : null;
    }
    var rest = new ByteWriter().raw(kept.toByteArray());
    Holes.write(record, all, lost, rest);
    return new Stored(record.stamp(), record.group(), rest.toByteArray(), record.next());
  }

  /// It hashes no episode, of which a device may have millions.
  private static boolean coversAll(Erased.Logged erasure, Stored record, AlertItems item) {
    while (item.next()) {
      if (!erasure.coversAt(item.sinceMillis(), item.timeMillis(), record.stamp())) {
        return false;
      }
    }
    return true;
  }

  /// What is decided after an erasure is sifted before it is logged.
  private static Stream<Erased.Logged> hiding(List<Erased.Logged> own, Stored record) {
    return own.stream().filter(each -> each.isHidden() && record.stamp() < each.stamp());
  }

  private static boolean covers(
      List<Erased.Logged> own, Stored record, String episode, long firstMillis, long lastMillis) {
    return hiding(own, record)
        .anyMatch(
            each ->
                each.episodes().contains(episode)
                    || each.coversAt(firstMillis, lastMillis, record.stamp()));
  }

  @Override
  public long afterStamp() {
    return source.afterStamp();
  }

  @Override
  public boolean isIndexed() throws IOException {
    return source.isIndexed();
  }

  @Override
  public @Nullable IntList notices(@Nullable String operator, int[] keys) throws IOException {
    return source.notices(operator, keys);
  }

  @Override
  public Stored record(int offset) throws IOException {
    return source.record(offset);
  }

  @Override
  public int size() throws IOException {
    return source.size();
  }

  @Override
  public byte[] read(int offset, int length) throws IOException {
    return source.read(offset, length);
  }

  @Override
  public IntList list(String name, @Nullable Selection selection) throws IOException {
    return source.list(name, selection);
  }

  @Override
  public Set<String> names() throws IOException {
    return source.names();
  }

  @Override
  public long weight(String name) throws IOException {
    return source.weight(name);
  }
}
