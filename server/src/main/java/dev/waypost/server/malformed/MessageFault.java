package dev.waypost.server.malformed;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/// One cause of one sender's malformed messages, as one process has counted it.
///
/// @param counter that process. Of two records that differ only in their counts, one is an older
///   copy
/// @param message the start of the latest such message
record MessageFault(
    UUID counter, Subject subject, String message, long count, long firstMillis, long lastMillis) {

  /// @param operator null for a sender whose rows name their own
  /// @param way the protocol
  /// @param sender the topic, source or key
  record Subject(@Nullable String operator, String way, String sender, String cause) {}

  record Id(UUID counter, Subject subject) {}

  Id id() {
    return new Id(counter, subject);
  }

  MessageFault orNewer(MessageFault copy) {
    return copy.lastMillis > lastMillis || (copy.lastMillis == lastMillis && copy.count > count)
        ? copy
        : this;
  }

  MessageFault plus(MessageFault other) {
    return new MessageFault(
        counter,
        subject,
        other.lastMillis >= lastMillis ? other.message : message,
        count + other.count,
        Math.min(firstMillis, other.firstMillis),
        Math.max(lastMillis, other.lastMillis));
  }
}
