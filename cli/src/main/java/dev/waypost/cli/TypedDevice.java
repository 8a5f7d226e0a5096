package dev.waypost.cli;

import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;

import dev.waypost.client.HttpApi;
import dev.waypost.client.WaypostException;
import dev.waypost.formats.value.TypedIds;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/// A device's id on the command line. It may have been pasted from a file whose positions were
/// saved under the [usual spelling][TypedIds].
final class TypedDevice {
  private TypedDevice() {}

  /// The usual spelling if the cluster knows the device only by that, and else the id as given.
  static String meant(String id, OperatorOption operator, ClusterOptions cluster)
      throws IOException {
    String usual = TypedIds.usualSpelling(id);
    if (usual.equals(id) || usual.isBlank()) {
      return id;
    }
    try (var client = cluster.connect()) {
      HttpApi http = client.http();
      return !isKnown(http, operator.name(), id) && isKnown(http, operator.name(), usual)
          ? usual
          : id;
    }
  }

  /// Call when a question about a device has found nothing.
  static void sayIfUnknown(String id, OperatorOption operator, ClusterOptions cluster)
      throws IOException {
    try (var client = cluster.connect()) {
      if (!isKnown(client.http(), operator.name(), id)) {
        System.err.println("Nothing was found: no position of a device '" + id + "' is kept.");
      }
    }
  }

  /// A device that was retired or only imported is known by its history. A key that may not read
  /// knows none.
  private static boolean isKnown(HttpApi http, @Nullable String operator, String id)
      throws IOException {
    try {
      var _ = http.get(HttpApi.path("/v1/devices/" + HttpApi.escape(id), "operator", operator));
      return true;
    } catch (WaypostException e) {
      if (e.status() == HTTP_FORBIDDEN) {
        return false;
      }
      if (e.status() != HTTP_NOT_FOUND) {
        throw e;
      }
    }
    String first =
        HttpApi.path("/v1/positions", "operator", operator, "device", id)
            + "&format=json&limit=1&history=true&partial=true";
    return !Answers.parse(http.get(first)).required("positions").isEmpty();
  }
}
