package dev.waypost.server.erasure;

import static io.vertx.core.http.HttpMethod.DELETE;
import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.POST;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waypost.cluster.Node;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.ErasureOrders;
import dev.waypost.cluster.erasure.Erasures;
import dev.waypost.formats.value.TimeReader;
import dev.waypost.formats.value.TypedIds;
import dev.waypost.model.AlertIds;
import dev.waypost.model.Erasure;
import dev.waypost.model.Ids;
import dev.waypost.server.api.KnownNames;
import dev.waypost.server.api.Params;
import dev.waypost.server.auth.RequestControl;
import dev.waypost.server.auth.Scope;
import dev.waypost.server.http.Call;
import dev.waypost.server.http.Routes;
import dev.waypost.server.problem.Problem;
import java.time.Duration;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// `/v1/erasures`, and the erasure of an operator.
public record ErasuresApi(Node node, OperatorRemoval operators, KnownNames names) {
  private static final int ID_BYTES = 12;
  private static final int MOST_A_DAY = 1_000;

  record Wanted(@Nullable String device, @Nullable String from, @Nullable String to) {}

  record Count(long ordered, long erasing) {}

  /// `awaiting` is left out of lists, as it takes a call to every node.
  record Shown(
      String id,
      String operator,
      @Nullable String device,
      @Nullable String from,
      @Nullable String to,
      String orderedAt,
      String state,
      @Nullable List<Erasures.Awaited> awaiting) {

    Shown(Erasure order, boolean isDone, @Nullable List<Erasures.Awaited> awaiting) {
      this(
          order.id(),
          order.operator(),
          order.device(),
          order.fromMillis() == Long.MIN_VALUE ? null : TimeReader.format(order.fromMillis()),
          order.toMillis() == Long.MAX_VALUE ? null : TimeReader.format(order.toMillis()),
          TimeReader.format(order.orderedMillis()),
          isDone ? "done" : "erasing",
          awaiting);
    }
  }

  public void addTo(Routes routes) {
    routes.add(POST, "/v1/erasures", Scope.MANAGE, this::eraseDevice);
    routes.add(GET, "/v1/erasures", Scope.MANAGE, this::list);
    routes.add(GET, "/v1/erasures/count", Scope.READ, this::count);
    routes.add(GET, "/v1/erasures/:id", Scope.MANAGE, this::show);
    routes.add(DELETE, "/v1/operators/:name", Scope.ADMIN, this::eraseOperator);
  }

  private void eraseDevice(Call call) {
    Wanted wanted = call.body(Wanted.class);
    if (wanted.device() == null) {
      throw Problem.badRequest("an erasure needs a device");
    }
    Ids.encode("device", wanted.device());
    names.requireOperator(call.operator());
    requireSameSpelling(call.operator(), wanted.device());
    long from = wanted.from() == null ? Long.MIN_VALUE : Params.millis(wanted.from(), "from");
    long to = wanted.to() == null ? Long.MAX_VALUE : Params.millis(wanted.to(), "to");
    Erasure order = orderOf(call, call.operator(), wanted.device(), from, to);
    if (from >= order.endMillis()) {
      throw Problem.badRequest("from must be before to, and in the past");
    }
    requireRoom(order);
    call.confirmAfresh();

    carryOut(call, order);
  }

  /// An erasure of a device that never reported succeeds, so it would pass for one of its
  /// look-alike.
  private void requireSameSpelling(String operator, String device) {
    String usual = TypedIds.usualSpelling(device).strip();
    if (!usual.equals(device)
        && !usual.isEmpty()
        && node.queries().device(operator, device).isEmpty()
        && node.queries().device(operator, usual).isPresent()) {
      throw Problem.badRequest(
          "there is no device '%s', but there is '%s'"
              .formatted(TypedIds.spelledOut(device), TypedIds.spelledOut(usual)));
    }
  }

  /// Every node and every shard keeps each order for good.
  private void requireRoom(Erasure order) {
    long others =
        node.control().view().list(ErasureOrders.ALL).values().stream()
            .filter(
                each -> each.operator().equals(order.operator()) && !each.id().equals(order.id()))
            .filter(
                each ->
                    each.orderedMillis() > order.orderedMillis() - Duration.ofDays(1).toMillis())
            .count();
    if (others >= MOST_A_DAY) {
      throw new Problem(
          409,
          "an operator may order %d erasures in 24 hours; order this one later"
              .formatted(MOST_A_DAY));
    }
  }

  /// The order is saved last, so that a late copy of the request leaves a new operator alone.
  private void eraseOperator(Call call) {
    String name = call.pathParam("name");
    Ids.encode("operator", name);
    Erasure order = orderOf(call, name, null, Long.MIN_VALUE, Long.MAX_VALUE);
    call.confirmAfresh();
    if (node.control().refresh().get(ErasureOrders.ALL, order.id()).isEmpty()) {
      names.requireUsed(name);
      operators.remove(order);
    }
    // Dated anew, so that no position which is kept can be from a time when its zones stood.
    carryOut(call, orderOf(call, name, null, Long.MIN_VALUE, Long.MAX_VALUE));
  }

  /// Its id is the same for all tries of a request.
  private Erasure orderOf(Call call, String operator, @Nullable String device, long from, long to) {
    byte[] hash = AlertIds.sha256().digest(call.id().toString().getBytes(UTF_8));
    return new Erasure(
        HexFormat.of().formatHex(hash, 0, ID_BYTES),
        operator,
        device,
        from,
        to,
        node.catalog().likelyMillis());
  }

  private void carryOut(Call call, Erasure wanted) {
    Erasure order =
        node.erasures()
            .order(wanted, call.caller().keyId(), new RequestControl(node.control(), call));
    if (!order.equals(
        new Erasure(
            wanted.id(),
            wanted.operator(),
            wanted.device(),
            wanted.fromMillis(),
            wanted.toMillis(),
            order.orderedMillis()))) {
      throw new Problem(409, "this Idempotency-Key has been used for another erasure");
    }
    call.header("Location", "/v1/erasures/" + order.id())
        .json(202, brief(order, node.control().view()));
  }

  private void list(Call call) {
    ControlView view = node.control().refresh();
    List<Shown> shown =
        view.list(ErasureOrders.ALL).values().stream()
            .filter(visibleTo(call, view))
            .sorted(Comparator.comparingLong(Erasure::orderedMillis))
            .map(order -> brief(order, view))
            .toList();
    call.json(Map.of("erasures", shown));
  }

  /// Tells a reader that holds alerts when to let go of them. It names no device.
  private void count(Call call) {
    ControlView view = node.control().view();
    long ordered =
        view.list(ErasureOrders.ALL).values().stream().filter(visibleTo(call, view)).count();
    long erasing =
        view.list(ErasureOrders.OPEN).keySet().stream()
            .flatMap(id -> view.get(ErasureOrders.ALL, id).stream())
            .filter(visibleTo(call, view))
            .count();
    call.json(new Count(ordered, erasing));
  }

  private void show(Call call) {
    String id = call.pathParam("id");
    ControlView view = node.control().refresh();
    Erasure order =
        view.get(ErasureOrders.ALL, id)
            .filter(visibleTo(call, view))
            .orElseThrow(() -> Problem.notFound("there is no erasure '%s'".formatted(id)));
    List<Erasures.Awaited> awaited = node.erasures().awaited(order);
    call.json(new Shown(order, awaited.isEmpty(), awaited));
  }

  private static Shown brief(Erasure order, ControlView view) {
    return new Shown(order, view.get(ErasureOrders.OPEN, order.id()).isEmpty(), null);
  }

  /// An operator does not see those of an erased one that had its name.
  private static Predicate<Erasure> visibleTo(Call call, ControlView view) {
    String operator = call.operatorOrAll();
    Predicate<Erasure> named = order -> operator == null || order.operator().equals(operator);
    if (call.caller().scopes().contains(Scope.ADMIN)) {
      return named;
    }
    long sinceMillis =
        view.list(ErasureOrders.ALL).values().stream()
            .filter(named.and(order -> order.device() == null))
            .mapToLong(Erasure::orderedMillis)
            .reduce(Long.MIN_VALUE, Math::max);
    return named.and(order -> order.orderedMillis() > sinceMillis);
  }
}
