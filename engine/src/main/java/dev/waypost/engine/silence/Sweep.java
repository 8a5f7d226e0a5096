package dev.waypost.engine.silence;

import static dev.waypost.engine.tick.Limits.NEVER;
import static dev.waypost.engine.tick.Limits.RECENTLY_HEARD_MILLIS;
import static dev.waypost.engine.tick.Limits.SECOND;
import static dev.waypost.engine.tick.Limits.SWEEP_GRACE_MILLIS;
import static java.util.Collections.emptySortedMap;
import static java.util.stream.Collectors.groupingBy;

import dev.waypost.engine.judge.Tracker;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Meter;
import dev.waypost.engine.state.Operator;
import dev.waypost.engine.state.World;
import dev.waypost.engine.storage.StateReader;
import dev.waypost.engine.storage.StateWriter;
import dev.waypost.engine.tick.Limits;
import dev.waypost.geo.EditedOperator;
import dev.waypost.geo.zone.ZoneView;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.Position;
import dev.waypost.model.Provision;
import dev.waypost.model.Reclassification;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Finds the devices that an edit has not reached because they are silent. Ten seconds after edits
/// come into force it goes once through the rows, a slice at each tick. Devices that report need
/// nothing from it.
public final class Sweep {
  /// Edits that fall due this close together share a pass.
  private static final long SHARED_PASS_MILLIS = 5 * SECOND;

  /// Under a stream of edits, devices silent for over an hour are looked at only this often.
  private static final long DEEP_PASS_MILLIS = 30 * SECOND;

  /// An order whose operator's clock has stood still is looked at again no sooner than this.
  private static final long SHORTEST_DELAY_MILLIS = 500;

  /// A forced order comes back this often for the devices that were held up.
  private static final long RETRY_MILLIS = SECOND;

  /// A healthy shard takes up an edit within this time.
  private static final long LONGEST_WAY_MILLIS = 2 * Limits.SECOND;

  /// Which devices an order is for.
  private enum Reach {
    /// All that are due, but those silent for over an hour.
    SHALLOW,
    /// All that are due.
    DEEP,
    /// All, due or not.
    FORCED
  }

  /// Edits of one operator that came into force from `firstAt` to `lastAt` by its clock, and the
  /// view that follows them.
  private record Order(
      int operator,
      long dueAt,
      long firstAt,
      long lastAt,
      long version,
      long wallMillis,
      Reach reach) {
    Order and(Order other) {
      return new Order(
          operator,
          dueAt,
          Math.min(firstAt, other.firstAt),
          Math.max(lastAt, other.lastAt),
          Math.max(version, other.version),
          Math.max(wallMillis, other.wallMillis),
          reach);
    }

    Order with(long newDueAt, Reach newReach) {
      return new Order(operator, newDueAt, firstAt, lastAt, version, wallMillis, newReach);
    }

    /// For the same operator in another engine.
    Order of(Operator own) {
      return new Order(own.index, dueAt, firstAt, lastAt, version, wallMillis, reach);
    }

    /// By a clock that is so far ahead of its operator's.
    Order ahead(long millis) {
      long first = isRemainder() ? NEVER : firstAt + millis;
      return new Order(operator, dueAt, first, lastAt + millis, version, wallMillis, reach);
    }

    /// What is left to do after a shallow pass.
    Order remainder(long newDueAt) {
      return new Order(operator, newDueAt, NEVER, Limits.LONG_AGO, version, wallMillis, Reach.DEEP);
    }

    /// A forced order again, for the devices that have not been heard since it was given.
    Order retry(long newDueAt) {
      return new Order(operator, newDueAt, NEVER, lastAt, version, wallMillis, reach);
    }

    /// Whether all its edits have had their first pass.
    boolean isRemainder() {
      return firstAt == NEVER;
    }

    boolean forced() {
      return reach == Reach.FORCED;
    }

    boolean isRetry() {
      return forced() && isRemainder();
    }

    void writeTo(ByteWriter out) {
      out.varint(operator).signed(dueAt).signed(firstAt).signed(lastAt);
      out.varint(version).signed(wallMillis).u8(reach.ordinal());
    }

    static Order readFrom(ByteReader in) {
      return new Order(
          in.count(),
          in.signed(),
          in.signed(),
          in.signed(),
          in.varint(),
          in.signed(),
          Reach.values()[in.u8()]);
    }
  }

  /// Edits of one operator that have come into force, as a shard's sweep tells its slices' of them.
  public static final class News {
    private final String operator;
    private final Order order;
    private final long lastUndatedVersion;
    private final long lastDatedVersion;
    private final long latestEffectiveMillis;

    private News(Operator edited, Order order) {
      operator = edited.name;
      this.order = order;
      lastUndatedVersion = edited.lastUndatedVersion();
      lastDatedVersion = edited.lastDatedVersion();
      latestEffectiveMillis = edited.latestEffectiveMillis;
    }
  }

  /// The second by which a dated revision will have come into force.
  private record Date(long wallMillis, int operator) {
    static final Comparator<Date> ORDER =
        Comparator.comparingLong(Date::wallMillis).thenComparingInt(Date::operator);
  }

  private final World world;
  private final Silence silence;
  private final Waits waits;
  private final TreeSet<Date> dates = new TreeSet<>(Date.ORDER);

  /// In the order in which they fall due.
  private final ArrayDeque<Order> orders = new ArrayDeque<>();

  /// The orders of the pass under way, by operator.
  private final Int2ObjectMap<Order> pass = new Int2ObjectOpenHashMap<>();

  /// By operator, the orders that its overdue devices have yet to be visited for: one of each reach
  /// at most. See [Meter].
  private final SortedMap<Integer, SortedMap<Reach, Order>> putOff = new TreeMap<>();

  /// By operator, the forced orders that have met a device which was held up.
  private final SortedMap<Integer, Order> unfinished = new TreeMap<>();

  /// [#orders] by operator, once a slice has asked for them in this tick.
  private @Nullable Map<Integer, List<Order>> ordersByOperator;

  /// The next device of that pass.
  public int cursor;

  public Sweep(World world, Silence silence, Waits waits) {
    this.world = world;
    this.silence = silence;
    this.waits = waits;
  }

  /// Notes the dated revisions that come into force in a tick, which ends at `clock`.
  public void noteDates(long wallMillis, long clock) {
    noteDates(wallMillis, clock, _ -> {});
  }

  /// The same, and tells of them.
  public void noteDates(long wallMillis, long clock, Consumer<News> told) {
    ordersByOperator = null;
    while (!dates.isEmpty() && dates.first().wallMillis <= wallMillis) {
      Date date = dates.removeFirst();
      Operator operator = world.operators.get(date.operator);
      operator.latestEffectiveMillis = Math.max(operator.latestEffectiveMillis, date.wallMillis);
      long at = Math.max(world.clock, clock - (wallMillis - date.wallMillis));
      told.accept(order(operator, at, date.wallMillis));
    }
  }

  /// Notes the edits after `oldVersion`, which come into force now, and tells of them.
  public void noteEdits(long oldVersion, Consumer<News> told) {
    Map<Operator, Long> edited = new LinkedHashMap<>();
    for (long version = world.edits.after(oldVersion);
        version <= world.version;
        version = world.edits.after(version)) {
      if (world.revisions.isSmallAndPrivate(version)) {
        continue;
      }
      for (EditedOperator edit : world.edits.at(version)) {
        if (!edit.isForAll()) {
          continue;
        }
        Operator operator = world.operators.named(edit.zones().name());
        edited.put(operator, onTheWayMillis(version));
        if (edit.undated()) {
          operator.setLastVersions(version, operator.lastDatedVersion());
        }
        for (long effectiveMillis : edit.effectiveMillis()) {
          operator.setLastVersions(operator.lastUndatedVersion(), version);
          noteDate(operator, effectiveMillis);
        }
      }
    }
    edited.forEach(
        (operator, millis) -> told.accept(order(operator, world.clock - millis, world.wallMillis)));
  }

  /// For a slice, in place of noting dates or edits itself.
  public void follow(List<News> all) {
    for (News news : all) {
      Operator operator = world.operators.find(news.operator);
      if (operator != null) {
        operator.setLastVersions(news.lastUndatedVersion, news.lastDatedVersion);
        operator.latestEffectiveMillis = news.latestEffectiveMillis;
        enqueue(news.order.of(operator));
      }
    }
  }

  /// For a slice that has just met an operator, whose edits its shard's sweep has yet to pass for.
  public void takeOrders(Sweep shards, Operator shared, Operator own) {
    shards.ordersOf(shared).forEach(order -> enqueue(order.of(own)));
  }

  private synchronized List<Order> ordersOf(Operator operator) {
    if (ordersByOperator == null) {
      ordersByOperator = orders.stream().collect(groupingBy(Order::operator));
    }
    return ordersByOperator.getOrDefault(operator.index, List.of());
  }

  /// Becomes the sweep of a shard, of which `whole` is to be a slice. Their operators have the same
  /// numbers.
  public void takeOver(Sweep whole) {
    dates.addAll(whole.dates);
    whole.dates.clear();
    orders.addAll(whole.orders);
  }

  /// Drops the orders of the operators that a slice has let go.
  public void forgetLostOperators() {
    orders.removeIf(order -> !world.operators.has(order.operator));
    for (var byOperator : List.of(pass, putOff, unfinished)) {
      byOperator.keySet().removeIf(operator -> !world.operators.has(operator));
    }
    if (pass.isEmpty()) {
      retryUnfinished();
    }
  }

  /// How much of an edit's grace passed before it got here. A longer delay is ours, and does not
  /// count.
  private long onTheWayMillis(long version) {
    return world.has(Provision.GRACE_COUNTS_FROM_THE_EDIT)
        ? Math.clamp(
            world.wallMillis - world.catalog.editTimeMillis(version), 0, LONGEST_WAY_MILLIS)
        : 0;
  }

  /// For an edit that was noted before it came into force. See [World#undatedLimit].
  public void noteInForce(Operator operator) {
    order(operator, world.clock, world.wallMillis);
  }

  private void noteDate(Operator operator, long millis) {
    if (millis <= world.wallMillis) {
      operator.latestEffectiveMillis = Math.max(operator.latestEffectiveMillis, millis);
    } else {
      dates.add(new Date(Math.ceilDiv(millis, SECOND) * SECOND, operator.index));
    }
  }

  private News order(Operator operator, long clock, long wallMillis) {
    long lagMillis = world.lagMillis(operator);
    long at = clock - operator.clock.pausedMillis() + lagMillis;
    var order =
        new Order(
            operator.index,
            clock + lagMillis + SWEEP_GRACE_MILLIS,
            at,
            at,
            world.undatedBy(world.version),
            wallMillis,
            Reach.DEEP);
    enqueue(order);
    return new News(operator, order);
  }

  private void enqueue(Order order) {
    if (orders.isEmpty() || orders.getLast().dueAt <= order.dueAt) {
      orders.add(order);
      return;
    }
    ArrayDeque<Order> later = new ArrayDeque<>();
    while (!orders.isEmpty() && orders.getLast().dueAt > order.dueAt) {
      later.addFirst(orders.removeLast());
    }
    orders.add(order);
    orders.addAll(later);
  }

  /// Has the next pass reclassify all of an operator's devices that an edit has yet to reach.
  public void force(Operator operator, long version) {
    long at = world.arrivalAt(operator);
    orders.addFirst(
        new Order(operator.index, world.clock, at, at, version, world.wallMillis, Reach.FORCED));
  }

  /// When there is next something to do, by the engine's clock.
  public long dueAt() {
    if (!pass.isEmpty()) {
      return world.clock;
    }
    return orders.isEmpty() ? NEVER : orders.getFirst().dueAt;
  }

  /// When the next dated revision comes into force, by the wall clock.
  public long nextDateMillis() {
    return dates.isEmpty() ? NEVER : dates.first().wallMillis;
  }

  /// Starts a pass if none is under way, and returns whether one is. `tickEnd` is where the
  /// engine's clock will stand at the end of this tick.
  public boolean startPass(long tickEnd) {
    if (!pass.isEmpty()) {
      return true;
    }
    cursor = 0;
    Order first = orders.getFirst();
    long last = Math.min(first.dueAt + SHARED_PASS_MILLIS, world.clock);
    long laterAt = world.clock + SWEEP_GRACE_MILLIS;
    SortedMap<Integer, Order> due = new TreeMap<>();
    while (!orders.isEmpty()
        && orders.getFirst().dueAt <= last
        && orders.getFirst().forced() == first.forced()) {
      Order order = orders.removeFirst();
      long since = world.now(world.operators.get(order.operator)) - order.lastAt;
      if (order.forced() || since >= SWEEP_GRACE_MILLIS) {
        due.merge(order.operator, order, Order::and);
      } else {
        enqueue(order.with(restOfGraceAt(since, tickEnd), order.reach));
      }
    }
    for (Order order : due.values()) {
      Operator operator = world.operators.get(order.operator);
      if (!order.forced()) {
        operator.endGrace(order.version, order.wallMillis);
      }
      if (order.isRetry()) {
        pass.put(order.operator, order);
      } else if (order.forced() || world.clock >= operator.sweptDeepAt + DEEP_PASS_MILLIS) {
        operator.sweptDeepAt = world.clock;
        pass.put(order.operator, order);
      } else {
        enqueue(order.remainder(laterAt));
        if (!order.isRemainder()) {
          pass.put(order.operator, order.with(order.dueAt, Reach.SHALLOW));
        }
      }
    }
    return !pass.isEmpty();
  }

  /// When to look again at an edit that has had only part of its grace, since its operator's clock
  /// stood still.
  long restOfGraceAt(long sinceMillis, long tickEnd) {
    long leftMillis = Math.max(SHORTEST_DELAY_MILLIS, SWEEP_GRACE_MILLIS - sinceMillis);
    return Math.max(tickEnd + 1, world.clock + leftMillis);
  }

  /// Fills in a view such that the pass has nothing to do for a device that was judged by it.
  public void newestView(ZoneView into) {
    long version = 0;
    long wallMillis = Long.MIN_VALUE;
    for (Order order : pass.values()) {
      version = Math.max(version, order.version);
      wallMillis = Math.max(wallMillis, order.wallMillis);
    }
    into.set(version, version, wallMillis);
  }

  public void endPass() {
    pass.clear();
    retryUnfinished();
  }

  private void retryUnfinished() {
    unfinished.values().forEach(order -> enqueue(order.retry(world.clock + RETRY_MILLIS)));
    unfinished.clear();
  }

  /// Deals with one device of the pass.
  public void visit(Device device) {
    Order order = pass.get(device.operatorIndex());
    if (order != null) {
      visit(device, order);
    }
  }

  /// Deals with one device as a pass would, for an edit that came into force `at` its clock.
  void visitAlone(Device device, long at, long version, long wallMillis) {
    device.operator().endGrace(version, wallMillis);
    visit(
        device,
        new Order(device.operatorIndex(), world.clock, at, at, version, wallMillis, Reach.DEEP));
  }

  private void visit(Device device, Order order) {
    long aheadMillis = world.ownClocks.aheadMillis(device);
    long before = device.operator().clock.setAhead(aheadMillis);
    visitByItsClock(device, aheadMillis == 0 ? order : order.ahead(aheadMillis));
    device.operator().clock.setAhead(before);
  }

  private void visitByItsClock(Device device, Order order) {
    if (!isFor(device, order)) {
      return;
    }
    if (world.meter.mustWait(device.operator())) {
      putOff(order);
      world.meter.putOff(device);
    } else {
      boolean stillHeld = order.isRetry() && device.isHeldUp();
      carryOut(device, order);
      if (!stillHeld) {
        waits.attend(device);
      }
      world.meter.chargePriced(device, Meter.WAKE_WORK);
    }
  }

  private void putOff(Order order) {
    putOff
        .computeIfAbsent(order.operator, _ -> new TreeMap<>())
        .merge(order.reach, order, Order::and);
  }

  /// Deals with an overdue device as the passes would have that found its operator behind.
  public void visitPutOff(Device device) {
    for (Order order : putOff.getOrDefault(device.operatorIndex(), emptySortedMap()).values()) {
      if (isFor(device, order)) {
        carryOut(device, order);
      }
    }
  }

  /// For when an operator has no overdue devices left.
  public void forgetPutOff(Operator operator) {
    putOff.remove(operator.index);
    retryUnfinished();
  }

  private static boolean isFor(Device device, Order order) {
    return device.has(Device.PLACED)
        && (order.reach != Reach.SHALLOW
            || device.now() - device.heardAt() < Limits.LONG_SILENCE_MILLIS)
        && !(order.isRetry() && device.heardAt() > order.lastAt)
        && isBehind(device, order);
  }

  private void carryOut(Device device, Order order) {
    if (order.forced()) {
      visitForced(device, order);
    } else if (device.has(Device.GAPS)) {
      if (!order.isRemainder() && device.newestMillis() < order.wallMillis) {
        device.set(Device.SWEEP_SOON, true); // Once the positions that it holds have been judged.
      }
    } else if (device.heardAt() >= order.firstAt - RECENTLY_HEARD_MILLIS) {
      visitRecent(device, order);
    }
  }

  /// Positions that are held came before the order, and so are judged before it.
  private void visitForced(Device device, Order order) {
    if (device.isHeldUp()) {
      unfinished.merge(order.operator, order, Order::and);
    } else {
      long silentMillis = Math.clamp(device.now() - device.heardAt(), 0, Limits.WILD_TIME_MILLIS);
      silence.reclassify(device, order.version, order.wallMillis);
      long editMillis = world.catalog.editTimeMillis(order.version);
      world.reclassifications.add(
          new Reclassification(device.key(), editMillis, order.wallMillis, silentMillis));
    }
  }

  /// Does what a forced order did to a device in another engine.
  public void repeat(Device device, long version, Reclassification event) {
    long wallMillis = event.untilMillis();
    Order order = new Order(device.operatorIndex(), 0, 0, 0, version, wallMillis, Reach.FORCED);
    long before = device.operator().clock.setAhead(world.ownClocks.aheadMillis(device));
    if (isFor(device, order)) {
      if (event.silentMillis() != Position.ABSENT) {
        device.setHeardAt(device.now() - event.silentMillis());
      }
      silence.reclassify(device, version, wallMillis);
      waits.attend(device);
    }
    device.operator().clock.setAhead(before);
  }

  private static boolean isBehind(Device device, Order order) {
    return device.isBehindEdits()
        && (device.viewUndatedVersion() < order.version
            || device.viewTimeMillis() < order.wallMillis);
  }

  private void visitRecent(Device device, Order order) {
    if (device.isHeldUp()) {
      if (mayPrecede(device, order) || wasOnTheWay(device, order)) {
        device.set(Device.SWEEP_SOON, true); // Once its last position has been ruled on.
      }
      return;
    }
    Device left = silence.asLeft(device);
    long lastMillis = left.believedTimeMillis();
    boolean refused = device.waitStart(device.heardAt()) > device.heardAt();
    if (left.has(Device.MOVING)) {
      if (Tracker.hasOnlyJumped(device)
          && (mayPrecede(device, order) || wasOnTheWay(device, order))) {
        device.set(Device.SWEEP_SOON, true);
      }
      return;
    }
    boolean silent = device.heardAt() <= order.lastAt;
    if (silent && !refused) {
      silence.reclassifyIfDue(device, order.version, order.wallMillis);
      if (device.has(Device.WATCHED)) {
        waits.attend(device); // A late visit may have waited for what is now presumed.
      }
    } else if (mayPrecede(device, order)
        || (lastMillis >= order.wallMillis - RECENTLY_HEARD_MILLIS && isBehind(left, order))) {
      // Its silence may be a backlog that we refuse, or its last position was on the way.
      device.set(Device.SWEEP_SOON, true);
    }
  }

  /// Whether the device's last position, however late it came, was taken just before the edits.
  private boolean wasOnTheWay(Device device, Order order) {
    long earlierMillis = order.wallMillis - device.newestMillis();
    return earlierMillis > 0
        && earlierMillis <= RECENTLY_HEARD_MILLIS
        && world.has(Provision.ONE_JUMP_PUTS_OFF_NO_EDIT);
  }

  /// Whether the device's last position may have come before the shard had the order's edits. They
  /// are dated back by their time on the way, for all of which the operator's clock may have stood.
  private boolean mayPrecede(Device device, Order order) {
    long wayMillis = world.has(Provision.EDITS_REACH_WHAT_OVERTOOK_THEM) ? LONGEST_WAY_MILLIS : 0;
    return device.heardAt() <= order.lastAt + wayMillis;
  }

  public void writeTo(StateWriter out) {
    out.each(dates, date -> out.bytes.signed(date.wallMillis).varint(date.operator));
    out.each(orders, order -> order.writeTo(out.bytes));
    out.eachUnordered(
        pass.values(), Comparator.comparingInt(Order::operator), order -> order.writeTo(out.bytes));
    out.each(
        putOff.values().stream().flatMap(own -> own.values().stream()).toList(),
        order -> order.writeTo(out.bytes));
    out.each(unfinished.values(), order -> order.writeTo(out.bytes));
  }

  public void readFrom(StateReader in) {
    ByteReader bytes = in.bytes();
    in.each(() -> dates.add(new Date(bytes.signed(), bytes.count())));
    in.each(() -> orders.add(Order.readFrom(bytes)));
    in.each(
        () -> {
          Order order = Order.readFrom(bytes);
          pass.put(order.operator, order);
        });
    in.each(() -> putOff(Order.readFrom(bytes)));

    in.each(
        () -> {
          Order order = Order.readFrom(bytes);
          unfinished.put(order.operator, order);
        });
  }
}
