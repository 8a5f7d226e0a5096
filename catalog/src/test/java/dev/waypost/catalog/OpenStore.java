package dev.waypost.catalog;

import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Zone;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/// An empty store for each test, and some states of one zone.
abstract class OpenStore {
  static final Zone A = dock(10);
  static final Zone B = dock(20);
  static final Zone C = dock(30);
  static final Zone GONE = Zone.deletion("acme", "dock");

  @TempDir Path folder;
  ZoneStore store;

  @BeforeEach
  void open() throws IOException {
    store = ZoneStore.open(folder);
  }

  @AfterEach
  void close() throws IOException {
    store.close();
  }

  private static Zone dock(double radiusMeters) {
    return Zone.of("acme", "dock", Shape.circle(10, 50, radiusMeters));
  }
}
