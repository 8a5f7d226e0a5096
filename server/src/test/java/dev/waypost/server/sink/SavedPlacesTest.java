package dev.waypost.server.sink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.shard.Command;
import dev.waypost.model.SlotRange;
import dev.waypost.server.sink.SavedPlaces.Round;
import dev.waypost.server.sink.SavedPlaces.Standing;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SavedPlacesTest {
  private final NavigableMap<String, byte[]> notes = new TreeMap<>();
  private final SavedPlaces saved = new SavedPlaces(notes, SlotRange.ALL);

  @Test
  void sinksThatKeepUpCostOneNoteBetweenThem() {
    assertThat(save(allAt(10), 10)).isEqualTo(100);
    assertThat(save(allAt(20), 20)).isOne();
    assertThat(savedStamp(sink(7, 0))).isEqualTo(20);
  }

  @Test
  void aSlowSinkStaysWhereItIsWhileTheOthersGoOn() {
    save(allAt(10), 10);
    save(List.of(at(sink(0, 0), 12), at(sink(1, 0), 20)), 20);
    assertThat(save(List.of(at(sink(1, 0), 30)), 30)).isOne();

    assertThat(savedStamp(sink(0, 0))).isEqualTo(12);
    assertThat(savedStamp(sink(1, 0))).isEqualTo(30);
  }

  @Test
  void aRemovedSinksNoteGoesOnlyOnceThisNodeCouldHaveHeardOfTheSink() {
    save(allAt(10), 10);
    inOrder(saved.plan(List.of(), List.of("s0"), 4, 20)).forEach(this::apply);
    assertThat(saved.sinkIds()).contains("s0");
    inOrder(saved.plan(List.of(), List.of("s0"), 5, 20)).forEach(this::apply);
    assertThat(saved.sinkIds()).doesNotContain("s0");
  }

  /// Every stamp has an alert for every sink. Owners die between any two notes, and may not know of
  /// a sink, or of its redelivery.
  @Test
  void noSavedPlaceIsEverPastAnUndeliveredAlert() {
    var random = new Random(1);
    int[] generation = new int[6];
    long[] delivered = new long[generation.length];
    for (long target = 10; target < 20_000; target += 10) {
      List<Standing> changed = new ArrayList<>();
      List<String> unheardOf = new ArrayList<>();
      for (int i = 0; i < generation.length; i++) {
        switch (random.nextInt(12)) {
          case 0 -> unheardOf.add("s" + i);
          case 1 -> changed.add(at(sink(i, generation[i] - 1), target));
          case 2 -> {
            delivered[i] = 0;
            changed.add(at(sink(i, ++generation[i]), 0));
          }
          default -> {
            delivered[i] = Math.max(delivered[i], target + random.nextInt(-5, 10));
            changed.add(at(sink(i, generation[i]), delivered[i]));
          }
        }
      }
      for (Command.Note note : inOrder(saved.plan(changed, unheardOf, random.nextInt(9), target))) {
        if (random.nextInt(20) == 0) {
          break;
        }
        apply(note);
        for (int i = 0; i < generation.length; i++) {
          assertThat(savedStamp(sink(i, generation[i]))).isLessThanOrEqualTo(delivered[i]);
        }
      }
    }
    assertThat(saved.mark()).isGreaterThan(19_000);
  }

  private long savedStamp(Sink sink) {
    return saved.of(sink).place().runs().getFirst().place().stamp() - 1;
  }

  /// Returns how many notes that took.
  private int save(List<Standing> changed, long target) {
    List<Command.Note> logged = inOrder(saved.plan(changed, List.of(), 5, target));
    logged.forEach(this::apply);
    return logged.size();
  }

  private static List<Command.Note> inOrder(Round round) {
    return Stream.concat(round.places().stream(), Stream.ofNullable(round.mark())).toList();
  }

  private void apply(Command.Note note) {
    notes.compute(note.key(), (_, _) -> note.value());
  }

  private static List<Standing> allAt(long stamp) {
    return IntStream.range(0, 100).mapToObj(i -> at(sink(i, 0), stamp)).toList();
  }

  private static Standing at(Sink sink, long stamp) {
    return new Standing(sink, LanePlace.of("start", SlotRange.ALL).past(stamp), stamp, true);
  }

  private static Sink sink(int number, int generation) {
    return new Sink("s" + number, "acme", null, null, null, false, "start", generation, null);
  }
}
