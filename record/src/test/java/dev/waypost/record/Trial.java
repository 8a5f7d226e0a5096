package dev.waypost.record;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import dev.waypost.model.Position;
import dev.waypost.store.Visit;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/// Sends numbered trips through the [Town] twice, in time and otherwise, and compares their visits.
/// A trip's number is its seed.
final class Trial {
  private static final int TRIPS_PER_SHARD = 20;

  /// What differs, by trip.
  final SortedMap<Integer, String> wrong = new ConcurrentSkipListMap<>();

  /// Visits, wrong visits, corrections, and reviews by outcome.
  final SortedMap<String, Integer> counts = new ConcurrentSkipListMap<>();

  private final Path folder;
  private final BiFunction<List<Position>, Random, List<Delivery>> trouble;
  private final Consumer<LoneShard> setUp;
  private BiFunction<String, Random, List<Position>> maker = Town::trip;
  private boolean isLate = true;
  private Function<Visit, String> compared = Trial::times;

  Trial(
      Path folder,
      BiFunction<List<Position>, Random, List<Delivery>> trouble,
      Consumer<LoneShard> setUp) {
    this.folder = folder;
    this.trouble = trouble;
    this.setUp = setUp;
  }

  /// For a trouble that delays nothing. The same deliveries with no reviews give the right visits.
  Trial withNothingLate() {
    isLate = false;
    return this;
  }

  Trial ofLongTrips() {
    maker = Town::longTrip;
    return this;
  }

  /// Compares unobserved time too.
  Trial inEveryDetail() {
    compared = visit -> times(visit) + " less " + visit.unobservedMillis();
    return this;
  }

  Trial run(IntStream trips) {
    trips.boxed().gather(Gatherers.windowFixed(TRIPS_PER_SHARD)).toList().parallelStream()
        .forEach(
            some -> {
              try {
                compare(some);
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
    System.out.println(wrong.size() + " trips are wrong. " + counts);
    wrong.entrySet().stream().limit(20).forEach(trip -> System.out.println("Trip " + trip));
    return this;
  }

  private void compare(List<Integer> trips) throws IOException {
    List<Delivery> timely = new ArrayList<>();
    List<Delivery> troubled = new ArrayList<>();
    for (int trip : trips) {
      var random = new Random(new SplittableRandom(trip).nextLong());
      List<Position> positions = maker.apply("truck-" + trip, random);
      timely.addAll(Delivery.timely(positions));
      troubled.addAll(trouble.apply(positions, random));
    }
    var shard = new LoneShard(Town.zones(), folder.resolve(trips.getFirst() + "-troubled"));
    setUp.accept(shard);
    shard.deliver(troubled).settle().checkFeed();
    var reference = new LoneShard(Town.zones(), folder.resolve(trips.getFirst() + "-timely"));
    reference.reviewing = false;
    reference.deliver(isLate ? timely : troubled).passUntil(shard.nowMillis());

    Map<String, List<String>> expected = timesByDevice(reference.visits());
    Map<String, List<String>> found = timesByDevice(shard.visits());
    shard.reviews.forEach((outcome, count) -> count(outcome.name(), count));
    shard.verdicts.forEach(verdict -> count("corrections", verdict.corrections()));
    for (int trip : trips) {
      List<String> theirs = expected.getOrDefault("truck-" + trip, List.of());
      List<String> ours = found.getOrDefault("truck-" + trip, List.of());
      count("visits", theirs.size());
      if (!ours.equals(theirs)) {
        count("wrong visits", Math.max(without(theirs, ours).size(), without(ours, theirs).size()));
        wrong.put(trip, "lacks " + without(theirs, ours) + ", has " + without(ours, theirs));
      }
    }
  }

  private void count(String what, int more) {
    counts.merge(what, more, Integer::sum);
  }

  private static List<String> without(List<String> all, List<String> some) {
    return all.stream().filter(each -> !some.contains(each)).toList();
  }

  private Map<String, List<String>> timesByDevice(List<Visit> visits) {
    return visits.stream().collect(groupingBy(Visit::device, mapping(compared, toList())));
  }

  /// The zone, and the milliseconds from the start at which it was entered and left.
  static String times(Visit visit) {
    return "%s %d-%s"
        .formatted(
            visit.zone(),
            visit.enteredAtMillis() - Town.START_MILLIS,
            visit.exitedAtMillis() == null ? "" : visit.endMillis() - Town.START_MILLIS);
  }
}
