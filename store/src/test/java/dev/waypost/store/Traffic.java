package dev.waypost.store;

import static dev.waypost.model.Position.ABSENT;
import static dev.waypost.model.Position.UNKNOWN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.Alert;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Erasure;
import dev.waypost.model.Position;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Seeded log entries for a history, and plain lists of what went into it.
final class Traffic {
  static final SegmentSizes SMALL = new SegmentSizes(2_000, 20_000);
  static final List<String> OPERATORS = List.of("acme", "acme2", "żuraw");

  record Entry(long stamp, byte[] rows, byte[] groups) {
    void appendTo(ShardHistory history) {
      history.append(
          stamp, new PositionBatch().decode(rows, 0, rows.length), groups, groups.length);
    }

    void appendUnderCurrentRules(ShardHistory history) {
      history.append(
          stamp,
          new PositionBatch().decode(rows, 0, rows.length),
          groups,
          groups.length,
          new ShardHistory.Context(0, 0, List.of(), List.of(), Map.of()));
    }
  }

  final List<Position> positions = new ArrayList<>();
  final List<Alert> alerts = new ArrayList<>();
  private final Random random;
  private final SlotRange slots;
  private long stamp = 1_800_000_000_000_000L;
  private long seq;

  Traffic(long seed, SlotRange slots) {
    random = new Random(seed);
    this.slots = slots;
  }

  void pause(long millis) {
    stamp += 1000 * millis;
  }

  List<Entry> entries(int count) {
    List<Entry> entries = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      stamp += 1 + random.nextInt(2_000_000);
      var rows = new PositionWriter();
      var groups = new AlertWriter();
      for (int row = random.nextInt(80); row > 0; row--) {
        Position position = position();
        if (slots.contains(DeviceKey.slot(position.operator(), position.device()))) {
          rows.add(position);
          positions.add(
              position.receivedAtMillis() == ABSENT
                  ? position.withReceivedAt(stamp / 1_000_000 * 1000)
                  : position);
          if (random.nextInt(8) == 0) {
            addGroup(position, groups);
          }
        }
      }
      alerts.addAll(groups.cursor().drain());
      entries.add(new Entry(stamp, rows.toByteArray(), groups.toByteArray()));
    }
    return entries;
  }

  /// Mostly orderly, and now and then with any field absent or at the end of its range.
  private Position position() {
    boolean wild = random.nextInt(6) == 0;
    long time =
        wild
            ? oneOf(ABSENT, -253_402_300_799_999L, 253_402_300_799_999L, -1, 0)
            : stamp / 1_000_000 * 1000;
    return new Position(
        OPERATORS.get(random.nextInt(OPERATORS.size())),
        random.nextInt(100) == 0 ? "x".repeat(256) : "truck-" + random.nextInt(120),
        wild ? oneOf(ABSENT, 0, Integer.MAX_VALUE) : ABSENT,
        wild ? oneOf(time == ABSENT ? 7 : ABSENT, 0, (1L << 53) - 1) : seq++,
        time,
        wild ? (int) oneOf(0, 900_000_000, -900_000_000) : 520_000_000 + random.nextInt(3000),
        wild ? (int) oneOf(0, 1_800_000_000, -1_800_000_000) : 210_000_000 + random.nextInt(3000),
        wild ? (int) oneOf(UNKNOWN, 1, Integer.MAX_VALUE) : 50,
        wild ? (int) oneOf(UNKNOWN, 0, Integer.MAX_VALUE) : random.nextInt(200),
        wild ? oneOf(ABSENT, 0, (1L << 53) - 1) : ABSENT,
        wild ? oneOf(ABSENT, -253_402_300_799_999L, 1_234, 5_000) : ABSENT);
  }

  private long oneOf(long... values) {
    return values[random.nextInt(values.length)];
  }

  private void addGroup(Position position, AlertWriter out) {
    long time = stamp / 1000;
    out.beginGroup(
        DeviceKey.of(position.operator(), position.device()), 0, 0, ++seq, seq, time, 1, 2);
    int firstZone = random.nextInt(40);
    for (int item = random.nextInt(5); item >= 0; item--) {
      byte[] zone = ("zone-" + (firstZone + item)).getBytes(UTF_8);
      if (random.nextBoolean()) {
        out.enter(zone, 0, zone.length, 1, 0);
      } else {
        out.stay(
            Alert.Type.EXIT,
            zone,
            0,
            zone.length,
            1,
            0,
            1,
            0,
            seq - 1,
            time - random.nextInt(20_000),
            time - 1,
            0);
      }
    }
    out.endGroup();
  }

  /// Logs an erasure of the operator `acme`.
  static Erased.Logged erase(ShardHistory history, @Nullable String device, long from, long to) {
    long stamp = history.lastStamp() + 2_000_000;
    var order = new Erasure("" + stamp, "acme", device, from, to, stamp / 1000);
    var logged = new Erased.Logged(order, stamp, stamp, Set.of());
    history.cut();
    history.setErased(
        new Erased(Stream.concat(history.erased().all().stream(), Stream.of(logged)).toList()));
    history.append(stamp, new PositionBatch(), new byte[0], 0);
    return logged;
  }

  /// Does what the owner's next checkpoint does.
  static Manifest save(ShardHistory history) throws IOException {
    history.append(history.lastStamp() + 1, new PositionBatch(), new byte[0], 0);
    Manifest saved = history.repack(history.checkpoint().join());
    assertThat(history.adopt(saved)).isTrue();
    history.keepOnly(saved);
    return saved;
  }

  static List<Position> readPositions(ShardHistory history, Selection selection, int pageRows)
      throws IOException {
    List<Position> all = new ArrayList<>();
    for (PositionArchive.Place at = PositionArchive.Place.START; at != null; ) {
      PositionArchive.Page page =
          history.positions().read(selection, history.slots(), at, pageRows);
      for (PositionCursor row = PositionCursor.over(page.rows()); row.next(); ) {
        all.add(row.toPosition());
      }
      at = page.next();
    }
    return all;
  }
}
