package dev.waypost.engine.pipeline;

import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Episodes;
import dev.waypost.engine.state.Operator;
import dev.waypost.engine.state.Pulse;
import dev.waypost.engine.state.World;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.geo.zone.Survivors;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneCodec;
import dev.waypost.geo.zone.ZoneRevision;
import dev.waypost.model.Alert;
import dev.waypost.model.Notice;
import dev.waypost.model.ZoneTrace;
import java.util.AbstractList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;

/// Saves the properties of the revisions that a compaction drops and that alerts still name: those
/// that it raises itself, the `resumed` of each open silence and the exit of each open stay. Sinks
/// filter by them.
final class DroppedZones {
  /// For one operator's [Openings] in one shard.
  private static final int MOST_OPENING_BYTES = 16 << 20;

  private static final Comparator<Notice.OpenZone> ORDER =
      Comparator.comparing(Notice.OpenZone::id).thenComparingInt(Notice.OpenZone::revision);

  /// Stands for any outline, which no alert shows.
  private static final Shape NO_OUTLINE = Shape.box(0, 0, 1, 1);

  private static final byte[] KEPT = {};

  private record Question(int revision, long insideMillis) {}

  private final World world;
  private final Revisions revisions;
  private final Survivors survivors;
  private final Map<Question, byte[]> states = new HashMap<>();

  /// By operator, the revisions under which its open stays began, each with its zone.
  private final Map<String, Map<Notice.OpenZone, Integer>> openings = new HashMap<>();

  DroppedZones(World world, Survivors survivors) {
    this.world = world;
    revisions = world.revisions;
    this.survivors = survivors;
  }

  /// The [ZoneTrace#dropped] for one position's alerts.
  Map<Notice.OpenZone, byte[]> namedBy(List<Alert> alerts) {
    Map<Notice.OpenZone, byte[]> dropped = new LinkedHashMap<>();
    for (Alert alert : alerts) {
      if (alert.trace() != null) {
        dropped.putAll(alert.trace().dropped());
      }
      add(alert.operator(), ZoneTrace.namedBy(alert), alert.lastInsideAtMillis(), dropped);
    }
    return fitted(dropped);
  }

  /// Has a device's open silence keep those of its zones.
  void keepFor(Device device) {
    Pulse pulse = world.watches.pulses.get(device.index());
    Pulse.Alarm alarm = pulse == null ? null : pulse.alarm;
    if (pulse != null && alarm != null) {
      Map<Notice.OpenZone, byte[]> dropped = new LinkedHashMap<>(alarm.droppedZones());
      add(device.operator().name, alarm.silence().zones(), alarm.timeMillis(), dropped);
      device.operator().tally.countWatches(device, -1);
      pulse.alarm =
          new Pulse.Alarm(alarm.episode(), alarm.timeMillis(), alarm.silence(), fitted(dropped));
      device.operator().tally.countWatches(device, 1);
    }
  }

  /// Notes what [#keepOpenings] needs of one device.
  void noteOpenings(Device device) {
    Episodes open = device.episodes();
    if (open == null) {
      return;
    }
    for (int pair = open.next(Episodes.NONE); pair != Episodes.NONE; pair = open.next(pair)) {
      int zone = open.zone(pair);
      if (!survivors.keeps(zone) || !device.operator().openings.isEmpty()) {
        openings
            .computeIfAbsent(device.operator().name, _ -> new TreeMap<>(ORDER))
            .put(new Notice.OpenZone(revisions.id(zone), open.openingNumber(pair)), zone);
      }
    }
  }

  /// Leaves an operator the [Openings] that its devices need.
  void keepOpenings(Operator operator) {
    Map<Notice.OpenZone, byte[]> needed = new LinkedHashMap<>();
    int room = MOST_OPENING_BYTES;
    for (var each : openings.getOrDefault(operator.name, Map.of()).entrySet()) {
      byte[] state = operator.openings.stateOf(each.getKey());
      state = state != null ? state : stateIfLost(operator.name, each.getKey(), each.getValue());
      if (state.length > 0 && state.length <= room) {
        needed.put(each.getKey(), state);
        room -= state.length;
      }
    }
    operator.openings.replace(needed);
  }

  /// The oldest revision that is kept stands for a dropped one, which will do if they are alike.
  private byte[] stateIfLost(String operator, Notice.OpenZone opening, int zone) {
    int found = revisions.find(operator, opening.id(), opening.revision());
    int revision = found == Revisions.NONE ? zone : found;
    int heir = revision;
    while (!survivors.keeps(heir)) {
      heir = revisions.next(heir);
    }
    return heir == revision
            || (heir != Revisions.NONE && propertiesOf(heir).equals(propertiesOf(revision)))
        ? KEPT
        : stateOf(new Question(revision, Long.MIN_VALUE));
  }

  private String propertiesOf(int revision) {
    return revisions.read(revision).zone().propertiesJson();
  }

  private void add(
      String operator,
      List<Notice.OpenZone> zones,
      long insideMillis,
      Map<Notice.OpenZone, byte[]> dropped) {
    for (Notice.OpenZone zone : zones) {
      int revision = revisions.find(operator, zone.id(), zone.revision());
      if (revision != Revisions.NONE && !survivors.keeps(revisions.zone(revision))) {
        // The time matters only to a deletion that is dated before it.
        boolean matters =
            revisions.deleted(revision)
                && revisions.dated(revision)
                && revisions.effectiveMillis(revision) <= insideMillis;
        var question = new Question(revision, matters ? insideMillis : Long.MIN_VALUE);
        dropped.putIfAbsent(zone, states.computeIfAbsent(question, this::stateOf));
      }
    }
  }

  private byte[] stateOf(Question question) {
    int[] handles =
        IntStream.iterate(question.revision, each -> each != Revisions.NONE, revisions::previous)
            .toArray();
    List<ZoneRevision> history =
        new AbstractList<>() {
          @Override
          public ZoneRevision get(int index) {
            return revisions.read(handles[handles.length - 1 - index]);
          }

          @Override
          public int size() {
            return handles.length;
          }
        };
    int number = revisions.number(question.revision);
    ZoneRevision found = ZoneRevision.describing(history, number, question.insideMillis);
    if (found == null || survivors.keeps(handles[number - found.number()])) {
      return KEPT;
    }
    Zone zone = found.zone();
    double radius = Objects.requireNonNull(zone.shape()).radiusMeters();
    Shape shape = radius > 0 ? Shape.circle(0, 0, radius) : NO_OUTLINE;
    return ZoneCodec.encode(
        new Zone(
            zone.operator(),
            zone.id(),
            shape,
            zone.rules(),
            zone.effectiveAtMillis(),
            zone.propertiesJson()));
  }

  private static Map<Notice.OpenZone, byte[]> fitted(Map<Notice.OpenZone, byte[]> all) {
    Map<Notice.OpenZone, byte[]> fitting = new LinkedHashMap<>();
    int room = ZoneTrace.MOST_DROPPED_BYTES;
    for (var each : all.entrySet()) {
      int bytes = each.getValue().length;
      if (bytes > 0 && bytes <= room) {
        fitting.put(each.getKey(), each.getValue());
        room -= bytes;
      }
    }
    return fitting.isEmpty() ? Map.of() : fitting;
  }
}
