package dev.waypost.engine;

import static dev.waypost.model.Position.ABSENT;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.state.Digest;
import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.model.Alert;
import dev.waypost.model.Position;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/// A tracker's clock is set back, and it goes on sending as before.
class SetBackTest {
  @Test
  void aParkedTrackerWithNoSeqIsHeard() {
    assertRight(
        van -> {
          van.strideMeters = 0;
          van.counted = false;
          van.send(300);
          van.setBack();
          van.send(5);
          van.send(1);
          return van.isHeard();
        });
  }

  @Test
  void noneIsTakenForSilentUntilItStops() {
    assertRight(
        van -> {
          long limitMillis = van.watch(0);
          van.send(300);
          van.setBack();
          van.send(100);
          return van.fallsSilentOnlyNow(limitMillis);
        });
  }

  @Test
  void norWhileAGapIsAwaited() {
    assertRight(
        van -> {
          van.batch = 1;
          long limitMillis = van.watch(6);
          van.send(300);
          van.lose(6);
          van.setBack();
          van.send(100);
          return van.fallsSilentOnlyNow(limitMillis);
        });
  }

  private static void assertRight(Predicate<Van> story) {
    assertThat(Story.seeds(200).mapToObj(Van::new).filter(story.negate()).map(Van::toString))
        .isEmpty();
  }

  private static final class Van {
    final Trip trip = Trip.nearA();
    final Random random;
    final long stepMillis;
    final long backMillis;
    final boolean restarts;
    int batch;
    boolean counted;
    double strideMeters;
    private long seq;
    private long clockMillis = Trip.START_MILLIS;
    private double meters;

    Van(long seed) {
      random = new Random(Digest.mix(seed, 0));
      stepMillis = 1_000L * pick(1, 5, 30, 120);
      backMillis = 1_000L * pick(45, 240, 3_600, 30 * 86_400) + pick(0, 300);
      batch = pick(1, 1, 4, 10, 30);
      counted = random.nextBoolean();
      restarts = random.nextInt(3) == 0;
      strideMeters = pick(0, 12) * stepMillis / 1e3;
    }

    private int pick(int... choices) {
      return choices[random.nextInt(choices.length)];
    }

    /// Sets a limit that is a little longer than a batch and so many lost positions take.
    long watch(int lost) {
      long limitMillis = (batch + lost) * stepMillis * 5 / 4 + 1_000;
      trip.zones.configure(new OperatorSettings(Trip.OPERATOR, false, 0, limitMillis, 60_000));
      return limitMillis;
    }

    void setBack() {
      clockMillis -= backMillis;
      seq = restarts ? 0 : seq;
    }

    private Position take() {
      trip.pass(Duration.ofMillis(stepMillis));
      clockMillis += stepMillis;
      meters += strideMeters;
      seq++;
      Trip.Place road = Trip.OUT.east(meters + random.nextDouble(8));
      var place = new Trip.Place(road.lon(), road.lat() + random.nextDouble(1e-4));
      return Trip.at(place, counted ? seq : ABSENT, clockMillis);
    }

    void lose(int count) {
      for (int i = 0; i < count; i++) {
        take();
      }
    }

    /// Sends whole batches, with at least so many positions.
    void send(int count) {
      for (int sent = 0; sent < count; sent += batch) {
        List<Position> taken = new ArrayList<>();
        while (taken.size() < batch) {
          taken.add(take());
        }
        trip.send(taken);
      }
    }

    boolean isHeard() {
      return requireNonNull(trip.seconds(1).seconds(5).status().place()).timeMillis()
          == clockMillis;
    }

    boolean fallsSilentOnlyNow(long limitMillis) {
      return trip.alerts().isEmpty()
          && trip.pass(Duration.ofMillis(limitMillis)).alerts().stream()
              .map(Alert::type)
              .toList()
              .equals(List.of(Alert.Type.SILENT));
    }

    @Override
    public String toString() {
      return "%neach %d ms and %.0f m, in %ds, back %d ms, %s: %s"
          .formatted(
              stepMillis,
              strideMeters,
              batch,
              backMillis,
              !counted ? "no seq" : restarts ? "restarts" : "counts on",
              trip.alerts().stream().map(Trip::line).toList());
    }
  }
}
