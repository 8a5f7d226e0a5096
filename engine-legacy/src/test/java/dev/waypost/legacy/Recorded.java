package dev.waypost.legacy;

import static java.util.Objects.requireNonNull;

import dev.waypost.model.Checksums;
import dev.waypost.model.Provision;
import dev.waypost.model.Rules;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.assertj.core.api.ThrowingConsumer;

/// What the build of a release made of a [Recital]: the number and the checksum of its alerts, its
/// last digest, and its checkpoint at [Recital#checkpointTick].
///
/// @param checkpoint empty for most logs from release 0.6.0 on, whose digest covers its bytes
/// @param taken the [Surround#checksum], which is on record from release 0.5.0 on
record Recorded(
    Rules rules,
    Recital recital,
    int alerts,
    int checksum,
    long digest,
    byte[] checkpoint,
    OptionalInt taken) {
  /// It has no factor in common with the numbers by which a seed chooses its troubles.
  private static final int SEEDS_TO_A_CHECKPOINT = 7;

  static List<Recorded> all() throws IOException {
    List<Recorded> all = new ArrayList<>(read("0.1.0", Rules.V1, Recital.SEEDS));
    all.addAll(read("0.2.0", Rules.V2, Recital.SEEDS_SINCE_V2));
    all.addAll(read("0.3.0", Rules.V3, Recital.SEEDS_SINCE_V3));
    all.addAll(read("0.4.0", Rules.V4, Recital.SEEDS_SINCE_V4));
    all.addAll(read("0.5.0", Rules.V5, Recital.SEEDS_SINCE_V5));
    all.addAll(read("0.6.0", Rules.V6, Recital.SEEDS_SINCE_V5));
    return all;
  }

  static List<Recorded> withCheckpoints() throws IOException {
    return all().stream().filter(each -> each.checkpoint.length > 0).toList();
  }

  /// Those whose state has yet to be taken to the current rules.
  static List<Recorded> earlier() throws IOException {
    return withCheckpoints().stream().filter(each -> each.rules != Rules.CURRENT).toList();
  }

  /// Checks them side by side.
  static void forEach(List<Recorded> logs, ThrowingConsumer<Recorded> check) {
    logs.parallelStream().forEach(check);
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

  /// Writes what this build decides, as [#all] reads it.
  static void write(Path file) throws IOException {
    try (var out = new DataOutputStream(new GZIPOutputStream(Files.newOutputStream(file)))) {
      for (Recorded each :
          IntStream.range(0, Recital.SEEDS_SINCE_V5).parallel().mapToObj(Recorded::now).toList()) {
        out.writeInt(each.alerts);
        out.writeInt(each.checksum);
        out.writeLong(each.digest);
        out.writeInt(each.checkpoint.length);
        out.write(each.checkpoint);
        out.writeInt(each.taken.orElseThrow());
      }
    }
  }

  private static Recorded now(int seed) {
    var recital = new Recital(seed);
    Replica replica = played(recital, recital.checkpointTick(), Rules.CURRENT);
    byte[] checkpoint;
    try {
      checkpoint = seed % SEEDS_TO_A_CHECKPOINT == 0 ? replica.checkpoint() : new byte[0];
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    replica.play(Recital.TICKS, Rules.CURRENT);
    return new Recorded(
        Rules.CURRENT,
        recital,
        replica.log.alerts(),
        Checksums.of(replica.log.array(), 0, replica.log.size()),
        replica.lastDigest(),
        checkpoint,
        OptionalInt.of(replica.surround.checksum()));
  }

  Replica restored() throws IOException {
    return new Replica(recital).restore(checkpoint, recital.checkpointTick());
  }

  Replica playedTo(int tick) {
    return played(recital, tick, rules);
  }

  private static Replica played(Recital recital, int tick, Rules rules) {
    var replica = new Replica(recital);
    return (rules.has(Provision.SLICES) ? replica.inSlices(rules) : replica).play(tick, rules);
  }

  @Override
  public String toString() {
    return rules + ", seed " + recital.seed;
  }
}
