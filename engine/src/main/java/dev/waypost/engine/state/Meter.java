package dev.waypost.engine.state;

import static java.util.stream.Collectors.toUnmodifiableSet;

import dev.waypost.engine.tick.Allowance;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/// Counts the work that a tick does for each operator, against the tick's [Allowance].
///
/// Once an operator has spent it, its rows and timers go to its [Arrears], for `CatchUp` to take up
/// in this tick or a later one. Its clock stands still while rows are queued, so no wait ends for
/// want of a position that is there. All that is counted follows from the log, so replicas put off
/// the same work: the index's effort, which differs between them, is only ever priced by the log.
public final class Meter {
  /// The [Device#wakeAt] of a device in [Arrears#overdue].
  public static final long OVERDUE = Long.MIN_VALUE;

  /// The work of attending to a device, and of a held position, besides their alerts.
  public static final int WAKE_WORK = 4;

  private static final int HELD_WORK = 2;

  /// For an overfull operator, opening an episode counts this many times more.
  private static final int OVERFULL_SURCHARGE = 100;

  /// Among very many zones, an alert that the sweep raises takes this many times more.
  private static final int EDIT_SURCHARGE = 1;

  private final World world;

  /// The operators whose rows are queued: those that are behind, and those with a price.
  private final TreeSet<Operator> queueing =
      new TreeSet<>(Comparator.comparingInt(operator -> operator.index));

  private Allowance allowance = Allowance.UNMETERED;
  private long tick;
  private int chargedAlerts;
  private volatile Set<String> behind = Set.of();
  private long debt;

  /// Reading the limits of so many open episodes counts as one alert.
  public static final int PAIRS_A_STEP = 16;

  /// Episodes opened less those closed, since the last charge.
  public int pairsOpened;

  /// Null unless this is the meter of a slice.
  private @Nullable SharedMeter shared;

  Meter(World world) {
    this.world = world;
  }

  /// Has credit come from a shard's meter, which also keeps the debts and says who is behind.
  public void share(SharedMeter shards) {
    shared = shards;
  }

  /// Starts a tick whose alerts go to [World#alerts].
  public void begin(Allowance given, long elapsedMillis) {
    allowance = given;
    tick++;
    chargedAlerts = world.alerts.alerts();
    if (shared != null) {
      for (String name : shared.queueing()) {
        for (Operator operator : world.operators.select(name)) {
          meet(operator);
          if (!world.isSlice() && stopsClockOf(operator)) {
            operator.clock.pause(elapsedMillis);
          }
        }
      }
      return;
    }
    for (Operator operator : queueing) {
      Arrears arrears = operator.arrears;
      long debt = Math.min(0, arrears.credit);
      open(operator).credit = debt + Math.max(1, given.workFor(operator.name) / queueing.size());
      operator.clock.pause(arrears.hasQueue() ? elapsedMillis : 0);
    }
    for (String name : new TreeSet<>(given.prices().keySet())) {
      Operator operator = world.operators.named(name);
      open(operator);
      queue(operator);
    }
  }

  /// Has a slice queue an operator's rows in this tick if its shard does.
  public void meet(Operator operator) {
    if (shared != null && shared.queueing().contains(operator.name)) {
      open(operator);
      queue(operator);
    }
  }

  /// How many rows may be taken before credit is looked at again. Every slice may overdraw by so
  /// many, so theirs are fewer.
  public int rowsAtOnce() {
    int slices = shared == null ? 1 : shared.slices();
    return Math.min(DeviceTable.GROUP, 2 * DeviceTable.GROUP / slices);
  }

  /// Whether [#begin] has stopped an operator's clock, since rows of it are queued.
  public boolean stopsClockOf(Operator operator) {
    return shared == null ? operator.arrears.hasQueue() : shared.stopsClockOf(operator);
  }

  /// An operator's arrears, if it has been given credit in this tick.
  @Nullable Arrears opened(String name) {
    Operator operator = world.operators.find(name);
    return operator == null || operator.arrears.tick != tick ? null : operator.arrears;
  }

  /// Ends a slice's tick, once its alerts are on their way and its debts have been counted. It is
  /// then as it would be after a restore.
  public void rest() {
    queueing.forEach(operator -> operator.arrears.credit = 0);
    dropClear();
    allowance = Allowance.UNMETERED;
    tick++;
    chargedAlerts = 0;
    world.releasable = 0;
  }

  /// A number that differs from each tick to the next.
  public long tick() {
    return tick;
  }

  public void end() {
    dropClear();
    if (shared == null && (!queueing.isEmpty() || !behind.isEmpty())) {
      behind = queueing.stream().map(operator -> operator.name).collect(toUnmodifiableSet());
      debt =
          queueing.stream()
              .mapToLong(
                  each -> allowance.workToRepay(each.name, each.arrears.credit, queueing.size()))
              .min()
              .orElse(0);
    }
  }

  private void dropClear() {
    if (!queueing.isEmpty()) {
      queueing.forEach(operator -> operator.queueing = !operator.arrears.isClear());
      queueing.removeIf(operator -> !operator.queueing);
    }
  }

  /// The operator's arrears, with this tick's credit and terms.
  private Arrears open(Operator operator) {
    Arrears arrears = operator.arrears;
    if (arrears.tick != tick) {
      arrears.tick = tick;
      arrears.grant(
          shared == null
              ? Math.max(1, allowance.workFor(operator.name))
              : shared.firstShare(operator));
      arrears.price = allowance.priceFor(operator.name);
      arrears.overfull = isOverfull(operator);
    }
    return arrears;
  }

  /// Charges a device's operator for the alerts since the last charge, and for `work` besides. It
  /// must follow whatever may have raised an alert or changed the device's extras.
  public void charge(Device device, long work) {
    spend(device, work);
    Extras extras =
        device.has(Device.EXTRAS) ? world.rows.extras.takeIfOpened(device.index()) : null;
    if (extras != null) {
      device.operator().tally.recount(extras);
    }
  }

  /// Charges for work in the middle of an operation. A [#charge] must end that.
  public void chargeWork(Device device, long work) {
    spend(device, work);
  }

  /// Charges for one of a run of held positions. A [#charge] must end the run.
  public void chargeHeld(Device device) {
    chargeHeld(device, false);
  }

  /// The same for one that may have had [World#freeRoom].
  public void chargeHeld(Device device, boolean hadRoom) {
    spend(device, (hadRoom ? 0L : HELD_WORK) + open(device.operator()).price);
  }

  private void spend(Device device, long work) {
    int alerts = world.alerts.alerts() - chargedAlerts;
    if (alerts > 0 || work > 0) {
      Operator operator = device.operator();
      Arrears arrears = open(operator);
      long surcharge = arrears.overfull ? (long) OVERFULL_SURCHARGE * Math.max(0, pairsOpened) : 0;
      arrears.credit -= alerts + work + surcharge;
      operator.tally.openPairs += pairsOpened;
      chargedAlerts += alerts;
      pairsOpened = 0;
      if (arrears.credit < 0) {
        queue(operator);
      }
      if (alerts > 0) {
        world.rows.episodes.settle(device.index());
      }
    }
  }

  /// Charges for judging a device somewhere: `work`, and its operator's price.
  public void chargePriced(Device device, int work) {
    int price = open(device.operator()).price;
    long alerts = price > 0 ? world.alerts.alerts() - chargedAlerts : 0;

    charge(device, (long) work + price + EDIT_SURCHARGE * alerts);
  }

  public boolean isSpent(Operator operator) {
    return operator.queueing && open(operator).credit <= 0;
  }

  /// Whether the operator's positions are so dear that its credit is looked at after each.
  public boolean hasPrice(Operator operator) {
    return allowance.priceFor(operator.name) > 0;
  }

  /// See [Allowance#overfull].
  public boolean isOverfull(Operator operator) {
    return allowance.isOverfull(operator.name);
  }

  /// Whether the operator's timers have to wait their turn.
  public boolean mustWait(Operator operator) {
    return isSpent(operator) || (operator.queueing && !operator.arrears.overdue.isEmpty());
  }

  /// Has `CatchUp` attend to a device, in place of its timer.
  public void putOff(Device device) {
    device.setWakeAt(OVERDUE);
    device.operator().arrears.overdue.set(device.index());
    queue(device.operator());
  }

  /// Has an operator's rows go through its queue from now on, until it is clear.
  public void queue(Operator operator) {
    if (!operator.queueing) {
      operator.queueing = true;
      queueing.add(operator);
    }
  }

  /// Takes up the operators of a restored engine.
  public void restore() {
    for (Operator operator : world.operators.select(null)) {
      if (!operator.arrears.isClear()) {
        queue(operator);
      }
    }
    end();
  }

  public boolean isAnyQueueing() {
    return !queueing.isEmpty();
  }

  /// Whether some operator has work left over and no debt.
  public boolean canAnyGoOn() {
    return shared == null ? isAnyQueueing() && debt == 0 : shared.canAnyGoOn();
  }

  /// See `Engine.debt`.
  public long debt() {
    return debt;
  }

  public List<Operator> queueing() {
    return queueing.isEmpty() ? List.of() : List.copyOf(queueing);
  }

  public Set<String> behind() {
    return behind;
  }

  /// Whether an operator had work left at the end of the last tick. For any thread.
  public boolean isBehind(String operator) {
    return behind.contains(operator);
  }
}
