package dev.waypost.server.api;

import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.PATCH;
import static io.vertx.core.http.HttpMethod.POST;
import static io.vertx.core.http.HttpMethod.PUT;

import dev.waypost.catalog.SavedZones;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.ErasureOrders;
import dev.waypost.cluster.membership.DiskRoom;
import dev.waypost.cluster.query.ClusterQueries;
import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.geo.zone.Tuning;
import dev.waypost.model.Erasure;
import dev.waypost.model.Ids;
import dev.waypost.server.auth.Keys;
import dev.waypost.server.auth.Scope;
import dev.waypost.server.http.Call;
import dev.waypost.server.http.Routes;
import dev.waypost.server.problem.Problem;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/// `/v1/operators`. All is for the admin key, but that an operator may read its own rules, and set
/// its numbers.
public record OperatorsApi(
    CatalogAccess edits, Keys keys, ClusterQueries queries, Control control, KnownNames names) {
  record Wanted(@Nullable String name, boolean strict) {}

  record Rules(boolean strict) {}

  record Created(String name, boolean strict, String key) {}

  record Changes(
      @Nullable Double defaultAccuracyM,
      @Nullable Double silentAfterS,
      @Nullable Double outageWaitS) {}

  record Shown(
      String name,
      boolean strict,
      @Nullable Double defaultAccuracyM,
      @Nullable BigDecimal silentAfterS,
      @Nullable BigDecimal outageWaitS,
      @Nullable Integer zones) {
    Shown(OperatorSettings settings, @Nullable Integer zones) {
      this(
          settings.name(),
          settings.strict(),
          settings.defaultAccuracyDm() > 0 ? settings.defaultAccuracyDm() / 10.0 : null,
          settings.silentAfterMillis() > 0 ? Units.seconds(settings.silentAfterMillis()) : null,
          settings.outageWaitMillis() == OperatorSettings.USUAL_OUTAGE_WAIT_MILLIS
              ? null
              : Units.seconds(settings.outageWaitMillis()),
          zones);
    }
  }

  public void addTo(Routes routes) {
    routes.add(POST, "/v1/operators", Scope.ADMIN, this::create);
    routes.add(GET, "/v1/operators", Scope.ADMIN, this::list);
    routes.add(GET, "/v1/operators/:name", Scope.READ, this::show);
    routes.add(PUT, "/v1/operators/:name", Scope.ADMIN, this::configure);
    routes.add(PATCH, "/v1/operators/:name", Scope.MANAGE, this::change);
  }

  /// An operator that exists just gets another key, so that a lost answer can be asked for again.
  private void create(Call call) {
    Wanted wanted = call.body(Wanted.class);
    if (wanted.name() == null) {
      throw Problem.badRequest("an operator needs a name");
    }
    var settings = new OperatorSettings(checked(wanted.name()), wanted.strict());
    Optional<OperatorSettings> existing =
        edits.saved().operator(settings.name()).filter(_ -> !isErased(settings.name()));
    if (existing.isPresent() && existing.get().strict() != settings.strict()) {
      throw new Problem(
          409,
          "operator '%s' exists and is %s; PUT /v1/operators/{name} changes that"
              .formatted(settings.name(), existing.get().strict() ? "strict" : "not strict"));
    }
    edits.disks().take(DiskRoom.LEAST_BYTES);
    if (!edits.inForce(edits.catalog().configure(call.asker(), settings))) {
      throw Problem.unavailable("the operator is saved, but some shard has yet to learn of it");
    }
    String key = keys.actingFor(call).issue(settings.name(), Scope.OF_OPERATOR, "").key();
    call.header("Cache-Control", "no-store")
        .json(
            existing.isPresent() ? 200 : 201, new Created(settings.name(), settings.strict(), key));
  }

  private void configure(Call call) {
    var settings =
        new OperatorSettings(checked(call.pathParam("name")), call.body(Rules.class).strict());
    edits.disks().take(DiskRoom.LEAST_BYTES);
    answerSaved(call, settings.name(), edits.catalog().configure(call.asker(), settings));
  }

  private void change(Call call) {
    String name = call.caller().actingFor(call.pathParam("name"));
    Changes changes = call.body(Changes.class);
    Tuning tuning =
        Tuning.of(changes.defaultAccuracyM(), changes.silentAfterS(), changes.outageWaitS());
    if (tuning.equals(Tuning.NONE)) {
      throw Problem.badRequest(
          "give default_accuracy_m or silent_after_s, with 0 for none, or outage_wait_s");
    }
    edits.disks().take(DiskRoom.LEAST_BYTES);
    answerSaved(call, name, edits.catalog().tune(call.asker(), name, tuning));
  }

  private void answerSaved(Call call, String name, long version) {
    call.json(edits.inForce(version) ? 200 : 202, shown(name));
  }

  private void show(Call call) {
    String name = call.caller().actingFor(call.pathParam("name"));
    names.requireOperator(name);
    call.json(shown(name));
  }

  /// One that has only sent positions has the usual rules.
  private Shown shown(String name) {
    return new Shown(edits.saved().operator(name).orElse(new OperatorSettings(name, false)), null);
  }

  private void list(Call call) {
    SavedZones saved = edits.saved();
    Map<String, Shown> byName = new TreeMap<>();
    queries
        .operators()
        .forEach(name -> byName.put(name, new Shown(new OperatorSettings(name, false), 0)));
    for (OperatorSettings each : saved.operators()) {
      byName.put(each.name(), new Shown(each, saved.count(each.name())));
    }
    erasedOnce().stream().filter(this::hasNothing).forEach(byName::remove);
    call.json(Map.of("operators", byName.values()));
  }

  private boolean isErased(String name) {
    return erasedOnce().contains(name) && hasNothing(name);
  }

  private Set<String> erasedOnce() {
    return control.view().list(ErasureOrders.ALL).values().stream()
        .filter(order -> order.device() == null)
        .map(Erasure::operator)
        .collect(Collectors.toSet());
  }

  /// Any use of its name brings an erased operator back.
  private boolean hasNothing(String name) {
    return edits.saved().count(name) == 0
        && control.view().ofOperator(Keys.TABLE, name).stream().allMatch(Keys.Stored::revoked)
        && queries.devicesIn(name, List.of(DevicesApi.WORLD), null, 1).items().isEmpty();
  }

  private static String checked(String name) {
    Ids.encode("operator", name);
    return name;
  }
}
