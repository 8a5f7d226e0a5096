package dev.waypost.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.waypost.cluster.delay.Holdup;
import dev.waypost.server.ingest.Credit;
import dev.waypost.server.ingest.SlowEdits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SlowEditsTest {
  private static final Duration SLOW = Duration.ofSeconds(4);

  private long nowNanos;
  private final Credit credit = new Credit(1 << 20, () -> nowNanos);
  private final SlowEdits edits = new SlowEdits(credit);

  @Test
  void aSlowEditDelaysItsOperatorAlone() {
    assertThat(reportedAfter(SLOW, 500))
        .singleElement()
        .returns(Holdup.Kind.LATE, Holdup::kind)
        .returns("acme", Holdup::operator)
        .returns(SLOW.toNanos(), Holdup::delayNanos);
  }

  @Test
  void aPromptOneDelaysNobodyAndNorDoesAnImport() {
    assertThat(reportedAfter(Holdup.PROMPT, 500)).isEmpty();
    assertThat(reportedAfter(SLOW, 1 << 20)).isEmpty();
  }

  @Test
  void oneThatHasFailedIsOver() {
    Runnable failing =
        () -> {
          throw new IllegalStateException();
        };
    assertThatIllegalStateException().isThrownBy(() -> edits.run("acme", 500, failing));
    nowNanos += SLOW.toNanos();
    assertThat(credit.tick()).isEmpty();
  }

  private List<Holdup> reportedAfter(Duration time, int bytes) {
    List<Holdup> reported = new ArrayList<>();
    edits.run(
        "acme",
        bytes,
        () -> {
          nowNanos += time.toNanos();
          reported.addAll(credit.tick());
        });
    return reported;
  }
}
