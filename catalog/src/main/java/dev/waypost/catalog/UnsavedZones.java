package dev.waypost.catalog;

import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.IndexOptions;
import dev.waypost.geo.Region;
import java.lang.foreign.Arena;

/// Catalogs that last only as long as the process, in huge pages like a node's index.
public final class UnsavedZones {
  private UnsavedZones() {}

  public static CatalogWriter create() {
    return new CatalogWriter(region(), UnsavedZones::region, IndexOptions.DEFAULT);
  }

  private static Region region() {
    return new Region(
        (current, bytes) -> {
          long size = Math.max(bytes, 2 * current.byteSize());
          return (size < Pages.HUGE_BYTES
                  ? Arena.ofAuto().allocate(size, 64)
                  : Pages.reserveHuge(size))
              .copyFrom(current);
        });
  }
}
