package dev.waypost.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waypost.catalog.Editor;
import dev.waypost.cluster.catalog.Catalog;
import dev.waypost.cluster.limit.MemoryBudget;
import dev.waypost.model.AlertIds;
import dev.waypost.model.MalformedException;
import dev.waypost.server.auth.Authenticator;
import dev.waypost.server.auth.Caller;
import dev.waypost.server.auth.Request;
import dev.waypost.server.problem.Problem;
import io.vertx.core.Context;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.ext.web.RoutingContext;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// One authorised request with its whole body, and the ways to answer it. An endpoint that returns
/// without answering has answered 204.
public final class Call implements Request {
  /// Bodies that unpack to more are not parsed on the thread that asks.
  private static final int INLINE_BYTES = 64 << 10;

  private static final int MAX_JSON_BYTES = 1 << 20;

  record Query(Parameters taken, Map<String, List<String>> given) {}

  private final RoutingContext context;
  private final Context eventLoop;
  private final Caller caller;
  private final Query query;
  private final Authenticator keys;
  private final BodyReceiver upload;
  private final byte[] body;
  private final Parsers parsers;
  private final Gate.@Nullable Turn turn;
  private @Nullable ResponseStream stream;
  private @Nullable UUID id;
  private boolean deferred;
  private boolean heardOut;

  Call(
      RoutingContext context,
      Caller caller,
      Query query,
      Authenticator keys,
      BodyReceiver upload,
      byte[] body,
      Parsers parsers,
      Gate.@Nullable Turn turn) {
    this.context = context;
    this.eventLoop = context.vertx().getOrCreateContext();
    this.caller = caller;
    this.query = query;
    this.keys = keys;
    this.upload = upload;
    this.body = body;
    this.parsers = parsers;
    this.turn = turn;
  }

  @Override
  public Caller caller() {
    return caller;
  }

  /// Requests are copies of one another if they agree in their `Idempotency-Key` and all else.
  @Override
  public UUID id() {
    if (id == null) {
      id = mayHaveCopies() ? digestOfRequest() : UUID.randomUUID();
    }
    return id;
  }

  @Override
  public boolean mayHaveCopies() {
    return !given("Idempotency-Key").isEmpty();
  }

  private String given(String header) {
    return Objects.requireNonNullElse(request().getHeader(header), "");
  }

  private UUID digestOfRequest() {
    MessageDigest digest = AlertIds.sha256();
    String head =
        String.join(
            "\n",
            caller.keyId(),
            given("Idempotency-Key"),
            request().method().name(),
            request().uri(),
            given("If-Match"),
            given("If-None-Match"),
            "");
    digest.update(head.getBytes(UTF_8));
    ByteBuffer hash = ByteBuffer.wrap(digest.digest(body));
    return new UUID(hash.getLong(), hash.getLong());
  }

  /// Blocks, so it is not for the event loop.
  @Override
  public void confirm() {
    if (!heardOut) {
      // A node that thaws finds a request and the end of its connection together, and reads the
      // end in the event loop's next round.
      var nextRound = new CompletableFuture<Long>();
      eventLoop.runOnContext(_ -> context.vertx().setTimer(1, nextRound::complete));
      nextRound.join();
      heardOut = true;
    }
    requireOpen();
  }

  private void requireOpen() {
    if (!isOpen()) {
      throw Problem.badRequest("the connection was closed");
    }
  }

  /// As [#confirm], for a change that the control group does not commit, and so cannot refuse. A
  /// node that was paused or cut off may not know yet that the key is revoked.
  public void confirmAfresh() {
    keys.checkAfresh(caller);
    confirm();
  }

  /// This request as the catalog sees it.
  public Catalog.Asker asker() {
    return new Catalog.Asker() {
      @Override
      public UUID id() {
        return Call.this.id();
      }

      @Override
      public Optional<Editor> editor() {
        return Optional.of(new Editor(caller.keyId(), keys.labelOf(caller)));
      }

      @Override
      public void confirm() {
        Call.this.confirm();
      }
    };
  }

  /// Returns the operator acted for: the key's own, or for the admin key `?operator=`, else
  /// `default`.
  public String operator() {
    return caller.actingFor(param("operator"));
  }

  /// As [#operator], but null, meaning all, when the admin key names none.
  public @Nullable String operatorOrAll() {
    return caller.actingForOrAll(param("operator"));
  }

  public HttpServerRequest request() {
    return context.request();
  }

  public String pathParam(String name) {
    return Objects.requireNonNull(context.pathParam(name), name);
  }

  /// Returns a query parameter, or null if it is absent or empty.
  public @Nullable String param(String name) {
    List<String> values = params(name);
    return values.isEmpty() || values.getFirst().isEmpty() ? null : values.getFirst();
  }

  /// Returns every value of a parameter that the OpenAPI file describes as an array.
  public List<String> params(String name) {
    if (!query.taken().has(name)) {
      throw new IllegalStateException("openapi.yaml lacks this request's parameter " + name);
    }
    return query.given().getOrDefault(name, List.of());
  }

  /// False if it is absent.
  public boolean flag(String name) {
    String text = param(name);
    if (text != null && !text.matches("true|false")) {
      throw Problem.badRequest(name + " must be true or false");
    }
    return "true".equals(text);
  }

  /// Returns a whole-number parameter, refusing one outside `min` to `max`.
  public int intParam(String name, int absent, int min, int max) {
    String text = param(name);
    if (text == null) {
      return absent;
    }
    if (!text.matches("[0-9]{1,10}") || Long.parseLong(text) < min || Long.parseLong(text) > max) {
      throw Problem.badRequest("%s must be a whole number from %d to %d".formatted(name, min, max));
    }
    return Integer.parseInt(text);
  }

  /// Returns whether the request asks for `format` rather than the `usual` one, by `?format=` or by
  /// accepting `mediaType`.
  public boolean prefers(String format, String mediaType, String usual) {
    String named = param("format");
    if (named != null && !named.equals(format) && !named.equals(usual)) {
      throw Problem.badRequest("format must be " + usual + " or " + format);
    }
    String accept = request().getHeader(HttpHeaders.ACCEPT);
    return named != null ? named.equals(format) : accept != null && accept.contains(mediaType);
  }

  /// Returns the body, unpacked if it is compressed.
  public byte[] body() {
    if (upload.isStaged()) {
      throw BodyReceiver.tooLarge();
    }
    byte[] unpacked = Compression.unpack(body, contentEncoding(), BodyReceiver.MAX_BYTES);
    if (unpacked.length > BodyReceiver.MAX_BYTES) {
      throw BodyReceiver.tooLarge();
    }
    return unpacked;
  }

  /// Reads from its start, unpacked, a body for which [#body()] has thrown a 413. Blocks, and so
  /// does the stream.
  public InputStream openLongBody() {
    try {
      return new ReadInTurns(
          upload.longBody().open(body, contentEncoding()),
          parsers.heavy(operator()),
          this::requireOpen);
    } catch (IOException e) {
      throw LongBody.failure(e);
    }
  }

  private @Nullable String contentEncoding() {
    return request().getHeader(HttpHeaders.CONTENT_ENCODING);
  }

  /// Reads a small JSON body into a record. An empty body is an empty object.
  public <T> T body(Class<T> type) {
    byte[] json =
        body.length > MAX_JSON_BYTES
            ? body
            : Compression.unpack(body, contentEncoding(), MAX_JSON_BYTES);
    if (json.length > MAX_JSON_BYTES) {
      throw new Problem(413, "this request may hold 1 MiB at most");
    }
    return ApiJson.read(json, type);
  }

  /// The same for one that may be as long as any request.
  public <T> T largeBody(Class<T> type) {
    return parse(() -> ApiJson.read(body(), type)).join();
  }

  /// Runs `parser`, which reads [#body()]: at once if that is small, else in its operator's turn at
  /// the node's [Parsers].
  public <T> CompletableFuture<T> parse(Supplier<T> parser) {
    if (unpacksWithin(INLINE_BYTES)) {
      return CompletableFuture.completedFuture(explained(parser));
    }
    String operator = Objects.requireNonNullElse(operatorOrAll(), MemoryBudget.NO_OPERATOR);
    return CompletableFuture.completedFuture(Parsers.LIGHT_BYTES)
        .thenComposeAsync(
            lightBytes ->
                unpacksWithin(lightBytes)
                    ? CompletableFuture.completedFuture(explained(parser))
                    : parse(() -> whileOpen(parser), parsers.heavy(operator)),
            parsers.light(operator));
  }

  /// Whether the body is no longer than this, also when it is unpacked.
  public boolean unpacksWithin(int bytes) {
    return !upload.isStaged()
        && body.length <= bytes
        && Compression.unpack(body, contentEncoding(), bytes).length <= bytes;
  }

  private <T> T whileOpen(Supplier<T> parser) {
    requireOpen();
    return parser.get();
  }

  /// For a request that sends positions.
  public Gate.Turn turn() {
    return Objects.requireNonNull(turn);
  }

  /// The same on `executor`, whatever the body's size.
  public <T> CompletableFuture<T> parse(Supplier<T> parser, Executor executor) {
    return CompletableFuture.supplyAsync(() -> explained(parser), executor);
  }

  /// Adds to a reader's complaint what only HTTP can tell: that the file was mangled on its way.
  private <T> T explained(Supplier<T> parser) {
    try {
      return parser.get();
    } catch (MalformedException e) {
      String type = String.valueOf(request().getHeader(HttpHeaders.CONTENT_TYPE));
      if (type.startsWith("multipart/")) {
        throw Problem.badRequest(
            "send the file as the whole body, not in a form: --data-binary @FILE");
      }
      if (type.contains("form-urlencoded")
          && new String(body, ISO_8859_1).matches("[^\\n{\\[<]+")) {
        throw Problem.badRequest(
            "the body is one line: curl's -d drops a file's line ends, and --data-binary keeps them");
      }
      String cause = String.valueOf(e.getMessage());
      throw Problem.badRequest(
          cause.contains(" --") ? cause + " (flags are those of the waypost command)" : cause);
    }
  }

  /// Returns whether the client still listens. Throws a 401 if its key has been revoked meanwhile.
  public boolean isOpen() {
    keys.checkLive(caller);
    return !context.response().closed();
  }

  public Call header(String name, String value) {
    context.response().putHeader(name, value);
    return this;
  }

  public void json(Object value) {
    json(200, value);
  }

  public void json(int status, Object value) {
    Replies.json(context.response(), status, value);
  }

  public void send(int status, String contentType, byte[] bytes) {
    Replies.send(context.response().setStatusCode(status), contentType, Buffer.buffer(bytes));
  }

  /// Answers with `result` as JSON when it comes, or with its failure. Does not block.
  public void jsonLater(CompletableFuture<?> result) {
    deferred = true;
    var _ =
        result.whenComplete(
            (value, failure) ->
                eventLoop.runOnContext(
                    _ -> {
                      if (failure != null) {
                        Replies.refuse(request(), Problem.of(failure));
                      } else {
                        json(value);
                      }
                    }));
  }

  /// Returns a buffered, blocking stream for an answer of any length, which is ended when the
  /// endpoint returns. Until the first bytes leave, a failure can still be answered as a problem.
  public ResponseStream stream(String contentType) {
    return stream(contentType, null);
  }

  /// The same for a format such as CSV, in which a part looks like a whole. Over HTTP/1.0, it is
  /// put together in `folder` first.
  public ResponseStream export(String contentType, Path folder) {
    return stream(contentType, folder);
  }

  private ResponseStream stream(String contentType, @Nullable Path stagingFolder) {
    header("Content-Type", contentType).header("X-Content-Type-Options", "nosniff");
    stream = new ResponseStream(request(), stagingFolder);
    return stream;
  }

  /// Whether a long answer has been begun.
  public boolean isUnderWay() {
    return stream != null && stream.isUnderWay();
  }

  void run(Routes.Endpoint endpoint) {
    try {
      keys.checkLive(caller);
      endpoint.handle(this);
      if (stream != null) {
        stream.finish();
      } else if (!deferred && !context.response().ended()) {
        context.response().setStatusCode(204).end();
      }
    } catch (Throwable failure) {
      Throwable cause = failure instanceof UncheckedIOException ? failure.getCause() : failure;
      if (cause instanceof ResponseStream.ReaderGone) {
        context.response().reset();
      } else {
        Replies.refuse(request(), Problem.of(failure));
      }
    } finally {
      if (stream != null) {
        stream.release();
      }
    }
  }
}
