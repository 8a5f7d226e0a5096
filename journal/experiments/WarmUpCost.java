import dev.waypost.fleet.drive.Offline;
import dev.waypost.fleet.sim.*;
import dev.waypost.fleet.world.*;
import java.lang.management.ManagementFactory;

/// What compiler flags cost a warm engine, and save a cold one. Run several side by side:
/// `java FLAGS -Xmx1500m -cp waypost.jar WarmUpCost.java`. See ../what-a-node-pays.md.
public class WarmUpCost {
  public static void main(String[] args) throws Exception {
    var world = new Territory(Scenario.of(Workload.DAY, 7, 0.01, 150_000));
    var offline = new Offline(new Fleet(world, FleetSlice.WHOLE, 8), 1_767_225_600_000L);
    var threads = ManagementFactory.getThreadMXBean();
    while (true) {
      long before = threads.getCurrentThreadCpuTime();
      offline.judge(_ -> {});
      System.out.print((threads.getCurrentThreadCpuTime() - before) / offline.positions() + " ");
    }
  }
}
