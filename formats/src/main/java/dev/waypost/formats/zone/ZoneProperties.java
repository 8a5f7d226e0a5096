package dev.waypost.formats.zone;

import static dev.waypost.formats.FormatException.quote;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.waypost.formats.FormatException;
import dev.waypost.formats.text.FieldNames;
import dev.waypost.formats.text.LenientJson;
import dev.waypost.formats.value.Numbers;
import dev.waypost.formats.value.Slice;
import dev.waypost.formats.value.TimeReader;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.geo.zone.ZoneTerms;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// Sorts a draft's properties into those that we act on and those that we only keep. KML and CSV
/// have nothing but text, so every value may come as text.
final class ZoneProperties {
  private static final Set<ZoneField> ALWAYS_ACTED_ON =
      EnumSet.of(
          ZoneField.OPERATOR,
          ZoneField.LINGER_S,
          ZoneField.EXIT_MARGIN_M,
          ZoneField.CROSSINGS,
          ZoneField.LINGER_WHEN_SILENT,
          ZoneField.EFFECTIVE_AT,
          ZoneField.EFFECTIVE_UNTIL,
          ZoneField.ONLY_DEVICES,
          ZoneField.SILENT_AFTER_S,
          ZoneField.SPEEDING_ABOVE_MPS,
          ZoneField.OPENING_HOURS,
          ZoneField.LOCKED);

  /// Words for an empty cell that a person might also write for a job with no truck yet.
  private static final Pattern NOBODY = Pattern.compile("(?i)none|unknown|\\?{1,2}");

  private final ZoneDraft draft;
  private final ZoneOptions options;
  private final Map<ZoneField, String> keys = new EnumMap<>(ZoneField.class);

  ZoneProperties(ZoneDraft draft, FieldNames<ZoneField> names, ZoneOptions options) {
    this.draft = draft;
    this.options = options;
    List<String> present = new ArrayList<>();
    for (var property : draft.properties.properties()) {
      if (!property.getValue().isNull()) {
        present.add(property.getKey());
      }
    }
    names.choose(present).forEach((field, index) -> keys.put(field, present.get(index)));
    keys.keySet().removeAll(draft.plain);
  }

  /// The zone's own value, else the default; null if there is neither.
  @Nullable String text(ZoneField field) {
    String key = keys.get(field);
    JsonNode value = key == null ? null : draft.properties.get(key);
    String text =
        value == null
            ? ""
            : Slice.of(value.isValueNode() ? value.asText() : value.toString()).trim().toString();
    return text.isEmpty() ? options.defaults().get(field) : text;
  }

  /// NaN for none. An area has no radius unless it asks for one by our own name.
  double radiusMeters(boolean isArea) {
    if (isArea && !ZoneField.RADIUS_M.label().equals(keys.get(ZoneField.RADIUS_M))) {
      keys.remove(ZoneField.RADIUS_M);
      keys.remove(ZoneField.RADIUS_KM);
      return Double.NaN;
    }
    Double kilometers = number(ZoneField.RADIUS_KM);
    Double meters =
        kilometers != null && !keys.containsKey(ZoneField.RADIUS_M)
            ? Double.valueOf(kilometers * 1000)
            : number(ZoneField.RADIUS_M);
    return meters == null ? Double.NaN : meters;
  }

  ZoneRules rules() {
    Double lingerSeconds = number(ZoneField.LINGER_S);
    Double silentSeconds = number(ZoneField.SILENT_AFTER_S);
    return new ZoneRules(
        lingerSeconds == null ? null : Math.round(lingerSeconds * 1000),
        number(ZoneField.EXIT_MARGIN_M),
        flag(ZoneField.CROSSINGS),
        Boolean.TRUE.equals(flag(ZoneField.LINGER_WHEN_SILENT)),
        onlyDevices(),
        silentSeconds == null ? null : Math.round(silentSeconds * 1000),
        number(ZoneField.SPEEDING_ABOVE_MPS),
        terms());
  }

  private ZoneTerms terms() {
    String hours = text(ZoneField.OPENING_HOURS);
    Function<String, HoursReader.Read> reader =
        draft.isFromHistory() ? HoursReader::readSaved : HoursReader::read;
    return new ZoneTerms(
        hours == null || Numbers.isMissing(hours) ? null : reader.apply(hours).json(),
        Boolean.TRUE.equals(flag(ZoneField.LOCKED)));
  }

  /// An empty array is a zone for no device, and an empty cell one for all.
  private @Nullable List<String> onlyDevices() {
    String text = text(ZoneField.ONLY_DEVICES);
    if (text != null && NOBODY.matcher(text).matches()) {
      throw new FormatException(
          "only_devices %s could mean all devices or none: leave it empty for all, or write [] for none"
              .formatted(quote(text)));
    }
    if (text == null || Numbers.isMissing(text)) {
      return null;
    }
    String key = keys.get(ZoneField.ONLY_DEVICES);
    JsonNode given = key == null ? draft.properties.missingNode() : draft.properties.get(key);
    JsonNode list =
        given.isContainerNode() || given.isBoolean()
            ? given
            : listIn(text, ZoneProperties::isId, ZoneProperties::idsIn);
    if (!list.isArray() || !list.valueStream().allMatch(ZoneProperties::isId)) {
      throw new FormatException(
          "only_devices %s is not a list of device ids; if it is your own property, give --property only_devices="
              .formatted(quote(text)));
    }
    return list.valueStream().map(ZoneProperties::deviceId).toList();
  }

  /// Whether `only_devices` came as text, which is a table's cell or a form's field.
  boolean devicesAreTyped() {
    String key = keys.get(ZoneField.ONLY_DEVICES);
    return key != null && draft.properties.path(key).isTextual();
  }

  private static List<String> idsIn(String cell) {
    Numbers.requireAllDigits(cell, "only_devices");
    return CellLists.ids(cell)
        .map(TypedDevices::trimmed)
        .orElseThrow(
            () ->
                new FormatException(
                    "only_devices %s looks like a list or a number that a tool has rewritten: write the ids as the devices send them, such as 4711,van-8, or as JSON, such as [\"4711\", \"van-8\"]"
                        .formatted(quote(cell))));
  }

  private static String deviceId(JsonNode value) {
    String id = value.asText();
    Slice trimmed = Slice.of(id).trim();
    Numbers.requireAllDigits(trimmed, "only_devices");
    // No id has a tab or a line end, so those came with pasting.
    boolean pasted = id.chars().anyMatch(c -> c < ' ');
    return FormatException.requireDecoded(pasted ? trimmed.toString() : id, "only_devices");
  }

  private static boolean isId(JsonNode value) {
    return value.isTextual() || value.isIntegralNumber();
  }

  @Nullable Long millis(ZoneField field) {
    String text = text(field);
    if (text == null || Numbers.isMissing(text)) {
      return null;
    }
    Slice time = Slice.of(text).trim();
    TimeReader.requireNoDay(time, field.label());
    return options.times().typedMillis(time, field.label());
  }

  /// Takes the properties that we act on out of the draft, so call it last. The name and the tags
  /// get our own spelling.
  String keptJson() {
    ObjectNode kept = draft.properties;
    String tagsKey = keys.get(ZoneField.TAGS);
    JsonNode tags = tagsKey == null ? kept.missingNode() : kept.get(tagsKey);
    String tagText = tags.isContainerNode() ? null : text(ZoneField.TAGS);
    String nameKey = keys.get(ZoneField.NAME);
    if (nameKey != null && !nameKey.equals("name")) {
      JsonNode name = nameKey.equalsIgnoreCase("name") ? kept.remove(nameKey) : kept.get(nameKey);
      setAside(kept, "name", kept.replace("name", name));
    }
    keys.forEach(
        (field, key) -> {
          switch (field) {
            case ID, NAME, TAGS, GEOMETRY, LAT, LON -> {}
            default -> kept.remove(key);
          }
        });
    setAsideLookalikes(kept);
    tags = tagText != null ? listIn(tagText, JsonNode::isTextual, CellLists::tags) : tags;
    if (tags.isArray()) {
      JsonNode replaced = kept.replace("tags", tags);
      if (tagsKey != null && !tagsKey.equals("tags")) {
        setAside(kept, "tags", replaced);
      }
    }
    try {
      return kept.isEmpty()
          ? Zone.NO_PROPERTIES
          : LenientJson.Trees.MAPPER.writeValueAsString(kept);
    } catch (JsonProcessingException e) {
      throw new FormatException(LenientJson.cause(e));
    }
  }

  /// Tools that flatten a table write an array into a cell as it is.
  private static JsonNode listIn(
      String text, Predicate<JsonNode> isItem, Function<String, List<String>> items) {
    if (text.startsWith("[")) {
      try {
        JsonNode array =
            LenientJson.Trees.MAPPER
                .reader(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                .readTree(text);
        if (array.valueStream().allMatch(isItem)) {
          return array;
        }
      } catch (JsonProcessingException _) {
        // It is a list in another spelling.
      }
    }
    ArrayNode split = LenientJson.Trees.MAPPER.createArrayNode();
    items.apply(text).forEach(split::add);
    return split;
  }

  /// Keeps the value that a property has lost under another name.
  private static void setAside(ObjectNode kept, String name, @Nullable JsonNode lost) {
    if (lost != null && !lost.isNull() && !lost.equals(kept.get(name))) {
      kept.set("own_" + name, lost);
    }
  }

  /// A property that we were told to ignore, or that lost to a better name, would be acted on when
  /// the zone is exported and read again. It is kept under another name.
  private void setAsideLookalikes(ObjectNode kept) {
    List<String> lookalikes = new ArrayList<>();
    for (var property : kept.properties()) {
      String name = property.getKey();
      ZoneField field = ZoneField.NAMES.field(name);
      boolean plain = draft.plain.contains(field);
      if ((ALWAYS_ACTED_ON.contains(field) && !plain) || name.equals(ZoneField.RADIUS_M.label())) {
        lookalikes.add(name);
      }
    }
    for (String name : lookalikes) {
      setAside(kept, name, kept.remove(name));
    }
  }

  private @Nullable Double number(ZoneField field) {
    String text = text(field);
    if (text == null || Numbers.isMissing(text)) {
      return null;
    }
    double value = Numbers.decimal(text, field.label(), draft.dotMayGroup).doubleValue();
    if (value < 0) {
      throw new FormatException(field.label() + " " + quote(text) + " is negative");
    }
    return value;
  }

  private @Nullable Boolean flag(ZoneField field) {
    String text = text(field);
    if (text == null || Numbers.isMissing(text)) {
      return null;
    }
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true", "yes", "y", "t", "1" -> true;
      case "false", "no", "n", "f", "0" -> false;
      default ->
          throw new FormatException(
              "%s %s is not true or false; if it is your own property, give --property %1$s="
                  .formatted(field.label(), quote(text)));
    };
  }
}
