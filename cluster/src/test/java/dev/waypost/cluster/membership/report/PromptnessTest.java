package dev.waypost.cluster.membership.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.peer.NodeId;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PromptnessTest {
  private static final int LOOKS_A_SECOND = 4;
  private static final int SLOW = 6;
  private static final NodeId B = new NodeId("b");
  private static final NodeId C = new NodeId("c");

  private final Promptness promptness = new Promptness(0);
  private long looks;

  /// One group logs an entry for each look, which each disk has so many looks later. One is idle.
  private void run(int seconds, int own, int b, int c) {
    for (int i = 0; i < seconds * LOOKS_A_SECOND; i++) {
      looks++;
      look(
          Map.of(
              "busy",
                  new Promptness.Ends(looks, looks - own, Map.of(B, looks - b, C, looks - c), true),
              "idle", new Promptness.Ends(0, 0, Map.of(B, 0L, C, 0L), true)));
    }
  }

  private void look(Map<String, Promptness.Ends> led) {
    promptness.look(led, looks * 1_000_000_000 / LOOKS_A_SECOND);
  }

  @Test
  void aSlowDiskShowsWithinThreeSeconds() {
    run(10, 0, 0, 0);
    run(3, SLOW, 0, 0);

    assertThat(promptness.isSlow()).isTrue();
    assertThat(promptness.isPrompt()).isFalse();
  }

  @Test
  void slowLinksAreBlamedOnThisNodeAndNoFollower() {
    run(10, 0, SLOW, SLOW);

    assertThat(promptness.isSlow()).isTrue();
    assertThat(promptness.lags(B)).isFalse();
  }

  @Test
  void slowFollowersAreNotBlamedOnANodeWhoseOtherShardsAreOnTime() {
    var d = new NodeId("d");
    for (looks = SLOW; looks < 10 * LOOKS_A_SECOND; looks++) {
      var late = new Promptness.Ends(looks, looks, Map.of(B, looks - SLOW, C, looks - SLOW), true);
      var sound = new Promptness.Ends(looks, looks, Map.of(B, looks - SLOW, d, looks), true);
      look(Map.of("one", late, "two", late, "three", sound));
    }

    assertThat(promptness.isSlow()).isFalse();
    assertThat(promptness.isPrompt()).isTrue();
    assertThat(promptness.lags(C)).isTrue();
    assertThat(promptness.lags(d)).isFalse();
  }

  @Test
  void norIsASlowFollowerBesideADeadOne() {
    for (looks = SLOW; looks < 10 * LOOKS_A_SECOND; looks++) {
      look(Map.of("one", new Promptness.Ends(looks, looks, Map.of(B, looks - SLOW, C, 0L), false)));
    }

    assertThat(promptness.isSlow()).isFalse();
  }

  @Test
  void aBriefStallIsBorne() {
    run(10, 0, 0, 0);
    run(1, SLOW, 0, 0);

    assertThat(promptness.isSlow()).isFalse();
  }

  @Test
  void aSlowFollowerLagsUntilItHasKeptUpForAWhile() {
    run(30, 0, SLOW, 0);
    assertThat(promptness.isPrompt()).isTrue();
    assertThat(promptness.lags(C)).isFalse();
    run(1, 0, 0, 0);
    assertThat(promptness.lags(B)).isTrue();
    run(3, 0, 0, 0);
    assertThat(promptness.lags(B)).isFalse();
  }

  @Test
  void aNodeThatLogsNothingIsNotKnownToBePrompt() {
    run(10, 0, 0, 0);
    for (int i = 0; i < 2 * LOOKS_A_SECOND; i++) {
      looks++;
      look(Map.of("idle", new Promptness.Ends(0, 0, Map.of(B, 0L, C, 0L), true)));
    }

    assertThat(promptness.isPrompt()).isFalse();
  }
}
