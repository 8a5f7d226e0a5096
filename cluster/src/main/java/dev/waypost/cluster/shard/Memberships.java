package dev.waypost.cluster.shard;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.SlotRange;
import dev.waypost.store.AlertSieve;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SortedMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// When a shard's devices joined and left their groups, in its notes. Changes are logged among the
/// positions, so whether an alert was a member's is the same on every replica, and for good.
///
/// A note holds the stamps of the entries at which one device joined and left one group, in turn.
/// One that is full is put away under its last stamp, and never changes again.
public record Memberships(NavigableMap<String, byte[]> notes) {
  /// A group's devices are dealt into so many pages.
  public static final int PAGES = 64;

  private static final String PREFIX = "member\n";

  private static final String PUT_AWAY = "member before\n";

  /// A note that is in use keeps its expired spells, so it must be short.
  private static final int MOST_STAMPS = 32;

  /// On the heap, besides its key's and its value's contents.
  private static final int NOTE_BYTES = 110;

  /// What one note says.
  ///
  /// @param leftStamp when it last left, or null if it is a member
  public record Member(String noteKey, String pageKey, String device, @Nullable Long leftStamp) {
    public String operator() {
      return pageKey.substring(0, pageKey.indexOf('\n'));
    }

    public Command.Note deletion() {
      return new Command.Note(noteKey, null);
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

  private static String putAwayKey(String pageKey, String device, long lastStamp) {
    return PUT_AWAY + pageKey + "\n" + device + "\n" + HexFormat.of().toHexDigits(lastStamp);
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
      long[] stamps = stampsBefore(stamp, pageKey(operator, group, page), device);
      if (Arrays.stream(stamps).filter(each -> each < stamp).count() % 2 == 1) {
        return true;
      }
    }
    return false;
  }

  /// Those of the one note that can hold a spell round a stamp.
  private long[] stampsBefore(long stamp, String pageKey, String device) {
    long[] newest = stampsIn(notes.get(noteKey(pageKey, device)));
    if (newest.length > 0 && newest[0] < stamp) {
      return newest;
    }
    var older = notes.ceilingEntry(putAwayKey(pageKey, device, stamp));
    boolean isOwn =
        older != null && older.getKey().compareTo(putAwayKey(pageKey, device, Long.MAX_VALUE)) < 0;
    return stampsIn(isOwn ? older.getValue() : null);
  }

  /// The newest note of each present and former member, of one page or of all.
  public List<Member> members(@Nullable String pageKey) {
    return membersUnder(pageKey == null ? PREFIX : noteKey(pageKey, "")).toList();
  }

  /// Every note, so that a device may come several times.
  public List<Member> all() {
    return Stream.of(PREFIX, PUT_AWAY).flatMap(this::membersUnder).toList();
  }

  /// The same for one device, or with null for all of an operator's.
  public List<Member> of(String operator, @Nullable String device) {
    if (device == null) {
      return Stream.of(PREFIX, PUT_AWAY)
          .flatMap(kind -> membersUnder(kind + operator + "\n"))
          .toList();
    }
    String rest = "\n" + pageOf(operator, device) + "\n" + device;
    List<Member> found = new ArrayList<>();
    for (String group : namesUnder(PREFIX + operator + "\n")) {
      String key = PREFIX + operator + "\n" + group + rest;
      byte[] note = notes.get(key);
      if (note != null) {
        found.add(member(Map.entry(key, note)));
      }
    }
    for (String group : namesUnder(PUT_AWAY + operator + "\n")) {
      membersUnder(PUT_AWAY + operator + "\n" + group + rest + "\n").forEach(found::add);
    }
    return found;
  }

  /// The change that rids a note of its finished spells which began before a stamp, if it has any.
  public Optional<Command.Note> withoutSpellsBefore(long stamp, Member member) {
    long[] stamps = stampsIn(notes.get(member.noteKey));
    int first = 0;
    while (first + 1 < stamps.length && stamps[first] < stamp) {
      first += 2;
    }
    var rest = new ByteWriter();
    Arrays.stream(stamps).skip(first).forEach(rest::varint);
    return first == 0
        ? Optional.empty()
        : Optional.of(
            new Command.Note(member.noteKey, rest.size() == 0 ? null : rest.toByteArray()));
  }

  private Stream<Member> membersUnder(String prefix) {
    return under(prefix).entrySet().stream().map(Memberships::member);
  }

  /// What the keys with a prefix have between it and their next line end, each once.
  private List<String> namesUnder(String prefix) {
    List<String> names = new ArrayList<>();
    String key = notes.ceilingKey(prefix);
    while (key != null && key.startsWith(prefix)) {
      names.add(key.substring(prefix.length(), key.indexOf('\n', prefix.length())));
      key = notes.ceilingKey(beyond(prefix + names.getLast() + "\n"));
    }
    return names;
  }

  private static Member member(Map.Entry<String, byte[]> note) {
    String key = note.getKey();
    String pageAndDevice =
        key.startsWith(PREFIX)
            ? key.substring(PREFIX.length())
            : key.substring(PUT_AWAY.length(), key.lastIndexOf('\n'));
    long[] stamps = stampsIn(note.getValue());
    int cut = pageAndDevice.lastIndexOf('\n');
    return new Member(
        note.getKey(),
        pageAndDevice.substring(0, cut),
        pageAndDevice.substring(cut + 1),
        stamps.length % 2 == 0 ? stamps[stamps.length - 1] : null);
  }

  /// The most that a device's joining and later leaving add to [#heapBytes].
  public static long bytesOfSpell(String pageKey, String device) {
    return NOTE_BYTES + putAwayKey(pageKey, device, 0).length() + 2L * Long.BYTES;
  }

  public long heapBytes(String operator) {
    long bytes = 0;
    for (String prefix : List.of(PREFIX, PUT_AWAY)) {
      for (Map.Entry<String, byte[]> note : under(prefix + operator + "\n").entrySet()) {
        bytes += NOTE_BYTES + note.getKey().length() + note.getValue().length;
      }
    }
    return bytes;
  }

  /// By operator.
  public Map<String, Long> heapBytes() {
    Map<String, Long> bytes = new HashMap<>();
    for (String prefix : List.of(PREFIX, PUT_AWAY)) {
      namesUnder(prefix).forEach(operator -> bytes.computeIfAbsent(operator, this::heapBytes));
    }
    return bytes;
  }

  private SortedMap<String, byte[]> under(String prefix) {
    return notes.subMap(prefix, beyond(prefix));
  }

  /// For a prefix that ends with a line end.
  private static String beyond(String prefix) {
    return prefix.substring(0, prefix.length() - 1) + (char) ('\n' + 1);
  }

  void apply(long stamp, Command.Members change) {
    change.devices().forEach(device -> set(change.pageKey(), device, change.join(), stamp));
  }

  /// Readers take no lock, so a full note is put away before it is replaced.
  private void set(String pageKey, String device, boolean isMember, long stamp) {
    String key = noteKey(pageKey, device);
    byte[] note = notes.getOrDefault(key, new byte[0]);
    long[] stamps = stampsIn(note);
    if (isMember != (stamps.length % 2 == 1)) {
      var out = new ByteWriter();
      if (stamps.length == MOST_STAMPS) {
        notes.put(putAwayKey(pageKey, device, stamps[MOST_STAMPS - 1]), note);
      } else {
        out.raw(note, 0, note.length);
      }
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
