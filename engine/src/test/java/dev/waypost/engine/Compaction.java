package dev.waypost.engine;

import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.geo.grid.IndexOptions;
import dev.waypost.geo.memory.Memory;
import dev.waypost.geo.memory.Region;
import dev.waypost.geo.zone.Horizon;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.geo.zone.Survivors;
import dev.waypost.geo.zone.ZoneRevision;
import dev.waypost.model.AlertWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;

/// The next generation of a catalog in memory.
record Compaction(CatalogWriter next, Survivors survivors) {
  static Compaction of(CatalogWriter zones, long timeMillis, long forgottenMillis) {
    ZoneCatalog old = zones.catalog();
    var horizon =
        new Horizon(
            old.horizon().generation() + 1, old.versionAt(timeMillis), timeMillis, forgottenMillis);
    Revisions revisions = old.revisions();
    var survivors = new Survivors(revisions, horizon);
    var next = new CatalogWriter(Region.inMemory(), Memory.PLAIN, IndexOptions.DEFAULT, horizon);
    for (long v = old.versionAfter(0); v <= old.version(); v = old.versionAfter(v)) {
      List<ZoneRevision> kept =
          IntStream.range(revisions.firstOf(v), revisions.endOf(v))
              .filter(survivors::keeps)
              .mapToObj(revisions::read)
              .toList();
      if (v >= horizon.version() || !kept.isEmpty()) {
        next.carry(
            v,
            old.editTimeMillis(v),
            next.store(kept.stream().map(ZoneRevision::zone).toList()),
            IntArrayList.toList(kept.stream().mapToInt(ZoneRevision::number)),
            old.operators(v));
      }
    }
    return new Compaction(next, survivors);
  }

  Engine move(Engine engine, AlertWriter log) throws IOException {
    engine.prepareMove(survivors, log);
    for (RuntimeException fault : engine.outcome().faults()) {
      throw fault;
    }
    return engine.moveTo(next.catalog(), survivors);
  }
}
