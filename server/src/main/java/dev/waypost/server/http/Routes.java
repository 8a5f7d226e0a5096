package dev.waypost.server.http;

import dev.waypost.server.auth.Authenticator;
import dev.waypost.server.auth.Caller;
import dev.waypost.server.auth.Scope;
import dev.waypost.server.problem.Problem;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.vertx.core.Future;
import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// The HTTP API's table of requests. Each passes the same gate before its endpoint sees it: the
/// key, then the scope, then the [Parameters] that the OpenAPI file gives it, then a body within
/// the limits. Whatever an endpoint throws becomes a [Problem].
public final class Routes {
  private static final Executor BLOCKING = task -> Thread.ofVirtual().name("request").start(task);
  private static final String BEARER = "Bearer ";
  private static final Pattern DOTS_FOR_AN_ID = Pattern.compile("/(?:\\.|%2[eE]){1,2}(?:/|$)");

  /// Answers one request through its [Call].
  public interface Endpoint {
    void handle(Call call) throws Exception;
  }

  private final ApiDescription description = new ApiDescription();
  private final Router router;

  /// For paths that have `.` or `..` as an id. Normalised, they would name something else.
  private final Router literal;

  private final Authenticator keys;
  private final Budget budget;
  private final Gate gate;
  private final Parsers parsers;
  private final Duration patience;
  private final MeterRegistry registry;
  private @Nullable Shortcut shortcut;
  private Consumer<String> operatorCheck = _ -> {};

  /// A body that all but stands still for `patience` is refused.
  public Routes(
      Vertx vertx,
      Authenticator keys,
      Budget budget,
      Gate gate,
      Parsers parsers,
      Duration patience,
      MeterRegistry registry) {
    this.registry = registry;
    this.router = Router.router(vertx);
    this.literal = Router.router(vertx);
    this.keys = keys;
    this.budget = budget;
    this.gate = gate;
    this.parsers = parsers;
    this.patience = patience;
    for (int status : List.of(400, 404, 405, 500)) {
      for (Router each : List.of(router, literal)) {
        each.errorHandler(
            status, context -> Replies.refuse(context.request(), of(status, context)));
      }
    }
  }

  /// `check` may refuse the operator that the admin key names in a GET, and may block.
  public void checkOperatorsWith(Consumer<String> check) {
    operatorCheck = check;
  }

  /// Call for each request.
  public void handle(HttpServerRequest request) {
    String path = Objects.requireNonNullElse(request.path(), "");
    (path.contains("/v1/") && DOTS_FOR_AN_ID.matcher(path).find() ? literal : router)
        .handle(request);
  }

  /// Adds a request whose endpoint runs on a virtual thread of its own, and may block.
  ///
  /// @param path with `:name` for each [Call#pathParam]
  /// @param scope what the key must have; null admits any valid key
  public void add(HttpMethod method, String path, @Nullable Scope scope, Endpoint endpoint) {
    boolean changes = !method.equals(HttpMethod.GET) && scope != Scope.SEND;
    Parameters parameters = described(method, path);
    boolean isQuery = method.equals(HttpMethod.GET) && parameters.has("operator");
    Endpoint confirmed =
        call -> {
          if (changes) {
            call.confirm();
          } else if (isQuery && call.caller().operator() == null) {
            operatorCheck.accept(call.operator());
          }
          endpoint.handle(call);
        };
    add(method, path, scope, Routes::bearer, parameters, null, BLOCKING, confirmed);
  }

  /// Adds a request whose endpoint runs on the event loop, and must not block.
  public void addDirect(HttpMethod method, String path, Scope scope, Endpoint endpoint) {
    add(
        method,
        path,
        scope,
        Routes::bearer,
        described(method, path),
        null,
        Runnable::run,
        endpoint);
  }

  /// The same, for trackers, which may be unable to set a header: `keyOf` finds their key, or
  /// returns null. Their query is theirs, and is not checked. A parameter that ends the path is
  /// known as `*`.
  public void addDirect(
      HttpMethod method,
      String path,
      Scope scope,
      Function<RoutingContext, @Nullable String> keyOf,
      Endpoint endpoint) {
    add(method, path, scope, keyOf, Parameters.ANY, null, Runnable::run, endpoint);
  }

  /// The same for a body that may be of any length: see [Call#openLongBody].
  public void addDirect(
      HttpMethod method,
      String path,
      Scope scope,
      Function<RoutingContext, @Nullable String> keyOf,
      Path stagingFolder,
      Endpoint endpoint) {
    add(method, path, scope, keyOf, Parameters.ANY, stagingFolder, Runnable::run, endpoint);
  }

  /// Adds a request that needs no key and has no body. `handler` runs on the event loop.
  public void addPublic(HttpMethod method, String path, Handler<RoutingContext> handler) {
    Parameters parameters = described(method, path);
    router
        .route(method, path)
        .handler(
            context -> {
              try {
                var _ = parameters.read(context.request().query());
                handler.handle(context);
              } catch (Problem refusal) {
                Replies.refuse(context.request(), refusal);
              }
            });
  }

  /// Gives the one POST that was added at `path` a [Shortcut].
  public void addShortcut(String path, Scope scope, Shortcut.Endpoint endpoint) {
    shortcut = new Shortcut(path, scope, endpoint, keys, counters(HttpMethod.POST, path));
  }

  /// Call for each new connection.
  public void onConnection(HttpConnection connection) {
    if (shortcut != null) {
      shortcut.serve(connection);
    }
  }

  /// Returns the router itself, for the files of the console.
  public Router router() {
    return router;
  }

  /// Returns the key in the request's `Authorization` header, or null.
  public static @Nullable String bearer(RoutingContext context) {
    return bearer(context.request().getHeader(HttpHeaders.AUTHORIZATION));
  }

  static @Nullable String bearer(@Nullable String header) {
    return header != null && header.regionMatches(true, 0, BEARER, 0, BEARER.length())
        ? header.substring(BEARER.length()).strip()
        : null;
  }

  private void add(
      HttpMethod method,
      String path,
      @Nullable Scope scope,
      Function<RoutingContext, @Nullable String> keyOf,
      Parameters parameters,
      @Nullable Path stagingFolder,
      Executor executor,
      Endpoint endpoint) {
    IntFunction<Counter> answers = counters(method, path);
    Handler<RoutingContext> handler =
        context -> {
          context.addHeadersEndHandler(
              _ -> answers.apply(context.response().getStatusCode()).increment());
          identify(context, keyOf.apply(context))
              .map(caller -> scope == null ? caller : caller.require(scope))
              .compose(caller -> receive(context, caller, scope, parameters, stagingFolder))
              .onComplete(
                  call -> executor.execute(() -> call.run(endpoint)),
                  failure -> Replies.refuse(context.request(), Problem.of(failure)));
        };
    // For a named parameter of the path, the router would decode the query, and strictly.
    String pattern = parameters.open() ? path.replaceFirst(":\\w+$", "*") : path;
    router.route(method, pattern).handler(handler);
    literal.route(method, pattern).useNormalizedPath(false).handler(handler);
  }

  private IntFunction<Counter> counters(HttpMethod method, String path) {
    Map<Integer, Counter> counters = new ConcurrentHashMap<>();
    Function<Integer, Counter> newCounter =
        status ->
            Counter.builder("waypost.http.requests")
                .description("Requests answered")
                .tags("method", method.name(), "route", path, "status", status.toString())
                .register(registry);
    return status -> counters.computeIfAbsent(status, newCounter);
  }

  private Parameters described(HttpMethod method, String path) {
    Optional<Parameters> described = description.parameters(method, path);
    if (described.isEmpty() && path.startsWith("/v1/")) {
      throw new IllegalStateException(method + " " + path + " is missing from openapi.yaml");
    }
    return described.orElse(Parameters.NONE);
  }

  private Future<Caller> identify(RoutingContext context, @Nullable String key) {
    if (key == null) {
      return Future.failedFuture(
          new Problem(401, "send your key in the header 'Authorization: Bearer KEY'"));
    }
    Caller known = keys.recognise(key);
    if (known != null) {
      return Future.succeededFuture(known);
    }
    context.request().pause();
    return Future.fromCompletionStage(keys.signIn(key), context.vertx().getOrCreateContext());
  }

  private Future<Call> receive(
      RoutingContext context,
      Caller caller,
      @Nullable Scope scope,
      Parameters parameters,
      @Nullable Path stagingFolder) {
    // A tracker may send its mobile network as `operator`, and only the admin key needs one named.
    boolean unread = parameters.open() && caller.operator() != null;
    var query =
        new Call.Query(parameters, parameters.read(unread ? null : context.request().query()));
    Gate.Turn turn = scope == Scope.SEND ? gate.open(context, operatorOf(caller, query)) : null;
    var upload =
        new BodyReceiver(
            context, caller, budget, stagingFolder == null ? null : new LongBody(stagingFolder));
    return upload
        .receive(turn, patience)
        .map(body -> new Call(context, caller, query, keys, upload, body, parsers, turn));
  }

  private static @Nullable String operatorOf(Caller caller, Call.Query query) {
    List<String> named = query.given().getOrDefault("operator", List.of());
    return caller.actingForOrAll(
        named.isEmpty() || named.getFirst().isEmpty() ? null : named.getFirst());
  }

  private Problem of(int status, RoutingContext context) {
    HttpServerRequest request = context.request();
    return switch (status) {
      case 400 -> Problem.badRequest("the request's URL or headers are malformed");
      case 404 -> Problem.notFound("there is nothing at " + request.path() + "; see /openapi.yaml");
      case 405 -> {
        // What the file does not describe is the console's.
        List<String> methods = description.methods(context.normalizedPath());
        String allowed = methods.isEmpty() ? "GET" : String.join(", ", methods);
        request.response().putHeader(HttpHeaders.ALLOW, allowed);
        yield new Problem(
            405, "%s takes %s, not %s".formatted(request.path(), allowed, request.method()));
      }
      default -> Problem.of(Objects.requireNonNull(context.failure()));
    };
  }
}
