package dev.waypost.cluster.shard;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.SlotRange;
import dev.waypost.store.AlertSieve;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/// When a shard's devices joined and left their groups, in its notes. Changes are logged among the
/// positions, so whether an alert was a member's is the same on every replica, and for good.
///
/// A note holds the stamps of the entries at which one device joined and left one group, in turn.
public record Memberships(NavigableMap<String, byte[]> notes) {
  /// A group's devices are dealt into so many pages.
  public static final int PAGES = 64;

  private static final String PREFIX = "member\n";

  /// Of a device that joins more often, the earliest times are forgotten.
  private static final int MOST_JOINS = 2_000;

  /// What one note says.
  ///
  /// @param leftStamp when it last left, or null if it is a member
  public record Member(String noteKey, String pageKey, String device, @Nullable Long leftStamp) {
    public String operator() {
      return pageKey.substring(0, pageKey.indexOf('\n'));
    }
  }

  public static int pageOf(String operator, String device) {
    return DeviceKey.slot(operator, device) / (SlotRange.SLOTS / PAGES);
  }

  /// No id has a line end.
  public static String pageKey(String operator, String group, int page) {
    return operator + "\n" + group + "\n" + page;
  }

  private static String noteKey(String pageKey, String device) {
    return PREFIX + pageKey + "\n" + device;
  }

  public static final Memberships NONE = new Memberships(Collections.emptyNavigableMap());

  /// Keeps the alerts of these groups' members. With no groups it keeps all.
  public AlertSieve sieve(Collection<String> groups) {
    return groups.isEmpty()
        ? AlertSieve.ALL
        : (stamp, alerts) -> wasInAny(alerts.operator(), groups, alerts.device(), stamp);
  }

  /// Whether a device was in any of some groups when the entry with this stamp was judged.
  boolean wasInAny(String operator, Collection<String> groups, String device, long stamp) {
    int page = pageOf(operator, device);
    for (String group : groups) {
      long[] stamps = stampsIn(notes.get(noteKey(pageKey(operator, group, page), device)));
      if (Arrays.stream(stamps).filter(each -> each < stamp).count() % 2 == 1) {
        return true;
      }
    }
    return false;
  }

  /// Present and former ones, of one page or of all.
  public List<Member> members(@Nullable String pageKey) {
    String prefix = pageKey == null ? PREFIX : noteKey(pageKey, "");
    String beyond = prefix.substring(0, prefix.length() - 1) + (char) ('\n' + 1);
    return notes.subMap(prefix, beyond).entrySet().stream()
        .map(note -> member(note.getKey(), stampsIn(note.getValue())))
        .toList();
  }

  private static Member member(String key, long[] stamps) {
    int cut = key.lastIndexOf('\n');
    return new Member(
        key,
        key.substring(PREFIX.length(), cut),
        key.substring(cut + 1),
        stamps.length % 2 == 0 ? stamps[stamps.length - 1] : null);
  }

  void apply(long stamp, Command.Members change) {
    change
        .devices()
        .forEach(device -> set(noteKey(change.pageKey(), device), change.join(), stamp));
  }

  private void set(String key, boolean isMember, long stamp) {
    long[] stamps = stampsIn(notes.get(key));
    if (isMember != (stamps.length % 2 == 1)) {
      var out = new ByteWriter();
      Arrays.stream(stamps).skip(stamps.length < 2 * MOST_JOINS ? 0 : 2).forEach(out::varint);
      notes.put(key, out.varint(stamp).toByteArray());
    }
  }

  private static long[] stampsIn(byte @Nullable [] note) {
    LongStream.Builder stamps = LongStream.builder();
    for (var in = new ByteReader(note == null ? new byte[0] : note); in.hasMore(); ) {
      stamps.add(in.varint());
    }
    return stamps.build().toArray();
  }
}
