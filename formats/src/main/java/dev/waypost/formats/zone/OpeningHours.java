package dev.waypost.formats.zone;

import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/// When a zone is open. A moment is in hours if the clocks of its time zone then show a time in one
/// of the windows. So an hour that they repeat counts twice, and one that they skip not at all.
///
/// @param closed the days on which no window begins
public record OpeningHours(ZoneRules timezone, List<Window> windows, Set<LocalDate> closed) {
  private static final long MINUTE_MILLIS = 60_000;
  private static final long DAY_MILLIS = 24 * 60 * MINUTE_MILLIS;

  /// In minutes from the start of its day. One that passes midnight ends after 1,440.
  public record Window(DayOfWeek day, int fromMinute, int toMinute) {}

  public OpeningHours {
    windows = windows.stream().sorted(Comparator.comparingInt(Window::fromMinute)).toList();
  }

  /// From [dev.waypost.geo.zone.ZoneTerms#openingHours].
  public static OpeningHours ofStored(String json) {
    return HoursReader.readSaved(json).hours();
  }

  public boolean isOpenAt(long millis) {
    return openMillis(millis, millis + 1) > 0;
  }

  /// How much of a period is in hours.
  public long openMillis(long fromMillis, long toMillis) {
    long open = 0;
    for (long from = fromMillis; from < toMillis; ) {
      Instant start = Instant.ofEpochMilli(from);
      ZoneOffsetTransition change = timezone.nextTransition(start);
      long to = change == null ? toMillis : Math.min(toMillis, change.toEpochSecond() * 1000);
      long offset = timezone.getOffset(start).getTotalSeconds() * 1000L;
      open += openOnTheClock(from + offset, to + offset);
      from = to;
    }
    return open;
  }

  /// For local times. Windows may overlap, so each counts from where those before it have ended.
  private long openOnTheClock(long from, long to) {
    long open = 0;
    long counted = from;
    for (long day = Math.floorDiv(from, DAY_MILLIS) - 1; day * DAY_MILLIS < to; day++) {
      LocalDate date = LocalDate.ofEpochDay(day);
      DayOfWeek weekday = closed.contains(date) ? null : date.getDayOfWeek();
      for (Window window : windows) {
        if (window.day == weekday) {
          long start = Math.max(counted, day * DAY_MILLIS + window.fromMinute * MINUTE_MILLIS);
          long end = Math.min(to, day * DAY_MILLIS + window.toMinute * MINUTE_MILLIS);
          open += Math.max(0, end - start);
          counted = Math.max(counted, end);
        }
      }
    }
    return open;
  }
}
