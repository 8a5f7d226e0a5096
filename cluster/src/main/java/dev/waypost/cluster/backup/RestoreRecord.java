package dev.waypost.cluster.backup;

import com.fasterxml.jackson.databind.JsonNode;
import dev.waypost.cluster.feed.Restores;
import dev.waypost.cluster.objects.ObjectStore;
import dev.waypost.cluster.peer.Json;
import dev.waypost.cluster.shard.ShardCopy;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;

/// Notes among a new cluster's [Restores] how far its backup reaches.
public final class RestoreRecord {
  private RestoreRecord() {}

  /// The backup with its own restore among its tables.
  public static Backup addTo(Backup backup, ObjectStore store) throws IOException {
    List<Restores.ShardEnd> ends = new ArrayList<>();
    for (Backup.ShardFiles shard : backup.shards()) {
      ends.add(new Restores.ShardEnd(shard.slots(), lastStamp(shard.state(), store)));
    }
    int branch = ThreadLocalRandom.current().nextInt(1, Integer.MAX_VALUE);
    Map<String, JsonNode> rows =
        new TreeMap<>(backup.tables().getOrDefault(Restores.TABLE.name(), Map.of()));
    rows.put(
        String.format(Locale.ROOT, "%06d", rows.size()),
        Json.toTree(new Restores.Restore(branch, backup.takenAt(), ends)));
    return backup.withTable(Restores.TABLE, rows);
  }

  /// Reads only the file's start. The founders check all of it as they fill their replicas.
  private static long lastStamp(Backup.Checked state, ObjectStore store) throws IOException {
    try (InputStream in = Backup.open(store, state.name())) {
      return ShardCopy.stampOf(in);
    } catch (IOException | RuntimeException unreadable) {
      state.copyTo(store, OutputStream.nullOutputStream()); // This names any damage.
      throw unreadable;
    }
  }
}
