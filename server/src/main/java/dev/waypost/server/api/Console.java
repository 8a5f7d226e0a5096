package dev.waypost.server.api;

import dev.waypost.server.http.Replies;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.MimeMapping;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/// The files that need no key: the web console and the API's description. All come from the jar,
/// and the page's policy lets it load nothing from elsewhere but the configured tiles.
public record Console(@Nullable String tileUrl, @Nullable String tileAttribution) {
  private static final String LEAFLET = "/META-INF/resources/webjars/leaflet/1.9.4/dist/";

  record Settings(@Nullable String tileUrl, @Nullable String tileAttribution) {}

  public void addTo(Router router) {
    var settings = new Settings(tileUrl, tileAttribution);
    router.getWithRegex("/(?:console)?").handler(context -> context.redirect("/console/"));
    router.get("/openapi.yaml").handler(context -> serve(context, "/openapi.yaml"));
    router.get("/console/").handler(context -> serve(context, "/console/index.html"));
    router
        .get("/console/settings.json")
        .handler(context -> Replies.json(context.response(), 200, settings));
    router
        .getWithRegex("/console/(?<file>[a-z-]+\\.(?:js|css|svg))")
        .handler(context -> serve(context, "/console/" + context.pathParam("file")));
    router
        .getWithRegex("/console/leaflet/(?<file>leaflet\\.(?:js|css))")
        .handler(context -> serve(context, LEAFLET + context.pathParam("file")));
  }

  /// Vert.x's static handler would first unpack the files into a temporary folder.
  private void serve(RoutingContext context, String resource) {
    try (InputStream in = Console.class.getResourceAsStream(resource)) {
      if (in == null) {
        context.next();
        return;
      }
      String type =
          Objects.requireNonNullElse(MimeMapping.mimeTypeForFilename(resource), "application/yaml");
      context
          .response()
          .putHeader("Content-Type", type + "; charset=utf-8")
          .putHeader("Cache-Control", "no-cache")
          .putHeader("X-Content-Type-Options", "nosniff")
          .putHeader("Content-Security-Policy", policy())
          .end(Buffer.buffer(in.readAllBytes()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private String policy() {
    String tiles =
        tileUrl == null
            ? ""
            : " " + tileUrl.replaceFirst("^(https?://[^/]+).*", "$1").replace("{s}", "*");
    return "default-src 'self'; base-uri 'none'; frame-ancestors 'none'; img-src 'self' data:"
        + tiles;
  }
}
