package dev.waypost.engine.state;

import static dev.waypost.model.Halves.high;
import static dev.waypost.model.Halves.low;
import static dev.waypost.model.Halves.pair;

import dev.waypost.engine.sequence.Mark;
import dev.waypost.engine.tick.Counter;
import dev.waypost.geo.search.ZoneProbe;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.PositionBatch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/// Numbers a shard's devices in the order first heard, and finds them by key. A new device takes
/// the lowest number that a retired one has left.
public final class DeviceTable {
  /// The most devices that are looked up at once.
  public static final int GROUP = ZoneProbe.MOST_ANNOUNCED;

  public static final int NONE = -1;

  private final World world;
  private final Rows rows;
  private final Device found;
  private final int[] displaced = new int[GROUP];
  private final BitSet vacant = new BitSet(0);
  private int lowestVacant = Integer.MAX_VALUE;
  private Consumer<Device> onAdded = _ -> {};

  /// A retired device that has a row while its positions are looked at, and where it had ended.
  private record Resumed(int index, Mark last) {}

  private final List<Resumed> resumed = new ArrayList<>();

  /// Those that keep their rows while their positions wait, by number. Their ledgers say so too,
  /// and the first tick after a restore finds them by that.
  private final Map<Integer, Resumed> undecided = new TreeMap<>();

  private boolean ticked;

  /// Devices and vacant rows together.
  private int size;

  /// Open addressing, at most half full. A slot is the low half of a [DeviceKey#tableHash], then
  /// its device's number plus one. The layout differs between replicas.
  private long[] slots = new long[64];

  /// The same array, for [#mayHold] on other threads.
  private volatile long[] sharedSlots = slots;

  /// Keeps early reads from being optimised away.
  long readSum;

  public DeviceTable(World world) {
    this.world = world;
    rows = world.rows;
    found = new Device(world);
  }

  /// Has each device that [#findOrAdd] adds passed on first.
  public void onAdded(Consumer<Device> listener) {
    onAdded = listener;
  }

  public int size() {
    return size;
  }

  /// Fills `devices` with the numbers of the devices of some rows, adding those that are new, and
  /// leaves their state in the processor's cache. It works in stages, as `ReadAhead` explains. Once
  /// they are dealt with, [#retireUnheard] must follow.
  public void findOrAdd(PositionBatch batch, int first, int count, int[] devices) {
    guessAll(batch, first, count, devices);
    long read = 0;
    for (int i = 0; i < count; i++) {
      read += rows.touchRow(Math.max(devices[i], 0));
    }
    byte[] keys = batch.keys();
    byte[] heads = batch.heads();
    for (int i = 0; i < count && rows.hasLongKeys; i++) {
      read += rows.touchLongKey(Math.max(devices[i], 0));
    }
    readSum += read;
    for (int i = 0; i < count; i++) {
      int head = batch.headOffset(first + i);
      boolean isShort = DeviceKey.length(heads, head) <= PositionBatch.HEAD_BYTES;
      if (devices[i] == NONE
          || !found
              .moveTo(devices[i])
              .hasKey(isShort ? heads : keys, isShort ? head : batch.offset(first + i))) {
        devices[i] = findOrAdd(keys, batch.offset(first + i), batch.tableHash(first + i));
      }
    }
  }

  /// As [#guess] for each row. Nearly all are in one of two slots, and those take no branch.
  private void guessAll(PositionBatch batch, int first, int count, int[] devices) {
    long[] all = slots;
    int mask = all.length - 1;
    long read = 0;
    for (int i = 0; i < count; i++) {
      read += all[home(batch.tableHash(first + i), mask)];
    }
    readSum += read;
    int unsure = 0;
    for (int i = 0; i < count; i++) {
      int hash = (int) batch.tableHash(first + i);
      // In a slot with this hash, only the device is left.
      long own = all[home(hash, mask)] ^ pair(hash, 0);
      long next = all[home(hash, mask) + 1] ^ pair(hash, 0);
      long best = Math.min(own & Long.MAX_VALUE, next & Long.MAX_VALUE);
      devices[i] = low(best) - 1;
      displaced[unsure] = i;
      unsure += -high(best) >>> 31;
    }
    for (int k = 0; k < unsure; k++) {
      devices[displaced[k]] = guess(all, batch.tableHash(first + displaced[k]));
    }
  }

  /// As [#find], but a retired device gets a row too. [#retireUnheard] must then follow.
  public boolean findOrResume(byte[] key, Device device) {
    Operator operator = world.operators.find(DeviceKey.operator(key, 0));
    if (operator != null && operator.retired.has(key)) {
      findOrAdd(key, 0, DeviceKey.tableHash(key, 0));
    }
    return find(key, device);
  }

  private int findOrAdd(byte[] key, int offset, long tableHash) {
    if (!find(key, offset, tableHash, found)) {
      Operator operator = world.operators.named(DeviceKey.operator(key, offset));

      found.moveTo(occupy(tableHash)).create(key, offset, operator);
      onAdded.accept(found);
      if (operator.retired.resume(found)) {
        long nowMillis = Math.max(found.timeMillis(), world.wallMillis);
        found.takeViewBack(nowMillis);
        if (found.canGiveUpRevisions(nowMillis)) {
          found.giveUpRevisions(nowMillis);
        }
        resumed.add(new Resumed(found.index(), found.lastMark()));
      }
      operator.tally.countDevice(found, 1);
      world.count(Counter.DEVICES);
    }
    return found.index();
  }

  /// Frees the rows that [#findOrAdd] gave to retired devices, unless they have sent something new.
  public void retireUnheard() {
    for (Resumed each : resumed) {
      decide(each);
    }
    resumed.clear();
  }

  public void beginTick() {
    for (int index = 0; !ticked && index < size; index++) {
      if (found.moveTo(index).has(Device.BUSY) && found.ledger().ofRetired) {
        undecided.put(index, new Resumed(index, found.lastMark()));
      }
    }
    ticked = true;
  }

  /// Frees the rows of retired devices whose waits have ended, in whatever way, with nothing new.
  public void endTick() {
    if (!undecided.isEmpty()) {
      List.copyOf(undecided.values()).forEach(this::decide);
    }
  }

  private void decide(Resumed each) {
    boolean waits = found.moveTo(each.index).has(Device.GAPS | Device.WAITING);
    boolean busy = found.has(Device.BUSY);
    boolean sendsBacklog = waits && (!busy || found.lateCount() > 0);
    if (sendsBacklog || found.lastMark().compareTo(each.last) != 0) {
      strikeOff(found);
    } else if (waits || (busy && found.ledger().doubted != null)) {
      found.ledger().ofRetired = true;
      undecided.put(each.index, each);
    } else {
      found.operator().arrears.overdue.clear(each.index);
      retire(found);
    }
  }

  private void strikeOff(Device device) {
    undecided.remove(device.index());
    if (device.has(Device.LEDGER)) {
      device.ledger().ofRetired = false;
    }
  }

  /// Gives a row of zeros to a key that is not there, and returns its number.
  private int occupy(long tableHash) {
    if (vacant.isEmpty()) {
      return add(tableHash);
    }
    int index = vacant.nextSetBit(lowestVacant);
    vacant.clear(index);
    lowestVacant = index;
    rows.clear(index);
    insert(tableHash << Integer.SIZE | (index + 1));
    return index;
  }

  /// Forgets a device, and leaves its row vacant.
  public void remove(Device device) {
    strikeOff(device);
    clearRow(device);
  }

  /// The same, but it is remembered among its operator's [Retired].
  public void retire(Device device) {
    strikeOff(device);
    device.operator().retired.add(device);
    clearRow(device);
  }

  private void clearRow(Device device) {
    int index = device.index();
    Operator operator = device.operator();
    Extras extras = rows.extras.object(index);
    if (extras != null) {
      operator.tally.forget(extras);
    }
    operator.tally.countDevice(device, -1);
    world.count(Counter.DEVICES, -1);
    byte[] key = device.key();
    delete(DeviceKey.tableHash(key, 0) << Integer.SIZE | (index + 1));
    rows.clear(index);
    // It keeps its key, since a restore drops any row whose slot is not the shard's.
    device.create(key, 0, operator);
    device.set(Device.VACANT, true);
    vacate(index);
  }

  /// Replaces certain keys of one operator's vacant rows with one that tells nothing of their
  /// devices.
  public void renameVacant(Predicate<byte[]> unwanted) {
    byte[] standIn = null;
    for (int index : vacant.stream().toArray()) {
      byte[] key = found.moveTo(index).key();
      if (unwanted.test(key)) {
        Operator operator = found.operator();
        standIn =
            standIn == null ? anyKeyIn(DeviceKey.slot(DeviceKey.hash(key, 0)), operator) : standIn;
        rows.clear(index);
        found.create(standIn, 0, operator);
        found.set(Device.VACANT, true);
      }
    }
  }

  private static byte[] anyKeyIn(int slot, Operator operator) {
    for (int number = 0; ; number++) {
      byte[] key = DeviceKey.of(operator.name, "~" + number);
      if (DeviceKey.slot(DeviceKey.hash(key, 0)) == slot) {
        return key;
      }
    }
  }

  /// Gives the next row to no device, and returns its number.
  public int addVacant() {
    reserve(size + 1);
    vacate(size);
    return size++;
  }

  private void vacate(int index) {
    vacant.set(index);
    lowestVacant = Math.min(lowestVacant, index);
  }

  /// Closes the hole by moving back each later slot whose search would pass it.
  private void delete(long slot) {
    int mask = slots.length - 1;
    int hole = home(high(slot), mask);
    while (slots[hole] != slot) {
      hole = (hole + 1) & mask;
    }
    for (int i = (hole + 1) & mask; slots[i] != 0; i = (i + 1) & mask) {
      if (((i - home(high(slots[i]), mask)) & mask) >= ((i - hole) & mask)) {
        slots[hole] = slots[i];
        hole = i;
      }
    }
    slots[hole] = 0;
  }

  /// The first device with such a hash, which is nearly always the right one, or [#NONE].
  private static int guess(long[] slots, long hash) {
    int mask = slots.length - 1;
    for (int i = home(hash, mask); slots[i] != 0; i = (i + 1) & mask) {
      if (high(slots[i]) == (int) hash) {
        return (int) slots[i] - 1;
      }
    }
    return NONE;
  }

  /// For any thread. It may miss a device that is being added, and takes an unknown one for known
  /// if 32 bits of their hashes agree, which no sender can arrange.
  public boolean mayHold(long tableHash) {
    return guess(sharedSlots, tableHash) != NONE;
  }

  /// Moves `device` to the one with this key, if there is one.
  public boolean find(byte[] key, Device device) {
    return find(key, 0, DeviceKey.tableHash(key, 0), device);
  }

  private boolean find(byte[] key, int offset, long hash, Device device) {
    int mask = slots.length - 1;
    for (int i = home(hash, mask); slots[i] != 0; i = (i + 1) & mask) {
      if (high(slots[i]) == (int) hash && device.moveTo((int) slots[i] - 1).hasKey(key, offset)) {
        return true;
      }
    }
    return false;
  }

  /// The numbers of the operators that have a row, vacant or not.
  public BitSet operatorsWithRows() {
    var numbers = new BitSet();
    for (int index = 0; index < size; index++) {
      numbers.set(found.moveTo(index).operatorIndex());
    }
    return numbers;
  }

  /// Makes room for this many devices in all.
  public void reserve(int devices) {
    rows.reserve(devices);
    if (devices * 2L > slots.length) {
      long[] old = slots;
      slots = new long[Integer.highestOneBit(devices - 1) * 4];
      for (long slot : old) {
        if (slot != 0) {
          insert(slot);
        }
      }
      sharedSlots = slots;
    }
  }

  /// Reads the slots where some keys belong. See `ReadAhead`.
  public void touch(long[] tableHashes, int count) {
    for (int i = 0; i < count; i++) {
      readSum += slots[home(tableHashes[i], slots.length - 1)];
    }
  }

  /// Fills `devices` with the known ones that most likely have some keys, reads their rows, and
  /// returns how many there are. See `ReadAhead`.
  public int touchKnown(long[] tableHashes, int count, int[] devices) {
    touch(tableHashes, count);
    int known = 0;
    for (int i = 0; i < count; i++) {
      devices[known] = guess(slots, tableHashes[i]);
      known += devices[known] == NONE ? 0 : 1;
    }
    long read = 0;
    for (int i = 0; i < known; i++) {
      read += rows.touchRow(devices[i]) + rows.touchLongKey(devices[i]);
    }
    readSum += read;
    return known;
  }

  /// Gives the next row to a key that is not there, and returns its number.
  public int add(long tableHash) {
    reserve(size + 1);
    insert(tableHash << Integer.SIZE | ++size);
    return size - 1;
  }

  /// Where a search starts: at the first of two slots that share a cache line.
  private static int home(long hash, int mask) {
    return (int) hash & mask & ~1;
  }

  private void insert(long slot) {
    int mask = slots.length - 1;
    int i = home(high(slot), mask);
    while (slots[i] != 0) {
      i = (i + 1) & mask;
    }
    slots[i] = slot;
  }
}
