package dev.waypost.formats.zone;

import static dev.waypost.formats.FormatException.quote;
import static dev.waypost.formats.zone.HoursReader.mistake;

import dev.waypost.formats.zone.OpeningHours.Window;
import java.time.DayOfWeek;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/// One line of weekly hours, such as `mon,wed-fri 07:00-12:00, 13:00-17:00`.
record WeeklyLine(String text, Set<DayOfWeek> days, List<Span> spans) {
  private static final int NOON = 12 * 60;
  private static final int ONE_PM = 13 * 60;
  private static final int DAY_MINUTES = 24 * 60;
  private static final Pattern LINE = Pattern.compile("([^0-9]+?):? *([0-9].*)");
  private static final Pattern TIME = Pattern.compile("([0-9]{1,2})[:.]([0-5][0-9])");

  /// Few sites open before this, and many after lunch.
  private static final int DAWN = 6 * 60;

  /// @param mayBePm whether a 12-hour clock would write an afternoon's time so
  record Time(int minute, boolean mayBePm) {
    static Time of(String text) {
      int minute = WeeklyLine.minute(text);
      return new Time(minute, !text.startsWith("0") && minute < NOON);
    }
  }

  record Span(Time from, Time to) {
    static Span of(String text) {
      String[] ends = text.split("-", -1);
      if (ends.length != 2) {
        throw mistake("has %s, which is not two times such as 07:00-17:00".formatted(quote(text)));
      }
      var span = new Span(Time.of(ends[0]), Time.of(ends[1]));
      if (span.from.minute == span.to.minute || span.from.minute == DAY_MINUTES) {
        throw mistake(
            "has %s, which could mean no time or all day; write 00:00-24:00 for all day"
                .formatted(quote(text)));
      }
      return span;
    }

    int endMinute() {
      return to.minute > from.minute ? to.minute : to.minute + DAY_MINUTES;
    }
  }

  /// @param text in small letters, with single spaces
  static WeeklyLine of(String text) {
    Matcher parts = LINE.matcher(text);
    if (!parts.matches()) {
      throw mistake(
          "has %s, which is not days and times such as mon-fri 07:00-17:00".formatted(quote(text)));
    }
    return new WeeklyLine(
        text,
        days(parts.group(1)),
        Stream.of(parts.group(2).split(" ?, ?| ", -1)).map(Span::of).toList());
  }

  Stream<Window> windows() {
    return spans.stream()
        .flatMap(
            span -> days.stream().map(day -> new Window(day, span.from.minute, span.endMinute())));
  }

  static void requireOneMeaning(List<WeeklyLine> lines) {
    List<BitSet> minutes = lines.stream().map(WeeklyLine::minutes).toList();
    for (int later = 0; later < lines.size(); later++) {
      WeeklyLine line = lines.get(later);
      if (line.mayBeByTwelveHours()) {
        throw mistake(
            "has %s, which may be by a 12-hour clock; write 17:00 for the afternoon, or 05:00 for the morning"
                .formatted(quote(line.text)));
      }
      for (int earlier = 0; earlier < later; earlier++) {
        if (line.mayReplace(lines.get(earlier), minutes.get(earlier), minutes.get(later))) {
          throw mistake(
              "has %s after %s, which could add to it or replace it; give each day's times in one line"
                  .formatted(quote(line.text), quote(lines.get(earlier).text)));
        }
      }
    }
  }

  /// Such a clock begins again after 12:59, so its times seem to go back, or to lie in the night.
  private boolean mayBeByTwelveHours() {
    int before = 0;
    for (Span span : spans) {
      if (span.from.mayBePm && span.from.minute < DAWN && span.to.minute <= NOON) {
        return true;
      }
      for (Time time : List.of(span.from, span.to)) {
        if (time.mayBePm && time.minute < before && before < ONE_PM) {
          return true;
        }
        before = time.minute;
      }
    }
    return false;
  }

  /// Lines add up, but in OpenStreetMap a later one replaces an earlier for its days. Times that
  /// overlap were meant as an exception, and only one that lengthens a day is the same both ways.
  private boolean mayReplace(WeeklyLine earlier, BitSet its, BitSet own) {
    if (Collections.disjoint(days, earlier.days) || !own.intersects(its)) {
      return false;
    }
    if (own.equals(its)) {
      return earlier.days.containsAll(days);
    }
    var dropped = (BitSet) its.clone();
    dropped.andNot(own);
    return !dropped.isEmpty() || days.size() > earlier.days.size();
  }

  private BitSet minutes() {
    var minutes = new BitSet();
    spans.forEach(span -> minutes.set(span.from.minute, span.endMinute()));
    return minutes;
  }

  private static Set<DayOfWeek> days(String list) {
    Set<DayOfWeek> days = EnumSet.noneOf(DayOfWeek.class);
    for (String range : list.replace("daily", "mon-sun").split(" ?, ?| ", -1)) {
      String[] ends = range.split("-", 2);
      DayOfWeek last = day(ends[ends.length - 1]);
      for (DayOfWeek day = day(ends[0]); day != last; day = day.plus(1)) {
        days.add(day);
      }
      days.add(last);
    }
    return days;
  }

  private static DayOfWeek day(String name) {
    return Arrays.stream(DayOfWeek.values())
        .filter(day -> name.length() >= 2 && day.name().toLowerCase(Locale.ROOT).startsWith(name))
        .findAny()
        .orElseThrow(
            () -> mistake("has %s, which is no day from mon to sun".formatted(quote(name))));
  }

  private static int minute(String time) {
    Matcher parts = TIME.matcher(time);
    int minute =
        parts.matches()
            ? 60 * Integer.parseInt(parts.group(1)) + Integer.parseInt(parts.group(2))
            : Integer.MAX_VALUE;
    if (minute > DAY_MINUTES) {
      throw mistake("has %s, which is no time from 00:00 to 24:00".formatted(quote(time)));
    }
    return minute;
  }
}
