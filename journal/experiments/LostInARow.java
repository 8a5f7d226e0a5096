import dev.waypost.fleet.sim.RadioLink;
import dev.waypost.fleet.world.Scenario;
import dev.waypost.fleet.world.Territory;
import dev.waypost.fleet.world.Workload;

/// Lists the devices of a simulated fleet whose radio loses four positions in a row, which makes an
/// outage.
///
///     java -cp cli/target/waypost.jar LostInARow.java WORKLOAD SEED SECONDS
public class LostInARow {
  public static void main(String[] args) {
    long millis = Long.parseLong(args[2]) * 1_000;
    var scenario = Scenario.of(Workload.valueOf(args[0]), Long.parseLong(args[1]), 1, millis);
    new Territory(scenario)
        .devices()
        .forEach(
            device -> {
              var link = new RadioLink(device);
              for (int seq = 2, lost = 0; seq <= device.lastSeq(); seq++) {
                long due = link.dueMillis(seq);
                if (due != RadioLink.NEVER && lost >= 4) {
                  System.out.printf(
                      "%s %s: %d are lost before seq %d, which is due at %d ms%n",
                      device.operator(), device.name(), lost, seq, due);
                }
                lost = due == RadioLink.NEVER ? lost + 1 : 0;
              }
            });
  }
}
