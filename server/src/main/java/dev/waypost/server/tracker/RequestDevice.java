package dev.waypost.server.tracker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waypost.server.problem.Problem;
import io.vertx.core.http.HttpServerRequest;
import org.jspecify.annotations.Nullable;

/// The device that a request names outside its message, for fixes that name none. OwnTracks gives
/// its user and device as two headers or parameters, which make the same id as its topic does.
final class RequestDevice {
  private final HttpServerRequest request;
  private boolean missed;

  RequestDevice(HttpServerRequest request) {
    this.request = request;
  }

  @Nullable String find() {
    var url = new OsmAndQuery(request.query(), "");
    String named = url.first("id", "deviceid", "aid", "device");
    if (named != null) {
      return named;
    }
    String user = header("X-Limit-U", url.first("u"));
    String device = header("X-Limit-D", url.first("d"));
    missed = user == null || device == null;
    return missed ? null : user + "/" + device;
  }

  /// Throws a 400 if some fix needed a device, and the request has none.
  void requireFound() {
    if (missed) {
      throw Problem.badRequest(
          "this fix names no device; add ?id= to the URL, or in OwnTracks set a user and a device id");
    }
  }

  private @Nullable String header(String name, @Nullable String absent) {
    String bytes = request.getHeader(name);
    return bytes == null || bytes.isBlank()
        ? absent
        : new String(bytes.getBytes(ISO_8859_1), UTF_8);
  }
}
