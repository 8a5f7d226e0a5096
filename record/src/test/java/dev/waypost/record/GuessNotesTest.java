package dev.waypost.record;

import static dev.waypost.engine.tick.Limits.DAY;
import static dev.waypost.engine.tick.Limits.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.DeviceKey;
import dev.waypost.model.Erasure;
import dev.waypost.model.Guess;
import dev.waypost.model.SlotRange;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class GuessNotesTest {
  private static final long NOW = 1_800_000_000_000L;

  private final NavigableMap<String, byte[]> notes = new TreeMap<>();
  private final GuessNotes guesses = new GuessNotes(notes);

  private void name(String operator, String device, long from, long to, long nowMillis) {
    var guess = new Guess(DeviceKey.of(operator, device), from, to, Guess.Cause.ORDER);
    guesses.add(List.of(guess), nowMillis);
  }

  private static Unjudged van(long from, long to) {
    return new Unjudged("acme", "van", from, to, Unjudged.Cause.ORDER);
  }

  @Test
  void anOperatorSeesOnlyItsOwnStretchesOfTheTimeThatItAsksFor() {
    name("acme", "van", 0, 1000, NOW - HOUR);
    name("acme", "van", HOUR, 2 * HOUR, NOW);
    name("acme", "van", 2 * HOUR + 1000, 3 * HOUR, NOW);
    name("acme2", "van", 0, 1000, NOW);

    assertThat(Unjudged.since(notes, "acme", NOW)).containsExactly(van(HOUR, 3 * HOUR));
    assertThat(Unjudged.since(notes, null, 0)).hasSize(3);
  }

  @Test
  void aDeviceThatIsGarbledAllDayTakesLittleRoomAndAllOfItStaysNamed() {
    for (long i = 0; i < 1000; i++) {
      name("acme", "van", i * HOUR, i * HOUR + 1, NOW + i);
    }

    List<Unjudged> named = guesses.since("acme", 0);
    assertThat(named).hasSize(8);
    for (long i = 0; i < 1000; i++) {
      long millis = i * HOUR;
      assertThat(named).anyMatch(each -> each.fromMillis() <= millis && millis < each.toMillis());
    }
  }

  @Test
  void aStretchIsKeptForADay() {
    name("acme", "van", 0, 1000, NOW);

    guesses.expire(NOW, NOW + DAY);
    assertThat(notes).hasSize(1);
    guesses.expire(NOW + DAY, NOW + DAY + HOUR);
    assertThat(notes).isEmpty();
  }

  @Test
  void anErasureTakesItsPeriodAndNothingElse() {
    name("acme", "van", 0, 3 * HOUR, NOW);
    name("acme", "van2", 0, 3 * HOUR, NOW);

    Unjudged.erase(notes, new Erasure("1", "acme", "van", HOUR, 2 * HOUR, NOW));
    assertThat(guesses.since("acme", 0))
        .hasSize(3)
        .contains(van(0, HOUR - 1), van(2 * HOUR, 3 * HOUR));

    Unjudged.erase(notes, new Erasure("2", "acme", null, Long.MIN_VALUE, Long.MAX_VALUE, NOW));
    assertThat(notes).isEmpty();
  }

  @Test
  void afterASplitOnlyTheDevicesOwnShardHasItsStretches() {
    name("acme", "van", 0, 1000, NOW);
    int slot = DeviceKey.slot("acme", "van");

    var _ = new Dossiers(notes, new SlotRange(slot, slot + 1));
    assertThat(guesses.since(null, 0)).containsExactly(van(0, 1000));
    var _ = new Dossiers(notes, new SlotRange(0, slot));
    assertThat(notes).isEmpty();
  }
}
