package dev.waypost.cluster.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waypost.cluster.objects.ObjectStore;
import dev.waypost.cluster.objects.ObjectStore.Stat;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.function.LongSupplier;

/// A file beside a backup, by which a founder keeps that backup from being replaced. It is written
/// again and again, so that one which a dead founder left is known without comparing clocks.
public final class BackupHold {
  public static final Duration BETWEEN_RENEWALS = Duration.ofSeconds(5);
  public static final Duration LASTS = Duration.ofMinutes(2);

  private static final String PREFIX = "restoring.";

  private final ObjectStore store;
  private final String name = PREFIX + UUID.randomUUID();
  private boolean released;

  public BackupHold(ObjectStore store) {
    this.store = store;
  }

  /// It writes nothing to a place that has no backup.
  public synchronized void renew() throws IOException {
    if (!released && store.stat(Backup.LIST).isPresent()) {
      store.write(name, out -> out.write(UUID.randomUUID().toString().getBytes(UTF_8)));
    }
  }

  public synchronized void release() throws IOException {
    released = true;
    store.delete(name);
  }

  /// A writer's view of the holds in its store.
  public static final class Watch {
    private record Seen(Stat stat, long sinceNanos) {}

    private final ObjectStore store;
    private final LongSupplier steadyNanos;
    private final Map<String, Seen> seen = new HashMap<>();

    public Watch(ObjectStore store, LongSupplier steadyNanos) {
      this.store = store;
      this.steadyNanos = steadyNanos;
    }

    /// It deletes the holds that have stood still for as long as one [BackupHold#LASTS].
    public boolean isHeld() throws IOException {
      boolean isHeld = false;
      long nowNanos = steadyNanos.getAsLong();
      for (Map.Entry<String, Stat> file : store.list("").entrySet()) {
        if (file.getKey().startsWith(PREFIX)) {
          Seen first =
              seen.merge(
                  file.getKey(),
                  new Seen(file.getValue(), nowNanos),
                  (old, fresh) -> old.stat.equals(fresh.stat) ? old : fresh);
          if (nowNanos - first.sinceNanos < LASTS.toNanos()) {
            isHeld = true;
          } else {
            store.delete(file.getKey());
          }
        }
      }
      return isHeld;
    }
  }
}
