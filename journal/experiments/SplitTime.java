package dev.waypost.cluster.route;

import static dev.waypost.cluster.route.TestShards.*;

import dev.waypost.model.*;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// The slowest acknowledgement while a large shard splits, on three nodes in one JVM. Put it beside
/// `TestShards`, and run it with `-Dtest=SplitTime -Ddevices=500000` and a heap of 5 GB.
class SplitTime {
  static final int DEVICES = Integer.getInteger("devices", 500_000);
  @TempDir Path directory;
  TestShards cluster;

  void send(int from, int count, int seq) {
    await().atMost(Duration.ofMinutes(2)).pollDelay(Duration.ZERO).pollInSameThread().ignoreExceptions().until(() -> {
      List<CompletableFuture<?>> sent = new ArrayList<>();
      for (SlotRange slots : cluster.any().ranges()) {
        var rows = new PositionWriter();
        for (int i = from; i < from + count; i++) {
          if (slots.contains(DeviceKey.slot(OPERATOR, "t" + i))) {
            rows.add(Position.of(OPERATOR, "t" + i, seq, System.currentTimeMillis(), 52.5 + i * 1e-7, i % 10 == 0 ? 21.5 : 23));
          }
        }
        sent.add(cluster.any().append(slots, ThreadLocalRandom.current().nextLong(), 0, Origin.anonymous(0), rows.toByteArray()));
      }
      sent.forEach(CompletableFuture::join);
      return true;
    });
  }

  @Test
  void split() throws Exception {
    cluster = new TestShards(directory);
    IDS.forEach(id -> cluster.zones(id).add("yard", 22));
    cluster.any().awaitCatalog(2, Duration.ofSeconds(30)).join();
    for (int seq = 1; seq <= 2; seq++) for (int from = 0; from < DEVICES; from += 5_000) send(from, 5_000, seq);
    var slowest = new AtomicLong();
    var over = new AtomicBoolean();
    Thread load = Thread.ofPlatform().start(() -> {
      for (int n = 0; !over.get(); n += 1_000) {
        long began = System.nanoTime();
        send(n % DEVICES, 1_000, 3 + n / DEVICES);
        slowest.accumulateAndGet((System.nanoTime() - began) / 1_000_000, Math::max);
        java.util.concurrent.locks.LockSupport.parkNanos(30_000_000);
      }
    });
    for (int at : new int[] {32_768, 49_152, 16_384}) {
      Thread.sleep(8_000);
      String group = dev.waypost.cluster.control.GroupPlacement.shardGroup(at == 49_152 ? 32_768 : 0);
      long calm = slowest.getAndSet(0), devices = cluster.replica(cluster.owner(group), group).devices();
      await().atMost(Duration.ofMinutes(2)).ignoreExceptions().until(() -> cluster.nodes.get(cluster.owner(group)).shards().split(group, at).join() == null);
      Thread.sleep(6_000);
      System.out.printf("SPLIT of %,d devices: slowest %d ms, and %d ms before%n", devices, slowest.getAndSet(0), calm);
    }
    over.set(true);
    load.join();
    cluster.close();
  }
}
