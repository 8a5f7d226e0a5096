package dev.waypost.server.malformed;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waypost.model.Erasure;
import dev.waypost.model.Ids;
import dev.waypost.server.auth.Caller;
import java.net.URLEncoder;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// One cause of one sender's malformed messages, as one process has counted it.
///
/// @param counter that process. Of two records that differ only in their counts, one is an older
///   copy
/// @param message the start of the latest such message
record MessageFault(
    UUID counter, Subject subject, String message, long count, long firstMillis, long lastMillis) {

  /// The ways whose sender is a key.
  private static final Set<String> BY_KEY = Set.of("http", "osmand", "traccar");

  /// @param operator null for a sender whose rows name their own
  /// @param way the protocol
  /// @param sender the topic, source or key
  record Subject(@Nullable String operator, String way, String sender, String cause) {
    /// The operator that may see it. What the admin key sends may hold anyone's rows, whichever
    /// operator it acts for.
    @Nullable String reader() {
      return BY_KEY.contains(way) && sender.startsWith(Caller.ADMIN.keyId()) ? null : operator;
    }
  }

  record Id(UUID counter, Subject subject) {}

  Id id() {
    return new Id(counter, subject);
  }

  /// A message that could not be read names no device and no time for certain. So an erasure takes
  /// all of its operator's earlier ones, and those of the admin key that may be its device's.
  boolean isErasedBy(Erasure order) {
    String reader = subject.reader();
    String device = order.device();
    return lastMillis <= order.orderedMillis()
        && (reader == null
            ? mayBeOf(order.operator())
                && (device == null || isCut() || mentions(device, "\\p{Alnum}"))
            : reader.equals(order.operator()));
  }

  private boolean isCut() {
    return message.endsWith("…");
  }

  /// The name may also have stood in the part of the message that was not kept.
  private boolean mayBeOf(String operator) {
    return operator.equals(Objects.requireNonNullElse(subject.operator, Ids.DEFAULT_OPERATOR))
        || mentions(operator, "[\\w-]")
        || (isCut() && !message.contains("operator"));
  }

  /// Whether an id stands anywhere, as it is or as in a URL, with no `idCharacter` next to it.
  private boolean mentions(String id, String idCharacter) {
    String text = String.join("\n", message, subject.sender, subject.cause);
    String encoded = URLEncoder.encode(id, UTF_8);
    return Stream.of(id, encoded, encoded.replace("+", "%20"))
        .filter(text::contains)
        .map(each -> "(?<!%1$s)%2$s(?!%1$s)".formatted(idCharacter, Pattern.quote(each)))
        .anyMatch(whole -> Pattern.compile(whole).matcher(text).find());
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
