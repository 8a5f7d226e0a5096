package dev.waypost.engine.state;

import static java.util.Objects.requireNonNull;

import dev.waypost.engine.recall.Askers;
import dev.waypost.engine.recall.Askers.Asker;
import dev.waypost.engine.recall.KeptExits;
import dev.waypost.engine.recall.PossibleExits;
import dev.waypost.engine.sequence.ExitInquiry;
import dev.waypost.engine.sequence.Outage;
import dev.waypost.engine.tick.Limits;
import dev.waypost.geo.zone.Label;
import dev.waypost.geo.zone.Revisions;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// Knows which zones a device has left since it was first heard, where a visit from before then
/// would put a pair's alerts out of order. Hardly any device ever needs that, so its row has only a
/// few bits, which rule out some zones. The log is asked about the others.
public final class ZonesLeft {
  /// The rest are asked about when the backlog is read again.
  private static final int MOST_ASKED = 256;

  /// The devices that may be waiting for an answer.
  public final Askers askers = new Askers();

  /// What answers at once, if there is no log.
  public @Nullable KeptExits kept;

  private final World world;
  private final Label label = new Label();

  public ZonesLeft(World world) {
    this.world = world;
  }

  public void addExit(Device device, Label zone, long timeMillis) {
    Trait.ZONES_LEFT.add(device, zone.idHash());
    keep(device, zone, timeMillis);
  }

  private void keep(Device device, Label zone, long timeMillis) {
    if (kept != null && world.hasTrueClock) {
      kept.add(device.key(), zone, timeMillis);
    } else if (kept != null) {
      kept.skip(); // A file that does not say when its rows came has been put in order.
    }
  }

  /// Notes a late visit, which stands in the way of no later one from the same backlog.
  public void addLateExit(Device device, Outage outage, int zone, long timeMillis) {
    world.revisions.label(zone, label);
    if (outage.serial > 0) {
      addExit(device, label, timeMillis);
    } else {
      keep(device, label, timeMillis);
    }
    if (outage.serial == 0 || outage.wasHidden()) {
      outage.inquiry().answers.put(zone, world.spill, 0);
    }
  }

  /// Whether the device may have left a zone. If that is yet to be looked up, the outage's backlog
  /// is read again afterwards.
  ///
  /// @param outage the time before the device was first heard, or a gap that was hidden. Only exits
  ///   since the start of that count
  public boolean mayInclude(Device device, Outage outage, int zone) {
    world.revisions.label(zone, label);
    if (!Trait.ZONES_LEFT.mayHave(device, label.idHash())) {
      return false;
    }
    // These notes are kept while there is an outage, so they have all that an answer came too early
    // for.
    if (outage.serial == 0 && device.outages().visitedSince.get(zone) != null) {
      return true;
    }
    ExitInquiry inquiry = outage.inquiry();
    long[] answer = inquiry.answers.get(zone);
    if (answer != null) {
      return answer[0] != 0;
    }
    if (kept != null) {
      return kept.mayHave(device.key(), label, afterMillis(outage));
    }
    if (inquiry.asked.size() < MOST_ASKED) {
      inquiry.asked.add(world.revisions.id(zone));
      inquiry.deadline = Math.min(inquiry.deadline, device.now() + Limits.LONGEST_WAIT_MILLIS);
      list(device);
    }
    return true;
  }

  /// Whether a device waits for an answer.
  public static boolean isAwaited(Device device) {
    return asking(device) != null;
  }

  private static @Nullable Outage asking(Device device) {
    List<Outage> active = device.activeOutages();
    for (int i = 0; i < active.size(); i++) {
      if (active.get(i).isAsking()) {
        return active.get(i);
      }
    }
    return null;
  }

  private static long afterMillis(Outage outage) {
    return outage.wasHidden() ? outage.after.timeMillis() : Long.MIN_VALUE;
  }

  /// Lists a device among the [#askers], if it waits.
  public void list(Device device) {
    if (isAwaited(device)) {
      askers.add(new Asker(device.operator().name, device.name()));
    }
  }

  /// What a device that [waits][#isAwaited] asks, once it has finished reading its backlogs.
  public Optional<PossibleExits> questionOf(Device device) {
    if (device.outages().beingRead() != null) {
      return Optional.empty();
    }
    Outage outage = requireNonNull(asking(device));
    long firstMillis = requireNonNull(outage.to).fromMillis;
    // This holds for a clock that is fast.
    long ageMillis =
        device.timeMillis()
            - firstMillis
            + (device.heardAt() == Limits.LONG_AGO ? 0 : device.now() - device.heardAt());
    return Optional.of(
        new PossibleExits(
            device.operator().name,
            device.name(),
            Math.min(firstMillis, world.wallMillis - ageMillis),
            afterMillis(outage),
            outage.inquiry().deadline,
            List.copyOf(outage.inquiry().asked),
            List.of()));
  }

  /// Takes an answer for such a device, unless it is to an earlier question. The backlog is read
  /// again when the operator next has credit.
  public void take(Device device, PossibleExits answer) {
    Outage outage = requireNonNull(asking(device));
    ExitInquiry inquiry = outage.inquiry();
    if (answer.deadline() == inquiry.deadline && device.outages().beingRead() == null) {
      note(device, inquiry, answer.possible(), 1);
      note(device, inquiry, answer.ruledOut(), 0);
      inquiry.withdraw();
      device.outages().readAgain(outage);
      device.outages().refresh();
      world.meter.putOff(device);
    }
  }

  private void note(Device device, ExitInquiry inquiry, List<String> ids, long answer) {
    for (String id : ids) {
      int zone = world.revisions.find(device.operator().zones, id);
      if (zone != Revisions.NONE) {
        inquiry.answers.put(zone, world.spill, answer);
      }
    }
  }
}
