import dev.waypost.fleet.drive.Offline;
import dev.waypost.fleet.sim.Fleet;
import dev.waypost.fleet.sim.FleetSlice;
import dev.waypost.fleet.truth.Explanation;
import dev.waypost.fleet.truth.TrueVisit;
import dev.waypost.fleet.truth.Truth;
import dev.waypost.fleet.world.Scenario;
import dev.waypost.fleet.world.Territory;
import dev.waypost.fleet.world.Workload;
import dev.waypost.model.Alert;

/// Drives only the port's trucks of `all`, and shows the track up to each linger that is false.
/// `java -cp waypost.jar FalseLingers.java SEED SCALE SECONDS`
void main(String[] args) throws Exception {
  long startMillis = 1_767_225_600_000L;
  Territory port =
      Territory.ofPortAlone(
          Scenario.of(
              Workload.ALL,
              Long.parseLong(args[0]),
              Double.parseDouble(args[1]),
              1_000 * Long.parseLong(args[2])));
  Map<String, List<Alert>> lingers = new TreeMap<>();
  new Offline(new Fleet(port, FleetSlice.WHOLE, 1), startMillis)
      .judge(
          tick ->
              tick.cursor().drain().stream()
                  .filter(alert -> alert.type() == Alert.Type.LINGER)
                  .forEach(a -> lingers.computeIfAbsent(a.device(), _ -> new ArrayList<>()).add(a)));
  IO.println(lingers.values().stream().mapToInt(List::size).sum() + " lingers");
  lingers.entrySet().parallelStream().forEach(own -> {
    var truck = port.device("port", own.getKey());
    for (TrueVisit visit : Truth.visits(port, truck)) {
      for (Alert linger : visit.linger() == TrueVisit.Linger.FORBIDDEN ? own.getValue() : List.<Alert>of()) {
        long began = linger.enteredAtMillis() - startMillis;
        if (linger.zone().equals(visit.zone())
            && began >= visit.nearFromMillis() - truck.intervalMillis()
            && began <= visit.nearToMillis() + truck.intervalMillis()) {
          List<String> lines = Explanation.of(port, "port/" + own.getKey() + "/" + visit.zone()).lines().toList();
          IO.println("%s | entered %d s after its track came near, lingered %d s after that left | %s".formatted(
              lines.getFirst(),
              (began - visit.nearFromMillis()) / 1_000,
              (linger.timeMillis() - startMillis - visit.nearToMillis()) / 1_000,
              lines.stream().filter(line -> line.startsWith("%6d ".formatted(linger.seq()))).findFirst().orElseThrow()));
        }
      }
    }
  });
}
