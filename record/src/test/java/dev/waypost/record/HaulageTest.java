package dev.waypost.record;

import static dev.waypost.record.Town.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Holds each [Haulage] to the visits of its twin, with nothing named. `-Dwaypost.trips=N` and
/// `-Dwaypost.firstTrip=N` choose others.
class HaulageTest {
  private static final int TRIPS = Integer.getInteger("waypost.trips", 4);
  private static final int FIRST = Integer.getInteger("waypost.firstTrip", 0);

  @TempDir Path folder;

  @Test
  void visitsAreTheTwinsWhateverHappensTogether() {
    assertThat(faultsOf(IntStream.range(FIRST, FIRST + TRIPS))).isEmpty();
  }

  /// In these, a backlog fills two holes, and a job runs ahead of a live engine that waits.
  @Test
  void andNothingIsNamedNeedlessly() {
    assertThat(faultsOf(IntStream.of(45, 71))).isEmpty();
  }

  private List<String> faultsOf(IntStream seeds) {
    return seeds
        .parallel()
        .boxed()
        .flatMap(seed -> faultsOf(seed).stream().map(fault -> "\n" + seed + " " + fault))
        .toList();
  }

  private List<String> faultsOf(int seed) {
    try {
      var haulage = new Haulage(seed);
      LoneShard shard = haulage.work(folder).settle();
      shard.checkFeed();
      List<String> extra = billOf(shard);
      List<String> faults = new ArrayList<>();
      billOf(haulage.twin(folder).settle()).stream()
          .filter(visit -> !extra.remove(visit))
          .forEach(visit -> faults.add("lacks " + visit));
      extra.forEach(visit -> faults.add("has " + visit));
      Stream.concat(haulage.named.stream(), Unjudged.since(shard.record.notes, null, 0).stream())
          .forEach(each -> faults.add("names " + brief(each)));
      return faults;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String brief(Unjudged stretch) {
    return "%s %s %d-%d"
        .formatted(
            stretch.device(),
            stretch.cause(),
            stretch.fromMillis() - START_MILLIS,
            stretch.toMillis() - START_MILLIS);
  }

  private static List<String> billOf(LoneShard shard) throws IOException {
    return new ArrayList<>(
        shard.visits().stream().map(visit -> visit.device() + " " + Trial.times(visit)).toList());
  }
}
