package dev.waypost.formats.position;

import dev.waypost.formats.FormatException;
import dev.waypost.formats.text.FieldNames;
import dev.waypost.formats.text.LenientJson;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// The operator, device and epoch beside `"positions": [...]`, which hold for the rows that name
/// none.
final class Wrapper {
  static final String MEMBER = "positions";

  /// Equals no id.
  private static final String ANYONE = "";

  private static final Set<PositionField> SHARED =
      EnumSet.of(PositionField.OPERATOR, PositionField.DEVICE, PositionField.EPOCH);

  /// In an envelope, `epoch` is as often the time of sending, which has more digits.
  private static final Pattern BOOT_COUNT = Pattern.compile("\\d{1,9}");

  private final PositionOptions options;
  private final Map<PositionField, String> values = new EnumMap<>(PositionField.class);

  private record Member(FieldNames.Match<PositionField> name, String value) {}

  /// All of its own fields before the rows, and after them. They may make a fix of its own.
  private final Map<PositionField, String> head = new EnumMap<>(PositionField.class);

  private final Map<PositionField, Member> tail = new EnumMap<>(PositionField.class);

  /// The fields that some row took from an outer wrapper or the options.
  private final Set<PositionField> assumed = EnumSet.noneOf(PositionField.class);

  private final boolean plainDevice;

  /// The devices of the rows that have one only under a vague name. Two are enough to know.
  private final Set<String> vagueDevices = new HashSet<>();

  /// Which of the text's wrappers it is.
  final int number;

  /// The wrapper that has this one among its rows.
  final @Nullable Wrapper outer;

  /// The parser does not bound this, since it begins anew after broken syntax.
  final int depth;

  /// Whether it has been seen to put rows on lines of their own.
  boolean hasRowLines;

  /// Whether it has had a row that is no wrapper.
  boolean hasPlainRows;

  boolean isOnOneLine;

  /// @param before the members that came before the rows
  /// @param plainDevice whether those give a device under a name that can mean nothing else
  Wrapper(
      int number,
      @Nullable Wrapper outer,
      PositionBuilder before,
      boolean plainDevice,
      PositionOptions options) {
    this.number = number;
    this.outer = outer;
    depth = outer == null ? 1 : outer.depth + 1;
    if (depth > LenientJson.MAX_DEPTH) {
      throw new FormatException("wrappers are nested more than " + LenientJson.MAX_DEPTH + " deep");
    }
    this.plainDevice = plainDevice || (outer != null && outer.plainDevice);
    this.options = options;
    for (PositionField field : PositionField.values()) {
      if (before.has(field)) {
        head.put(field, before.text(field).toString());
      }
    }
    SHARED.stream()
        .filter(field -> before.has(field) && holdsForRows(field, before.text(field)))
        .forEach(field -> values.put(field, before.text(field).toString()));
  }

  /// One whose head is broken, and has given these fields any value.
  static Wrapper unread(Set<PositionField> named, PositionOptions options) {
    var wrapper = new Wrapper(0, null, new PositionBuilder(options), false, options);
    named.forEach(field -> wrapper.values.put(field, ANYONE));
    return wrapper;
  }

  static boolean shares(PositionField field) {
    return SHARED.contains(field);
  }

  private static boolean holdsForRows(PositionField field, CharSequence value) {
    return field != PositionField.EPOCH || BOOT_COUNT.matcher(value).matches();
  }

  /// Whether its rows inherit anything.
  boolean namesAnything() {
    return !values.isEmpty() || (outer != null && outer.namesAnything());
  }

  boolean hasPlainDevice() {
    return plainDevice;
  }

  void complete(PositionBuilder row, boolean rowHasPlainDevice) {
    if (!rowHasPlainDevice && row.has(PositionField.DEVICE) && vagueDevices.size() < 2) {
      vagueDevices.add(row.text(PositionField.DEVICE).toString());
    }
    for (PositionField field : SHARED) {
      if (!row.has(field) && !row.set(field, values.get(field)).has(field)) {
        assumed.add(field);
      }
    }
    if (outer != null) {
      outer.complete(row, rowHasPlainDevice || plainDevice);
    }
  }

  void noteAfterRows(FieldNames.Match<PositionField> name, String value) {
    tail.merge(
        name.field(),
        new Member(name, value),
        (old, fresh) -> name.rank() > old.name().rank() ? old : fresh);
  }

  /// Makes `row` of its own fields, and returns whether they have a place.
  boolean giveOwnFix(PositionBuilder row) {
    tail.forEach((field, member) -> head.putIfAbsent(field, member.value()));
    head.forEach((field, value) -> row.set(field, holdsForRows(field, value) ? value : null));
    boolean hasPlace = row.has(PositionField.LAT) && row.has(PositionField.LON);
    if (hasPlace && outer != null) {
      outer.complete(row, plainDevice);
    }
    return hasPlace;
  }

  /// Whether a row's operator or device depends on its being in this wrapper, and not only in
  /// `known`.
  boolean wouldChange(PositionBuilder row, boolean rowHasPlainDevice, @Nullable Wrapper known) {
    return (plainDevice && !rowHasPlainDevice && row.has(PositionField.DEVICE))
        || (outer != null && outer != known && outer.wouldChange(row, rowHasPlainDevice, known))
        || values.entrySet().stream()
            .anyMatch(own -> !row.has(own.getKey()) && !own.getValue().equals(given(own.getKey())));
  }

  private @Nullable String given(PositionField field) {
    if (outer != null) {
      return outer.values.getOrDefault(field, outer.given(field));
    }
    return switch (field) {
      case OPERATOR -> options.operator();
      case DEVICE -> options.device();
      default -> null;
    };
  }

  /// Refuses a member after the rows that would have changed some of them.
  void requireNoNews(PositionField field, String value, boolean plainName) {
    boolean outranksRows =
        field == PositionField.DEVICE && plainName && !Set.of(value).containsAll(vagueDevices);
    if (!value.isBlank()
        && holdsForRows(field, value)
        && (outranksRows || (assumed.contains(field) && !value.equals(given(field))))) {
      throw new FormatException(
          "the %s %s comes after its rows: put it before \"%s\", or into each row"
              .formatted(field.label(), FormatException.quote(value), MEMBER));
    }
  }
}
