package dev.waypost.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.Story.Arrival;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Limits;
import dev.waypost.engine.tick.Tick;
import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.grid.IndexOptions;
import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.geo.zone.Zone;
import dev.waypost.model.Alert;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/// An engine with its own copy of a story's zones, and its log.
final class Replica {
  CatalogWriter zones;
  final AlertWriter log = new AlertWriter();
  Engine engine;

  /// For the engines that are restored.
  Spill spill = Spill.HEAP;

  private final Story story;
  private SlotRange slots = SlotRange.ALL;
  private final Map<List<String>, Integer> lastNumbers = new HashMap<>();
  private final long firstVersion;
  private int saved;

  Replica(Story story, IndexOptions options) {
    this.story = story;
    zones = CatalogWriter.inMemory(options);
    long silence = story.silentAfterSeconds * 1_000L;
    zones.configure(new OperatorSettings("strict", true, 0, silence, Limits.OUTAGE_WAIT_MILLIS));
    if (silence > 0) {
      zones.configure(
          new OperatorSettings("filtered", false, 0, silence, Limits.OUTAGE_WAIT_MILLIS));
    }
    firstVersion = zones.catalog().version();
    engine = new Engine(zones.catalog());
  }

  /// Saves the edits up to a second, unless they are there already, and returns their version.
  long versionAt(int second) {
    int count = (int) story.edits.stream().filter(edit -> edit.second() <= second).count();
    for (; saved < count; saved++) {
      Story.Edit edit = story.edits.get(saved);
      save(Story.millis(edit.second()), edit.zone());
    }
    return firstVersion + count;
  }

  /// An id that was forgotten goes on with its numbers, so that alerts can be compared.
  private void save(long millis, Zone zone) {
    Integer last = lastNumbers.get(List.of(zone.operator(), zone.id()));
    if (last == null
        || zone.deleted()
        || zones.catalog().revisions().find(zone.operator(), zone.id()) != Revisions.NONE) {
      zones.edit(millis, List.of(zone));
    } else {
      long version = zones.catalog().version() + 1;
      zones.carry(version, millis, zones.store(List.of(zone)), IntList.of(last + 1), List.of());
    }
  }

  void apply(Tick tick, List<Arrival> arrivals) {
    PositionWriter rows = new PositionWriter();
    arrivals.stream()
        .map(Arrival::sent)
        .filter(p -> slots.contains(DeviceKey.slot(p.operator(), p.device())))
        .forEach(rows::add);
    engine.apply(tick, rows.array(), 0, rows.size(), log);
    for (RuntimeException fault : engine.outcome().faults()) {
      throw fault;
    }
  }

  static byte[] bytes(Snapshot snapshot) {
    try {
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      snapshot.writeTo(bytes);
      return bytes.toByteArray();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /// Asserts that the digests agree after a tick, and after every seventh that all the state does.
  static void assertAgree(int tick, Replica first, Replica... others) {
    byte[] whole = tick % 7 == 0 ? bytes(first.engine.audit()) : null;
    for (Replica other : others) {
      if (whole != null) {
        assertThat(Arrays.mismatch(bytes(other.engine.audit()), whole))
            .as("where the state differs after tick %d", tick)
            .isNegative();
      }
      assertThat(other.engine.digest()).as("tick %d", tick).isEqualTo(first.engine.digest());
    }
  }

  void restore(byte[] state, SlotRange keep) throws IOException {
    slots = keep;
    engine = Engine.restore(zones.catalog(), spill, new ByteArrayInputStream(state), keep);
  }

  /// Compacts the zones up to a time, and moves the engine over.
  Compaction compact(long timeMillis, long forgottenMillis) throws IOException {
    Revisions old = zones.catalog().revisions();
    for (int revision = 0; revision < old.count(); revision++) {
      lastNumbers.put(List.of(old.operator(revision), old.id(revision)), old.number(revision));
    }
    Compaction compaction = Compaction.of(zones, timeMillis, forgottenMillis);
    zones = compaction.next();
    engine = compaction.move(engine, log);
    return compaction;
  }

  List<Alert> finish() {
    engine.finish(log);
    assertThat(engine.outcome().faults()).isEmpty();
    assertThat(engine.queries().waiting(null)).isZero();
    assertThat(engine.count(Counter.DEVICES_WAITING)).isZero();
    assertThat(engine.count(Counter.HELD)).isZero();
    return log.cursor().drain();
  }

  static Map<String, List<Alert>> byPair(List<Alert> alerts) {
    return alerts.stream()
        .collect(
            Collectors.groupingBy(
                alert -> alert.operator() + "/" + alert.device() + "/" + alert.zone(),
                TreeMap::new,
                Collectors.toList()));
  }
}
