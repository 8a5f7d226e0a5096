package dev.waypost.server.api;

import dev.waypost.formats.value.TimeReader;
import dev.waypost.record.Unjudged;
import org.jspecify.annotations.Nullable;

/// A stretch that could not be judged, in JSON.
record ShownUnjudged(
    String operator, String device, String from, String to, @Nullable String cause) {
  static ShownUnjudged of(Unjudged stretch) {
    Unjudged.Cause cause = stretch.cause();
    return new ShownUnjudged(
        stretch.operator(),
        stretch.device(),
        TimeReader.format(stretch.fromMillis()),
        TimeReader.format(stretch.toMillis()),
        cause == null ? null : cause.text);
  }
}
