package dev.waypost.fleet.sim;

import dev.waypost.catalog.UnsavedZones;
import dev.waypost.engine.Engine;
import dev.waypost.engine.tick.Tick;
import dev.waypost.fleet.world.*;
import dev.waypost.formats.zone.*;
import dev.waypost.model.*;
import java.io.*;
import java.util.*;
import java.util.stream.*;

/// Plays the devices of `all` at scale 1 that fall silent or falter near the redraw, with backlog
/// refused for the minute after it, and prints the redraw's slowest alerts with their arrivals.
///
/// `java -cp waypost.jar:. dev.waypost.fleet.sim.SlowRedraws SEED`, once it is compiled.
public class SlowRedraws {
  static final long START = 1_800_000_000_000L;

  public static void main(String[] args) throws IOException {
    var timing = new Scenario.Timing(200_000, 100_000, 0, 5_000);
    var world = new Territory(new Scenario(Workload.ALL, Long.parseLong(args[0]), 1, "", timing, Scenario.Conditions.USUAL));
    var zones = UnsavedZones.create();
    zones.edit(START - 86_400_000, ZoneReader.readAll(new ByteArrayInputStream(Features.serviceArea(false, null)), ZoneOptions.DEFAULT, _ -> {}));
    var gateway = new FleetGateway(world.scenario(), 5_000, world.devices().filter(each -> each.operator().equals(Territory.LARGEST_OPERATOR) && !each.buffering())
        .filter(each -> each.lastSeq() < 30 || LongStream.rangeClosed(18, 24).filter(new RadioLink(each)::isLostOrLate).count() > 1).toList());
    var engine = new Engine(zones.catalog());
    var out = new AlertWriter();
    var seconds = new TreeMap<Long, Integer>();
    for (long millis = 100; millis <= 260_000; millis += 100) {
      if (millis == 100_000) zones.edit(START + millis, ZoneReader.readAll(new ByteArrayInputStream(Features.serviceArea(true, null)), ZoneOptions.DEFAULT, _ -> {}));
      var rows = new PositionWriter();
      gateway.emit(millis, START, rows);
      out.clear();
      Set<String> refused = millis > 100_000 && millis < 160_000 ? Set.of(Tick.EVERYONE) : Set.of();
      engine.apply(new Tick(START + millis, 100, zones.catalog().version(), Map.of(), refused, Tick.Portion.UNMETERED), rows.toByteArray(), 0, rows.size(), out);
      engine.takeOutcome();
      for (var group = AlertCursor.over(out.toByteArray()); group.next(); ) {
        for (var items = group.items(); items.next(); ) {
          if ((items.flags() & Alert.ZONE_EDIT) == 0) continue;
          seconds.merge(millis / 1000 - 100, 1, Integer::sum);
          Vehicle device = world.device(group.operator(), group.device());
          var link = new RadioLink(device);
          if (millis > 116_000) {
            System.out.println(millis + " " + device.name() + " flags " + items.flags() + " decided by " + items.decidedSeq() + LongStream.rangeClosed(15, Math.min(26, device.lastSeq()))
                .mapToObj(each -> " " + each + "@" + (link.dueMillis(each) == RadioLink.NEVER ? "-" : link.dueMillis(each) / 100 / 10.0)).collect(Collectors.joining()));
          }
        }
      }
    }
    System.out.println(seconds);
  }
}
