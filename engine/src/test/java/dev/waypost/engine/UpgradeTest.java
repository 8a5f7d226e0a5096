package dev.waypost.engine;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.engine.tick.Rules;
import dev.waypost.engine.tick.Tick;
import dev.waypost.model.Alert;
import dev.waypost.model.Checksums;
import dev.waypost.model.SlotRange;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/// Holds the engine to what the builds of earlier releases made of each [Recital].
class UpgradeTest {
  private static final List<Recorded> RECORDED = new ArrayList<>();

  private record Recorded(
      Rules rules, Recital recital, int alerts, int checksum, long digest, byte[] checkpoint) {
    Replica restored() throws IOException {
      Replica replica = recital.replica();
      replica.versionAt(recital.checkpointTick());
      replica.restore(checkpoint, SlotRange.ALL);
      return replica;
    }

    Tick asLogged(Tick tick) {
      return tick.under(rules);
    }

    String name() {
      return rules + ", seed " + recital.seed;
    }
  }

  @BeforeAll
  static void readTheRecords() throws IOException {
    read("/release-0.1.0.bin.gz", Rules.V1, Recital.SEEDS);
    read("/release-0.2.0.bin.gz", Rules.V2, Recital.SEEDS_SINCE_V2);
  }

  private static void read(String name, Rules rules, int seeds) throws IOException {
    InputStream file = requireNonNull(Recital.class.getResourceAsStream(name));
    try (DataInputStream in = new DataInputStream(new GZIPInputStream(file))) {
      for (int seed = 0; seed < seeds; seed++) {
        RECORDED.add(
            new Recorded(
                rules,
                new Recital(seed),
                in.readInt(),
                in.readInt(),
                in.readLong(),
                in.readNBytes(in.readInt())));
      }
    }
  }

  @Test
  void itsEntriesYieldItsAlertsAndItsState() {
    for (Recorded old : RECORDED) {
      Replica replica = old.recital.replica();
      old.recital.play(replica, 0, Recital.TICKS, old::asLogged);
      assertThat(replica.log.alerts()).as("alerts, %s", old.name()).isEqualTo(old.alerts);
      assertThat(Checksums.of(replica.log.array(), 0, replica.log.size()))
          .as("alerts' bytes, %s", old.name())
          .isEqualTo(old.checksum);
      assertThat(replica.engine.digest()).as("state, %s", old.name()).isEqualTo(old.digest);
    }
  }

  @Test
  void soDoesTheTailAfterItsCheckpointEvenIfWeTakeAnother() throws IOException {
    for (Recorded old : RECORDED) {
      Replica replica = old.restored();
      int again = old.recital.checkpointTick() + 50;
      old.recital.play(replica, old.recital.checkpointTick(), again, old::asLogged);
      replica.restore(Replica.bytes(replica.engine.capture()), SlotRange.ALL);
      old.recital.play(replica, again, Recital.TICKS, old::asLogged);
      assertThat(replica.engine.digest()).as(old.name()).isEqualTo(old.digest);
    }
  }

  @Test
  void episodesCarryOnUnderNewRulesWhicheverCheckpointAReplicaHad() throws IOException {
    for (Recorded old : RECORDED) {
      Recital recital = old.recital;
      int upgrade = recital.checkpointTick() + (int) (recital.seed % 7);
      Replica fromStart = recital.replica();
      Replica restored = old.restored();
      recital.play(fromStart, 0, upgrade, old::asLogged);
      recital.play(restored, recital.checkpointTick(), upgrade, old::asLogged);
      for (Replica replica : List.of(fromStart, restored)) {
        recital.play(replica, upgrade, Recital.TICKS, UnaryOperator.identity());
      }
      assertThat(restored.engine.digest()).as(old.name()).isEqualTo(fromStart.engine.digest());
      List<Alert> alerts = fromStart.finish();
      SimulationTest.checkPromises(alerts);
      assertThat(alerts).containsAll(restored.finish());
    }
  }

  @Test
  void untilTheRulesChangeACheckpointIsWhatRelease020WouldHaveWritten() {
    for (Recorded old : RECORDED) {
      if (old.rules == Rules.V2) {
        Replica replica = old.recital.replica();
        old.recital.play(replica, 0, old.recital.checkpointTick(), old::asLogged);
        assertThat(Replica.bytes(replica.engine.capture()))
            .as(old.name())
            .isEqualTo(old.checkpoint);
      }
    }
  }

  @Test
  void rulesOfALaterReleaseAreRefused() {
    assertThatThrownBy(() -> Rules.of(5)).hasMessageContaining("of version 5");
  }
}
