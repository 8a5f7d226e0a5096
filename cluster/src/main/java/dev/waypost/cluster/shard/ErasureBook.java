package dev.waypost.cluster.shard;

import static java.util.Objects.requireNonNull;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.Erasure;
import dev.waypost.model.Position;
import dev.waypost.store.AlertPlace;
import dev.waypost.store.Erased;
import dev.waypost.store.StampClock;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// A shard's erasures, as they lie among its notes.
///
/// ```
/// erasure/ID             the order | varint stamp | varint hidden stamp | text last episode announced
///                        | optionally: signed judged time | the place up to which visits are announced
///                        | after that, optionally: the clock
///                        | after that, if it goes by rows' entries too: varint 1
/// erased-visits/ID/...   text episode*, until they have left the files
/// erased-stays/ID/STAMP  text episode*, of the stays that the entry with that stamp ended
/// erasure-ahead/ID       empty, while the device has an open stay that may yet reach the period
/// ```
final class ErasureBook {
  private static final String ERASURES = "erasure/";
  private static final String EPISODES = "erased-visits/";
  private static final String STAYS = "erased-stays/";
  private static final String AHEAD = "erasure-ahead/";

  /// How far an erasure has come. See [Erased.Logged].
  record Step(
      Erasure order,
      long stamp,
      long hiddenStamp,
      String announced,
      long judgedMillis,
      AlertPlace place,
      StampClock clock,
      boolean goesByEntries) {
    static Step first(Erasure order, long stamp, StampClock clock, boolean goesByEntries) {
      return new Step(order, stamp, 0, "", Position.ABSENT, AlertPlace.START, clock, goesByEntries);
    }

    static @Nullable Step in(Map<String, byte[]> notes, String id) {
      byte[] note = notes.get(ERASURES + id);
      return note == null ? null : fromBytes(note);
    }

    Step judgedUpTo(long millis) {
      return new Step(order, stamp, hiddenStamp, announced, millis, place, clock, goesByEntries);
    }

    Step announcedUpTo(String episode, AlertPlace next, long hidden) {
      return new Step(order, stamp, hidden, episode, judgedMillis, next, clock, goesByEntries);
    }

    private static Step fromBytes(byte[] note) {
      var in = new ByteReader(note);
      Erasure order = Erasure.readFrom(in);
      return new Step(
          order,
          in.varint(),
          in.varint(),
          in.text(),
          in.hasMore() ? in.signed() : Position.ABSENT,
          in.hasMore() ? AlertPlace.readFrom(in) : AlertPlace.START,
          in.hasMore() ? StampClock.readFrom(in) : StampClock.PLAIN,
          in.hasMore() && in.varint() == 1);
    }

    private byte[] toBytes() {
      var out = new ByteWriter();
      order.writeTo(out);
      out.varint(stamp).varint(hiddenStamp).text(announced);
      boolean hasClock = goesByEntries || !clock.isPlain();
      if (hasClock || judgedMillis != Position.ABSENT || !place.equals(AlertPlace.START)) {
        place.writeTo(out.signed(judgedMillis));
      }
      if (hasClock) {
        clock.writeTo(out);
      }
      if (goesByEntries) {
        out.varint(1);
      }
      return out.toByteArray();
    }
  }

  private final NavigableMap<String, byte[]> notes;
  private final Map<String, Erased.Logged> decoded = new TreeMap<>();
  private final Set<String> changed = new HashSet<>();

  ErasureBook(NavigableMap<String, byte[]> notes) {
    this.notes = notes;
    changed.addAll(idsUnder(ERASURES));
  }

  /// The keys of the notes that an erasure needs only until it has left the files.
  static Set<String> leftovers(SortedMap<String, byte[]> notes, String id) {
    return under(notes, EPISODES + id + "/").keySet();
  }

  @Nullable Step get(String id) {
    return Step.in(notes, id);
  }

  void put(Step step) {
    notes.put(ERASURES + step.order.id(), step.toBytes());
    changed.add(step.order.id());
  }

  void addVisits(String id, String name, Collection<String> episodes) {
    add(id, EPISODES + id + "/" + name, episodes);
  }

  void addStays(String id, long stamp, Collection<String> episodes) {
    add(id, STAYS + id + "/" + stamp, episodes);
  }

  private void add(String id, String key, Collection<String> episodes) {
    if (!episodes.isEmpty()) {
      var note = new ByteWriter().raw(notes.getOrDefault(key, new byte[0]));
      episodes.forEach(note::text);
      notes.put(key, note.toByteArray());
      changed.add(id);
    }
  }

  /// The erasures whose periods lie ahead of an open stay.
  List<String> ahead() {
    return idsUnder(AHEAD);
  }

  void setAhead(String id, boolean isAhead) {
    if (isAhead) {
      notes.putIfAbsent(AHEAD + id, new byte[0]);
    } else {
      notes.remove(AHEAD + id);
    }
  }

  boolean hasChanged() {
    return !changed.isEmpty();
  }

  /// It decodes only those that have changed since the last call.
  Erased read() {
    changed.forEach(id -> decoded.put(id, decode(requireNonNull(get(id)))));
    changed.clear();
    return new Erased(List.copyOf(decoded.values()));
  }

  private Erased.Logged decode(Step step) {
    String id = step.order.id();
    Set<String> episodes = new HashSet<>();
    if (step.hiddenStamp > 0) {
      under(notes, EPISODES + id + "/").values().forEach(note -> forEachText(note, episodes::add));
    }
    Map<String, Long> ended = new HashMap<>();
    String stays = STAYS + id + "/";
    under(notes, stays)
        .forEach(
            (key, note) ->
                forEachText(
                    note,
                    episode -> ended.put(episode, Long.valueOf(key.substring(stays.length())))));
    return new Erased.Logged(
        step.order,
        step.stamp,
        step.hiddenStamp,
        episodes,
        ended,
        step.judgedMillis,
        step.clock,
        step.goesByEntries);
  }

  private static void forEachText(byte[] note, Consumer<String> action) {
    for (var in = new ByteReader(note); in.hasMore(); ) {
      action.accept(in.text());
    }
  }

  /// Has an erasure decoded again if the note with this key, which is being deleted, is its own.
  void dropping(String key) {
    if (key.startsWith(EPISODES) && notes.remove(key) != null) {
      changed.add(key.substring(EPISODES.length(), key.indexOf('/', EPISODES.length())));
    }
  }

  private List<String> idsUnder(String prefix) {
    return under(notes, prefix).keySet().stream()
        .map(key -> key.substring(prefix.length()))
        .toList();
  }

  private static SortedMap<String, byte[]> under(SortedMap<String, byte[]> notes, String prefix) {
    return notes.subMap(prefix, prefix + Character.MAX_VALUE);
  }
}
