package dev.waypost.server.http;

import static java.util.Objects.requireNonNull;

import io.vertx.core.http.HttpMethod;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.yaml.snakeyaml.Yaml;

/// The requests of the OpenAPI file. [Routes] takes each request's parameters from here, so what is
/// published and what is accepted cannot differ.
final class ApiDescription {
  private static final Set<String> METHODS =
      Set.of("get", "head", "put", "post", "patch", "delete");
  private static final String PATH_PARAMETER = "\\{\\w+}";

  private record Request(String method, String path, Parameters parameters) {}

  private final Map<?, ?> document;
  private final List<Request> requests = new ArrayList<>();

  ApiDescription() {
    try (InputStream in = ApiDescription.class.getResourceAsStream("/openapi.yaml")) {
      document = new Yaml().load(in);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    child(document, "paths").forEach((path, item) -> addAll((String) path, (Map<?, ?>) item));
  }

  /// @param route with `:name` where the file has `{name}`
  Optional<Parameters> parameters(HttpMethod method, String route) {
    String path = route.replaceAll(":(\\w+)", "{$1}");
    return requests.stream()
        .filter(request -> request.method().equals(method.name()) && request.path().equals(path))
        .map(Request::parameters)
        .findAny();
  }

  /// The methods that a URL's path takes.
  List<String> methods(String path) {
    return requests.stream()
        .filter(request -> path.matches(request.path().replaceAll(PATH_PARAMETER, "[^/]+") + "/?"))
        .map(Request::method)
        .distinct()
        .sorted()
        .toList();
  }

  private void addAll(String path, Map<?, ?> item) {
    for (String method : METHODS) {
      if (item.get(method) instanceof Map<?, ?> operation) {
        var names = new TreeSet<String>();
        var repeatable = new TreeSet<String>();
        for (var parameter : Stream.concat(inQuery(item), inQuery(operation)).toList()) {
          String name = String.valueOf(parameter.get("name"));
          names.add(name);
          if ("array".equals(child(parameter, "schema").get("type"))) {
            repeatable.add(name);
          }
        }
        requests.add(
            new Request(
                method.toUpperCase(Locale.ROOT), path, new Parameters(names, repeatable, false)));
      }
    }
  }

  private Stream<Map<?, ?>> inQuery(Map<?, ?> holder) {
    List<?> listed = holder.get("parameters") instanceof List<?> list ? list : List.of();
    return listed.stream()
        .<Map<?, ?>>map(parameter -> resolved((Map<?, ?>) parameter))
        .filter(parameter -> "query".equals(parameter.get("in")));
  }

  private Map<?, ?> resolved(Map<?, ?> node) {
    if (!(node.get("$ref") instanceof String reference)) {
      return node;
    }
    Map<?, ?> target = document;
    for (String step : reference.substring("#/".length()).split("/", -1)) {
      target = child(target, step);
    }
    return target;
  }

  private static Map<?, ?> child(Map<?, ?> parent, String name) {
    return (Map<?, ?>) requireNonNull(parent.get(name), name);
  }
}
