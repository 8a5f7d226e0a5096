package dev.waypost.formats;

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

  private static final Set<PositionField> SHARED =
      EnumSet.of(PositionField.OPERATOR, PositionField.DEVICE);

  /// Senders also call the Unix time of a message its `epoch`, and that has ten digits or more.
  private static final Pattern BOOT_COUNTER = Pattern.compile("[0-9]{1,9}(\\.0)?");

  private final PositionOptions options;
  private final @Nullable String epoch;
  private final Map<PositionField, String> values = new EnumMap<>(PositionField.class);

  /// The fields that some row took from the options.
  private final Set<PositionField> assumed = EnumSet.noneOf(PositionField.class);

  private final boolean plainDevice;

  /// The devices of the rows that have one only under a vague name. Two are enough to know.
  private final Set<String> vagueDevices = new HashSet<>();

  /// @param before the members that came before the rows
  /// @param plainDevice whether those give a device under a name that can mean nothing else
  Wrapper(PositionBuilder before, boolean plainDevice, PositionOptions options) {
    this.plainDevice = plainDevice;
    this.options = options;
    SHARED.stream()
        .filter(before::has)
        .forEach(field -> values.put(field, before.text(field).toString()));
    String given =
        before.has(PositionField.EPOCH) ? before.text(PositionField.EPOCH).toString() : "";
    epoch = BOOT_COUNTER.matcher(given).matches() ? given : null;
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
    if (epoch != null && !row.has(PositionField.EPOCH) && !isOfAnotherDevice(row)) {
      row.set(PositionField.EPOCH, epoch);
    }
  }

  private boolean isOfAnotherDevice(PositionBuilder row) {
    return values.entrySet().stream()
        .anyMatch(own -> !own.getValue().contentEquals(row.text(own.getKey())));
  }

  /// Refuses a member after the rows that would have changed some of them.
  void requireNoNews(PositionField field, String value, boolean plainName) {
    String taken = field == PositionField.OPERATOR ? options.operator() : options.device();
    boolean outranksRows =
        field == PositionField.DEVICE && plainName && !Set.of(value).containsAll(vagueDevices);
    if (outranksRows || (assumed.contains(field) && !value.equals(taken))) {
      throw new FormatException(
          "the %s %s comes after its rows: put it before \"%s\", or into each row"
              .formatted(field.label(), FormatException.quote(value), MEMBER));
    }
  }
}
