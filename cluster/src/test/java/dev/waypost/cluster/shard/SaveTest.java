package dev.waypost.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.cluster.raft.Machine;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.Allowance;
import dev.waypost.engine.tick.Delay;
import dev.waypost.engine.tick.Tick;
import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Zone;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.DurableFiles;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.Rules;
import dev.waypost.model.SlotRange;
import dev.waypost.store.SegmentFolder;
import dev.waypost.store.ShardHistory;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/// Vans cross a depot's edge, while their senders are held up and all kinds of commands are logged.
class SaveTest {
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final List<String> OPERATORS = List.of("acme", "zenith");
  private static final int VANS = 20;

  @TempDir Path directory;
  private final CatalogWriter zones = CatalogWriter.inMemory();
  private final List<byte[]> log = new ArrayList<>();
  private long nowNanos;
  private final Saves saves = new Saves(() -> nowNanos, new SimpleMeterRegistry().timer("save"));
  private long session = 1;

  static LongStream seeds() {
    return LongStream.range(0, 12);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aReplicaThatGoesOnFromASaveEndsWithTheSameFiles(long seed) throws IOException {
    var random = new Random(seed);
    ShardState judging = open("judging", bytesOf(empty()::writeTo));
    play(judging, 10, random);
    judging.history().cut();
    byte[] checkpoint = bytesOf(judging.capture()::writeTo);
    new SegmentFolder(directory.resolve("resumed"))
        .linkFrom(judging.history().folder(), preambleOf(checkpoint).manifest());
    long checkpointStamp = judging.ledger().stamp();
    log.clear();
    play(judging, 60, random);
    byte[] save = bytesOf(saves.capture(judging, checkpointStamp).orElseThrow());

    ShardState resumed = resume(open("resumed", checkpoint), save);
    log.clear();
    play(judging, 30, random);
    for (byte[] entry : log) {
      apply(resumed, entry);
    }

    assertThat(resumed.findings().after(checkpointStamp).orElseThrow()).hasSize(90);
    judging.history().cut();
    resumed.history().cut();
    assertThat(bytesOf(resumed.capture()::writeTo)).isEqualTo(bytesOf(judging.capture()::writeTo));
    List<Path> files = DurableFiles.list(directory.resolve("judging"));
    assertThat(files).hasSizeGreaterThanOrEqualTo(4);
    for (Path file : files) {
      assertThat(directory.resolve("resumed").resolve(file.getFileName()))
          .hasSameBinaryContentAs(file);
    }
  }

  @Test
  void aSaveIsRefusedWithALogThatLacksAnEntry() throws IOException {
    var random = new Random(1);
    ShardState judging = open("judging", bytesOf(empty()::writeTo));
    play(judging, 1, random);
    byte[] checkpoint = bytesOf(judging.capture()::writeTo);
    long checkpointStamp = judging.ledger().stamp();
    log.clear();
    play(judging, 5, random);
    byte[] save = bytesOf(saves.capture(judging, checkpointStamp).orElseThrow());

    log.remove(2);

    assertThatThrownBy(() -> resume(open("judging", checkpoint), save))
        .hasMessageContaining("has no entry after");
  }

  @Test
  void theEngineIsLoadedWhileTheLogIsRead() throws IOException {
    var random = new Random(1);
    ShardState judging = open("judging", bytesOf(empty()::writeTo));
    play(judging, 1, random);
    ShardState before = open("judging", bytesOf(judging.capture()::writeTo));
    log.clear();
    play(judging, 5, random);
    var in =
        new ByteArrayInputStream(
            bytesOf(saves.capture(judging, before.ledger().stamp()).orElseThrow()));
    Save save = Save.readFrom(in);
    List<Runnable> reading = new ArrayList<>();
    Save.Loader engine =
        () -> {
          Judging loaded = before.engineAt(save.ledger(), in);
          assertThat(before.ledger()).isNotEqualTo(save.ledger());
          reading.getFirst().run();
          return loaded;
        };

    ShardState resumed = save.bringUp(before, this::readLog, _ -> {}, engine, reading::add);

    assertThat(resumed.ledger()).isEqualTo(judging.ledger());
    assertThat(resumed.engine().digest()).isEqualTo(judging.engine().digest());
  }

  @Test
  void thereIsNoneAcrossAnEntryThatOnlyAnEngineCanStore() throws IOException {
    ShardState state = open("judging", bytesOf(empty()::writeTo));
    play(state, 5, new Random(1)); // The first makes the engine.

    assertThat(saves.capture(state, 0)).isEmpty();
  }

  @Test
  void oneSlowSaveDoesNotPutOffTheNextButTwoDo() throws IOException {
    ShardState state = open("judging", bytesOf(empty()::writeTo));
    play(state, 1, new Random(1));
    long checkpointStamp = state.ledger().stamp();
    play(state, 1, new Random(2));
    List<Boolean> isDueAfterTenSeconds = new ArrayList<>();

    for (int seconds : new int[] {3, 3, 0}) {
      var save = saves.capture(state, checkpointStamp).orElseThrow();
      nowNanos += Duration.ofSeconds(seconds).toNanos();
      save.writeTo(OutputStream.nullOutputStream());
      save.saved();
      saves.onApplied(10_000, 1);
      nowNanos += Duration.ofSeconds(10).toNanos();
      isDueAfterTenSeconds.add(saves.isDue(VANS));
    }

    assertThat(isDueAfterTenSeconds).containsExactly(true, false, true);
  }

  @Test
  void oneIsDueAfterAFewPositionsOfEachDeviceAndTenSeconds() {
    saves.onApplied(249_000, 1);
    nowNanos += Duration.ofSeconds(9).toNanos();
    assertThat(saves.isDue(10_000)).isFalse();

    nowNanos += Duration.ofSeconds(1).toNanos();
    assertThat(saves.isDue(10_000)).isTrue();
    assertThat(saves.isDue(100_000)).isFalse();

    saves.onApplied(0, Duration.ofSeconds(2).toNanos());
    assertThat(saves.isDue(100_000)).as("after dear entries").isTrue();
  }

  private ShardState.Image empty() {
    OPERATORS.forEach(operator -> drawDepot(operator, 200, 1_000));
    return ShardState.empty(SlotRange.ALL, zones.catalog());
  }

  private void drawDepot(String operator, int meters, long millis) {
    zones.edit(millis, List.of(Zone.of(operator, "depot", Shape.circle(21, 52, meters))));
  }

  private void play(ShardState state, int entries, Random random) throws IOException {
    for (int i = 0; i < entries; i++) {
      long seq =
          state.ledger().isEmpty() ? 1 : (state.ledger().stamp() / 1000 - START_MILLIS) / 5_000 + 1;
      long millis = START_MILLIS + 5_000 * seq + random.nextInt(900);
      var rows = new PositionWriter();
      Map<String, Delay> delays = new HashMap<>();
      for (String operator : OPERATORS) {
        // The last vans fall silent, and are left for edits to reach.
        for (int van = 0; van < (seq < 8 ? VANS : VANS / 2); van++) {
          double lat = (seq + van) % 10 < 5 ? 52 : 52.004;
          rows.add(Position.of(operator, "van-" + van, seq, millis - 500, lat, 21));
        }
        if (operator.equals("acme") ? random.nextInt(3) == 0 : seq % 2 == 0) {
          int stoodMillis = operator.equals("acme") ? random.nextInt(400) : 0;
          delays.put(operator, new Delay(stoodMillis, random.nextInt(900), random.nextInt(900)));
        }
      }
      List<Command> commands = commands(random, millis);
      Set<String> paused = random.nextInt(5) == 0 ? Set.of("acme") : Set.of();
      session += random.nextInt(20) == 0 ? 1 : 0;
      var bytes = new ByteWriter();
      new Entry(
              session,
              0,
              SlotRange.ALL,
              millis * 1000,
              zones.catalog().version(),
              new WaitTime(4_000 + random.nextInt(1_000), delays, paused),
              Tick.Portion.UNMETERED,
              commands,
              Rules.CURRENT)
          .writeTo(bytes);
      log.add(bytes.raw(rows.toByteArray()).toByteArray());
      apply(state, log.getLast());
    }
  }

  private List<Command> commands(Random random, long millis) {
    String operator = OPERATORS.get(random.nextInt(OPERATORS.size()));
    return switch (random.nextInt(12)) {
      case 0 -> List.of(new Command.Retire(operator, "van-" + random.nextInt(VANS)));
      case 1 -> {
        drawDepot(operator, random.nextBoolean() ? 200 : 900, millis);
        yield List.of(new Command.Reclassify(operator, zones.catalog().version()));
      }
      case 2 -> List.of(new Command.Note("note", new byte[] {(byte) random.nextInt()}));
      case 3 -> List.of(new Command.Cut());
      case 4 -> {
        var old = Position.of(operator, "sold", millis, millis - 86_400_000, 52, 21);
        yield List.of(new Command.Import(new PositionWriter().add(old).toByteArray()));
      }
      case 5 -> List.of(new Command.Meter(new Allowance(1_000, Map.of("acme", 1_000), Set.of())));
      default -> List.of();
    };
  }

  private static void apply(ShardState state, byte[] entry) throws IOException {
    var in = new ByteReader(entry);
    var _ = state.apply(Entry.readFrom(in), in);
  }

  private ShardState resume(ShardState atCheckpoint, byte[] save) throws IOException {
    InputStream in = new ByteArrayInputStream(save);
    Save head = Save.readFrom(in);
    return head.bringUp(
        atCheckpoint,
        this::readLog,
        _ -> {},
        () -> atCheckpoint.engineAt(head.ledger(), in),
        Thread::startVirtualThread);
  }

  private void readLog(Machine.Entries.Reader reader) throws IOException {
    for (byte[] entry : log) {
      reader.read(ByteBuffer.wrap(entry));
    }
  }

  private ShardState open(String name, byte[] checkpoint) throws IOException {
    InputStream in = new ByteArrayInputStream(checkpoint);
    Preamble preamble = Preamble.readFrom(in);
    var folder = new SegmentFolder(directory.resolve(name));
    var history = ShardHistory.open(folder, SlotRange.ALL, preamble.manifest(), Runnable::run);
    var state = new ShardState(preamble, history, _ -> zones.catalog(), Spill.HEAP);
    state.loadEngine(in);
    return state;
  }

  private static Preamble preambleOf(byte[] checkpoint) throws IOException {
    return Preamble.readFrom(new ByteArrayInputStream(checkpoint));
  }

  private static byte[] bytesOf(Machine.Capture capture) throws IOException {
    var bytes = new ByteArrayOutputStream();
    capture.writeTo(bytes);
    return bytes.toByteArray();
  }
}
