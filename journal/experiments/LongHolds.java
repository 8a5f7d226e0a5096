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

/// Plays `day` at scale 1 through an engine, twenty districts at a time, and prints each alert that
/// the benchmark would count as prompt and that takes over 6 s, with its device's arrivals.
///
/// `java -cp waypost.jar:. dev.waypost.fleet.sim.LongHolds SEED [OPERATOR DEVICE]`, once it is
/// compiled. It prints all of one device's alerts and waits. Only devices with a mishap between
/// the seconds `-Dfrom` and `-Duntil` are played, until 65 s after that.
public class LongHolds {
  static final long START = 1_800_000_000_000L;
  static final long FROM = 1_000L * Integer.getInteger("from", 0);
  static final long UNTIL = 1_000L * Integer.getInteger("until", 110);
  static final long END = UNTIL + 65_000;

  public static void main(String[] args) {
    var world = new Territory(Scenario.of(Workload.DAY, Long.parseLong(args[0]), 1, END));
    if (args.length > 1) {
      Vehicle device = world.device(args[1], args[2]);
      play(world, List.of(device.district()), List.of(device));
      return;
    }
    world.districts().stream().gather(Gatherers.windowFixed(20)).toList().parallelStream().forEach(some -> play(world, some,
        some.stream().flatMap(district -> IntStream.range(0, district.allDevices()).mapToObj(i -> new Vehicle(world.scenario(), district, i)))
            .filter(LongHolds::falters).toList()));
  }

  static void play(Territory world, List<District> districts, List<Vehicle> devices) {
    var zones = UnsavedZones.create();
    Stream.concat(Stream.of(Features.serviceArea(false, null)), Features.inBatches(districts.stream())).forEachOrdered(batch -> {
      try {
        zones.edit(START - 86_400_000, ZoneReader.readAll(new ByteArrayInputStream(batch), ZoneOptions.DEFAULT, _ -> {}));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    });
    var gateway = new FleetGateway(world.scenario(), 5_000, devices);
    var engine = new Engine(zones.catalog());
    var out = new AlertWriter();
    Object waits = null;
    for (long millis = 100; millis <= END; millis += 100) {
      var rows = new PositionWriter();
      gateway.emit(millis, START, rows);
      out.clear();
      engine.apply(Tick.of(START + millis, 100, zones.catalog().version()), rows.toByteArray(), 0, rows.size(), out);
      engine.takeOutcome();
      for (var group = AlertCursor.over(out.toByteArray()); group.next(); ) {
        for (var items = group.items(); items.next(); ) {
          var link = new RadioLink(world.device(group.operator(), group.device()));
          long seq = items.decidedSeq(), took = millis - link.dueMillis(seq);
          if (devices.size() == 1 || (took > 6_000 && (items.flags() & (Alert.LATE | Alert.PRESUMED)) == 0 && !link.arrivesInGap(seq, 3_000))) {
            System.out.println(took + " ms at " + millis + ": " + items.toAlert() + LongStream.range(1, seq + 12)
                .mapToObj(each -> " " + each + "@" + (link.dueMillis(each) == RadioLink.NEVER ? "-" : link.dueMillis(each) / 100 / 10.0)).collect(Collectors.joining()));
          }
        }
      }
      Object now = devices.size() > 1 ? null : engine.queries().device(devices.getFirst().operator(), devices.getFirst().name())
          .map(status -> status.waits().stream().map(wait -> wait.detail()).toList()).orElse(null);
      if (!Objects.equals(now, waits)) System.out.println(millis + " " + (waits = now));
    }
  }

  static boolean falters(Vehicle device) {
    var link = new RadioLink(device);
    return LongStream.iterate(1, seq -> link.takenMillis(seq) <= UNTIL, seq -> seq + 1)
        .filter(seq -> link.takenMillis(seq) >= FROM).anyMatch(seq -> link.dueMillis(seq) != link.takenMillis(seq));
  }
}
