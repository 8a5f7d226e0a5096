package dev.waypost.formats.zone;

import static dev.waypost.formats.FormatException.quote;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toUnmodifiableSet;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.waypost.formats.FormatException;
import dev.waypost.formats.text.LenientJson;
import dev.waypost.formats.zone.OpeningHours.Window;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// Reads and checks a zone's `opening_hours`. They are a JSON object or, for a table's cell, the
/// same parts with semicolons between: `Europe/Warsaw; mon-fri 07:00-17:00; closed 2026-12-25`.
final class HoursReader {
  private static final int MOST_LINES = 100;
  private static final int MOST_CLOSED_DAYS = 1_000;
  private static final int MOST_CHARS = 20_000;
  private static final int DAY_MINUTES = 24 * 60;
  private static final List<String> MEMBERS = List.of("timezone", "weekly", "closed");
  private static final Pattern LINE = Pattern.compile("([^0-9]+?):? *([0-9].*)");
  private static final Pattern TIME = Pattern.compile("([0-9]{1,2})[:.]([0-5][0-9])");
  private static final Map<String, String> TIMEZONES =
      ZoneId.getAvailableZoneIds().stream().collect(toMap(HoursReader::plain, id -> id));

  /// @param json the form in which they are stored and shown
  record Read(OpeningHours hours, String json) {}

  private HoursReader() {}

  static Read read(String text) {
    if (text.length() > MOST_CHARS) {
      throw mistake("may have %d characters at most".formatted(MOST_CHARS));
    }
    JsonNode given = text.startsWith("{") ? parse(text) : ofCell(text);
    for (var member : given.properties()) {
      if (!MEMBERS.contains(member.getKey())) {
        throw mistake(
            "has %s, and takes only timezone, weekly and closed".formatted(quote(member.getKey())));
      }
    }
    if (!given.hasNonNull("timezone") || !given.hasNonNull("weekly")) {
      throw mistake(
          "needs a timezone and weekly times, such as Europe/Warsaw; mon-fri 07:00-17:00");
    }
    String timezone = TIMEZONES.get(plain(given.get("timezone").asText()));
    if (timezone == null) {
      throw mistake(
          "has the timezone %s, which is no name such as Europe/Warsaw or UTC"
              .formatted(quote(given.get("timezone").asText())));
    }
    List<String> weekly = texts(given, "weekly", MOST_LINES);
    List<String> closed = texts(given, "closed", MOST_CLOSED_DAYS);
    ObjectNode stored = LenientJson.Trees.MAPPER.createObjectNode().put("timezone", timezone);
    weekly.forEach(stored.putArray("weekly")::add);
    closed.forEach(day -> stored.withArrayProperty("closed").add(day));
    var hours =
        new OpeningHours(
            ZoneId.of(timezone),
            weekly.stream().flatMap(line -> windows(line).stream()).distinct().toList(),
            closed.stream().map(HoursReader::date).collect(toUnmodifiableSet()));
    return new Read(hours, stored.toString());
  }

  private static JsonNode parse(String text) {
    try {
      return LenientJson.Trees.MAPPER
          .reader(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .readTree(text);
    } catch (JsonProcessingException e) {
      throw mistake("is no JSON object: " + LenientJson.cause(e));
    }
  }

  private static JsonNode ofCell(String text) {
    ObjectNode parts = LenientJson.Trees.MAPPER.createObjectNode();
    for (String part : text.split("[;\\r\\n]", -1)) {
      String words = plain(part);
      if (words.startsWith("closed")) {
        Arrays.stream(words.split("[:, ]+", -1))
            .skip(1)
            .forEach(parts.withArrayProperty("closed")::add);
      } else if (!parts.has("timezone") && words.matches("[^ :]+")) {
        parts.put("timezone", part.strip());
      } else if (!words.isEmpty()) {
        parts.withArrayProperty("weekly").add(part);
      }
    }
    return parts;
  }

  /// One text stands for a list of it.
  private static List<String> texts(JsonNode given, String member, int most) {
    JsonNode value = given.path(member);
    List<JsonNode> items = value.isTextual() ? List.of(value) : value.valueStream().toList();
    if (value.isObject()
        || value.isNumber()
        || value.isBoolean()
        || !items.stream().allMatch(JsonNode::isTextual)) {
      throw mistake("must have a list of texts as " + member);
    }
    if (items.size() > most) {
      throw mistake("may have %d items in %s at most".formatted(most, member));
    }
    return items.stream().map(item -> plain(item.asText())).toList();
  }

  private static List<Window> windows(String line) {
    Matcher parts = LINE.matcher(line);
    if (!parts.matches()) {
      throw mistake(
          "has %s, which is not days and times such as mon-fri 07:00-17:00".formatted(quote(line)));
    }
    Set<DayOfWeek> days = days(parts.group(1));
    List<Window> windows = new ArrayList<>();
    for (String span : parts.group(2).split(" ?, ?| ", -1)) {
      String[] ends = span.split("-", -1);
      if (ends.length != 2) {
        throw mistake("has %s, which is not two times such as 07:00-17:00".formatted(quote(span)));
      }
      int from = minute(ends[0]);
      int to = minute(ends[1]);
      if (from == to || from == DAY_MINUTES) {
        throw mistake(
            "has %s, which could mean no time or all day; write 00:00-24:00 for all day"
                .formatted(quote(span)));
      }
      days.forEach(day -> windows.add(new Window(day, from, to > from ? to : to + DAY_MINUTES)));
    }
    return windows;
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
        .filter(day -> name.length() >= 2 && plain(day.name()).startsWith(name))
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

  private static LocalDate date(String text) {
    try {
      return LocalDate.parse(text);
    } catch (DateTimeParseException _) {
      throw mistake(
          "has the closed day %s, which is no date such as 2026-12-25".formatted(quote(text)));
    }
  }

  /// In small letters, with single spaces, and with hyphens for the dashes that editors put in.
  private static String plain(String text) {
    return text.replaceAll("[\\h\\v]+", " ")
        .replaceAll(" ?\\p{Pd} ?", "-")
        .strip()
        .toLowerCase(Locale.ROOT);
  }

  private static FormatException mistake(String cause) {
    return new FormatException(
        "opening_hours " + cause + "; if it is your own property, give --property opening_hours=");
  }
}
