package dev.waypost.server.api;

import static io.vertx.core.http.HttpMethod.DELETE;
import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.POST;

import dev.waypost.catalog.SavedZones;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.query.Page;
import dev.waypost.cluster.query.Stay;
import dev.waypost.cluster.recompute.Job;
import dev.waypost.cluster.recompute.KeptPast;
import dev.waypost.cluster.recompute.Recomputations;
import dev.waypost.formats.value.TimeReader;
import dev.waypost.model.Ids;
import dev.waypost.record.Difference;
import dev.waypost.record.Recomputation;
import dev.waypost.server.auth.RequestControl;
import dev.waypost.server.auth.Scope;
import dev.waypost.server.http.Call;
import dev.waypost.server.http.Routes;
import dev.waypost.server.problem.Problem;
import dev.waypost.store.Selection;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/// Judging a past period again, showing what that would change, and applying it.
public record RecomputationsApi(
    Recomputations recomputations,
    Control control,
    CatalogAccess edits,
    KnownNames names,
    VisitShower shower) {
  private static final int MOST_ORDER_BYTES = 32 << 10;
  private static final Duration POLL = Duration.ofMillis(100);
  private static final int MOST_POLLS = 50;

  record Wanted(
      @Nullable String from,
      @Nullable String to,
      @Nullable List<@Nullable String> zones,
      @Nullable List<@Nullable String> devices) {}

  record Listing(List<ShownRecomputation> recomputations) {}

  public void addTo(Routes routes) {
    routes.add(POST, "/v1/recomputations", Scope.MANAGE, this::begin);
    routes.add(GET, "/v1/recomputations", Scope.READ, this::list);
    routes.add(
        GET, "/v1/recomputations/:id", Scope.READ, call -> call.json(shown(counted(inPath(call)))));
    routes.add(POST, "/v1/recomputations/:id/apply", Scope.MANAGE, this::apply);
    routes.add(
        DELETE,
        "/v1/recomputations/:id",
        Scope.MANAGE,
        call -> recomputations.delete(new RequestControl(control, call), inPath(call).id()));
  }

  private void begin(Call call) {
    Wanted wanted = call.body(Wanted.class);
    long from = millis("from", wanted.from());
    long to = millis("to", wanted.to());
    if (from >= to) {
      throw Problem.badRequest("from must be earlier than to");
    }
    Set<String> zones = ids("zone", wanted.zones());
    Set<String> devices = ids("device", wanted.devices());
    names.requireOperator(call.operator());
    zones.forEach(zone -> names.requireZone(call.operator(), zone));
    SavedZones saved = edits.saved();
    KeptPast kept = recomputations.keptPast(call.operator());
    requireKept(kept, from);
    var order =
        new Recomputation(
            call.operator(), from, to, zones, devices, saved.version(), kept.throughMillis());
    if (order.toBytes().length > MOST_ORDER_BYTES) {
      throw Problem.badRequest("zones and devices may take 32 KiB together; name fewer, or none");
    }
    devices.forEach(device -> names.requireDevice(call.operator(), device));
    edits.disks().take(MOST_ORDER_BYTES);
    call.json(
        201,
        shown(
            recomputations.begin(new RequestControl(control, call), call.id().toString(), order)));
  }

  private static long millis(String name, @Nullable String text) {
    if (text == null) {
      throw Problem.badRequest("a recomputation needs from and to");
    }
    return Params.millis(text, name);
  }

  /// An empty list is refused, since it would stand for all.
  private static Set<String> ids(String what, @Nullable List<@Nullable String> given) {
    if (given == null) {
      return Set.of();
    }
    if (given.isEmpty()) {
      throw Problem.badRequest(what + "s is empty; leave it out to recompute all");
    }
    Set<String> ids = new TreeSet<>();
    given.forEach(id -> ids.add(Objects.requireNonNullElse(id, "")));
    ids.forEach(id -> Ids.encode(what, id));
    return ids;
  }

  private static void requireKept(KeptPast kept, long fromMillis) {
    String objection = kept.objectionTo(fromMillis);
    if (objection != null) {
      String time = TimeReader.format(kept.fromMillis());
      throw new Problem(410, objection + "; begin at " + time + " or later")
          .with("complete_from", time);
    }
  }

  private void list(Call call) {
    call.json(
        new Listing(
            Recomputations.of(control.refresh(), call.operator()).stream()
                .map(recomputations::recounted)
                .map(this::shown)
                .toList()));
  }

  private void apply(Call call) throws InterruptedException {
    String id = counted(inPath(call)).id();
    recomputations.apply(new RequestControl(control, call), id);
    Job job = find(call, control.view(), id);
    for (int polls = 0; polls < MOST_POLLS && job.isUnderWay(); polls++) {
      Thread.sleep(POLL);
      job = find(call, control.view(), id);
    }
    call.json(job.isUnderWay() ? 202 : 200, shown(job));
  }

  /// For `GET /v1/visits?recomputation=`. Once it has been applied, there are none.
  Pager.Query<List<ShownVisit>> differences(
      Call call, String id, Selection selection, VisitCriteria filter) {
    Job job = find(call, control.refresh(), id);
    if (job.state() == Job.State.APPLIED) {
      return (_, _) -> new Page<>(List.of(), null);
    }
    if (job.state() != Job.State.DONE) {
      throw new Problem(409, "only a recomputation that is done has differences to show");
    }
    return (cursor, limit) -> {
      Page<List<Difference>> page =
          recomputations.differences().page(job, selection, cursor, limit);
      return new Page<>(
          page.items().stream()
              .filter(each -> filter.accepts(Stay.of(selection.operator(), each.visit())))
              .map(each -> shower.show(selection.operator(), each))
              .toList(),
          page.cursor());
    };
  }

  /// Waits a moment for a preview that an erasure has changed.
  private Job counted(Job job) throws InterruptedException {
    Job counted = recomputations.recounted(job);
    for (int polls = 0; polls < MOST_POLLS && counted.isUnderWay() && !job.isUnderWay(); polls++) {
      Thread.sleep(POLL);
      counted = recomputations.recounted(job);
    }
    return counted;
  }

  private Job inPath(Call call) {
    return find(call, control.refresh(), call.pathParam("id"));
  }

  private static Job find(Call call, ControlView view, String id) {
    return Recomputations.of(view, call.operator()).stream()
        .filter(job -> job.id().equals(id))
        .findAny()
        .orElseThrow(
            () ->
                Problem.notFound(
                    "operator '%s' has no recomputation '%s'".formatted(call.operator(), id)));
  }

  private ShownRecomputation shown(Job job) {
    return ShownRecomputation.of(recomputations.progress(job));
  }
}
