package dev.waypost.formats.zone;

import static dev.waypost.formats.FormatException.quote;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toUnmodifiableSet;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.waypost.formats.FormatException;
import dev.waypost.formats.text.LenientJson;
import dev.waypost.formats.value.TimeZones;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.format.DateTimeParseException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// Reads and checks a zone's `opening_hours`. They are a JSON object or, for a table's cell, the
/// same parts with semicolons between: `Europe/Warsaw; mon-fri 07:00-17:00; closed 2026-12-25`.
final class HoursReader {
  private static final int MOST_LINES = 100;
  private static final int MOST_CLOSED_DAYS = 1_000;
  private static final int MOST_CHARS = 20_000;
  private static final List<String> MEMBERS = List.of("timezone", "weekly", "closed");
  private static final Pattern CLOSED = Pattern.compile("closed[-:=, ]*(.*)");
  private static final Map<String, String> TIMEZONES =
      TimeZones.names().stream().collect(toMap(HoursReader::plain, id -> id));

  /// @param json the form in which they are stored and shown
  record Read(OpeningHours hours, String json) {}

  private HoursReader() {}

  /// For hours that are being saved.
  static Read read(String text) {
    return read(text, false);
  }

  /// Hours that were once saved keep the meaning that they got then.
  static Read readSaved(String text) {
    return read(text, true);
  }

  private static Read read(String text, boolean isSaved) {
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
    String name = given.get("timezone").asText();
    // Release 0.6.0 took any name that its JDK had.
    boolean isJdks = isSaved && ZoneId.getAvailableZoneIds().contains(name);
    String timezone = isJdks ? name : TIMEZONES.get(plain(name));
    if (timezone == null) {
      throw mistake(
          "has the timezone %s, which is no name such as Europe/Warsaw or UTC"
              .formatted(quote(name)));
    }
    List<String> weekly = texts(given, "weekly", MOST_LINES);
    List<String> closed = texts(given, "closed", MOST_CLOSED_DAYS);
    ObjectNode stored = LenientJson.Trees.MAPPER.createObjectNode().put("timezone", timezone);
    weekly.forEach(stored.putArray("weekly")::add);
    closed.forEach(day -> stored.withArrayProperty("closed").add(day));
    List<WeeklyLine> lines = weekly.stream().map(WeeklyLine::of).toList();
    if (!isSaved) {
      WeeklyLine.requireOneMeaning(lines);
    }
    var hours =
        new OpeningHours(
            TimeZones.rulesOf(timezone),
            lines.stream().flatMap(WeeklyLine::windows).distinct().toList(),
            closed.stream().map(HoursReader::date).collect(toUnmodifiableSet()));
    return new Read(hours, stored.toString());
  }

  private static JsonNode parse(String text) {
    try {
      return LenientJson.Trees.MAPPER
          .reader(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .with(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .readTree(text);
    } catch (JsonProcessingException e) {
      throw mistake("is no JSON object: " + LenientJson.cause(e));
    }
  }

  private static JsonNode ofCell(String text) {
    ObjectNode parts = LenientJson.Trees.MAPPER.createObjectNode();
    for (String part : text.split("[;\\r\\n]", -1)) {
      String words = plain(part);
      Matcher closed = CLOSED.matcher(words);
      if (closed.matches()) {
        Arrays.stream(closed.group(1).split("[, ]+", -1))
            .filter(day -> !day.isEmpty())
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

  static FormatException mistake(String cause) {
    return new FormatException(
        "opening_hours " + cause + "; if it is your own property, give --property opening_hours=");
  }
}
