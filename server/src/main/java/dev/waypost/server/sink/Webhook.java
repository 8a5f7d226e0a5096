package dev.waypost.server.sink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.waypost.server.problem.Problem;
import java.net.URI;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/// A sink's endpoint, and the secrets that go with its requests.
///
/// @param batch the most alerts in one request, or 0 for each alone as the whole body
/// @param concurrency the most requests that one node has open
/// @param secretFrom the id of the request that chose the secret, or null if it is the first
/// @param former earlier secrets that sign as well, while the receiver changes over
@JsonInclude(JsonInclude.Include.NON_EMPTY)
record Webhook(
    URI url,
    String secret,
    int batch,
    int concurrency,
    Map<String, String> headers,
    @Nullable String secretFrom,
    List<FormerSecret> former) {
  private static final int MAX_FORMER_SECRETS = 4;
  private static final String PREFIX = "whsec_";
  private static final String HMAC = "HmacSHA256";
  private static final SecureRandom RANDOM = new SecureRandom();

  record FormerSecret(String secret, long untilMillis) {}

  /// What is empty is not stored.
  Webhook {
    headers = requireNonNullElse(headers, Map.of());
    former = requireNonNullElse(former, List.of());
  }

  Webhook(URI url, int batch, int concurrency) {
    this(url, randomSecret(), batch, concurrency, Map.of(), null, List.of());
  }

  Webhook withHeaders(Map<String, String> others) {
    return new Webhook(url, secret, batch, concurrency, others, secretFrom, former);
  }

  /// Every secret that signs now goes on until `untilMillis` at most. Keeping only the last would
  /// cut off a receiver whose owner lost one new secret and asked for another.
  Webhook withNewSecret(String requestId, long nowMillis, long untilMillis) {
    if (requestId.equals(secretFrom)) {
      return this;
    }
    List<FormerSecret> kept =
        Stream.concat(Stream.of(new FormerSecret(secret, untilMillis)), former.stream())
            .map(old -> new FormerSecret(old.secret(), Math.min(old.untilMillis(), untilMillis)))
            .filter(old -> old.untilMillis() > nowMillis)
            .toList();
    if (kept.size() > MAX_FORMER_SECRETS) {
      throw new Problem(
          409,
          MAX_FORMER_SECRETS
              + " earlier secrets still sign; wait for one to end, or end them all with an overlap of 0");
    }
    return new Webhook(url, randomSecret(), batch, concurrency, headers, requestId, kept);
  }

  /// The value of `webhook-signature`, newest secret first.
  String signatures(String id, long nowMillis, byte[] body) {
    byte[] lead = (id + "." + nowMillis / 1000 + ".").getBytes(UTF_8);
    String own = sign(secret, lead, body);
    return former.isEmpty()
        ? own
        : Stream.concat(
                Stream.of(own), stillSigning(nowMillis).map(old -> sign(old.secret(), lead, body)))
            .collect(joining(" "));
  }

  Stream<FormerSecret> stillSigning(long nowMillis) {
    return former.stream().filter(old -> old.untilMillis() > nowMillis);
  }

  /// As the library of Standard Webhooks does, which takes several times as long.
  private static String sign(String secret, byte[] lead, byte[] body) {
    byte[] key = Base64.getDecoder().decode(secret.substring(PREFIX.length()));
    try {
      Mac mac = Mac.getInstance(HMAC);
      mac.init(new SecretKeySpec(key, HMAC));
      mac.update(lead);
      return "v1," + Base64.getEncoder().encodeToString(mac.doFinal(body));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private static String randomSecret() {
    byte[] bytes = new byte[32];
    RANDOM.nextBytes(bytes);
    return PREFIX + Base64.getEncoder().encodeToString(bytes);
  }

  /// Without its secrets.
  @Override
  public String toString() {
    return "webhook to " + url.getHost();
  }
}
