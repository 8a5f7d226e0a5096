import module java.base;

import dev.waypost.engine.Engine;
import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Tick;
import dev.waypost.fleet.sim.Fleet;
import dev.waypost.fleet.sim.FleetSlice;
import dev.waypost.fleet.sim.RadioLink;
import dev.waypost.fleet.world.Scenario;
import dev.waypost.fleet.world.Territory;
import dev.waypost.fleet.world.Vehicle;
import dev.waypost.fleet.world.Workload;
import dev.waypost.formats.zone.ZoneOptions;
import dev.waypost.formats.zone.ZoneReader;
import dev.waypost.geo.CatalogWriter;
import dev.waypost.model.Alert;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.PositionWriter;

/// Which devices of `all` are last, and why. One engine takes the live gateways on time, and the
/// storm's at the pace that drains them in DRAIN_S, as backlog that is held up until then.
///
/// `java -cp cli/target/waypost.jar journal/experiments/LastInAStorm.java SCALE SEED DRAIN_S [DEVICE]`
class LastInAStorm {
  static final long START = 1_800_000_000_000L;

  public static void main(String[] args) throws Exception {
    var scenario =
        Scenario.of(Workload.ALL, Long.parseLong(args[1]), Double.parseDouble(args[0]), 200_000);
    long drain = 1_000 * Long.parseLong(args[2]);
    long event = scenario.eventMillis();
    var world = new Territory(scenario);
    var fleet = new Fleet(world, FleetSlice.WHOLE, 64);
    CatalogWriter zones = CatalogWriter.inMemory();
    for (var batch = fleet.zones().iterator(); batch.hasNext(); ) {
      edit(zones, START - 86_400_000, batch.next());
    }
    var gateways = fleet.gateways();
    var engine = new Engine(zones.catalog());
    Map<Vehicle, Long> lastAlert = new HashMap<>();
    Map<String, Long> redrawn = new HashMap<>();
    Map<String, Boolean> presumed = new HashMap<>();
    long mostHeld = 0;
    long ids = 0;
    String shown = "";
    for (long now = 100; now < event + drain + 100_000; now += 100) {
      long since = now - event;
      if (since >= 0 && since < 100) {
        edit(zones, START + now, fleet.edits(null).getFirst().feature());
      }
      // The 10 s of backlog take all but the last second of the drain, and the live rows that.
      long stormNow =
          since < 0 || since >= drain
              ? now
              : event + Math.max(since * 10_000 / (drain - 1_000), drain - (drain - since) * drain / 1_000);
      boolean held = since > 500 && since < drain;
      var rows = new PositionWriter();
      gateways.stream().filter(g -> !g.carriesStorm()).forEach(emit(now, rows));
      int liveBytes = rows.size();
      gateways.stream().filter(g -> g.carriesStorm()).forEach(emit(Math.min(now, stormNow), rows));
      var portion = new Tick.Portion(held ? rows.size() - liveBytes : 0, Long.MAX_VALUE);
      Set<String> refused = held ? Set.of(Tick.EVERYONE) : Set.of();
      var out = new AlertWriter();
      var tick = new Tick(START + now, 100, zones.catalog().version(), Map.of(), refused, portion);
      engine.apply(tick, rows.array(), 0, rows.size(), out);
      mostHeld = Math.max(mostHeld, engine.count(Counter.HELD));
      for (Alert alert : out.cursor().drain()) {
        Vehicle device = world.device(alert.operator(), alert.device());
        ids += device.buffering() ? alert.id().hashCode() : 0;
        if (alert.has(Alert.ZONE_EDIT)) {
          redrawn.put(alert.operator() + "/" + alert.device(), since);
          presumed.put(alert.operator() + "/" + alert.device(), alert.has(Alert.PRESUMED));
        } else if (device.buffering()
            && !alert.has(Alert.PRESUMED)
            && new RadioLink(device).dueMillis(alert.decidedSeq()) < event + 11_000) {
          lastAlert.put(device, since);
        }
      }
      if (args.length > 3) {
        var status = engine.queries().device(Territory.LARGEST_OPERATOR, args[3]).orElse(null);
        String state = status == null ? "" : status.place() + " " + status.held() + " "
            + status.waits().stream().map(wait -> wait.reason()).toList();
        if (!state.equals(shown)) {
          IO.println(since + " " + (shown = state));
        }
      }
    }
    IO.println("most held %,d, late %,d, the storm's ids %x".formatted(
        mostHeld, engine.count(Counter.LATE), ids));
    Map<String, List<Long>> kinds = new TreeMap<>();
    lastAlert.forEach(
        (device, at) -> add(kinds, "storm, after the drain: " + lossOf(device, event), at - drain));
    List<String> slow = new ArrayList<>();
    world.devices()
        .filter(each -> !each.buffering() && each.operator().equals(Territory.LARGEST_OPERATOR))
        .forEach(device -> {
          String name = device.operator() + "/" + device.name();
          boolean silent = device.lastSeq() < device.positionsBefore(event + 20_000);
          long at = redrawn.getOrDefault(name, 999_000L);
          add(kinds, "redraw, " + (silent ? "silent" : "reporting")
              + (presumed.getOrDefault(name, false) ? ", presumed" : ""), at);
          if (at > 20_000) {
            var link = new RadioLink(device);
            int last = Math.min(device.lastSeq(), device.positionsBefore(event + 20_000));
            slow.add(device.name() + (silent ? " silent " : " reporting ") + at + ", due "
                + IntStream.rangeClosed(last - 5, last).mapToObj(
                    seq -> link.dueMillis(seq) == RadioLink.NEVER ? "lost" : link.dueMillis(seq) - event).toList()
                + " " + engine.queries().device(device.operator(), device.name()).orElseThrow()
                    .waits().stream().map(wait -> wait.reason()).toList());
          }
        });
    kinds.forEach((kind, all) -> {
      all.sort(null);
      IO.println("%-62s %7d devices, half %6.1f s, 99%% %6.1f s, last %6.1f s, over 20 s %d".formatted(
          kind, all.size(), all.get(all.size() / 2) / 1e3, all.get(all.size() * 99 / 100) / 1e3,
          all.getLast() / 1e3, all.stream().filter(at -> at > 20_000).count()));
    });
    slow.stream().limit(60).forEach(IO::println);
  }

  static String lossOf(Vehicle device, long event) {
    var link = new RadioLink(device);
    int first = Vehicle.POSITIONS_BEFORE_OUTAGE + 1;
    int last = device.positionsBefore(event);
    int part = Math.ceilDiv(last - first + 1, 12);
    String worst = "a whole backlog";
    for (int seq = first - 1; seq <= last + 1; seq++) {
      int within = (seq - first) % part;
      String kind =
          seq < first || seq > last ? "d lost the row beside it"
          : seq == first || seq == last ? "e lost its first or last row"
          : within == 0 || within == part - 1 ? "c lost a row between two uploads"
          : "b lost rows within uploads";
      worst = link.dueMillis(seq) == RadioLink.NEVER && kind.compareTo(worst) > 0 ? kind : worst;
    }
    return worst;
  }

  static Consumer<dev.waypost.fleet.sim.Gateway> emit(long until, PositionWriter rows) {
    return gateway -> gateway.emit(until, START, rows);
  }

  static void add(Map<String, List<Long>> kinds, String kind, long millis) {
    kinds.computeIfAbsent(kind, _ -> new ArrayList<>()).add(millis);
  }

  static void edit(CatalogWriter zones, long millis, byte[] features) throws Exception {
    var in = new ByteArrayInputStream(features);
    zones.edit(millis, ZoneReader.readAll(in, ZoneOptions.DEFAULT, _ -> {}));
  }
}
