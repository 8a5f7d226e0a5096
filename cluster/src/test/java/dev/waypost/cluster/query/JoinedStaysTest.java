package dev.waypost.cluster.query;

import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.DeviceKey;
import dev.waypost.model.SlotRange;
import dev.waypost.store.Selection;
import dev.waypost.store.Visit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Stays are made up and cut into visits, which must then be joined into the same stays.
class JoinedStaysTest {
  private static final long GAP = HOURS.toMillis(1);
  private static final Selection ALL = Selection.of("acme");
  private static final List<SlotRange> SHARDS =
      List.of(
          new SlotRange(0, 100),
          new SlotRange(100, SlotRange.SLOTS / 2),
          new SlotRange(SlotRange.SLOTS / 2, SlotRange.SLOTS));

  private final Random random = new Random(3);
  private final List<Stay> truth = new ArrayList<>();
  private final List<Visit> stored = new ArrayList<>();

  JoinedStaysTest() {
    for (int pair = 0; pair < 80; pair++) {
      long time = 0;
      for (int stays = 6; stays > 0; stays--) {
        truth.add(stay("van-" + pair / 2, "zone-" + pair % 2, time, stays == 1 && pair % 3 == 0));
        time =
            truth.getLast().last().endMillis()
                + GAP
                + 1
                + random.nextInt(2) * random.nextLong(30 * GAP);
      }
    }
    truth.forEach(stay -> stored.addAll(stay.visits()));
    stored.sort(Comparator.comparingLong(Visit::endMillis));
  }

  /// Some last for days, and so reach beyond what is read round a period.
  private Stay stay(String device, String zone, long start, boolean isOpen) {
    List<Visit> visits = new ArrayList<>();
    long time = start;
    for (int left = random.nextInt(4) == 0 ? 40 : 1 + random.nextInt(3); left > 0; left--) {
      long end = time + random.nextLong(5 * GAP);
      visits.add(
          new Visit(
              device,
              zone,
              1,
              device + zone + time,
              time,
              isOpen && left == 1 ? null : end,
              end,
              0,
              0,
              false,
              1,
              0));
      time = end + (random.nextBoolean() ? GAP : 1 + random.nextLong(GAP));
    }
    return new Stay("acme", visits);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 70, 100_000})
  void everyStayThatOverlapsAPeriodComesOnceAndWhole(int limit) {
    assertThat(list(ALL, limit)).containsExactlyInAnyOrderElementsOf(truth);
    for (int i = 0; i < 20; i++) {
      long from = random.nextLong(300 * GAP);
      Selection period =
          ALL.between(from, from + 1 + random.nextLong(i % 2 == 0 ? GAP / 10 : 50 * GAP));
      assertThat(list(period, limit))
          .isNotEmpty()
          .containsExactlyInAnyOrderElementsOf(
              truth.stream().filter(stay -> stay.overlaps(period)).toList());
    }
  }

  @Test
  void anyOfItsEpisodesFindsAStay() {
    for (Stay stay : truth.subList(0, 30)) {
      assertThat(list(ALL.withEpisode(stay.last().episode()), 10)).containsExactly(stay);
    }
  }

  private List<Stay> list(Selection selection, int limit) {
    List<Stay> stays = new ArrayList<>();
    String cursor = null;
    do {
      Page<List<Stay>> page =
          new JoinedStays(this::visits, SHARDS, selection, GAP).page(cursor, limit);
      stays.addAll(page.items());
      cursor = page.cursor();
    } while (cursor != null);
    return stays;
  }

  private Page<List<Visit>> visits(
      Selection selection, SlotRange slots, @Nullable String cursor, int limit) {
    int from = cursor == null ? 0 : Integer.parseInt(cursor);
    int to = Math.min(stored.size(), from + Math.min(limit, 2_000));
    return new Page<>(
        stored.subList(from, to).stream()
            .filter(visit -> selection.overlaps(visit.enteredAtMillis(), visit.endMillis()))
            .filter(
                visit ->
                    selection.picks(visit)
                        && slots.contains(DeviceKey.slot("acme", visit.device())))
            .toList(),
        to < stored.size() ? Integer.toString(to) : null);
  }
}
