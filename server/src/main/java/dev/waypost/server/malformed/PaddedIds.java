package dev.waypost.server.malformed;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.BiPredicate;

/// Tells an operator of a device whose id is another's with blanks at an end. Release 0.2.0 took
/// such blanks off, so the two may be one tracker. They stay apart, since joining two trucks would
/// give both false alerts. Thread-safe.
final class PaddedIds {
  private static final Duration ASKED_AGAIN_AFTER = Duration.ofHours(1);
  private static final int MOST_REMEMBERED = 10_000;
  private static final int MOST_AT_ONCE = 4;

  private record Device(String operator, String id) {}

  private final Cache<Device, Boolean> asked =
      Caffeine.newBuilder()
          .expireAfterWrite(ASKED_AGAIN_AFTER)
          .maximumSize(MOST_REMEMBERED)
          .build();
  private final Semaphore turns = new Semaphore(MOST_AT_ONCE);
  private final MalformedList list;
  private final BiPredicate<String, String> hasDevice;
  private final Executor threads;

  PaddedIds(MalformedList list, BiPredicate<String, String> hasDevice, Executor threads) {
    this.list = list;
    this.hasDevice = hasDevice;
    this.threads = threads;
  }

  /// Does not block. If it cannot ask now, it does at the device's next position.
  void note(String way, String operator, String id, String trimmed) {
    var device = new Device(operator, id);
    if (asked.getIfPresent(device) != null || !turns.tryAcquire()) {
      return;
    }
    asked.put(device, true);
    var _ =
        CompletableFuture.runAsync(
                () -> {
                  if (hasDevice.test(operator, trimmed)) {
                    name(way, device, trimmed);
                  }
                },
                threads)
            .whenComplete(
                (_, failure) -> {
                  if (failure != null) {
                    asked.invalidate(device);
                  }
                  turns.release();
                });
  }

  private void name(String way, Device device, String trimmed) {
    list.causesOf(device.operator, way, device.id, device.id.getBytes(UTF_8))
        .accept(
            "saved, but device \"%s\" differs from \"%s\" only by blanks, and is kept apart from it. If they are one tracker, retire the one that no longer reports"
                .formatted(device.id, trimmed));
  }
}
