package dev.waypost.server.sink;

import static io.vertx.core.http.HttpMethod.DELETE;
import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.POST;
import static io.vertx.core.http.HttpMethod.PUT;
import static java.util.Objects.requireNonNullElse;

import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.CountedRows;
import dev.waypost.cluster.feed.Feed;
import dev.waypost.cluster.feed.FeedCursor;
import dev.waypost.cluster.group.DeviceGroups;
import dev.waypost.cluster.membership.DiskRoom;
import dev.waypost.server.auth.RequestControl;
import dev.waypost.server.auth.Scope;
import dev.waypost.server.auth.SeenOperators;
import dev.waypost.server.http.Call;
import dev.waypost.server.http.Routes;
import dev.waypost.server.problem.Problem;
import dev.waypost.store.Selection;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/// `/v1/sinks`: adding, watching, changing and removing sinks, and redelivery.
public record SinksApi(
    Control control, Feed feed, Sinks sinks, SinkNetworks networks, DiskRoom disks) {
  private static final int MAX_PER_OPERATOR = 20;
  private static final Duration USUAL_OVERLAP = Duration.ofDays(1);
  private static final Duration LONGEST_OVERLAP = Duration.ofDays(30);

  record Redelivery(@Nullable String from) {}

  record SecretChange(@Nullable Long overlapS) {}

  record HeaderChange(@Nullable Map<String, @Nullable String> headers) {}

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
    routes.add(POST, "/v1/sinks/:id/resume", Scope.MANAGE, this::resume);
    routes.add(POST, "/v1/sinks/:id/redeliver", Scope.MANAGE, this::redeliver);
    routes.add(POST, "/v1/sinks/:id/secret", Scope.MANAGE, this::changeSecret);
    routes.add(PUT, "/v1/sinks/:id/headers", Scope.MANAGE, this::replaceHeaders);
  }

  private void add(Call call) throws InterruptedException {
    call.caller().require(Scope.READ); // A sink gives out alerts.
    SinkRequest request = call.body(SinkRequest.class);
    if (request.isKafka()) {
      // A broker tells its clients where else to connect, so no check of its address would hold.
      call.caller().require(Scope.ADMIN);
    }
    String operator = operatorOf(call, request);
    disks.take(DiskRoom.LEAST_BYTES + call.body().length);
    Sink sink =
        request.toSink(
            HexFormat.of()
                .toHexDigits(
                    call.id().getMostSignificantBits() ^ call.id().getLeastSignificantBits()),
            operator,
            readableCursor(operator, requireNonNullElse(request.from(), "now")),
            networks);
    CountedRows.add(
        new RequestControl(control, call), Sinks.setOf(operator), view -> addition(view, sink));
    // Another copy of the request may have chosen the secret, or a later request changed it.
    Sink saved = control.view().get(Sink.TABLE, sink.id()).orElse(sink);
    boolean withSecret = saved.webhook() != null && saved.webhook().secretFrom() == null;
    call.header("Cache-Control", "no-store").json(201, shown(saved, withSecret, null));
  }

  private static String operatorOf(Call call, SinkRequest request) {
    if (!call.flag("all_operators") && !Boolean.TRUE.equals(request.allOperators())) {
      return call.operator();
    }
    call.caller().require(Scope.ADMIN);
    if (call.operatorOrAll() != null
        || !requireNonNullElse(request.groups(), List.of()).isEmpty()) {
      throw Problem.badRequest("all_operators does not go with operator or groups");
    }
    return Selection.ALL_OPERATORS;
  }

  private static Change addition(ControlView view, Sink sink) {
    if (view.get(Sink.TABLE, sink.id()).isPresent()) {
      return new Change();
    }
    if (sinksOf(view, sink.operator()).size() >= MAX_PER_OPERATOR) {
      throw new Problem(409, "an operator may have " + MAX_PER_OPERATOR + " sinks at most");
    }
    var change = new Change();
    var groups = new DeviceGroups(view, sink.operator());
    for (String name : sink.filter().groups()) {
      groups.require(name);
      change.ifUnchanged(view, DeviceGroups.HEADS, groups.headKey(name));
    }
    return change.put(Sink.TABLE, sink.id(), sink);
  }

  private void remove(Call call) {
    Change removal = new Change().delete(Sink.TABLE, call.pathParam("id"));
    Optional<Sink> sink = lookUp(call);
    sink.map(Sink::onlyOperator).ifPresent(operator -> SeenOperators.note(operator, removal));
    if (!new RequestControl(control, call)
        .commit(sink.isPresent() ? removal : removal.onlyAsRepeat())) {
      throw noSuchSink(call);
    }
  }

  private void list(Call call) {
    List<Sink> all = sinksOf(control.refresh(), call.operatorOrAll());
    Statuses statuses = all.isEmpty() ? Statuses.NONE : sinks.statuses(call.operatorOrAll());
    call.json(
        Map.of(
            "sinks",
            all.stream().map(sink -> shown(sink, false, statuses.of(sink.id()))).toList()));
  }

  private void show(Call call) {
    Sink sink = find(call);
    call.json(shown(sink, false, sinks.statuses(sink.operator()).of(sink.id())));
  }

  private void resume(Call call) throws InterruptedException {
    if (Sink.LOST_ALERTS.equals(find(call).pausedBecause())) {
      FeedCursor end = feed.resolve("now");
      change(call, sink -> sink.resumedAfterLoss(end));
    } else {
      change(call, sink -> sink.paused(null));
    }
  }

  private void redeliver(Call call) throws InterruptedException {
    String from = call.body(Redelivery.class).from();
    if (from == null) {
      throw Problem.badRequest("from must be a cursor of the alert feed, a time, start or now");
    }
    String cursor = readableCursor(find(call).operator(), from);
    change(call, sink -> sink.redeliveredFrom(cursor));
  }

  private void changeSecret(Call call) {
    long seconds =
        requireNonNullElse(call.body(SecretChange.class).overlapS(), USUAL_OVERLAP.toSeconds());
    if (seconds < 0 || seconds > LONGEST_OVERLAP.toSeconds()) {
      throw Problem.badRequest(
          "the overlap must be from 0 to " + LONGEST_OVERLAP.toDays() + " days");
    }
    String request = call.id().toString();
    long now = sinks.nowMillis();
    updateWebhook(call, webhook -> webhook.withNewSecret(request, now, now + 1000 * seconds));
    // Another copy of the request may have chosen the secret.
    Sink saved =
        control.view().get(Sink.TABLE, call.pathParam("id")).orElseThrow(() -> noSuchSink(call));
    if (!request.equals(webhookOf(saved).secretFrom())) {
      throw new Problem(409, "another request has changed the secret since this one did");
    }
    call.header("Cache-Control", "no-store").json(shown(saved, true, null));
  }

  private void replaceHeaders(Call call) {
    Map<String, @Nullable String> given = call.body(HeaderChange.class).headers();
    if (given == null) {
      throw Problem.badRequest("headers must be an object of names and values, which may be empty");
    }
    Map<String, String> headers = WebhookHeaders.checked(given);
    call.json(shown(updateWebhook(call, webhook -> webhook.withHeaders(headers)), false, null));
  }

  private Sink updateWebhook(Call call, UnaryOperator<Webhook> change) {
    return update(call, sink -> sink.with(change.apply(webhookOf(sink))));
  }

  private static Webhook webhookOf(Sink sink) {
    if (sink.webhook() == null) {
      throw Problem.badRequest("only a webhook has a secret and headers");
    }
    return sink.webhook();
  }

  private void change(Call call, UnaryOperator<Sink> change) {
    call.json(shown(update(call, change), false, null));
  }

  private Sink update(Call call, UnaryOperator<Sink> change) {
    return new RequestControl(control, call)
        .update(Sink.TABLE, find(call).id(), row -> row.map(change))
        .orElseThrow(() -> noSuchSink(call));
  }

  private ShownSink shown(Sink sink, boolean withSecret, Outlet.@Nullable Status status) {
    return ShownSink.of(sink, withSecret, status, sinks.nowMillis());
  }

  /// Refuses a cursor that has expired, as the feed does.
  private String readableCursor(String operator, String text) throws InterruptedException {
    FeedCursor cursor = feed.resolve(text);
    boolean isForAll = operator.equals(Selection.ALL_OPERATORS);
    feed.read(isForAll ? null : operator, cursor, 1, Duration.ZERO);
    return (isForAll && cursor.acceptsLoss()
            ? cursor.knowingOfLossesBy(feed.resolve("now"))
            : cursor)
        .toString();
  }

  private Sink find(Call call) {
    return lookUp(call).orElseThrow(() -> noSuchSink(call));
  }

  private Optional<Sink> lookUp(Call call) {
    String operator = call.operatorOrAll();
    return control
        .refresh()
        .get(Sink.TABLE, call.pathParam("id"))
        .filter(sink -> operator == null || sink.operator().equals(operator));
  }

  private static List<Sink> sinksOf(ControlView view, @Nullable String operator) {
    return List.copyOf(view.ofOperator(Sink.TABLE, operator));
  }

  private static Problem noSuchSink(Call call) {
    return Problem.notFound("there is no sink '" + call.pathParam("id") + "'");
  }
}
