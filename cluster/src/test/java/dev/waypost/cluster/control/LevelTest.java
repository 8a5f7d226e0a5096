package dev.waypost.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.Rules;
import java.util.List;
import org.junit.jupiter.api.Test;

class LevelTest {
  private static ControlView after(ControlView view, Integer... reported) {
    return view.with(Level.raise(view, List.of(reported))).orElseThrow();
  }

  @Test
  void oneMemberThatIsOldOrSilentHoldsItBack() {
    assertThat(Level.rules(after(ControlView.EMPTY, 7, 0, 7))).isEqualTo(Rules.V6);
  }

  @Test
  void itRisesToWhatAllKnowAndNeverFalls() {
    ControlView raised = after(ControlView.EMPTY, 7, 8, 7);

    assertThat(Level.rules(raised)).isEqualTo(Rules.V7);
    assertThat(Level.of(raised)).isEqualTo(7);
    assertThat(Level.rules(after(raised, 7, 0, 7))).isEqualTo(Rules.V7);
  }

  @Test
  void aChangeFromAnOutdatedViewFails() {
    ControlView raised = after(ControlView.EMPTY, 4);

    assertThat(raised.with(Level.raise(ControlView.EMPTY, List.of(3)))).isEmpty();
  }
}
