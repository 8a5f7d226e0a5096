package dev.waypost.cluster.archive;

import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.peer.Method;
import dev.waypost.cluster.query.Scatter;
import dev.waypost.cluster.route.Shards;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.cluster.upkeep.Expiry;
import dev.waypost.cluster.upkeep.RetentionPolicy;
import dev.waypost.cluster.upkeep.SureTime;
import dev.waypost.store.Retention;
import dev.waypost.store.UnknownObjects;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/// Asks the shards for their [UnknownObjects], which are the only copy of what an override gave up.
final class Orphans {
  private static final Method<NeededObjects.Names, NeededObjects.Names> METHOD =
      new Method<>("archive.orphans/1", NeededObjects.Names.class, NeededObjects.Names.class);

  private final Scatter scatter;
  private final Control control;
  private final SureTime sureTime;

  Orphans(Shards shards, Control control, SureTime sureTime) {
    this.sureTime = sureTime;
    this.control = control;
    scatter = new Scatter(shards, Duration.ofSeconds(10));
    scatter.serve(
        METHOD,
        (shard, objects) ->
            new NeededObjects.Names(
                new UnknownObjects(shard.history(), byAge(shard)).among(objects.names())));
  }

  private Retention byAge(Shard shard) {
    RetentionPolicy policy = RetentionPolicy.in(control.refresh());
    long nowMicros = sureTime.surely(shard.history().lastMicros());
    return new Retention(
        Expiry.ago(nowMicros, policy.positionsS(), 1),
        Expiry.ago(nowMicros, policy.alertsS(), 1),
        0,
        Map.of());
  }

  List<String> among(List<String> objects) {
    return scatter.all(METHOD, new NeededObjects.Names(objects)).stream()
        .flatMap(some -> some.names().stream())
        .distinct()
        .toList();
  }
}
