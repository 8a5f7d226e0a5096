package dev.waypost.geo.zone;

import dev.waypost.geo.shape.InvalidZoneException;
import dev.waypost.geo.shape.Shape;
import dev.waypost.model.Ids;
import dev.waypost.model.MalformedException;
import org.jspecify.annotations.Nullable;

/// What an author says about one zone in one edit.
///
/// @param shape null deletes the zone
/// @param effectiveAtMillis null for an edit that takes effect when it is saved
/// @param propertiesJson a JSON object of the name, the tags and whatever else has no field here
public record Zone(
    String operator,
    String id,
    @Nullable Shape shape,
    ZoneRules rules,
    @Nullable Long effectiveAtMillis,
    String propertiesJson) {
  public static final String NO_PROPERTIES = "{}";

  public Zone {
    checkName("operator", operator);
    checkName("zone id", id);
  }

  public static Zone of(String operator, String id, Shape shape) {
    return new Zone(operator, id, shape, ZoneRules.DEFAULT, null, NO_PROPERTIES);
  }

  public static Zone deletion(String operator, String id) {
    return new Zone(operator, id, null, ZoneRules.DEFAULT, null, NO_PROPERTIES);
  }

  public boolean deleted() {
    return shape == null;
  }

  /// Whether a pass between two positions counts as a visit.
  public boolean crossings() {
    Boolean stated = rules.crossings();
    return stated != null ? stated : shape != null && shape.kind() == Shape.Kind.CORRIDOR;
  }

  /// See [Shape#wound].
  public Zone wound() {
    return shape == null
        ? this
        : new Zone(operator, id, shape.wound(), rules, effectiveAtMillis, propertiesJson);
  }

  public Zone withRules(ZoneRules newRules) {
    return new Zone(operator, id, shape, newRules, effectiveAtMillis, propertiesJson);
  }

  public Zone withEffectiveAt(long millis) {
    return new Zone(operator, id, shape, rules, millis, propertiesJson);
  }

  private static void checkName(String what, String name) {
    try {
      Ids.encode(what, name);
    } catch (MalformedException e) {
      throw new InvalidZoneException(String.valueOf(e.getMessage()));
    }
  }
}
