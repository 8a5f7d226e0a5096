package dev.waypost.server.sink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import dev.waypost.model.HoursFilter;
import dev.waypost.model.Ids;
import dev.waypost.server.problem.Problem;
import java.io.ByteArrayInputStream;
import java.net.URI;
import java.net.URISyntaxException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The body of `POST /v1/sinks`, and the checks that make a [Sink] of it.
record SinkRequest(
    @Nullable String type,
    @Nullable String url,
    @Nullable Integer batch,
    @Nullable Integer concurrency,
    @Nullable Map<String, @Nullable String> headers,
    @Nullable String brokers,
    @Nullable String topic,
    @Nullable Boolean tls,
    @Nullable String ca,
    @Nullable String sasl,
    @Nullable String username,
    @Nullable String password,
    @Nullable String compression,
    @Nullable List<@Nullable String> types,
    @Nullable List<@Nullable String> causes,
    @Nullable List<@Nullable String> zones,
    @Nullable List<@Nullable String> tags,
    @Nullable List<@Nullable String> devices,
    @Nullable List<@Nullable String> groups,
    @Nullable String hours,
    @Nullable Boolean allOperators,
    @Nullable List<@Nullable String> include,
    @Nullable String from) {
  private static final int MAX_BATCH = 1000;
  private static final int USUAL_CONCURRENCY = 32;
  private static final int MAX_CONCURRENCY = 512;
  private static final int MAX_URL_LENGTH = 2000;
  private static final int MAX_FILTER_VALUES = 100;

  boolean isKafka() {
    return switch (requireNonNullElse(type, url != null ? "webhook" : "")) {
      case "webhook" -> false;
      case "kafka" -> true;
      default -> throw Problem.badRequest("type must be webhook or kafka");
    };
  }

  /// `cursor` is what `from` comes to.
  Sink toSink(String id, String operator, String cursor, SinkNetworks networks) {
    var filter =
        new AlertFilter(
            choices(
                "types",
                types,
                List.of("enter", "exit", "linger", "speeding", "silent", "resumed")),
            choices("causes", causes, List.of("movement", "zone_edit", "retired")),
            values("zones", zones),
            values("tags", tags),
            values("devices", devices),
            values("groups", groups),
            HoursFilter.named(hours).label());
    return new Sink(
        id,
        operator,
        isKafka() ? null : webhook(networks),
        isKafka() ? kafka() : null,
        filter,
        include != null && ZoneDetails.areAmong(include),
        cursor,
        0,
        null);
  }

  private Webhook webhook(SinkNetworks networks) {
    if (Stream.of(brokers, topic, tls, ca, sasl, username, password, compression)
        .anyMatch(Objects::nonNull)) {
      throw Problem.badRequest(
          "brokers, topic, tls, ca, sasl, username, password and compression are for Kafka sinks");
    }
    if (batch != null && (batch < 1 || batch > MAX_BATCH)) {
      throw Problem.badRequest(
          "batch must be from 1 to " + MAX_BATCH + ", or left out to send each alert alone");
    }
    if (concurrency != null && (concurrency < 1 || concurrency > MAX_CONCURRENCY)) {
      throw Problem.badRequest("concurrency must be from 1 to " + MAX_CONCURRENCY);
    }
    URI target = parseUrl(requireNonNullElse(url, "").strip());
    try {
      var _ = networks.addressesOf(target.getHost());
    } catch (Backoff.Failure e) {
      throw Problem.badRequest(String.valueOf(e.getMessage()));
    }
    return new Webhook(
            target,
            requireNonNullElse(batch, 0),
            requireNonNullElse(concurrency, USUAL_CONCURRENCY))
        .withHeaders(WebhookHeaders.checked(requireNonNullElse(headers, Map.of())));
  }

  private static URI parseUrl(String text) {
    try {
      URI url = new URI(text);
      String scheme = requireNonNullElse(url.getScheme(), "").toLowerCase(Locale.ROOT);
      if (!Set.of("http", "https").contains(scheme)
          || url.getHost() == null
          || !UTF_8.newEncoder().canEncode(text)
          || url.getPort() > 65_535) {
        throw Problem.badRequest("url must be like https://host/path");
      }
      if (url.getRawUserInfo() != null) {
        throw Problem.badRequest(
            "url may not hold a user name or password; give an Authorization header instead");
      }
      if (text.length() > MAX_URL_LENGTH) {
        throw Problem.badRequest("url may have " + MAX_URL_LENGTH + " characters at most");
      }
      return url;
    } catch (URISyntaxException e) {
      throw Problem.badRequest("url is malformed: " + e.getMessage());
    }
  }

  private Sink.Kafka kafka() {
    if (url != null || batch != null || concurrency != null || headers != null) {
      throw Problem.badRequest("url, batch, concurrency and headers are for webhooks");
    }
    if (brokers == null
        || brokers.length() > MAX_URL_LENGTH
        || !Stream.of(brokers.split(",", -1))
            .allMatch(broker -> broker.strip().matches("[\\w.:\\[\\]-]+:\\d{1,5}"))) {
      throw Problem.badRequest("brokers must be like host:9092, or several with commas");
    }
    if (topic == null || !topic.matches("[A-Za-z0-9._-]{1,249}")) {
      throw Problem.badRequest(
          "topic must be 1 to 249 letters, digits, dots, hyphens and underscores");
    }
    if (sasl != null && !Set.of("PLAIN", "SCRAM-SHA-256", "SCRAM-SHA-512").contains(sasl)) {
      throw Problem.badRequest("sasl must be PLAIN, SCRAM-SHA-256 or SCRAM-SHA-512");
    }
    if ((sasl == null) != (username == null) || (sasl == null) != (password == null)) {
      throw Problem.badRequest("sasl, username and password go together");
    }
    if (username != null && password != null) {
      Ids.encode("username", username);
      Ids.encode("password", password);
    }
    if (ca != null && !(Boolean.TRUE.equals(tls) && isCertificates(ca))) {
      throw Problem.badRequest("ca must be certificates in PEM, and needs tls");
    }
    if (compression != null && !compression.matches("lz4|gzip|none")) {
      throw Problem.badRequest("compression must be lz4, gzip or none");
    }
    return new Sink.Kafka(
        brokers, topic, requireNonNullElse(tls, false), ca, sasl, username, password, compression);
  }

  private static boolean isCertificates(String pem) {
    try {
      return !CertificateFactory.getInstance("X.509")
          .generateCertificates(new ByteArrayInputStream(pem.getBytes(UTF_8)))
          .isEmpty();
    } catch (CertificateException _) {
      return false;
    }
  }

  private static Set<String> choices(
      String field, @Nullable List<@Nullable String> given, List<String> known) {
    Set<String> chosen = values(field, given);
    if (!known.containsAll(chosen)) {
      throw Problem.badRequest(field + " may hold only " + String.join(", ", known));
    }
    return chosen;
  }

  private static Set<String> values(String field, @Nullable List<@Nullable String> given) {
    Set<String> values = new TreeSet<>();
    if (given != null) {
      for (String value : given) {
        String text = requireNonNullElse(value, "");
        Ids.encode("a value of " + field, text);
        values.add(text);
      }
    }
    if (values.size() > MAX_FILTER_VALUES) {
      throw Problem.badRequest(
          field
              + " may hold "
              + MAX_FILTER_VALUES
              + " values at most"
              + (field.equals("zones") ? "; to pick more, tag them" : ""));
    }
    return values;
  }
}
