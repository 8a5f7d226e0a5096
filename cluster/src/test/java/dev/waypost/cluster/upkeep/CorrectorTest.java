package dev.waypost.cluster.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.limit.ReadTurns;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.record.Reviewer.Thrift;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import org.junit.jupiter.api.Test;

class CorrectorTest {
  private long nowMillis;
  private long stallMillis;
  private boolean looked;

  private final Corrector corrector =
      new Corrector(
          this::shards,
          () -> RetentionPolicy.NONE,
          new ReadTurns(1),
          () -> nowMillis,
          new SimpleMeterRegistry());

  @Test
  void aNodeThatStallsWhileItLooksForWorkGoesOnAtOnce() throws Exception {
    assertThat(looksAfter(0, 10_000)).isTrue();
    assertThat(looksAfter(250, 0)).isTrue();
  }

  @Test
  void oneThatIsAlwaysSlowToLookDoesSoTwiceAMinute() throws Exception {
    looksAfter(0, 2_000);
    looksAfter(60_000, 2_000);

    assertThat(looksAfter(27_000, 2_000)).isFalse();
    assertThat(looksAfter(1_000, 2_000)).isTrue();
  }

  @Test
  void reviewsArePutOffOnlyWhenTheirThreadIsShortOfTime() {
    assertThat(thriftAfter(3_600, 9)).isEqualTo(Thrift.NONE);
    assertThat(thriftAfter(60, 90)).isEqualTo(Thrift.NONE);
    assertThat(thriftAfter(3_600, 15)).isEqualTo(Thrift.SOME);
    assertThat(thriftAfter(60, 400)).isEqualTo(Thrift.SOME);
    assertThat(thriftAfter(60, 700)).isEqualTo(Thrift.MOST);
  }

  @Test
  void allGiveWayToAStormButNotForLong() {
    var slack = new ReviewSlack();

    assertThat(secondsGivenWay(slack, 60, true)).isEqualTo(60);
    assertThat(secondsGivenWay(slack, 20, false)).isZero();
    assertThat(secondsGivenWay(slack, 600, true)).isEqualTo(39);
    assertThat(secondsGivenWay(slack, 180, false)).isZero();
    assertThat(secondsGivenWay(slack, 60, true)).isEqualTo(60);
  }

  private static int secondsGivenWay(ReviewSlack slack, int seconds, boolean storm) {
    int given = 0;
    for (int second = 0; second < seconds; second++) {
      slack.pass(1_000, storm);
      given += slack.givesWay() ? 1 : 0;
    }
    return given;
  }

  private static Thrift thriftAfter(int seconds, long reviewMillisPerSecond) {
    var slack = new ReviewSlack();
    for (int second = 0; second < seconds; second++) {
      slack.pass(1_000, false);
      slack.spend(reviewMillisPerSecond);
    }
    return slack.thrift();
  }

  /// Whether a round looks at the node's shards, which would take it `takesMillis`.
  private boolean looksAfter(long pauseMillis, long takesMillis) throws Exception {
    nowMillis += pauseMillis;
    stallMillis = takesMillis;
    looked = false;
    corrector.round();
    return looked;
  }

  private List<Shard> shards() {
    nowMillis += stallMillis;
    stallMillis = 0;
    looked = true;
    return List.of();
  }
}
