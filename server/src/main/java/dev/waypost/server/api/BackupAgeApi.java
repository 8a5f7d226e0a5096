package dev.waypost.server.api;

import static io.vertx.core.http.HttpMethod.PUT;

import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.Table;
import dev.waypost.server.auth.Scope;
import dev.waypost.server.http.Call;
import dev.waypost.server.http.Routes;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.function.Function;
import java.util.function.LongSupplier;

/// `/v1/backup/latest`, where a backup says that it has finished, and the metrics that every node
/// makes of that.
public record BackupAgeApi(Control control, LongSupplier clockMillis, MeterRegistry registry) {
  private static final Table<Latest> TABLE = new Table<>("backups", Latest.class);
  private static final String KEY = "latest";

  /// @param everyS 0 unless it repeats by itself
  record Latest(long beganMillis, int everyS) {}

  public void addTo(Routes routes) {
    routes.add(PUT, "/v1/backup/latest", Scope.ADMIN, this::note);
    gauge(
        "waypost.backup.age.seconds",
        "Time since the last finished backup began",
        latest -> Math.max(0, clockMillis.getAsLong() - latest.beganMillis()) / 1000.0);
    gauge(
        "waypost.backup.interval.seconds",
        "How often the last finished backup is to repeat, or 0",
        latest -> (double) latest.everyS());
  }

  private void gauge(String name, String description, Function<Latest, Double> value) {
    Gauge.builder(name, () -> control.view().get(TABLE, KEY).map(value).orElse(Double.NaN))
        .description(description)
        .register(registry);
  }

  /// The caller gives a duration, so that its own clock does not matter.
  private void note(Call call) {
    long tookMillis = 1000L * call.intParam("took_s", 0, 0, Integer.MAX_VALUE);
    int everyS = call.intParam("every_s", 0, 0, Integer.MAX_VALUE);
    control.put(TABLE, KEY, new Latest(clockMillis.getAsLong() - tookMillis, everyS));
  }
}
