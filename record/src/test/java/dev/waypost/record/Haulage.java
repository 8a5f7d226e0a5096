package dev.waypost.record;

import static dev.waypost.engine.tick.Limits.SECOND;
import static dev.waypost.record.Town.OPERATOR;
import static dev.waypost.record.Town.START_MILLIS;

import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.model.Position;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/// Five seeded minutes of an operator that does everything at once, as in `TogetherIT`. Its trucks
/// send backlogs, its zones move, one is redrawn after the event and recomputed, retention follows
/// 200 s behind, and failures hold it up. Operators of even seeds are strict.
final class Haulage {
  private static final int SECONDS = 300;
  private static final int TRUCKS = 4;
  private static final int STOPS = 4;
  private static final int METERS_APART = 300;
  private static final long KEPT_MILLIS = 200 * SECOND;

  private record Period(int from, int to) {}

  private record Second(
      List<Zone> edits, List<Position> positions, List<Position> imports, List<Period> jobs) {
    Second() {
      this(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    }
  }

  /// What its recomputations have left unjudged, though their stays had ended.
  final List<Unjudged> named = new ArrayList<>();

  private final Random random;
  private final boolean isStrict;
  private final List<Second> seconds = Stream.generate(Second::new).limit(SECONDS).toList();
  private final List<Position> fixes = new ArrayList<>();
  private final Deque<Period> unapplied = new ArrayDeque<>();
  private Recomputation job;
  private Rejudging judged;
  private boolean isNoted;

  Haulage(int seed) {
    random = new Random(new SplittableRandom(seed).nextLong());
    isStrict = seed % 2 == 0;
    drawZones();
    for (int truck = 0; truck < TRUCKS; truck++) {
      send(drive("truck-" + truck, truck % 2 == 0), truck > 0);
    }
    for (int second = 45; second < SECONDS; second += random.nextInt(30, 50)) {
      at(second).jobs.add(new Period(second - 31, second));
    }
  }

  private Second at(int second) {
    return seconds.get(Math.min(second, SECONDS - 1));
  }

  private static long millisOf(int second) {
    return START_MILLIS + second * SECOND;
  }

  private static Zone circle(String id, double north, int radius, int from) {
    return Zone.of(OPERATOR, id, Shape.circle(Town.lon(0), Town.lat(north), radius))
        .withEffectiveAt(millisOf(from) + 500);
  }

  private int anyStop() {
    return METERS_APART * random.nextInt(STOPS);
  }

  private void drawZones() {
    at(0).edits.add(circle("town", 1.5 * METERS_APART, METERS_APART, -60));
    for (int stop = 0; stop < STOPS; stop++) {
      for (int second = 0; second < SECONDS - 10; second += random.nextInt(8, 30)) {
        double north = stop * METERS_APART + random.nextInt(-70, 70);
        at(second).edits.add(circle("stop-" + stop, north, 80, second == 0 ? -60 : second + 2));
      }
    }
    at(0).edits.add(circle("redrawn", 0, 120, -60));
    for (int second = 25; second < SECONDS - 20; second += random.nextInt(25, 40)) {
      at(second).edits.add(circle("redrawn", anyStop(), 120, second - random.nextInt(3, 15)));
      at(second + 10).jobs.add(new Period(second - 20, second + 10));
    }
    for (int second = 1; second < SECONDS - 40; second += random.nextInt(1, 20)) {
      List<String> truck = List.of("truck-" + random.nextInt(TRUCKS));
      Zone zone =
          circle("job-" + second, anyStop(), 150, second + 2)
              .withRules(ZoneRules.DEFAULT.withOnlyDevices(truck))
              .withEffectiveUntil(millisOf(second + random.nextInt(8, 30)) + 500);
      at(second).edits.add(zone);
    }
  }

  private List<Position> drive(String truck, boolean counts) {
    List<Position> track = new ArrayList<>();
    double north = anyStop();
    double goal = north;
    double speed = 0;
    for (int second = 0; second < SECONDS; second++) {
      goal = north == goal && random.nextInt(8) == 0 ? anyStop() : goal;
      double left = Math.abs(goal - north);
      speed = Math.min(Math.min(speed + 4, 28), Math.sqrt(8 * left));
      north = speed >= left ? goal : north + Math.copySign(speed, goal - north);
      track.add(
          Position.of(
              OPERATOR,
              truck,
              counts ? second + 1 : Position.ABSENT,
              millisOf(second),
              Town.lat(north + random.nextGaussian(0, 1.5)),
              Town.lon(0)));
    }
    fixes.addAll(track);
    return track;
  }

  private void send(List<Position> track, boolean someLate) {
    for (int next = 0; next < SECONDS; next++) {
      if (someLate && next > 8 && next < SECONDS - 25 && random.nextInt(25) == 0) {
        int end = next + random.nextInt(1, 16);
        List<Position> held = new ArrayList<>(track.subList(next, end));
        if (held.getFirst().seq() != Position.ABSENT && random.nextBoolean()) {
          Collections.shuffle(held, random);
        }
        at(end + random.nextInt(1, 20)).positions.addAll(held);
        if (random.nextInt(4) == 0) {
          (random.nextBoolean() ? at(end + 20).imports : at(end + 20).positions).addAll(held);
        }
        next = end;
      }
      at(next).positions.add(track.get(next));
    }
  }

  /// A shard that has had every revision beforehand, and every position in time.
  LoneShard twin(Path folder) throws IOException {
    LoneShard twin = shardIn(folder);
    for (Zone zone : seconds.stream().flatMap(second -> second.edits.stream()).toList()) {
      twin.edit(zone);
    }
    return twin.deliver(Delivery.timely(fixes));
  }

  private LoneShard shardIn(Path folder) throws IOException {
    CatalogWriter zones = CatalogWriter.inMemory();
    zones.configure(new OperatorSettings(OPERATOR, isStrict, 0, 0, 5 * SECOND));
    return new LoneShard(zones, Files.createTempDirectory(folder, "shard"));
  }

  /// After a failure it does all that is due at once. Waits stand in those of its own shard.
  LoneShard work(Path folder) throws IOException {
    LoneShard shard = shardIn(folder);
    int undone = 0;
    int resumes = 0;
    for (int now = 0; undone < SECONDS || !unapplied.isEmpty(); now++) {
      if (now >= resumes) {
        boolean fails = now > 0 && random.nextInt(20) == 0;
        resumes = fails ? now + random.nextInt(2, random.nextInt(4) == 0 ? 30 : 8) : now;
        shard.isDown = fails && random.nextBoolean();
      }
      shard.passUntil(millisOf(now) + 150);
      if (now % 10 == 0) {
        shard.history().cut();
        shard.dropPositions(shard.nowMillis() - KEPT_MILLIS);
      }
      if (now >= resumes || now + 1 == resumes) {
        shard.isDown = false;
        int end = Math.min(SECONDS, now + 1);
        carryOut(seconds.subList(undone, end), shard);
        undone = end;
        recomputeALittle(shard);
      }
    }
    return shard;
  }

  private void carryOut(List<Second> due, LoneShard shard) throws IOException {
    for (Zone zone : due.stream().flatMap(second -> second.edits.stream()).toList()) {
      shard.edit(zone);
    }
    long millis = shard.nowMillis() + 50;
    shard.deliver(
        due.stream()
            .flatMap(second -> second.positions.stream())
            .map(position -> new Delivery(position, millis))
            .toList());
    List<Position> imports = due.stream().flatMap(second -> second.imports.stream()).toList();
    if (!imports.isEmpty()) {
      shard.importHistory(imports);
    }
    due.forEach(second -> unapplied.addAll(second.jobs));
  }

  /// Takes the oldest period some steps further. As the manual says, it is done again if a stay was
  /// still going on.
  private void recomputeALittle(LoneShard shard) throws IOException {
    while (!unapplied.isEmpty() && random.nextInt(3) > 0) {
      if (job == null) {
        Period period = unapplied.getFirst();
        job = Jobs.begin(shard, millisOf(period.from), millisOf(period.to));
      } else if (!isNoted) {
        Jobs.note(shard, job);
        isNoted = true;
      } else if (judged == null) {
        judged = Jobs.judged(shard, job, shard.nowMillis());
      } else {
        publish(shard);
      }
    }
  }

  private void publish(LoneShard shard) throws IOException {
    Publishing publishing;
    try (Rejudging run = judged) {
      publishing = Jobs.published(shard, run);
    }
    judged = null;
    List<Unjudged> left = publishing.omissions().named();
    left.stream().filter(each -> each.cause() != Unjudged.Cause.STAY_GOES_ON).forEach(named::add);
    if (publishing.outdated().isEmpty()) {
      job = null;
      isNoted = false;
      if (left.stream().noneMatch(each -> each.cause() == Unjudged.Cause.STAY_GOES_ON)) {
        unapplied.removeFirst();
      }
    }
  }
}
