package dev.waypost.server.sink;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneRevision;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// Finds the state of a zone that describes an alert or a visit, and keeps what is made of it. This
/// is the one rule for the tags of sinks, those of filters and `include=zone`. Safe for any thread.
///
/// That state is the revision which is named or, for a deletion, the one that it ended. If a
/// compaction has dropped it, the oldest that is kept stands for it.
final class Descriptions<T> {
  private static final int CACHED_CHARS = 16 << 20;
  private static final int CHARS_PER_ENTRY = 100;

  /// After an override, a revision's number may come to mean another.
  private static final Duration TRUSTED = Duration.ofMinutes(1);

  /// The numbers of a zone that a compaction has forgotten are used again in a later generation.
  private record Revision(int generation, String operator, String zone, int number) {}

  private final ZoneHistories histories;
  private final Function<Zone, T> make;
  private final Cache<Revision, T> known =
      Caffeine.newBuilder()
          .maximumWeight(CACHED_CHARS)
          .<Revision, T>weigher((_, made) -> CHARS_PER_ENTRY + made.toString().length())
          .expireAfterWrite(TRUSTED)
          .build();

  Descriptions(ZoneHistories histories, Function<Zone, T> make) {
    this.histories = histories;
    this.make = make;
  }

  /// Null if the catalog has nothing that describes it. May block.
  ///
  /// @param insideMillis when the device was last in the zone
  @Nullable T of(String operator, String zone, int number, long insideMillis) {
    var wanted = new Revision(histories.generation(), operator, zone, number);
    // Not by the cache's loader, which would hold a lock while this node catches up.
    T made = known.getIfPresent(wanted);
    if (made != null) {
      return made;
    }
    List<ZoneRevision> all = histories.revisions(operator, zone, number);
    ZoneRevision found = describing(all, number, insideMillis);
    if (found == null) {
      return null;
    }
    made = make.apply(found.zone());
    if (found.equals(describing(all, number, Long.MIN_VALUE))
        && found.equals(describing(all, number, Long.MAX_VALUE))) {
      known.put(wanted, made);
    }
    return made;
  }

  private static @Nullable ZoneRevision describing(
      List<ZoneRevision> all, int number, long insideMillis) {
    if (all.isEmpty() || ZoneRevision.lastNumber(all) < number) {
      return null;
    }
    List<ZoneRevision> upTo = ZoneRevision.upTo(all, Math.max(number, all.getFirst().number()));
    ZoneRevision own = upTo.getLast();
    if (!own.zone().deleted()) {
      return own;
    }
    // A device may have met later revisions before a backdated deletion was saved.
    Long effective = own.zone().effectiveAtMillis();
    long until =
        effective == null
            ? own.editTimeMillis()
            : Math.max(effective - 1, Math.min(insideMillis, own.editTimeMillis()));
    ZoneRevision shape = null;
    for (ZoneRevision earlier : upTo.reversed()) {
      if (!earlier.zone().deleted()) {
        shape = earlier;
        if (isDueBy(earlier, until)) {
          break;
        }
      }
    }
    return shape;
  }

  static boolean isDueBy(ZoneRevision revision, long millis) {
    Long effective = revision.zone().effectiveAtMillis();
    return effective == null || effective <= millis;
  }
}
