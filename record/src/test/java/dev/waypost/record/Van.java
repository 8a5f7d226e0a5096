package dev.waypost.record;

import static dev.waypost.engine.tick.Limits.DAY;
import static dev.waypost.engine.tick.Limits.MINUTE;
import static dev.waypost.record.Town.OPERATOR;
import static dev.waypost.record.Town.START_MILLIS;

import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.zone.Zone;
import dev.waypost.model.Position;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// One van that reports every minute, and a dock that has yet to be saved. Times are in minutes
/// from the start.
final class Van {
  static final Zone DOCK = Zone.of(OPERATOR, "dock", Town.box(-100, -100, 100, 100));

  final LoneShard shard;

  Van(Path folder) throws IOException {
    CatalogWriter zones = CatalogWriter.inMemory();
    zones.edit(
        START_MILLIS - MINUTE, List.of(Zone.of(OPERATOR, "far", Town.box(0, 9000, 100, 9100))));
    shard = new LoneShard(zones, folder);
  }

  static long minute(long minutes) {
    return START_MILLIS + minutes * MINUTE;
  }

  /// So many positions. It comes to the dock and leaves it in turn at the `crossings`.
  static List<Position> trip(int minutes, int... crossings) {
    List<Position> rows = new ArrayList<>();
    for (int i = 0, crossed = 0; i < minutes; i++) {
      crossed += crossed < crossings.length && crossings[crossed] == i ? 1 : 0;
      rows.add(
          Position.of(
              OPERATOR,
              Story.DEVICE,
              i + 1L,
              minute(i),
              Town.lat(0),
              Town.lon(crossed % 2 == 1 ? 0 : 500)));
    }
    return rows;
  }

  /// With no wait for the gap.
  static List<Position> without(List<Position> rows, int from, int to) {
    return Stream.concat(rows.subList(0, from).stream(), rows.subList(to, rows.size()).stream())
        .map(row -> row.withFloor(row.seq()))
        .toList();
  }

  /// As a tracker sends them that sleeps from one minute until another.
  static List<Position> asleep(List<Position> rows, int from, int to) {
    List<Position> left = without(rows, from, to);
    return IntStream.range(0, left.size())
        .mapToObj(i -> Story.copy(left.get(i), i + 1L, left.get(i).timeMillis()))
        .toList();
  }

  /// As another system exports them, with no counter.
  static List<Position> exported(List<Position> rows, LongUnaryOperator time) {
    return rows.stream()
        .map(row -> Story.copy(row, Position.ABSENT, time.applyAsLong(row.timeMillis())))
        .toList();
  }

  void drive(List<Position> rows) throws IOException {
    shard.deliver(Delivery.timely(rows));
  }

  /// As a file, no sooner than three days after the start.
  void upload(List<Position> rows) throws IOException {
    shard.passUntil(START_MILLIS + 3 * DAY);
    shard.send(rows).settle();
  }

  Recomputation job() throws IOException {
    return Jobs.begin(shard, START_MILLIS - 30 * DAY, START_MILLIS + 30 * DAY);
  }

  /// Applies a job, and returns what its preview named as unjudged.
  List<Unjudged> recompute() throws IOException {
    Recomputation job = job();
    List<Unjudged> unjudged = Jobs.preview(shard, job).unjudged();
    Jobs.apply(shard, job);
    return unjudged;
  }

  List<String> visits() throws IOException {
    LongUnaryOperator minutes = millis -> Math.floorDiv(millis - START_MILLIS, MINUTE);
    return shard.visits().stream()
        .map(
            visit ->
                minutes.applyAsLong(visit.enteredAtMillis())
                    + " to "
                    + (visit.exitedAtMillis() == null
                        ? "now"
                        : minutes.applyAsLong(visit.endMillis())))
        .toList();
  }
}
