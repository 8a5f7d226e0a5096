package dev.waypost.server.sink;

import dev.waypost.server.problem.Problem;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// Checks the headers that a webhook adds to its requests. Their values are secrets, so no refusal
/// repeats one, nor a malformed name, which may be a whole header with its colon forgotten.
final class WebhookHeaders {
  private static final int MAX_HEADERS = 20;

  /// Common servers take 8 KiB for all of a request's headers.
  private static final int MAX_CHARS = 6_000;

  private static final Pattern NAME = Pattern.compile("[!#$%&'*+.^_`|~0-9A-Za-z-]{1,100}");
  private static final Pattern VALUE = Pattern.compile("[ -~\\t]+");

  /// Those that sign a request, or say where it goes and how it is framed.
  private static final Set<String> OUR_OWN =
      Set.of(
          "connection",
          "content-encoding",
          "content-length",
          "expect",
          "host",
          "keep-alive",
          "proxy-connection",
          "te",
          "trailer",
          "transfer-encoding",
          "upgrade",
          "webhook-id",
          "webhook-signature",
          "webhook-timestamp");

  private WebhookHeaders() {}

  /// Returns them without the space round each value, or throws a 400.
  static Map<String, String> checked(Map<String, @Nullable String> given) {
    Map<String, String> headers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    given.forEach(
        (name, value) -> {
          if (headers.put(checkedName(name), checkedValue(name, value)) != null) {
            throw Problem.badRequest("the header " + name + " is given twice");
          }
        });
    int chars =
        headers.entrySet().stream()
            .mapToInt(header -> header.getKey().length() + header.getValue().length())
            .sum();
    if (headers.size() > MAX_HEADERS || chars > MAX_CHARS) {
      throw Problem.badRequest(
          "a webhook may have %d headers of %d characters in all"
              .formatted(MAX_HEADERS, MAX_CHARS));
    }
    return headers;
  }

  private static String checkedName(String name) {
    if (!NAME.matcher(name).matches()) {
      throw Problem.badRequest("a header's name must be one word, such as X-Api-Key");
    }
    if (OUR_OWN.contains(name.toLowerCase(Locale.ROOT))) {
      throw Problem.badRequest("the header " + name + " cannot be set");
    }
    return name;
  }

  private static String checkedValue(String name, @Nullable String value) {
    String text = value == null ? "" : value.strip();
    if (!VALUE.matcher(text).matches()) {
      throw Problem.badRequest("the header " + name + " needs a value of printable ASCII");
    }
    return text;
  }
}
