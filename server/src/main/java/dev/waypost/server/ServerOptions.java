package dev.waypost.server;

import dev.waypost.server.sink.SinkNetworks;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/// How a node faces its clients.
///
/// @param tls what the client ports present, or null for plain text
/// @param tileUrl the console's map tiles, with `{z}`, `{x}` and `{y}`, or null for none
/// @param tileAttribution the credit that those tiles ask for
/// @param sinkNetworks the addresses that webhooks may call
public record ServerOptions(
    @Nullable Tls tls,
    @Nullable String tileUrl,
    @Nullable String tileAttribution,
    SinkNetworks sinkNetworks) {
  public static final ServerOptions DEFAULT =
      new ServerOptions(null, null, null, SinkNetworks.PUBLIC_ONLY);

  /// PEM files: the certificate followed by its chain, and its private key.
  public record Tls(Path certificate, Path privateKey) {}
}
