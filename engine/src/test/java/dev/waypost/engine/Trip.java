package dev.waypost.engine;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.query.DeviceStatus;
import dev.waypost.engine.query.EditCensus;
import dev.waypost.engine.query.EditStatus;
import dev.waypost.engine.recall.KeptExits;
import dev.waypost.engine.recall.KeptTracks;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.Allowance;
import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Delay;
import dev.waypost.engine.tick.Tick;
import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.model.Alert;
import dev.waypost.model.AlertCursor;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/// One truck, one engine and a clock, for tests that read as stories. Positions are 5 s apart and
/// numbered from 1, with 5 m accuracy.
final class Trip {
  record Place(double lon, double lat) {
    /// This many metres further east.
    Place east(double meters) {
      return new Place(lon + meters / (111_320 * Math.cos(Math.toRadians(lat))), lat);
    }
  }

  static final String OPERATOR = "acme";
  static final String TRUCK = "truck-7";
  static final long START_MILLIS = 1_800_000_000_000L;

  /// About 143 m by 222 m. [#IN] is 71 m inside and [#OUT] 71 m outside.
  static final Shape A = Shape.box(10.000, 50.000, 10.002, 50.002);

  static final Place IN = new Place(10.001, 50.001);
  static final Place EDGE = new Place(10.002, 50.001);
  static final Place OUT = new Place(10.003, 50.001);
  static final Place FAR = new Place(10.05, 50.001);
  static final Shape ELSEWHERE = Shape.box(11.000, 50.000, 11.002, 50.002);
  static final ZoneRules LINGER_300 = ZoneRules.DEFAULT.withLingerMillis(300_000);

  CatalogWriter zones = CatalogWriter.inMemory();
  Engine engine;
  private final Spill spill;
  private final KeptTracks kept = new KeptTracks(Spill.HEAP);
  private final KeptExits exits = new KeptExits();
  private final AlertWriter out = new AlertWriter();

  /// Our clock.
  long wallMillis = START_MILLIS;

  /// The number and time of the truck's next position, and the time between positions.
  long seq = 1;

  long timeMillis = START_MILLIS;
  long stepMillis = 5_000;

  /// How many held positions a tick may judge.
  long releasable = Long.MAX_VALUE;

  /// What each tick says of senders that are behind.
  Map<String, Delay> delays = Map.of();

  Allowance allowance = Allowance.UNMETERED;

  Trip() {
    this(Spill.HEAP);
  }

  Trip(Spill spill) {
    this.spill = spill;
    engine = new Engine(zones.catalog(), spill);
    engine.recalls().answerFrom(kept);
    engine.exitRecalls().answerFrom(exits);
  }

  /// Leaves look-ups unanswered until the next [#restart].
  Trip answerNone() throws IOException {
    byte[] state = Replica.bytes(engine.capture());
    engine = Engine.restore(zones.catalog(), spill, new ByteArrayInputStream(state), SlotRange.ALL);
    engine.recalls().expect();
    return this;
  }

  /// Goes on from a snapshot. Counts of events start afresh.
  Trip restart() throws IOException {
    answerNone();
    engine.recalls().answerFrom(kept);
    engine.exitRecalls().answerFrom(exits);
    return this;
  }

  /// Drops the zones' history up to a time, and goes on in the catalog's next generation.
  Trip compact(long horizonMillis) throws IOException {
    Compaction compaction = Compaction.of(zones, horizonMillis, horizonMillis);
    zones = compaction.next();
    engine = compaction.move(engine, out);
    engine.recalls().answerFrom(kept);
    engine.exitRecalls().answerFrom(exits);
    return this;
  }

  /// A trip with zone `A`.
  static Trip nearA() {
    return nearA(ZoneRules.DEFAULT);
  }

  static Trip nearA(ZoneRules rules) {
    Trip trip = new Trip();
    trip.edit(zone("A", A).withRules(rules));
    return trip;
  }

  static Zone zone(String id, Shape shape) {
    return Zone.of(OPERATOR, id, shape);
  }

  long edit(Zone... edited) {
    long version = zones.edit(wallMillis, List.of(edited));
    send(List.of());
    return version;
  }

  Trip strict() {
    zones.configure(new OperatorSettings(OPERATOR, true));
    return this;
  }

  /// Has the truck take positions without sending them.
  List<Position> record(Place place, int count) {
    List<Position> taken = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      taken.add(at(place, seq++, timeMillis));
      timeMillis += stepMillis;
    }
    return taken;
  }

  static Position at(Place place, long seq, long timeMillis) {
    return Position.of(OPERATOR, TRUCK, seq, timeMillis, place.lat, place.lon).withAccuracy(5);
  }

  /// Has the truck take positions, each of which arrives as it is taken.
  Trip stay(Place place, int count) {
    return live(record(place, count));
  }

  /// The same along a line due east, or west for negative steps.
  Trip drive(Place from, double stepMeters, int count) {
    for (int i = 0; i < count; i++) {
      stay(from.east(i * stepMeters), 1);
    }
    return this;
  }

  Trip live(List<Position> positions) {
    for (Position position : positions) {
      pass(Duration.ofMillis(Math.max(0, position.timeMillis() - wallMillis))).send(position);
    }
    return this;
  }

  Trip send(Position position) {
    return send(List.of(position));
  }

  /// Has positions arrive now, in one batch.
  Trip send(List<Position> positions) {
    return send(positions, false);
  }

  /// The same, for positions that have queued as backlog or not.
  Trip send(List<Position> positions, boolean backlog) {
    PositionWriter rows = new PositionWriter();
    positions.forEach(rows::add);
    var portion = new Tick.Portion(backlog ? rows.size() : 0, releasable);
    Tick tick = new Tick(wallMillis, 0, version(), delays, Set.of(), portion);
    engine.apply(tick.within(allowance), rows.array(), 0, rows.size(), out);
    return this;
  }

  /// Has positions arrive with this long before each.
  Trip trickle(List<Position> positions, int seconds) {
    positions.forEach(position -> seconds(seconds).send(position));
    return this;
  }

  /// Lets our clock run on.
  Trip pass(Duration time) {
    return pass(time, Set.of(), Set.of());
  }

  Trip pass(Duration time, Set<String> paused, Set<String> backlogPaused) {
    wallMillis += time.toMillis();
    var portion = new Tick.Portion(0, releasable);
    Tick tick =
        new Tick(
            wallMillis,
            time.toMillis(),
            version(),
            paused.isEmpty() ? delays : standstill(paused, time.toMillis()),
            backlogPaused,
            portion);
    engine.apply(tick.within(allowance), new byte[0], 0, 0, out);
    return this;
  }

  /// Lets time pass in which waits stand, and the log says that devices tried in vain.
  Trip outage(Duration time) {
    Set<String> operators = Set.of(OPERATOR);
    long millis = time.toMillis();
    engine.noteRefusals(
        operators,
        new Tick(
            wallMillis + millis,
            millis,
            version(),
            standstill(operators, millis),
            Set.of(),
            Tick.Portion.UNMETERED));
    return pass(time, operators, Set.of());
  }

  static Map<String, Delay> standstill(Set<String> operators, long millis) {
    return operators.stream().collect(toMap(name -> name, _ -> new Delay(millis, 0, 0)));
  }

  /// Lets time pass in which we hold up backlog.
  Trip storm(int seconds) {
    for (int second = 0; second < seconds; second++) {
      pass(Duration.ofSeconds(1), Set.of(), Set.of(Tick.EVERYONE));
    }
    return this;
  }

  Trip seconds(long seconds) {
    return pass(Duration.ofSeconds(seconds));
  }

  /// Lets time pass in which the truck takes no position.
  Trip sleep(Duration time) {
    timeMillis += time.toMillis();
    return pass(time);
  }

  private long version() {
    return zones.catalog().version();
  }

  long count(Counter counter) {
    return engine.count(counter);
  }

  DeviceStatus status() {
    return engine.queries().device(OPERATOR, TRUCK).orElseThrow();
  }

  static EditStatus status(Engine engine, String operator, long edit) {
    EditCensus census = engine.queries().edit(operator, edit);
    EditStatus status = null;
    while (status == null) {
      status = census.advance();
    }
    return status;
  }

  List<String> waits() {
    return status().waits().stream().map(DeviceStatus.Wait::reason).toList();
  }

  AlertCursor groups() {
    return out.cursor();
  }

  List<Alert> alerts() {
    assertThat(engine.outcome().faults()).isEmpty();
    return out.cursor().drain();
  }

  /// Checks the whole log, as lines like `exit A 1:12 r2 zone_edit presumed`. The epoch is left out
  /// when 0, and the revision when 1.
  Trip expect(String... lines) {
    assertThat(alerts().stream().map(Trip::line)).containsExactly(lines);
    return this;
  }

  static String line(Alert alert) {
    return alert.type().label()
        + (alert.hasZone() ? " " + alert.zone() : "")
        + " "
        + (alert.epoch() == 0 ? "" : alert.epoch() + ":")
        + alert.seq()
        + (alert.revision() == (alert.hasZone() ? 1 : 0) ? "" : " r" + alert.revision())
        + (alert.has(Alert.ZONE_EDIT) ? " zone_edit" : "")
        + (alert.has(Alert.FIRST_SEEN) ? " first_seen" : "")
        + (alert.has(Alert.PRESUMED) ? " presumed" : "")
        + (alert.has(Alert.LATE) ? " late" : "")
        + (alert.has(Alert.CROSSED) ? " crossed" : "");
  }

  /// The time of the position numbered `seq`, on a trip with no pauses.
  static long timeOf(long seq) {
    return START_MILLIS + (seq - 1) * 5_000;
  }

  @SafeVarargs
  static List<Position> join(List<Position>... parts) {
    List<Position> all = new ArrayList<>();
    for (List<Position> part : parts) {
      all.addAll(part);
    }
    return all;
  }

  static Position withoutSeq(Position p) {
    return with(p, Position.ABSENT, p.timeMillis());
  }

  static Position with(Position p, long seq, long timeMillis) {
    return new Position(
        p.operator(),
        p.device(),
        p.epoch(),
        seq,
        timeMillis,
        p.latE7(),
        p.lonE7(),
        p.accuracyDm(),
        p.speedDmps(),
        p.floor(),
        p.receivedAtMillis());
  }
}
