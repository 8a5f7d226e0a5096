package dev.waypost.engine;

import static dev.waypost.engine.Trip.IN;
import static dev.waypost.engine.Trip.OUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.pipeline.Pipeline;
import dev.waypost.engine.recall.KeptTracks;
import dev.waypost.engine.state.Digest;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.Counter;
import dev.waypost.geo.shape.Shape;
import dev.waypost.model.Position;
import dev.waypost.model.Rules;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// A copy with another place is not judged, however the device goes on.
class DifferingCopyTest {
  private final Trip trip = Trip.nearA().strict();

  @Test
  void oneOfTheFirstPositionIsLetGoOfOnceTheDeviceHasGoneOn() {
    List<Position> track = trip.record(OUT, 10);
    play(track.subList(0, 2)).send(moved(track.getFirst()));
    play(track.subList(2, 10));
    assertThat(trip.waits()).isEmpty();
  }

  /// Release 0.4.0 kept them, and a replica that follows its rules must.
  @ParameterizedTest
  @CsvSource({"V4, 2", "V5, 0"})
  void soAreTwoThatCameApartAndWereChained(Rules rules, int held) {
    Pipeline pipeline = new Pipeline(trip.zones.catalog(), Spill.HEAP);
    pipeline.world.rules = rules;
    trip.engine = new Engine(pipeline);
    trip.engine.recalls().answerFrom(new KeptTracks(Spill.HEAP));
    trip.stepMillis = 500;
    List<Position> first = trip.record(OUT, 48);
    trip.seq = 1;
    List<Position> second = trip.record(OUT, 12);
    Duration beat = Duration.ofMillis(trip.stepMillis);
    first.forEach(position -> trip.pass(beat).send(position));
    trip.pass(beat).send(List.of(second.get(0), moved(first.get(40))));
    trip.pass(beat.multipliedBy(3))
        .send(List.of(second.get(1), second.get(2), moved(first.get(41))));
    second.subList(3, 12).forEach(position -> trip.pass(beat).send(position));
    assertThat(trip.status().held()).isEqualTo(held);
  }

  @Test
  void oneOfAFormerCountDoesNotFollowTheNewCount() {
    trip.stepMillis = 500;
    List<Position> first = trip.record(OUT, 114);
    trip.seq = 1;
    List<Position> second = trip.record(OUT, 66);
    trip.live(first).live(second.subList(0, 1)).send(moved(first.get(65)));
    trip.live(second.subList(1, 20));
    assertThat(trip.status().held()).isZero();
    trip.live(second.subList(20, 66)).seconds(100).stay(IN, 1).expect("enter A 1:67");
  }

  /// The new count comes at once after an outage of ours. It lacks its second position, so all of
  /// it is held beside the copies.
  @Test
  void norDoSeveral() {
    trip.stepMillis = 500;
    List<Position> all = new ArrayList<>();
    for (int i = 0; i < 180; i++) {
      trip.seq = i == 114 ? 1 : trip.seq;
      all.addAll(trip.record(OUT.east(20 * i), 1));
    }
    Set<String> paused = Set.of(Trip.OPERATOR);
    trip.live(all.subList(0, 108)).pass(Duration.ofSeconds(38), paused, Set.of());
    Iterator<Integer> copies = List.of(66, 86, 50, 64, 90, 74).iterator();
    for (int i = 108; i < 180; i += 6) {
      trip.pass(Duration.ofMillis(100), paused, Set.of()).send(all.get(i));
      if (i >= 114 && copies.hasNext()) {
        Position first = all.get(copies.next() - 1);
        var north = new Trip.Place(first.lonE7() / 1e7, 50.003);
        trip.send(Trip.at(north, first.seq(), first.timeMillis()));
      }
      trip.send(all.subList(i == 114 ? i + 2 : i + 1, i + 6));
    }
    trip.seconds(1).seconds(4).seconds(100).stay(IN, 1).seconds(100).expect("enter A 1:67");
  }

  @Test
  void norIfTheDeviceHasFallenSilent() {
    trip.stepMillis = 500;
    List<Position> first = trip.record(OUT, 155);
    trip.seq = 1;
    List<Position> second = trip.record(OUT, 25);
    trip.live(first)
        .live(second)
        .seconds(70)
        .send(moved(first.get(116)))
        .seconds(100)
        .seconds(4_000)
        .expect();
  }

  @ParameterizedTest
  @ValueSource(longs = {500, 10_000})
  void norIfItComesBesideTheRestartFromAPlaceOnTheWay(long stepMillis) {
    Trip recorder = Trip.nearA();
    recorder.stepMillis = stepMillis;
    List<Position> track = new ArrayList<>();
    for (int i = 0; i < 24; i++) {
      recorder.seq = i == 12 ? 1 : recorder.seq;
      track.addAll(recorder.record(OUT.east(25 * i), 1));
    }
    List<String> wanted = throughAZoneAtEachPlace(track);
    for (int copied = 0; copied < 8; copied++) {
      Position old = track.get(copied);
      for (int sent = 9; sent < 20; sent++) {
        for (int near = sent - 2; near <= sent + 2; near += 2) {
          List<Position> copying = new ArrayList<>(track);
          copying.add(sent, Trip.at(OUT.east(25 * near - 12), old.seq(), old.timeMillis()));
          assertThat(throughAZoneAtEachPlace(copying))
              .as("a copy of %d after %d, near %d", copied, sent, near)
              .isEqualTo(wanted);
        }
      }
    }
  }

  /// A row has its step, its place north and east in 0.00001 degrees, and any pause before it in
  /// ms.
  @Test
  void norDoesOneWithNoSeqThatFitsABacklogBetterThanItsGlitchesDo() {
    String rows =
        """
        25,5,-212,500 26,2,-207,500 27,8,-195,500 28,7,-205,500 29,-240,-410,500 30,2,-206,500
        31,1,-216,500 32,0,-208,500 33,11,-206,500 34,8,-203,500 35,4,-204,500 36,2,-211,500
        37,-10,-218,500 52,165,-217,7500 53,-78,-180,500 47,38,-154 38,-53,-216 48,74,-162
        50,122,-188 41,-97,-161 54,217,-264,3000 45,-9,-113 51,149,-199 43,-61,-108 39,-75,-208
        42,-80,-129 55,328,-539,1000 46,14,-138 40,-99,-184 49,94,-173 44,-38,-98 56,256,-305
        57,275,-324 58,297,-342 59,306,-374 60,328,-400 61,320,-431,250 62,322,-459 63,302,-476
        64,266,-484 65,239,-469 66,221,-453 67,210,-419,250 68,219,-396""";
    for (int sent = 16; sent <= 44; sent++) {
      List<String> copying = new ArrayList<>(List.of(rows.split("\\s+", -1)));
      copying.add(sent, "33,211,-206,1000");
      Trip van = Trip.nearA();
      for (String text : copying) {
        int[] row = Stream.of(text.split(",", -1)).mapToInt(Integer::parseInt).toArray();
        if (row.length > 3) {
          van.pass(Duration.ofMillis(row[3]));
        }
        var place = new Trip.Place(row[2] / 1e5, 51 + row[1] / 1e5);
        van.send(Trip.at(place, Position.ABSENT, Trip.timeOf(1) + row[0] * 10_000L));
      }
      assertThat(van.seconds(5).seconds(100).count(Counter.RESTARTS)).as("after " + sent).isZero();
    }
  }

  private static List<String> throughAZoneAtEachPlace(List<Position> track) {
    Trip van = Trip.nearA().strict();
    for (int i = 0; i < 24; i++) {
      double lon = OUT.east(25 * i).lon();
      van.edit(Trip.zone("Z" + i, Shape.box(lon - 5e-5, 49.9, lon + 5e-5, 50.1)));
    }
    track.forEach(position -> van.pass(Duration.ofMillis(500)).send(position));
    List<String> lines = van.seconds(100).alerts().stream().map(Trip::line).toList();
    assertThat(lines).hasSizeGreaterThan(24);
    assertThat(van.status().held()).isZero();
    return lines;
  }

  @Test
  void oneAtTheEndOfABatchWithNoSeqBeginsNoEpoch() {
    trip.stepMillis = 10_000;
    List<Position> track =
        IntStream.range(0, 73)
            .mapToObj(i -> Trip.withoutSeq(trip.record(OUT.east(25 * i), 1).getFirst()))
            .toList();
    List<Position> batch = new ArrayList<>(track.subList(61, 67));
    batch.add(5, moved(track.get(13)));
    batch.add(4, moved(track.get(46)));
    batch.add(3, track.get(18));
    batch.add(Trip.at(OUT.east(25 * 66 + 220), Position.ABSENT, track.get(66).timeMillis()));
    play(track.subList(0, 61)).seconds(2).send(batch).seconds(1);
    trip.send(track.subList(67, 73)).seconds(1).seconds(5).seconds(100).expect();
    assertThat(trip.count(Counter.RESTARTS)).isZero();
  }

  @Test
  void noneWithNoSeqIsJudgedAmidSwapsAndBacklogs() {
    SimulationTest.forEach(
        Story.seeds(150), seed -> assertThat(misquoted(seed, 100).alerts()).isEmpty());
  }

  static Trip misquoted(long seed, long stepMillis) {
    Random random = new Random(Digest.mix(seed, 0));
    Trip van = Trip.nearA();
    van.stepMillis = 10_000;
    van.seconds(3_600).edit(Trip.zone("A", Shape.box(9, 50.002, 11, 51)));
    List<Position> track =
        IntStream.range(0, 150)
            .mapToObj(i -> new Trip.Place(10 + i * 5e-4, 50.001 + random.nextDouble(-5e-5, 5e-5)))
            .map(place -> Trip.withoutSeq(van.record(place, 1).getFirst()))
            .toList();
    for (int sent = 0; sent < track.size(); ) {
      double luck = sent >= 8 && sent < 120 ? random.nextDouble() : 1;
      int size = luck < 0.02 ? random.nextInt(6, 18) : luck < 0.08 ? 4 : 1;
      List<Position> batch = new ArrayList<>(track.subList(sent, sent + size));
      Collections.shuffle(batch, random);
      sent += size;
      if (random.nextInt(20) == 0 && sent < 130) {
        Position old = track.get(random.nextBoolean() ? sent - 1 : random.nextInt(sent));
        batch.add(
            random.nextBoolean()
                ? old
                : Trip.at(
                    new Trip.Place(old.lonE7() / 1e7, 50.003), Position.ABSENT, old.timeMillis()));
      }
      van.pass(Duration.ofMillis(size * stepMillis)).send(batch);
    }
    return van.seconds(4).seconds(100).seconds(4_000);
  }

  /// Sends two positions a second.
  private Trip play(List<Position> positions) {
    positions.forEach(position -> trip.pass(Duration.ofMillis(500)).send(position));
    return trip;
  }

  private static Position moved(Position position) {
    return Trip.at(IN, position.seq(), position.timeMillis());
  }
}
