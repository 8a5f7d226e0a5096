package dev.waypost.cluster.query;

import static java.util.Comparator.comparing;

import dev.waypost.model.DeviceKey;
import dev.waypost.model.SlotRange;
import dev.waypost.store.Selection;
import dev.waypost.store.Visit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/// Lists the stays that overlap a selection, where one device's visits to one zone with at most a
/// gap between them are one stay.
///
/// A shard's visits lie in the order in which they ended. So a page has the shard go through all of
/// the period, and keeps those of the devices that come next by their hashes.
public final class JoinedStays {
  /// Visits are read for this long beyond the period and the gap. The few stays that reach further
  /// are read again by themselves.
  private static final long MARGIN_MILLIS = Duration.ofDays(1).toMillis();

  private static final int STEP_VISITS = 5_000;

  private static final Comparator<Visit> IN_TURN =
      comparing(Visit::device)
          .thenComparing(Visit::zone)
          .thenComparingLong(Visit::enteredAtMillis)
          .thenComparingLong(Visit::endMillis);

  /// Gives the visits of a selection whose devices are in some slots.
  interface Source {
    Page<List<Visit>> visits(
        Selection selection, SlotRange slots, @Nullable String cursor, int limit);
  }

  /// @param slots how many to read at first
  private record Place(long hash, int slots) {}

  private final Source source;
  private final List<SlotRange> shards;
  private final Selection wanted;
  private final Selection widened;
  private final long gapMillis;

  JoinedStays(Source source, List<SlotRange> shards, Selection wanted, long gapMillis) {
    this.source = source;
    this.shards = wanted.device() == null ? shards : List.of(Walk.slotsOf(wanted));
    this.wanted = wanted;
    this.gapMillis = gapMillis;
    long margin = gapMillis + MARGIN_MILLIS;
    widened =
        wanted.between(
            Math.max(wanted.fromMillis(), Long.MIN_VALUE + margin) - margin,
            Math.min(wanted.toMillis(), Long.MAX_VALUE - margin) + margin);
  }

  /// The stays of about `limit` visits. A page passes that to keep one device's together.
  public Page<List<Stay>> page(@Nullable String cursor, int limit) {
    if (wanted.episode() != null) {
      return new Page<>(ofEpisode(), null);
    }
    Place from =
        cursor == null
            ? new Place(0, SlotRange.SLOTS)
            : Tokens.JOINED.read(cursor, in -> new Place(in.i64(), in.count()));
    List<Visit> visits = new ArrayList<>();
    Long restHash = null;
    int firstSlot = DeviceKey.slot(from.hash);
    int slot = firstSlot;
    int width = Math.clamp(from.slots, 1, SlotRange.SLOTS);
    for (SlotRange shard : shards) {
      while (restHash == null && slot < shard.to()) {
        int start = Math.max(slot, shard.from());
        slot = Math.min(shard.to(), start + width);
        restHash = addFirst(new SlotRange(start, slot), from.hash, limit - visits.size(), visits);
        width = Math.min(2 * width, SlotRange.SLOTS);
      }
    }
    return new Page<>(whole(join(visits)), restHash == null ? null : cursorAt(restHash, firstSlot));
  }

  /// The next page will most likely lie in about as many slots as this one did.
  private static String cursorAt(long hash, int firstSlot) {
    int slots = (DeviceKey.slot(hash) - firstSlot) * 3 / 2 + 2;
    return Tokens.JOINED.write(out -> out.i64(hash).varint(slots));
  }

  /// Adds the visits of some slots' first devices from a hash on. Returns the hash of the first
  /// that has no room, or null if all have.
  private @Nullable Long addFirst(SlotRange slots, long fromHash, int room, List<Visit> into) {
    var first = new FirstDevices(room);
    forEach(
        widened,
        slots,
        visit -> {
          long hash = DeviceKey.hash(DeviceKey.of(wanted.operator(), visit.device()), 0);
          if (Long.compareUnsigned(hash, fromHash) >= 0) {
            first.add(hash, visit);
          }
        });
    first.byHash.values().forEach(into::addAll);
    return first.restHash;
  }

  /// The fewest devices with the lowest hashes that have enough visits to fill some room.
  private static final class FirstDevices {
    final TreeMap<Long, List<Visit>> byHash = new TreeMap<>(Long::compareUnsigned);
    @Nullable Long restHash;
    private int room;

    FirstDevices(int room) {
      this.room = room;
    }

    void add(long hash, Visit visit) {
      if (restHash == null || Long.compareUnsigned(hash, restHash) < 0) {
        byHash.computeIfAbsent(hash, _ -> new ArrayList<>()).add(visit);
        room--;
        while (!byHash.isEmpty() && room + byHash.lastEntry().getValue().size() <= 0) {
          Map.Entry<Long, List<Visit>> last = byHash.pollLastEntry();
          room += last.getValue().size();
          restHash = last.getKey();
        }
      }
    }
  }

  private List<Stay> join(List<Visit> visits) {
    visits.sort(IN_TURN);
    List<Stay> stays = new ArrayList<>();
    for (Visit visit : visits) {
      Visit last = stays.isEmpty() ? null : stays.getLast().last();
      if (last == null
          || !last.device().equals(visit.device())
          || !last.zone().equals(visit.zone())
          || visit.enteredAtMillis() - gapMillis > last.endMillis()) {
        stays.add(new Stay(wanted.operator(), new ArrayList<>(1)));
      }
      stays.getLast().visits().add(visit);
    }
    return stays;
  }

  /// Those that overlap the period, with any visits that lie beyond what was read.
  private List<Stay> whole(List<Stay> stays) {
    List<Stay> whole = new ArrayList<>();
    stays.stream()
        .filter(stay -> stay.overlaps(wanted))
        .collect(
            Collectors.groupingBy(
                stay -> pairOf(stay.first()), LinkedHashMap::new, Collectors.toList()))
        .forEach(
            (pair, own) -> whole.addAll(own.stream().anyMatch(this::mayGoOn) ? allOf(pair) : own));
    return whole;
  }

  private boolean mayGoOn(Stay stay) {
    Long exitedAt = stay.last().exitedAtMillis();
    return stay.first().enteredAtMillis() - gapMillis < widened.fromMillis()
        || (exitedAt != null && exitedAt + gapMillis >= widened.toMillis());
  }

  private Selection pairOf(Visit visit) {
    return Selection.of(wanted.operator()).withDevice(visit.device()).withZone(visit.zone());
  }

  private List<Stay> allOf(Selection pair) {
    List<Visit> visits = new ArrayList<>();
    forEach(pair, Walk.slotsOf(pair), visits::add);
    return join(visits).stream().filter(stay -> stay.overlaps(wanted)).toList();
  }

  /// The stay that has the wanted episode among its visits.
  private List<Stay> ofEpisode() {
    List<Visit> found = new ArrayList<>();
    forEach(wanted.between(Long.MIN_VALUE, Long.MAX_VALUE), Walk.slotsOf(wanted), found::add);
    return found.stream()
        .flatMap(visit -> allOf(pairOf(visit)).stream())
        .filter(stay -> stay.visits().stream().anyMatch(wanted::picks))
        .toList();
  }

  private void forEach(Selection selection, SlotRange slots, Consumer<Visit> action) {
    String cursor = null;
    do {
      Page<List<Visit>> page = source.visits(selection, slots, cursor, STEP_VISITS);
      page.items().stream().filter(selection::picks).forEach(action);
      cursor = page.cursor();
    } while (cursor != null);
  }
}
