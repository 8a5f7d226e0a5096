package dev.waypost.server.sink;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneCodec;
import dev.waypost.geo.zone.ZoneRevision;
import dev.waypost.model.Alert;
import dev.waypost.model.Notice;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// Finds the state of a zone that is [ZoneRevision#describing] an alert or a visit, and keeps what
/// is made of it. This is the one rule for the tags of sinks, those of filters and `include=zone`.
/// Safe for any thread.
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
          .executor(Runnable::run)
          .build();

  Descriptions(ZoneHistories histories, Function<Zone, T> make) {
    this.histories = histories;
    this.make = make;
  }

  /// For a revision that an alert names, which may carry what the catalog no longer has.
  @Nullable T of(Alert alert, String zone, int number) {
    byte[] carried =
        alert.trace() == null
            ? null
            : alert.trace().dropped().get(new Notice.OpenZone(zone, number));
    return carried == null
        ? of(alert.operator(), zone, number, alert.lastInsideAtMillis())
        : make.apply(ZoneCodec.decode(MemorySegment.ofArray(carried), 0));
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
    ZoneRevision found = ZoneRevision.describing(all, number, insideMillis);
    if (found == null) {
      return null;
    }
    made = make.apply(found.zone());
    // Only what describes a deletion depends on the time.
    if (found.number() >= number
        || (found.equals(ZoneRevision.describing(all, number, Long.MIN_VALUE))
            && found.equals(ZoneRevision.describing(all, number, Long.MAX_VALUE)))) {
      known.put(wanted, made);
    }
    return made;
  }
}
