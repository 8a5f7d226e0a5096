package dev.waypost.engine;

import static dev.waypost.engine.Trip.IN;
import static dev.waypost.engine.Trip.OPERATOR;
import static dev.waypost.engine.Trip.OUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.state.Usage;
import dev.waypost.engine.storage.Spill;
import dev.waypost.model.Alert;
import dev.waypost.model.Position;
import dev.waypost.testing.KnownBug;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/// Trucks that have each left forty outages unfilled, in an engine with no heap to spare for that.
class LongPastTest {
  private static final int TRUCKS = 50;
  private static final long FEW_BYTES = TRUCKS * 3_000;

  static final Spill NO_ROOM =
      new Spill() {
        @Override
        public MemorySegment keep(byte[] block) {
          return MemorySegment.ofArray(block);
        }

        @Override
        public long heapBytesForPasts() {
          return 0;
        }
      };

  private final Trip trip = new Trip(NO_ROOM).strict();
  private final List<List<Position>> backlogs = new ArrayList<>();

  LongPastTest() {
    trip.edit(Trip.zone("A", Trip.A));
    live();
    for (int i = 0; i < 40; i++) {
      outage();
    }
  }

  private void outage() {
    backlogs.add(Trip.join(trip.record(OUT, 3), trip.record(IN, 6), trip.record(OUT, 3)));
    live();
  }

  private void live() {
    for (Position position : trip.record(OUT, 16)) {
      trip.pass(Duration.ofMillis(Math.max(0, position.timeMillis() - trip.wallMillis)));
      sendForAll(List.of(position));
    }
  }

  private void sendForAll(List<Position> positions) {
    List<Position> all = new ArrayList<>();
    for (Position p : positions) {
      for (int truck = 0; truck < TRUCKS; truck++) {
        all.add(
            Position.of(
                OPERATOR, "t" + truck, p.seq(), p.timeMillis(), p.latE7() / 1e7, p.lonE7() / 1e7));
      }
    }
    trip.send(all);
  }

  private Usage usage() {
    return trip.engine.queries().usage(OPERATOR).getOrDefault(OPERATOR, Usage.NONE);
  }

  @Test
  void theyTakeLittleOfTheirOperatorsMemory() throws IOException {
    assertThat(usage().heapBytes()).isLessThan(FEW_BYTES);
    trip.restart().compact(trip.wallMillis - 3_600_000);
    assertThat(usage().heapBytes()).isLessThan(FEW_BYTES);
  }

  @Test
  void soDoThoseThatAreRetired() throws IOException {
    for (int truck = 0; truck < TRUCKS; truck++) {
      trip.engine.retire(OPERATOR, "t" + truck);
    }
    trip.seconds(5).restart().compact(trip.wallMillis - 3_600_000);
    assertThat(usage().devices()).isZero();
    assertThat(usage().heapBytes()).isBetween(1L, FEW_BYTES);
  }

  @Test
  void theBacklogOfAnEarlyOutageStillGivesItsVisit() throws IOException {
    List<Position> backlog = backlogs.get(2);
    sendForAll(backlog.subList(0, 5));
    trip.restart();
    assertThat(usage().latePositions()).isEqualTo(5 * TRUCKS);
    sendForAll(backlog.subList(5, backlog.size()));
    assertThat(trip.seconds(5).alerts())
        .hasSize(2 * TRUCKS)
        .allMatch(alert -> alert.has(Alert.LATE));
  }

  @Test
  void aSnapshotIsNotWrittenOver() {
    byte[] before = Replica.bytes(trip.engine.capture());
    Snapshot snapshot = trip.engine.capture();
    outage();
    assertThat(Replica.bytes(snapshot)).isEqualTo(before);
  }

  @Test
  @KnownBug("remembered-outages-fill-checkpoints")
  void theirCheckpointIsNotTwiceThatOfTrucksWithNoOutage() {
    int ofOne = Replica.bytes(Trip.nearA().stay(OUT, 16).engine.capture()).length;
    assertThat(Replica.bytes(trip.engine.capture()).length).isLessThan(2 * TRUCKS * ofOne);
  }

  /// New devices are refused at eight tenths of a node's budget. On a large heap, what positions
  /// add may fill nine tenths of the rest.
  @Test
  @KnownBug("dossiers-are-not-counted")
  void theyFitBesideAsManyDevicesAsANodeTakes() {
    Usage ofOne =
        Trip.nearA().stay(OUT, 16).engine.queries().usage(null).values().iterator().next();
    assertThat(usage().heapBytes()).isLessThan(TRUCKS * ofOne.heapBytes() * 49 / 40);
  }
}
