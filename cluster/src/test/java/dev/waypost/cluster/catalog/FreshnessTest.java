package dev.waypost.cluster.catalog;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FreshnessTest {
  private long version;
  private long seconds;
  private final Freshness freshness = new Freshness(() -> version, () -> SECONDS.toNanos(seconds));

  @Test
  void aCopyIsCurrentOnlyOnceItHasWhatTheOthersHadAtItsStart() {
    assertThat(freshness.isCurrent()).isFalse();
    freshness.surveyed(50);
    version = 49;
    assertThat(freshness.isCurrent()).isFalse();
    version = 50;
    assertThat(freshness.isCurrent()).isTrue();
  }

  @Test
  void aCopyThatTrailsAnImportIsCurrentAndOneThatIsStuckIsNot() {
    freshness.surveyed(0);
    for (; seconds < 60; seconds++, version++) {
      freshness.heard(version + 5);
      assertThat(freshness.isCurrent()).isTrue();
    }
    freshness.heard(version + 5);
    seconds += 10;
    assertThat(freshness.isCurrent()).isFalse();
  }
}
