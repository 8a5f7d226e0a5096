package dev.waypost.fleet.sim;

import dev.waypost.fleet.world.Device;
import dev.waypost.fleet.world.Scenario;
import dev.waypost.model.PositionWriter;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/// Drives some simulated devices. They are kept in the order in which they report, so each period
/// is one pass through memory, and only the 2% of positions that are delayed or repeated are
/// queued.
final class FleetGateway implements Gateway {
  private record Unit(Tracker tracker, Link link, int phaseMillis, int lastSeq) {}

  private record Delayed(long dueMillis, Fix fix) {}

  private final Unit[] units;
  private final Backlog[] backlogs;
  private final int intervalMillis;
  private final PriorityQueue<Delayed> delayed =
      new PriorityQueue<>(
          Comparator.comparingLong(Delayed::dueMillis)
              .thenComparingInt(entry -> entry.fix().seq()));

  private long endMillis;
  private long periodMillis;
  private int nextUnit;
  private int upload;
  private int nextBacklog;

  FleetGateway(Scenario scenario, List<Device> devices) {
    record Phased(int phaseMillis, Device device) {}
    List<Device> inOrder =
        devices.stream()
            .map(device -> new Phased(device.phaseMillis(), device))
            .sorted(Comparator.comparingInt(Phased::phaseMillis))
            .map(Phased::device)
            .toList();
    units = inOrder.stream().map(FleetGateway::unit).toArray(Unit[]::new);
    backlogs =
        inOrder.stream()
            .filter(Device::buffering)
            .map(device -> new Backlog(device, new Link(device)))
            .toArray(Backlog[]::new);
    intervalMillis = scenario.intervalMillis();
    endMillis = scenario.durationMillis();
    upload = backlogs.length == 0 ? Link.BACKLOG_PARTS + 1 : 0;
  }

  private static Unit unit(Device device) {
    Tracker tracker = new Tracker(device);
    Link link = new Link(device);
    tracker.advanceTo(link.lastBufferedSeq());
    return new Unit(tracker, link, device.phaseMillis(), device.lastSeq());
  }

  @Override
  public void emit(long untilMillis, long startMillis, PositionWriter out) {
    emitBacklogs(untilMillis, startMillis, out);
    emitDelayed(untilMillis, startMillis, out);
    for (long now = nextReportMillis();
        now < Math.min(untilMillis, endMillis);
        now = nextReportMillis()) {
      Unit unit = units[nextUnit];
      if (unit.tracker().nextMillis() == now && unit.tracker().seq() < unit.lastSeq()) {
        report(unit, untilMillis, startMillis, out);
      }
      if (++nextUnit == units.length) {
        nextUnit = 0;
        periodMillis += intervalMillis;
      }
    }
  }

  @Override
  public boolean isDone() {
    return nextReportMillis() >= endMillis && delayed.isEmpty() && upload > Link.BACKLOG_PARTS;
  }

  @Override
  public void endAt(long newEndMillis) {
    endMillis = Math.min(endMillis, newEndMillis);
  }

  private long nextReportMillis() {
    return units.length == 0 ? Link.NEVER : periodMillis + units[nextUnit].phaseMillis();
  }

  private void report(Unit unit, long untilMillis, long startMillis, PositionWriter out) {
    Fix fix = unit.tracker().next();
    long dueMillis = unit.link().dueMillis(fix.seq());
    if (dueMillis < untilMillis) {
      fix.writeTo(out, startMillis);
    } else if (dueMillis != Link.NEVER) {
      delayed.add(new Delayed(dueMillis, fix));
    }
    long repeatMillis = unit.link().repeatMillis(fix.seq());
    if (repeatMillis != Link.NEVER) {
      delayed.add(new Delayed(repeatMillis, fix));
    }
  }

  private void emitDelayed(long untilMillis, long startMillis, PositionWriter out) {
    while (!delayed.isEmpty() && delayed.element().dueMillis() < untilMillis) {
      delayed.remove().fix().writeTo(out, startMillis);
    }
  }

  private void emitBacklogs(long untilMillis, long startMillis, PositionWriter out) {
    while (upload <= Link.BACKLOG_PARTS && backlogs[nextBacklog].dueMillis(upload) < untilMillis) {
      for (Fix fix : backlogs[nextBacklog].upload(upload)) {
        fix.writeTo(out, startMillis);
      }
      if (++nextBacklog == backlogs.length) {
        nextBacklog = 0;
        upload++;
      }
    }
  }
}
