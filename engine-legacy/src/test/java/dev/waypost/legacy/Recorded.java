package dev.waypost.legacy;

import static java.util.Objects.requireNonNull;

import dev.waypost.model.Rules;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.zip.GZIPInputStream;
import org.assertj.core.api.ThrowingConsumer;

/// What the build of an earlier release made of a [Recital]: the number and the checksum of its
/// alerts, its last digest, and its checkpoint at [Recital#checkpointTick].
///
/// @param taken the [Surround#checksum], which is on record from release 0.5.0 on
record Recorded(
    Rules rules,
    Recital recital,
    int alerts,
    int checksum,
    long digest,
    byte[] checkpoint,
    OptionalInt taken) {
  static List<Recorded> all() throws IOException {
    List<Recorded> all = new ArrayList<>(read("0.1.0", Rules.V1, Recital.SEEDS));
    all.addAll(read("0.2.0", Rules.V2, Recital.SEEDS_SINCE_V2));
    all.addAll(read("0.3.0", Rules.V3, Recital.SEEDS_SINCE_V3));
    all.addAll(read("0.4.0", Rules.V4, Recital.SEEDS_SINCE_V4));
    all.addAll(read("0.5.0", Rules.V5, Recital.SEEDS_SINCE_V5));
    return all;
  }

  /// Checks them side by side.
  static void forEach(ThrowingConsumer<Recorded> check) throws IOException {
    all().parallelStream().forEach(check);
  }

  private static List<Recorded> read(String release, Rules rules, int seeds) throws IOException {
    List<Recorded> all = new ArrayList<>();
    InputStream file =
        requireNonNull(Recital.class.getResourceAsStream("/release-" + release + ".bin.gz"));
    try (DataInputStream in = new DataInputStream(new GZIPInputStream(file))) {
      for (int seed = 0; seed < seeds; seed++) {
        all.add(
            new Recorded(
                rules,
                new Recital(seed),
                in.readInt(),
                in.readInt(),
                in.readLong(),
                in.readNBytes(in.readInt()),
                rules.compareTo(Rules.V5) < 0
                    ? OptionalInt.empty()
                    : OptionalInt.of(in.readInt())));
      }
    }
    return all;
  }

  Replica restored() throws IOException {
    return new Replica(recital).restore(checkpoint, recital.checkpointTick());
  }

  Replica playedTo(int tick) {
    return new Replica(recital).play(tick, rules);
  }

  @Override
  public String toString() {
    return rules + ", seed " + recital.seed;
  }
}
