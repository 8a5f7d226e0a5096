package dev.waypost.formats.value;

import static java.util.function.Predicate.not;
import static java.util.stream.Collectors.toUnmodifiableSet;

import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.joda.time.DateTimeZone;

/// The rules of time zones, as Joda-Time carries them. A JDK's own are often months older, and
/// differ from node to node.
public final class TimeZones {
  /// The release of the IANA database. Change it with the library's version, which the shaded jar
  /// does not keep.
  public static final String RELEASE = "2026f";

  /// Clocks are taken to change no more after this.
  private static final long END_MILLIS = Instant.parse("2200-01-01T00:00:00Z").toEpochMilli();

  private static final long START_MILLIS = Instant.parse("1800-01-01T00:00:00Z").toEpochMilli();
  private static final Map<String, ZoneRules> RULES = new ConcurrentHashMap<>();

  /// The JDK lacks these, so release 0.6.0 could not read them. And who writes `EST` seldom means a
  /// clock with no summer time.
  private static final Set<String> LEFT_OUT = Set.of("EST", "MST", "HST", "GMT+0", "GMT-0", "ROC");

  private static final Set<String> NAMES =
      DateTimeZone.getAvailableIDs().stream()
          .filter(not(LEFT_OUT::contains))
          .collect(toUnmodifiableSet());

  private TimeZones() {}

  public static Set<String> names() {
    return NAMES;
  }

  /// Offsets, and names that are not IANA's, such as `SystemV/EST5`, are left to the JDK.
  public static ZoneRules rulesOf(String name) {
    return RULES.computeIfAbsent(
        name,
        _ -> NAMES.contains(name) ? rulesOf(DateTimeZone.forID(name)) : ZoneId.of(name).getRules());
  }

  static ZoneRules rulesOf(ZoneId zone) {
    return zone instanceof ZoneOffset ? zone.getRules() : rulesOf(zone.getId());
  }

  static long startMillis(LocalDate day, ZoneId zone) {
    LocalDateTime midnight = day.atStartOfDay();
    ZoneRules rules = rulesOf(zone);
    // In a change of the clocks this is the earlier offset, which gives the day's first moment.
    return midnight.toInstant(rules.getOffset(midnight)).toEpochMilli();
  }

  private static ZoneRules rulesOf(DateTimeZone zone) {
    ZoneOffset first = offsetAt(zone, START_MILLIS);
    List<ZoneOffsetTransition> changes = new ArrayList<>();
    for (long from = START_MILLIS, at = zone.nextTransition(from);
        at > from && at < END_MILLIS;
        from = at, at = zone.nextTransition(from)) {
      ZoneOffset before = offsetAt(zone, from);
      ZoneOffset after = offsetAt(zone, at);
      if (!before.equals(after)) {
        // The library has some changes at 24:00 a millisecond early.
        LocalDateTime local = LocalDateTime.ofEpochSecond(Math.ceilDiv(at, 1000), 0, before);
        changes.add(ZoneOffsetTransition.of(local, before, after));
      }
    }
    return ZoneRules.of(first, first, List.of(), changes, List.of());
  }

  private static ZoneOffset offsetAt(DateTimeZone zone, long millis) {
    return ZoneOffset.ofTotalSeconds(zone.getOffset(millis) / 1000);
  }
}
