package dev.waypost.legacy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.model.Checksums;
import dev.waypost.model.Rules;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/// Holds the engines to what the builds of releases made of each [Recital].
class UpgradeTest {
  @Test
  void itsEntriesYieldItsAlertsAndItsState() throws IOException {
    Recorded.forEach(
        Recorded.all(),
        old -> {
          Replica replica = old.playedTo(Recital.TICKS);
          assertThat(replica.log.alerts()).as("alerts, %s", old).isEqualTo(old.alerts());
          assertThat(Checksums.of(replica.log.array(), 0, replica.log.size()))
              .as("alerts' bytes, %s", old)
              .isEqualTo(old.checksum());
          assertThat(replica.lastDigest()).as("state, %s", old).isEqualTo(old.digest());
          old.taken()
              .ifPresent(
                  taken ->
                      assertThat(replica.surround.checksum())
                          .as("for visits, %s", old)
                          .isEqualTo(taken));
        });
  }

  @Test
  void soDoesTheTailAfterItsCheckpointEvenIfWeTakeAnother() throws IOException {
    Recorded.forEach(
        Recorded.withCheckpoints(),
        old -> {
          Replica replica = old.restored().play(old.recital().checkpointTick() + 50, old.rules());
          replica.restart().play(Recital.TICKS, old.rules());
          assertThat(replica.lastDigest()).as("%s", old).isEqualTo(old.digest());
        });
  }

  @Test
  void untilTheRulesChangeACheckpointIsWhatItWouldHaveWritten() throws IOException {
    Recorded.forEach(
        Recorded.withCheckpoints(),
        old -> {
          if (old.rules() != Rules.V1) {
            assertThat(old.playedTo(old.recital().checkpointTick()).checkpoint())
                .as("%s", old)
                .isEqualTo(old.checkpoint());
          }
        });
  }

  @Test
  void theStateOfALaterReleaseIsRefused() {
    assertThatThrownBy(() -> new Replica(new Recital(0)).restore(new byte[] {8}, 0))
        .hasMessageContaining("of version 8");
  }

  /// `testing/pin-release` runs this.
  @Test
  @EnabledIfSystemProperty(named = "waypost.release", matches = ".+")
  void recordsThisReleasesDecisions() throws IOException {
    String name = "release-" + System.getProperty("waypost.release") + ".bin.gz";
    Recorded.write(Path.of("src/test/resources", name));
  }
}
