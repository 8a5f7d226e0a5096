package dev.waypost.server.api;

import dev.waypost.server.problem.Problem;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;

/// The unusually spelled device ids of one uploaded file. A reader may not wait for the cluster, so
/// its first pass only notes them, and it reads again if one turns out to name a known device.
final class Spellings {
  private static final int MAX_IDS = 5_000;

  private record Device(String operator, String id) {}

  private final Map<Device, Boolean> known = new HashMap<>();

  boolean isKnown(String operator, String id) {
    if (known.size() > MAX_IDS) {
      throw new Problem(
          413,
          "a request may hold %d device ids with unusual spaces or accents at most; send it in parts"
              .formatted(MAX_IDS));
    }
    return known.computeIfAbsent(new Device(operator, id), _ -> false);
  }

  /// Asks about each id that was noted, and gives whether any is known.
  CompletableFuture<Boolean> lookUp(BiPredicate<String, String> hasDevice) {
    if (known.isEmpty()) {
      return CompletableFuture.completedFuture(false);
    }
    return CompletableFuture.supplyAsync(
        () -> {
          known.replaceAll((device, _) -> hasDevice.test(device.operator(), device.id()));
          return known.containsValue(true);
        },
        Thread::startVirtualThread);
  }
}
