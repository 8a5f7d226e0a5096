package dev.waypost.server.api;

import static io.vertx.core.http.HttpMethod.GET;

import dev.waypost.cluster.query.Queries;
import dev.waypost.engine.DevicePlace;
import dev.waypost.engine.DeviceStatus;
import dev.waypost.engine.OpenEpisode;
import dev.waypost.formats.Times;
import dev.waypost.geo.shape.Bounds;
import dev.waypost.model.Degrees;
import dev.waypost.server.auth.Scope;
import dev.waypost.server.http.Call;
import dev.waypost.server.http.Problem;
import dev.waypost.server.http.Routes;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The present: where devices are and what they wait for.
public record DevicesApi(Queries queries) {
  private static final int DEFAULT_LIMIT = 1_000;
  private static final int MAX_LIMIT = 10_000;
  private static final Bounds WORLD =
      new Bounds(-Degrees.MAX_LON_E7, -Degrees.MAX_LAT_E7, Degrees.MAX_LON_E7, Degrees.MAX_LAT_E7);

  record Place(
      String device,
      long epoch,
      long seq,
      String time,
      BigDecimal lat,
      BigDecimal lon,
      boolean moving,
      BigDecimal exitMarginM) {
    static Place of(DevicePlace place) {
      return new Place(
          place.device(),
          place.epoch(),
          place.seq(),
          Times.format(place.timeMillis()),
          Units.degrees(place.latE7()),
          Units.degrees(place.lonE7()),
          place.moving(),
          Units.meters(Math.round(place.exitMarginMeters() * 10)));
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
          Times.format(open.enteredAtMillis()),
          Times.format(open.lastInsideAtMillis()),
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

  record Sample(List<Place> devices, boolean more) {}

  record Settled(boolean settled, long waiting) {}

  public void addTo(Routes routes) {
    routes.add(GET, "/v1/devices", Scope.READ, this::inBox);
    routes.add(GET, "/v1/devices/:id", Scope.READ, this::device);
    routes.add(GET, "/v1/settled", Scope.READ, this::settled);
  }

  private void device(Call call) {
    String id = call.pathParam("id");
    DeviceStatus status =
        queries
            .device(call.operator(), id)
            .orElseThrow(
                () ->
                    Problem.notFound(
                        "operator '%s' has no device '%s'".formatted(call.operator(), id)));
    call.json(
        new Device(
            status.operator(),
            status.device(),
            status.place() == null ? null : Place.of(status.place()),
            status.episodes().stream().map(Stay::of).toList(),
            status.waits().stream().map(Wait::of).toList(),
            status.held(),
            status.late(),
            status.keepsTime(),
            Units.seconds(status.usualIntervalMillis())));
  }

  private void inBox(Call call) {
    int limit = limit(call);
    List<Bounds> boxes = Params.boxes(call);
    List<DevicePlace> found = new ArrayList<>();
    for (Bounds box : boxes.isEmpty() ? List.of(WORLD) : boxes) {
      found.addAll(
          queries.devicesIn(
              call.operator(),
              box.westE7(),
              box.southE7(),
              box.eastE7(),
              box.northE7(),
              limit + 1));
    }
    call.json(
        new Sample(found.stream().limit(limit).map(Place::of).toList(), found.size() > limit));
  }

  private void settled(Call call) {
    long waiting = queries.waiting(call.operatorOrAll());
    call.json(new Settled(waiting == 0, waiting));
  }

  private static int limit(Call call) {
    return call.intParam("limit", DEFAULT_LIMIT, 1, MAX_LIMIT);
  }
}
