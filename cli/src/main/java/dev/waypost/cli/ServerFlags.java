package dev.waypost.cli;

import dev.waypost.server.ServerOptions;
import dev.waypost.server.sink.SinkNetworks;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/// How a node faces its clients.
final class ServerFlags {
  @Option(
      names = "--tls-cert",
      paramLabel = "PEM",
      description = "Serve clients over TLS with this certificate, followed by its chain.")
  private @Nullable Path certificate;

  @Option(names = "--tls-key", paramLabel = "PEM", description = "The certificate's private key.")
  private @Nullable Path privateKey;

  @Option(
      names = "--tiles",
      paramLabel = "URL",
      defaultValue = "${env:WAYPOST_TILES}",
      description =
          "Map tiles for the console, with {z}, {x} and {y}. Default: $WAYPOST_TILES, else none.")
  private @Nullable String tileUrl;

  @Option(
      names = "--tiles-credit",
      paramLabel = "TEXT",
      defaultValue = "${env:WAYPOST_TILES_CREDIT}",
      description = "The attribution that those tiles ask for. Default: $WAYPOST_TILES_CREDIT.")
  private @Nullable String tileCredit;

  @Option(
      names = "--sink-networks",
      split = ",",
      paramLabel = "CIDR",
      description = "Private networks that webhooks may call, such as 10.1.0.0/16 or loopback.")
  private List<String> sinkNetworks = new ArrayList<>();

  ServerOptions options() {
    if (tileUrl != null && !tileUrl.matches("https?://[^/\\s;,]+/\\S*\\{z}\\S*")) {
      throw new IllegalArgumentException(
          "--tiles takes a URL such as https://tiles.example/{z}/{x}/{y}.png");
    }
    ServerOptions.Tls tls =
        certificate == null && privateKey == null
            ? null
            : new ServerOptions.Tls(
                readable("--tls-cert", certificate), readable("--tls-key", privateKey));
    return new ServerOptions(tls, tileUrl, tileCredit, new SinkNetworks(sinkNetworks));
  }

  private static Path readable(String flag, @Nullable Path file) {
    if (file == null || !Files.isReadable(file)) {
      throw new IllegalArgumentException("TLS needs " + flag + " to name a file that can be read");
    }
    return file;
  }
}
