package dev.waypost.client;

import dev.waypost.client.send.SendPolicy;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/// How a client reaches a cluster.
///
/// @param urls the HTTP addresses of some nodes; the binary protocol is one port higher
/// @param tls the trust for `https` URLs, or null for the JVM's default
/// @param patience how long a request is retried without progress before it fails
/// @param linger the least time between two batches to one shard
/// @param windowBytes how much a sender holds unacknowledged before `send` blocks
/// @param onRetry told the cause of each retry; must not block. If it throws, the request or sender
///   fails
/// @param rack the `--rack` of the nodes that are beside this client, or empty
public record ClientOptions(
    List<URI> urls,
    String key,
    @Nullable SSLContext tls,
    Duration patience,
    Duration linger,
    int windowBytes,
    Consumer<WaypostException> onRetry,
    String rack) {

  public ClientOptions {
    urls = List.copyOf(urls);
    if (urls.isEmpty()) {
      throw new IllegalArgumentException("no cluster URL was given");
    }
  }

  /// For a client in no rack.
  public ClientOptions(
      List<URI> urls,
      String key,
      @Nullable SSLContext tls,
      Duration patience,
      Duration linger,
      int windowBytes,
      Consumer<WaypostException> onRetry) {
    this(urls, key, tls, patience, linger, windowBytes, onRetry, "");
  }

  /// Returns the defaults for comma-separated `urls`, as `WAYPOST_URL` holds them.
  public static ClientOptions of(String urls, String key) {
    List<URI> parsed =
        Arrays.stream(urls.split(","))
            .map(String::strip)
            .filter(url -> !url.isEmpty())
            .map(ClientOptions::parseUrl)
            .toList();
    return new ClientOptions(
        parsed, key.strip(), null, Duration.ofMinutes(2), Duration.ofMillis(25), 16 << 20, _ -> {});
  }

  public ClientOptions withTls(SSLContext tls) {
    return new ClientOptions(urls, key, tls, patience, linger, windowBytes, onRetry, rack);
  }

  /// Trusts only the certificates in a PEM file: a private authority's, or the nodes' own.
  public ClientOptions trusting(Path certificates) {
    try (InputStream in = Files.newInputStream(certificates)) {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (Certificate each : CertificateFactory.getInstance("X.509").generateCertificates(in)) {
        store.setCertificateEntry("trusted-" + store.size(), each);
      }
      var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(store);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return withTls(context);
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalArgumentException("cannot read certificates from " + certificates, e);
    }
  }

  public ClientOptions withUrls(List<URI> urls) {
    return new ClientOptions(urls, key, tls, patience, linger, windowBytes, onRetry, rack);
  }

  public ClientOptions withKey(String key) {
    return new ClientOptions(urls, key, tls, patience, linger, windowBytes, onRetry, rack);
  }

  public ClientOptions withPatience(Duration patience) {
    return new ClientOptions(urls, key, tls, patience, linger, windowBytes, onRetry, rack);
  }

  public ClientOptions withLinger(Duration linger) {
    return new ClientOptions(urls, key, tls, patience, linger, windowBytes, onRetry, rack);
  }

  public ClientOptions withWindowBytes(int windowBytes) {
    return new ClientOptions(urls, key, tls, patience, linger, windowBytes, onRetry, rack);
  }

  public ClientOptions withOnRetry(Consumer<WaypostException> onRetry) {
    return new ClientOptions(urls, key, tls, patience, linger, windowBytes, onRetry, rack);
  }

  /// Has whatever needs a node to relay it go through one of this rack, while one answers. It then
  /// passes between racks once at most.
  public ClientOptions withRack(String rack) {
    return new ClientOptions(urls, key, tls, patience, linger, windowBytes, onRetry, rack);
  }

  SendPolicy sendPolicy() {
    return new SendPolicy(linger, patience, true, onRetry);
  }

  boolean secure() {
    return "https".equalsIgnoreCase(urls.getFirst().getScheme());
  }

  /// Leaves the key out, so that options can be logged.
  @Override
  public String toString() {
    return "ClientOptions" + urls;
  }

  private static URI parseUrl(String text) {
    URI url = URI.create(text.contains("://") ? text : "http://" + text);
    if (url.getHost() == null || !url.getScheme().matches("(?i)https?")) {
      throw new IllegalArgumentException(
          "'" + text + "' is not a node's URL; one looks like http://127.0.0.1:7400");
    }
    return url;
  }
}
