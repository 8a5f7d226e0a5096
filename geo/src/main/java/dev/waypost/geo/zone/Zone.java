package dev.waypost.geo.zone;

import dev.waypost.geo.shape.InvalidZoneException;
import dev.waypost.geo.shape.Shape;
import dev.waypost.model.Ids;
import dev.waypost.model.MalformedException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/// What an author says about one zone in one edit.
///
/// @param shape null deletes the zone
/// @param effectiveAtMillis null for an edit that takes effect when it is saved
/// @param propertiesJson a JSON object of the name, the tags and whatever else has no field here
/// @param effectiveUntilMillis when the zone ends. It is saved as a second state, the [#expiry], so
///   a saved shape has none. An expiry is a deletion that has its own date here
public record Zone(
    String operator,
    String id,
    @Nullable Shape shape,
    ZoneRules rules,
    @Nullable Long effectiveAtMillis,
    String propertiesJson,
    @Nullable Long effectiveUntilMillis) {
  public static final String NO_PROPERTIES = "{}";

  public Zone {
    checkName("operator", operator);
    checkName("zone id", id);
    if (shape == null) {
      rules = rules.withOnlyDevices(null).withTerms(ZoneTerms.NONE);
      effectiveUntilMillis =
          Objects.equals(effectiveAtMillis, effectiveUntilMillis) ? effectiveUntilMillis : null;
    } else if (effectiveAtMillis != null
        && effectiveUntilMillis != null
        && effectiveUntilMillis <= effectiveAtMillis) {
      throw new InvalidZoneException("effective_until must be later than effective_at");
    }
  }

  public Zone(
      String operator,
      String id,
      @Nullable Shape shape,
      ZoneRules rules,
      @Nullable Long effectiveAtMillis,
      String propertiesJson) {
    this(operator, id, shape, rules, effectiveAtMillis, propertiesJson, null);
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

  /// Whether it is the deletion that an `effective_until` stands for.
  public boolean isExpiry() {
    return shape == null && effectiveUntilMillis != null;
  }

  /// The states that it is saved as: itself, or its shape and then its [#expiry].
  public List<Zone> states() {
    return shape == null || effectiveUntilMillis == null
        ? List.of(this)
        : List.of(withEffectiveUntil(null), expiry(operator, id, effectiveUntilMillis));
  }

  public static Zone expiry(String operator, String id, long millis) {
    return new Zone(operator, id, null, ZoneRules.DEFAULT, millis, NO_PROPERTIES, millis);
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
        : new Zone(
            operator,
            id,
            shape.wound(),
            rules,
            effectiveAtMillis,
            propertiesJson,
            effectiveUntilMillis);
  }

  public Zone withRules(ZoneRules newRules) {
    return new Zone(
        operator, id, shape, newRules, effectiveAtMillis, propertiesJson, effectiveUntilMillis);
  }

  public Zone withEffectiveAt(long millis) {
    return new Zone(operator, id, shape, rules, millis, propertiesJson, effectiveUntilMillis);
  }

  public Zone withEffectiveUntil(@Nullable Long millis) {
    return new Zone(operator, id, shape, rules, effectiveAtMillis, propertiesJson, millis);
  }

  static void checkName(String what, String name) {
    try {
      Ids.encode(what, name);
    } catch (MalformedException e) {
      throw new InvalidZoneException(String.valueOf(e.getMessage()));
    }
  }
}
