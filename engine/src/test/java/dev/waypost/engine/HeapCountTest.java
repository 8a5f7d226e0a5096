package dev.waypost.engine;

import static dev.waypost.engine.Trip.OPERATOR;
import static dev.waypost.engine.Trip.OUT;
import static dev.waypost.engine.Trip.START_MILLIS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.waypost.engine.state.Usage;
import dev.waypost.model.Position;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import javax.management.JMException;
import javax.management.ObjectName;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/// What an engine counts for its devices, against what the heap loses to them.
class HeapCountTest {
  private static final int TRUCKS = 2_000;
  private static final int IN_ORDER = 8;

  /// What each truck sends after its first few positions, while backlog is kept waiting.
  enum Sequel {
    NEWEST_AFTER_AN_OUTAGE(2, i -> 100 + i),
    PAIRS_AMONG_GAPS(30, i -> 100 + i + i / 2 * 20),
    SHUFFLED(40, i -> 100 + i * 37 % 211);

    private final int count;

    @SuppressWarnings("ImmutableEnumChecker")
    private final IntUnaryOperator seqOf;

    Sequel(int count, IntUnaryOperator seqOf) {
      this.count = count;
      this.seqOf = seqOf;
    }
  }

  /// It measures in a process of its own, as what other tests have left is freed at any time.
  @ParameterizedTest
  @EnumSource
  void heldPositionsAreCountedAsWhatTheyTake(Sequel sequel) throws Exception {
    Process measuring =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx512m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                HeapCountTest.class.getName(),
                sequel.name())
            .redirectErrorStream(true)
            .start();
    String output = new String(measuring.getInputStream().readAllBytes(), UTF_8);

    assertThat(measuring.waitFor()).as(output).isZero();
  }

  static void main(String[] args) throws IOException, JMException {
    Sequel sequel = Sequel.valueOf(args[0]);
    Trip trip = Trip.nearA();
    IntStream.rangeClosed(1, IN_ORDER).forEach(seq -> send(trip, seq));
    var _ = takenBy(trip); // The first loads classes.
    long takenBefore = takenBy(trip);
    long countedBefore = usage(trip).heapBytes();

    IntStream.range(0, sequel.count).map(sequel.seqOf).forEach(seq -> send(trip, seq));

    long taken = takenBy(trip) - takenBefore;
    assertThat(usage(trip).heldPositions()).isGreaterThanOrEqualTo(TRUCKS);
    assertThat(usage(trip).heapBytes() - countedBefore).isCloseTo(taken, withinPercentage(15));
  }

  private static void send(Trip trip, int seq) {
    long millis = START_MILLIS - 9_000_000 + 5_000L * seq;
    trip.send(
        IntStream.range(0, TRUCKS)
            .mapToObj(
                truck -> Position.of(OPERATOR, "t" + truck, seq, millis, OUT.lat(), OUT.lon()))
            .toList(),
        true);
  }

  private static Usage usage(Trip trip) {
    return trip.engine.queries().usage(OPERATOR).getOrDefault(OPERATOR, Usage.NONE);
  }

  /// A second engine with the same state leaves out what the trip itself has kept.
  private static long takenBy(Trip trip) throws IOException, JMException {
    Engine first = trip.engine;
    long before = liveBytes();
    trip.restart();
    long taken = liveBytes() - before;
    trip.engine = first;
    return taken;
  }

  /// A histogram counts live objects exactly, whichever collector runs.
  private static long liveBytes() throws JMException {
    String histogram =
        (String)
            ManagementFactory.getPlatformMBeanServer()
                .invoke(
                    new ObjectName("com.sun.management:type=DiagnosticCommand"),
                    "gcClassHistogram",
                    new Object[] {new String[0]},
                    new String[] {String[].class.getName()});
    return histogram
        .lines()
        .filter(line -> line.matches(" *\\d+:.*") && !line.contains("Filler"))
        .mapToLong(line -> Long.parseLong(line.strip().split(" +", -1)[2]))
        .sum();
  }
}
