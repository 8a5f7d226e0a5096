package dev.waypost.cluster.catalog;

import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.route.Shards;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.engine.CurrentEngine;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.SlotRange;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.time.Duration;
import java.util.stream.IntStream;

/// Asks the shards which zones' ids must not start again at revision 1, since an alert could then
/// get the id of an earlier one.
final class HeldIds {
  private static final String QUESTION = "held-zone-ids/1";
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final Shards shards;

  HeldIds(Shards shards) {
    this.shards = shards;
    shards.serve(QUESTION, Shards.Freshness.CURRENT, HeldIds::answer);
  }

  /// Their handles. It blocks, and throws unless every shard answers from that generation.
  IntSet in(int generation) {
    byte[] question = new ByteWriter().varint(generation).toByteArray();
    IntSet zones = new IntOpenHashSet();
    for (var answer : Peers.await(shards.askAll(SlotRange.ALL, QUESTION, question, TIMEOUT))) {
      for (var in = new ByteReader(answer.bytes()); in.hasMore(); ) {
        zones.add(in.count());
      }
    }
    return zones;
  }

  private static byte[] answer(Shard shard, byte[] question) {
    int generation = new ByteReader(question).count();
    return shard.withEngine(
        engine -> {
          if (shard.zones().horizon().generation() != generation) {
            throw new IllegalStateException(shard.group() + " is in another generation of zones");
          }
          var out = new ByteWriter();
          ((CurrentEngine) engine)
              .slices().stream()
                  .flatMapToInt(slice -> IntStream.of(slice.zonesOfSilentDevices()))
                  .distinct()
                  .forEach(out::varint);
          return out.toByteArray();
        });
  }
}
