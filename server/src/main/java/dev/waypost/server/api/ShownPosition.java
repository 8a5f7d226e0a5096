package dev.waypost.server.api;

import dev.waypost.formats.Times;
import dev.waypost.model.Position;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/// A position in JSON, with the names that it is sent by.
record ShownPosition(
    String operator,
    String device,
    @Nullable Long epoch,
    @Nullable Long seq,
    @Nullable String time,
    BigDecimal lat,
    BigDecimal lon,
    @Nullable BigDecimal accuracyM,
    @Nullable BigDecimal speedMps,
    @Nullable Long floor,
    @Nullable String receivedAt) {

  static ShownPosition of(Position position) {
    return new ShownPosition(
        position.operator(),
        position.device(),
        given(position.epoch()),
        given(position.seq()),
        time(position.timeMillis()),
        Units.degrees(position.latE7()),
        Units.degrees(position.lonE7()),
        known(position.accuracyDm()),
        known(position.speedDmps()),
        given(position.floor()),
        time(position.receivedAtMillis()));
  }

  private static @Nullable Long given(long value) {
    return value == Position.ABSENT ? null : value;
  }

  private static @Nullable String time(long millis) {
    return millis == Position.ABSENT ? null : Times.format(millis);
  }

  private static @Nullable BigDecimal known(int decimeters) {
    return decimeters == Position.UNKNOWN ? null : Units.meters(decimeters);
  }
}
