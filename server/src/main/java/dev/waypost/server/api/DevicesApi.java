package dev.waypost.server.api;

import static io.vertx.core.http.HttpMethod.DELETE;
import static io.vertx.core.http.HttpMethod.GET;

import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.limit.Readers;
import dev.waypost.cluster.query.ClusterQueries;
import dev.waypost.cluster.query.Page;
import dev.waypost.engine.query.DevicePlace;
import dev.waypost.engine.query.DeviceStatus;
import dev.waypost.engine.query.NearestScan;
import dev.waypost.engine.query.OpenEpisode;
import dev.waypost.formats.value.TimeReader;
import dev.waypost.geo.shape.Bounds;
import dev.waypost.model.Degrees;
import dev.waypost.server.auth.Scope;
import dev.waypost.server.http.ApiJson;
import dev.waypost.server.http.Call;
import dev.waypost.server.http.Routes;
import dev.waypost.server.problem.Problem;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The present: where devices are and what they wait for.
public record DevicesApi(
    ClusterQueries queries, Readers readers, PageCursors cursors, Control control) {
  private static final String JSON = "application/json";
  private static final int DEFAULT_LIMIT = 1_000;
  private static final int MAX_LIMIT = 10_000;
  private static final int USUAL_NEAREST = 10;
  private static final int MOST_NEAREST = 1_000;
  static final Bounds WORLD =
      new Bounds(-Degrees.MAX_LON_E7, -Degrees.MAX_LAT_E7, Degrees.MAX_LON_E7, Degrees.MAX_LAT_E7);

  record Place(
      String device,
      long epoch,
      long seq,
      String time,
      BigDecimal lat,
      BigDecimal lon,
      boolean moving,
      BigDecimal exitMarginM,
      @Nullable BigDecimal distanceM) {
    static Place of(DevicePlace place) {
      return at(place, null);
    }

    static Place near(NearestScan.Found found) {
      return at(found.place(), BigDecimal.valueOf(Math.round(found.meters() * 10), 1));
    }

    private static Place at(DevicePlace place, @Nullable BigDecimal distance) {
      return new Place(
          place.device(),
          place.epoch(),
          place.seq(),
          TimeReader.format(place.timeMillis()),
          Units.degrees(place.latE7()),
          Units.degrees(place.lonE7()),
          place.moving(),
          Units.meters(Math.round(place.exitMarginMeters() * 10)),
          distance);
    }
  }

  record Stay(
      String zone,
      int revision,
      String episode,
      String enteredAt,
      String lastInsideAt,
      boolean lingered) {
    static Stay of(OpenEpisode open) {
      return new Stay(
          open.zone(),
          open.revision(),
          open.episode(),
          TimeReader.format(open.enteredAtMillis()),
          TimeReader.format(open.lastInsideAtMillis()),
          open.lingered());
    }
  }

  record Wait(String reason, String detail, @Nullable BigDecimal endsInS) {
    static Wait of(DeviceStatus.Wait wait) {
      Long endsInMillis = wait.endsInMillis();
      return new Wait(
          wait.reason(), wait.detail(), endsInMillis == null ? null : Units.seconds(endsInMillis));
    }
  }

  record Device(
      String operator,
      String device,
      @Nullable Place position,
      List<Stay> zones,
      List<Wait> waits,
      int held,
      int late,
      boolean keepsTime,
      BigDecimal usualIntervalS) {}

  record Places(List<Place> devices, boolean more, @Nullable String next) {}

  record Retired(String operator, String device, boolean retired) {}

  record Settled(boolean settled, long waiting, @Nullable List<ShownUnjudged> unjudged) {}

  public void addTo(Routes routes) {
    routes.add(GET, "/v1/devices", Scope.READ, this::list);
    routes.add(GET, "/v1/devices/:id", Scope.READ, this::device);
    routes.add(DELETE, "/v1/devices/:id", Scope.MANAGE, this::retire);
    routes.add(GET, "/v1/settled", Scope.READ, this::settled);
  }

  private void device(Call call) throws IOException {
    String id = call.pathParam("id");
    try (var reader = readers.open(call.operator(), 0)) {
      DeviceStatus status =
          queries.device(call.operator(), id).orElseThrow(() -> unknown(call.operator(), id));
      reader.hold(status.episodes().size() * ClusterQueries.BYTES_PER_VISIT);
      ApiJson.MAPPER.writeValue(reader.paced(call.stream(JSON)), shown(status));
    }
  }

  private static Device shown(DeviceStatus status) {
    return new Device(
        status.operator(),
        status.device(),
        status.place() == null ? null : Place.of(status.place()),
        status.episodes().stream().map(Stay::of).toList(),
        status.waits().stream().map(Wait::of).toList(),
        status.held(),
        status.late(),
        status.keepsTime(),
        Units.seconds(status.usualIntervalMillis()));
  }

  private void list(Call call) throws IOException {
    Bounds point = Params.point(call, "near");
    if (point == null) {
      inBox(call);
    } else {
      near(call, point);
    }
  }

  private void near(Call call, Bounds point) throws IOException {
    if (call.param("bbox") != null || call.param("cursor") != null) {
      throw Problem.badRequest("near does not go with bbox or cursor");
    }
    int limit = call.intParam("limit", USUAL_NEAREST, 1, MOST_NEAREST);
    try (var reader = readers.open(call.operator(), queries.nearest().heapBytes(limit))) {
      NamedGroups groups = NamedGroups.in(call, control);
      List<NearestScan.Found> found =
          groups.names().isEmpty()
              ? queries.nearest().find(call.operator(), point.westE7(), point.southE7(), limit)
              : new GroupPlaces(queries, groups)
                  .nearest(List.of(WORLD), point.westE7(), point.southE7(), limit);
      List<Place> places = found.stream().map(Place::near).toList();
      ApiJson.MAPPER.writeValue(reader.paced(call.stream(JSON)), new Places(places, false, null));
    }
  }

  private void inBox(Call call) throws IOException {
    int limit = limit(call);
    List<Bounds> boxes = call.param("bbox") == null ? List.of(WORLD) : Params.boxes(call);
    NamedGroups groups = NamedGroups.in(call, control);
    String operator = call.operator();
    Pager.Query<List<DevicePlace>> query =
        (cursor, wanted) ->
            groups.names().isEmpty()
                ? queries.devicesIn(operator, boxes, cursor, wanted)
                : new GroupPlaces(queries, groups).inBoxes(boxes, cursor, wanted);
    try (var pager =
        new Pager<>(
            readers,
            operator,
            limit,
            ClusterQueries.BYTES_PER_VISIT,
            List::size,
            cursors.guarding(query))) {
      Page<List<List<DevicePlace>>> page = pager.page(call.param("cursor"), limit);
      List<Place> places = page.items().stream().flatMap(List::stream).map(Place::of).toList();
      ApiJson.MAPPER.writeValue(
          pager.paced(call.stream(JSON)), new Places(places, page.cursor() != null, page.cursor()));
    }
  }

  private void retire(Call call) {
    String erase = call.param("erase");
    if (erase != null && !erase.equals("false")) {
      throw Problem.badRequest(
          "retiring cannot erase a device's history, so nothing was done; POST /v1/erasures does that");
    }
    String id = call.pathParam("id");
    call.confirmAfresh();
    ClusterQueries.Retiring outcome = queries.retire(call.operator(), id, call.id());
    if (outcome == ClusterQueries.Retiring.UNKNOWN) {
      throw unknown(call.operator(), id);
    }
    boolean done = outcome == ClusterQueries.Retiring.DONE;
    call.json(done ? 200 : 202, new Retired(call.operator(), id, done));
  }

  static Problem unknown(String operator, String id) {
    return Problem.notFound("operator '%s' has no device '%s'".formatted(operator, id));
  }

  private void settled(Call call) {
    long waiting = queries.waiting(call.operatorOrAll());
    int seconds = call.intParam("unjudged_s", 0, 1, (int) Duration.ofDays(1).toSeconds());
    call.json(new Settled(waiting == 0, waiting, seconds == 0 ? null : unjudged(call, seconds)));
  }

  private List<ShownUnjudged> unjudged(Call call, int seconds) {
    return queries
        .unjudged(call.operatorOrAll(), System.currentTimeMillis() - 1000L * seconds)
        .stream()
        .map(ShownUnjudged::of)
        .toList();
  }

  private static int limit(Call call) {
    return call.intParam("limit", DEFAULT_LIMIT, 1, MAX_LIMIT);
  }
}
