import dev.waypost.engine.*;
import dev.waypost.fleet.drive.Offline;
import dev.waypost.fleet.sim.*;
import dev.waypost.fleet.world.*;
import dev.waypost.geo.*;
import dev.waypost.model.*;
import java.util.*;
import java.util.concurrent.Semaphore;

/// Six shards judge 1.9M positions each in a JVM that has judged none, so many entries at a time.
/// `java ColdReplay TURNS`, with the same jar as TakeoverCost.
public class ColdReplay {
  static final long START = 1_767_225_600_000L;

  @SuppressWarnings("unchecked")
  public static void main(String[] args) throws Exception {
    var offline = new Offline(new Fleet(new World(Scenario.of(Workload.DAY, 7, 0.02, 120_000)), Slice.WHOLE, 8), START);
    var ticks = (List<byte[]>) field(offline, "ticks");
    ZoneCatalog zones = ((CatalogWriter) field(offline, "zones")).catalog();
    var turns = new Semaphore(Integer.parseInt(args[0]), true);
    for (int pass = 0; pass < 2; pass++) {
      long start = System.nanoTime();
      List<Thread> shards = new ArrayList<>();
      for (int shard = 0; shard < 6; shard++) {
        shards.add(Thread.ofPlatform().start(() -> {
          var engine = new Engine(zones);
          var alerts = new AlertWriter();
          for (int i = 0; i < ticks.size(); i++, alerts.clear()) {
            if (i % 8 == 0) turns.acquireUninterruptibly();
            engine.apply(Tick.of(START + (i + 1L) * 50, 50, zones.version()), ticks.get(i), 0, ticks.get(i).length, alerts);
            if (i % 8 == 7 || i == ticks.size() - 1) turns.release();
          }
        }));
      }
      for (Thread shard : shards) shard.join();
      System.out.print(" " + (System.nanoTime() - start) / 1_000_000);
    }
    System.out.println();
  }

  static Object field(Object of, String name) throws Exception {
    var field = of.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(of);
  }
}
