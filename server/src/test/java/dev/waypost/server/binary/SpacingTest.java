package dev.waypost.server.binary;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.client.protocol.Message;
import dev.waypost.cluster.delay.Holdup;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SpacingTest {
  private static final int TWO_ROWS = 80;

  private final Spacing spacing = new Spacing();

  @Test
  void fewSendersAreNotSpacedHoweverOftenTheyCome() {
    List<Spacing.Sender> senders = senders(80);
    for (int millis = 0; millis < 3_000; millis += 10) {
      assertThat(round(senders, TWO_ROWS, millis)).containsOnly(0);
    }
  }

  @Test
  void ofManySendersOnlyTheSmallAreSpaced() {
    List<Spacing.Sender> small = senders(1_000);
    round(small, TWO_ROWS, 0);

    assertThat(round(small, TWO_ROWS, 1_000)).containsOnly(300);
    assertThat(round(senders(1), 16 << 10, 1_000)).containsOnly(0);
  }

  @Test
  void spacingOutlastsAStallButNotTheSenders() {
    round(senders(1_000), TWO_ROWS, -2_000);
    spacing.tick(-1_900_000_000);

    assertThat(round(senders(1), TWO_ROWS, 1_000).getFirst()).isGreaterThan(200);
    assertThat(round(senders(1), TWO_ROWS, 20_000)).containsOnly(0);
  }

  @Test
  void nobodyIsSpacedUnlessTheShardsHaveBeenToldForAsLongAsItObeys() {
    List<Spacing.Sender> senders = senders(1_000);
    assertThat(round(senders, TWO_ROWS, 0)).containsOnly(0);
    Holdup told = spacing.tick(0).getFirst();

    assertThat(told.delayNanos()).isEqualTo(300_000_000);
    assertThat(senders.getFirst().millisAfter(TWO_ROWS, 1)).isEqualTo(300);
    long tooLateMillis = told.untilNanos() / 1_000_000 - Message.Saved.SPACING_LASTS.toMillis();
    assertThat(senders).allMatch(sender -> sender.millisAfter(TWO_ROWS, tooLateMillis) == 0);
    assertThat(spacing.tick(told.untilNanos())).as("once the senders have gone").isEmpty();
  }

  private List<Spacing.Sender> senders(int count) {
    return Stream.generate(spacing::newSender).limit(count).toList();
  }

  private List<Integer> round(List<Spacing.Sender> senders, int bytes, long millis) {
    spacing.tick(millis * 1_000_000);
    return senders.stream().map(sender -> sender.millisAfter(bytes, millis)).toList();
  }
}
