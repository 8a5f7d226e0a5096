package dev.waypost.fleet.drive;

import dev.waypost.client.HttpApi;
import dev.waypost.fleet.sim.Load;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/// Puts a load's zones into a cluster, as an administrator's program would.
public final class Zones {
  private static final int IN_FORCE_EVERYWHERE = 200;
  private static final int REQUESTS_FOR_A_NODE = 4;

  /// Every node takes in every zone, so more that parse would gain nothing.
  private static final int MOST_NODES = 3;

  private static final long PROGRESS_NANOS = 5_000_000_000L;

  private Zones() {}

  /// Returns once all are in force.
  public static void load(Load load, HttpApi http, Consumer<String> progress) throws IOException {
    load(load, load.zones(), http, progress);
  }

  /// The same for some of a load's zones. It closes the stream.
  public static void load(
      Load load, Stream<byte[]> batches, HttpApi http, Consumer<String> progress) {
    long startNanos = System.nanoTime();
    long toldNanos = startNanos;
    long zones = 0;
    try (batches) {
      List<HttpApi> nodes = http.throughEachNode();
      int parsers = load.zonesInAnyOrder() ? Math.min(MOST_NODES, nodes.size()) : 1;
      int atOnce = load.zonesInAnyOrder() ? REQUESTS_FOR_A_NODE * parsers : 1;
      var turn = new AtomicInteger();
      for (var saved =
              batches
                  .gather(
                      Gatherers.mapConcurrent(
                          atOnce,
                          batch -> save(nodes.get(turn.getAndIncrement() % parsers), batch)))
                  .iterator();
          saved.hasNext(); ) {
        zones += saved.next();
        if (System.nanoTime() - toldNanos > PROGRESS_NANOS) {
          toldNanos = System.nanoTime();
          progress.accept(String.format(Locale.ROOT, "%,d zones so far", zones));
        }
      }
    }
    if (zones == 0) {
      return;
    }
    progress.accept(
        String.format(
            Locale.ROOT,
            "Loaded %,d zones in %.1f s",
            zones,
            (System.nanoTime() - startNanos) / 1e9));
  }

  /// Saves Features, one a line, and returns how many once every shard knows of them. Saving the
  /// same again changes nothing, so that is how it asks.
  public static int save(HttpApi http, byte[] features) {
    int status;
    do {
      status = http.send("POST", "/v1/zones", "application/geo+json", features).status();
    } while (status != IN_FORCE_EVERYWHERE);
    int lines = 0;
    for (byte b : features) {
      lines += b == '\n' ? 1 : 0;
    }
    return lines;
  }
}
