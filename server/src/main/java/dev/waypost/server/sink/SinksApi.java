package dev.waypost.server.sink;

import static io.vertx.core.http.HttpMethod.DELETE;
import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.POST;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.CountedRows;
import dev.waypost.cluster.feed.Feed;
import dev.waypost.cluster.feed.FeedCursor;
import dev.waypost.model.SlotRange;
import dev.waypost.server.auth.RequestControl;
import dev.waypost.server.auth.Scope;
import dev.waypost.server.http.Call;
import dev.waypost.server.http.Routes;
import dev.waypost.server.problem.Problem;
import java.net.URI;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/// `/v1/sinks`: adding, watching, pausing and removing sinks, and redelivery.
public record SinksApi(Control control, Feed feed, Sinks sinks, SinkNetworks networks) {
  private static final int MAX_PER_OPERATOR = 20;

  record Redelivery(@Nullable String from) {}

  /// `partial` is there when some shard's owner did not report.
  record ShownStatus(double lagS, @Nullable String error, @Nullable Boolean partial) {}

  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  record Shown(
      String id,
      String operator,
      String type,
      @Nullable URI url,
      @Nullable Integer batch,
      @Nullable Integer concurrency,
      @Nullable String secret,
      @Nullable String brokers,
      @Nullable String topic,
      Set<String> types,
      Set<String> causes,
      Set<String> zones,
      Set<String> tags,
      Set<String> devices,
      @Nullable String paused,
      @Nullable ShownStatus status) {
    static Shown of(Sink sink, boolean withSecret, Outlet.@Nullable Status status) {
      Sink.Webhook webhook = sink.webhook();
      Sink.Kafka kafka = sink.kafka();
      AlertFilter filter = sink.filter();
      return new Shown(
          sink.id(),
          sink.operator(),
          webhook != null ? "webhook" : "kafka",
          webhook != null ? webhook.url() : null,
          webhook != null && webhook.batch() > 0 ? webhook.batch() : null,
          webhook != null ? webhook.concurrency() : null,
          webhook != null && withSecret ? webhook.secret() : null,
          kafka != null ? kafka.brokers() : null,
          kafka != null ? kafka.topic() : null,
          filter.types(),
          filter.causes(),
          filter.zones(),
          filter.tags(),
          filter.devices(),
          sink.pausedBecause(),
          status == null
              ? null
              : new ShownStatus(
                  status.lagSeconds(),
                  status.error(),
                  status.slots() < SlotRange.SLOTS ? true : null));
    }
  }

  public void addTo(Routes routes) {
    routes.add(POST, "/v1/sinks", Scope.MANAGE, this::add);
    routes.add(GET, "/v1/sinks", Scope.MANAGE, this::list);
    routes.add(GET, "/v1/sinks/:id", Scope.MANAGE, this::show);
    routes.add(DELETE, "/v1/sinks/:id", Scope.MANAGE, this::remove);
    routes.add(
        POST,
        "/v1/sinks/:id/pause",
        Scope.MANAGE,
        call -> change(call, sink -> sink.paused("on request")));
    routes.add(
        POST,
        "/v1/sinks/:id/resume",
        Scope.MANAGE,
        call -> change(call, sink -> sink.paused(null)));
    routes.add(POST, "/v1/sinks/:id/redeliver", Scope.MANAGE, this::redeliver);
  }

  private void add(Call call) throws InterruptedException {
    call.caller().require(Scope.READ); // A sink gives out alerts.
    SinkRequest request = call.body(SinkRequest.class);
    if (request.isKafka()) {
      // A broker tells its clients where else to connect, so no check of its address would hold.
      call.caller().require(Scope.ADMIN);
    }
    String operator = call.operator();
    Sink sink =
        request.toSink(
            HexFormat.of()
                .toHexDigits(
                    call.id().getMostSignificantBits() ^ call.id().getLeastSignificantBits()),
            operator,
            readableCursor(operator, requireNonNullElse(request.from(), "now")),
            networks);
    CountedRows.add(
        new RequestControl(control, call), "sinks of " + operator, view -> addition(view, sink));
    // Another copy of the request may have chosen the secret.
    Sink saved = control.view().get(Sink.TABLE, sink.id()).orElse(sink);
    call.header("Cache-Control", "no-store").json(201, Shown.of(saved, true, null));
  }

  private static Change addition(ControlView view, Sink sink) {
    if (view.get(Sink.TABLE, sink.id()).isPresent()) {
      return new Change();
    }
    if (sinksOf(view, sink.operator()).size() >= MAX_PER_OPERATOR) {
      throw new Problem(409, "an operator may have " + MAX_PER_OPERATOR + " sinks at most");
    }
    return new Change().put(Sink.TABLE, sink.id(), sink);
  }

  private void remove(Call call) {
    Change removal = new Change().delete(Sink.TABLE, call.pathParam("id"));
    if (!new RequestControl(control, call)
        .commit(lookUp(call).isPresent() ? removal : removal.onlyAsRepeat())) {
      throw noSuchSink(call);
    }
  }

  private void list(Call call) {
    List<Sink> all = sinksOf(control.refresh(), call.operatorOrAll());
    Map<String, Outlet.Status> statuses =
        all.isEmpty() ? Map.of() : sinks.statuses(call.operatorOrAll());
    call.json(
        Map.of(
            "sinks",
            all.stream()
                .map(
                    sink ->
                        Shown.of(sink, false, statuses.getOrDefault(sink.id(), Outlet.Status.NONE)))
                .toList()));
  }

  private void show(Call call) {
    Sink sink = find(call);
    call.json(
        Shown.of(
            sink,
            false,
            sinks.statuses(sink.operator()).getOrDefault(sink.id(), Outlet.Status.NONE)));
  }

  private void redeliver(Call call) throws InterruptedException {
    String from = call.body(Redelivery.class).from();
    if (from == null) {
      throw Problem.badRequest("from must be a cursor of the alert feed, a time, start or now");
    }
    String cursor = readableCursor(find(call).operator(), from);
    change(call, sink -> sink.redeliveredFrom(cursor));
  }

  private void change(Call call, UnaryOperator<Sink> change) {
    Sink changed =
        new RequestControl(control, call)
            .update(Sink.TABLE, find(call).id(), row -> row.map(change))
            .orElseThrow(() -> noSuchSink(call));
    call.json(Shown.of(changed, false, null));
  }

  /// Refuses a cursor that has expired, as the feed does.
  private String readableCursor(String operator, String text) throws InterruptedException {
    FeedCursor cursor = feed.resolve(text);
    feed.read(operator, cursor, 1, Duration.ZERO);
    return cursor.toString();
  }

  private Sink find(Call call) {
    return lookUp(call).orElseThrow(() -> noSuchSink(call));
  }

  private Optional<Sink> lookUp(Call call) {
    return sinksOf(control.refresh(), call.operatorOrAll()).stream()
        .filter(sink -> sink.id().equals(call.pathParam("id")))
        .findAny();
  }

  private static List<Sink> sinksOf(ControlView view, @Nullable String operator) {
    return view.list(Sink.TABLE).values().stream()
        .filter(sink -> operator == null || sink.operator().equals(operator))
        .toList();
  }

  private static Problem noSuchSink(Call call) {
    return Problem.notFound("there is no sink '" + call.pathParam("id") + "'");
  }
}
