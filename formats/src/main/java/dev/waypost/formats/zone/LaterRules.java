package dev.waypost.formats.zone;

import dev.waypost.geo.zone.Zone;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// Rules whose names an earlier release stored as plain data. A revision in a history that has such
/// data is marked, so that it is read back as plain data.
enum LaterRules {
  JOBS(
      "before_job_zones",
      ZoneField.EFFECTIVE_UNTIL,
      ZoneField.ONLY_DEVICES,
      ZoneField.SILENT_AFTER_S,
      ZoneField.SPEEDING_ABOVE_MPS),
  TERMS("before_hours_and_locks", ZoneField.OPENING_HOURS, ZoneField.LOCKED);

  /// The member of a Feature that marks it.
  final String mark;

  @SuppressWarnings("ImmutableEnumChecker") // It is never changed.
  final Set<ZoneField> fields;

  LaterRules(String mark, ZoneField first, ZoneField... rest) {
    this.mark = mark;
    fields = EnumSet.of(first, rest);
  }

  /// The fields that a member of a Feature marks as plain data.
  static List<ZoneField> markedBy(String member) {
    return Arrays.stream(values())
        .filter(each -> each.mark.equals(member))
        .flatMap(each -> each.fields.stream())
        .toList();
  }

  static List<LaterRules> plainIn(Zone zone) {
    if (zone.propertiesJson().equals(Zone.NO_PROPERTIES)) {
      return List.of();
    }
    List<@Nullable ZoneField> named =
        KeptProperties.of(zone)
            .propertyStream()
            .<@Nullable ZoneField>map(each -> ZoneField.NAMES.field(each.getKey()))
            .toList();
    return Arrays.stream(values())
        .filter(each -> named.stream().anyMatch(each.fields::contains))
        .toList();
  }
}
