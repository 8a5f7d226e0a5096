package dev.waypost.server.tracker;

import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.POST;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.waypost.formats.position.PositionOptions;
import dev.waypost.model.Causes;
import dev.waypost.model.PositionWriter;
import dev.waypost.server.auth.Scope;
import dev.waypost.server.http.Call;
import dev.waypost.server.http.Routes;
import dev.waypost.server.ingest.Ingest;
import dev.waypost.server.malformed.MalformedList;
import dev.waypost.server.message.MessageReader;
import dev.waypost.server.message.OsmAndJson;
import dev.waypost.server.message.WayIn;
import dev.waypost.server.problem.Problem;
import io.micrometer.core.instrument.MeterRegistry;
import io.vertx.ext.web.RoutingContext;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// `/v1/osmand` and `/v1/traccar`.
///
/// A fix that cannot be read is answered 200, with the cause in the body: these clients send the
/// oldest fix until it is accepted, so a refusal would silence the device for good. Fixes that name
/// no device are refused, since their sender can be set up anew and then still has them.
public final class TrackerApi {
  private static final int MAX_EXPLAINED = 100;
  private static final int TOO_LARGE = 413;

  /// Only tiny fixes with long ids make rows that outgrow their request. They are a [LongBatch].
  private static final int MAX_ROW_BYTES = 32 << 20;

  record Answer(int saved, List<String> malformed) {}

  private interface Decoder {
    void read(
        Call call,
        byte[] body,
        PositionOptions options,
        PositionWriter out,
        Consumer<String> refused);
  }

  private final Ingest ingest;
  private final Supplier<OptionalLong> agreedMillis;
  private final Path stagingFolder;
  private final WayIn osmAnd;
  private final WayIn traccar;

  /// A batch that is too long for memory lies in `stagingFolder` until it is answered.
  public TrackerApi(
      Ingest ingest,
      Supplier<OptionalLong> agreedMillis,
      Path stagingFolder,
      MalformedList malformed,
      MeterRegistry registry) {
    this.stagingFolder = stagingFolder;
    this.ingest = ingest;
    this.agreedMillis = agreedMillis;
    osmAnd = new WayIn("osmand", malformed, registry);
    traccar = new WayIn("traccar", malformed, registry);
  }

  public void addTo(Routes routes) {
    for (String path : List.of("/v1/osmand", "/v1/osmand/:key")) {
      for (var method : List.of(GET, POST)) {
        routes.addDirect(
            method, path, Scope.SEND, TrackerApi::key, stagingFolder, this::takeOsmAnd);
      }
    }
    Decoder forwarded =
        (_, body, options, out, refused) -> new MessageReader(body, options, refused).readAll(out);
    routes.addDirect(
        POST,
        "/v1/traccar",
        Scope.SEND,
        Routes::bearer,
        call -> call.jsonLater(take(call, traccar, forwarded)));
  }

  /// Most tracker apps have a field for a URL and none for a header.
  private static @Nullable String key(RoutingContext context) {
    String inPath = context.pathParam("*");
    return inPath != null && !inPath.isEmpty()
        ? inPath.replaceFirst("/$", "")
        : Routes.bearer(context);
  }

  private void readOsmAnd(
      Call call,
      byte[] body,
      PositionOptions options,
      PositionWriter out,
      Consumer<String> refused) {
    try {
      if (isJson(body)
          && body.length <= MessageReader.MAX_MESSAGE_BYTES
          && !OsmAndJson.fits(body)) {
        new MessageReader(body, withDeviceInUrl(call, options), refused).readAll(out);
      } else if (isJson(body)) {
        readOsmAndJson(call, body, options, out, refused);
      } else if (body.length > MessageReader.MAX_MESSAGE_BYTES) {
        refused.accept(MessageReader.TOO_LARGE);
      } else if (!isEmptyMessage(call, body)) {
        String userAgent = call.request().getHeader("User-Agent");
        var fix = new OsmAndQuery(call.request().query(), new String(body, UTF_8), userAgent);
        // Where the key or the URL has named the operator, a tracker means its mobile network.
        String named = call.operatorOrAll() == null ? fix.operator() : call.operator();
        fix.writeTo(
            out,
            osmAnd.watching(PositionOptions.forOperator(call.caller().actingFor(named))),
            this::nowMillis);
      }
    } catch (Problem ofSetUp) {
      throw ofSetUp;
    } catch (IOException | RuntimeException e) {
      refused.accept(MessageReader.causeOf(e));
    }
  }

  /// OwnTracks posts one when a contact is cleared, and sends no fix until it is accepted.
  private static boolean isEmptyMessage(Call call, byte[] body) {
    return body.length == 0
        && call.request().method().equals(POST)
        && new OsmAndQuery(call.request().query(), "").onlyNamesItsSender();
  }

  private long nowMillis() {
    return agreedMillis
        .get()
        .orElseThrow(
            () ->
                Problem.unavailable("too few nodes agree on the time to date a fix that has none"));
  }

  private static boolean isJson(byte[] body) {
    int at = 0;
    while (at < body.length && Character.isWhitespace(body[at])) {
      at++;
    }
    return at < body.length && (body[at] == '{' || body[at] == '[');
  }

  private static void readOsmAndJson(
      Call call, byte[] body, PositionOptions options, PositionWriter out, Consumer<String> refused)
      throws IOException {
    var fixes = new OsmAndJson(body, withDeviceInUrl(call, options), refused);
    fixes.requireDevice();
    while (fixes.next(out)) {
      if (out.size() > MAX_ROW_BYTES) {
        throw new Problem(TOO_LARGE, "the batch holds too many fixes for memory");
      }
    }
  }

  private static PositionOptions optionsOf(Call call) {
    return PositionOptions.actingFor(call.operator(), call.caller().ignoresOperator());
  }

  private static PositionOptions withDeviceInUrl(Call call, PositionOptions options) {
    return options.withDevice(new OsmAndQuery(call.request().query(), "").device());
  }

  private void takeOsmAnd(Call call) {
    call.jsonLater(
        take(call, osmAnd, this::readOsmAnd)
            .exceptionallyCompose(
                failure ->
                    Causes.unwrap(failure) instanceof Problem problem
                            && problem.status() == TOO_LARGE
                        ? CompletableFuture.supplyAsync(
                            () -> takeLongBatch(call), Thread::startVirtualThread)
                        : CompletableFuture.failedFuture(failure)));
  }

  private Answer takeLongBatch(Call call) {
    List<String> malformed = new ArrayList<>();
    PositionOptions options = withDeviceInUrl(call, osmAnd.watching(optionsOf(call)));
    int saved =
        new LongBatch(ingest, osmAnd, call)
            .save(options, explaining(call, osmAnd, new byte[0], malformed));
    osmAnd.listed().join();
    return new Answer(saved, malformed);
  }

  private static Consumer<String> explaining(
      Call call, WayIn way, byte[] message, List<String> malformed) {
    return way.causesOf(call.operator(), call.caller().keyId(), message)
        .andThen(
            cause -> {
              if (malformed.size() < MAX_EXPLAINED) {
                malformed.add(cause);
              }
            });
  }

  private static byte[] messageOf(Call call, byte[] body) {
    String query = call.request().query();
    return body.length > 0 || query == null ? body : query.getBytes(ISO_8859_1);
  }

  private CompletableFuture<Answer> take(Call call, WayIn way, Decoder decoder) {
    var sender = new RequestDevice(call.request());
    PositionOptions options = way.watching(optionsOf(call)).withLastResort(sender::find);
    var rows = new PositionWriter(64);
    List<String> malformed = new ArrayList<>();
    return call.parse(
            () -> {
              byte[] body = call.body();
              Consumer<String> refused = explaining(call, way, messageOf(call, body), malformed);
              decoder.read(call, body, options, rows, refused);
              if (rows.rows() == 0) {
                sender.requireFound();
              }
              return rows;
            })
        .thenCompose(_ -> ingest.submit(call, rows))
        .thenCompose(_ -> malformed.isEmpty() ? completedFuture(null) : way.listed())
        .thenApply(
            _ -> {
              way.saved(rows.rows());
              return new Answer(rows.rows(), malformed);
            });
  }
}
