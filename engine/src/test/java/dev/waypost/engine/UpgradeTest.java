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

/// Holds the engine to what the build of release 0.1.0 made of each [Recital].
class UpgradeTest {
  private static final List<Recorded> RECORDED = new ArrayList<>();

  private record Recorded(
      Recital recital, int alerts, int checksum, long digest, byte[] checkpoint) {
    Replica restored() throws IOException {
      Replica replica = recital.replica();
      replica.versionAt(recital.checkpointTick());
      replica.restore(checkpoint, SlotRange.ALL);
      return replica;
    }
  }

  private static Tick asLoggedThen(Tick tick) {
    return tick.under(Rules.V1);
  }

  @BeforeAll
  static void readTheRecord() throws IOException {
    InputStream file = requireNonNull(Recital.class.getResourceAsStream("/release-0.1.0.bin.gz"));
    try (DataInputStream in = new DataInputStream(new GZIPInputStream(file))) {
      for (int seed = 0; seed < Recital.SEEDS; seed++) {
        RECORDED.add(
            new Recorded(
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
      old.recital.play(replica, 0, Recital.TICKS, UpgradeTest::asLoggedThen);
      assertThat(replica.log.alerts())
          .as("alerts, seed %d", old.recital.seed)
          .isEqualTo(old.alerts);
      assertThat(Checksums.of(replica.log.array(), 0, replica.log.size()))
          .as("alerts' bytes, seed %d", old.recital.seed)
          .isEqualTo(old.checksum);
      assertThat(replica.engine.digest())
          .as("state, seed %d", old.recital.seed)
          .isEqualTo(old.digest);
    }
  }

  @Test
  void soDoesTheTailAfterItsCheckpointEvenIfWeTakeAnother() throws IOException {
    for (Recorded old : RECORDED) {
      Replica replica = old.restored();
      int again = old.recital.checkpointTick() + 50;
      old.recital.play(replica, old.recital.checkpointTick(), again, UpgradeTest::asLoggedThen);
      replica.restore(Replica.bytes(replica.engine.capture()), SlotRange.ALL);
      old.recital.play(replica, again, Recital.TICKS, UpgradeTest::asLoggedThen);
      assertThat(replica.engine.digest()).as("seed %d", old.recital.seed).isEqualTo(old.digest);
    }
  }

  @Test
  void episodesCarryOnUnderNewRulesWhicheverCheckpointAReplicaHad() throws IOException {
    for (Recorded old : RECORDED) {
      Recital recital = old.recital;
      int upgrade = recital.checkpointTick() + (int) (recital.seed % 7);
      Replica fromStart = recital.replica();
      Replica restored = old.restored();
      recital.play(fromStart, 0, upgrade, UpgradeTest::asLoggedThen);
      recital.play(restored, recital.checkpointTick(), upgrade, UpgradeTest::asLoggedThen);
      for (Replica replica : List.of(fromStart, restored)) {
        recital.play(replica, upgrade, Recital.TICKS, UnaryOperator.identity());
      }
      assertThat(restored.engine.digest())
          .as("seed %d", recital.seed)
          .isEqualTo(fromStart.engine.digest());
      List<Alert> alerts = fromStart.finish();
      SimulationTest.checkPromises(alerts);
      assertThat(alerts).containsAll(restored.finish());
    }
  }

  @Test
  void rulesOfALaterReleaseAreRefused() {
    assertThatThrownBy(() -> Rules.of(3)).hasMessageContaining("of version 3");
  }
}
