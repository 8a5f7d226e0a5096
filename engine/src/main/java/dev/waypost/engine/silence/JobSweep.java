package dev.waypost.engine.silence;

import static dev.waypost.engine.tick.Limits.NEVER;
import static dev.waypost.engine.tick.Limits.SWEEP_GRACE_MILLIS;

import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.DeviceTable;
import dev.waypost.engine.state.World;
import dev.waypost.engine.storage.StateReader;
import dev.waypost.engine.storage.StateWriter;
import dev.waypost.geo.EditedOperator;
import dev.waypost.model.ByteReader;
import dev.waypost.model.DeviceKey;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.TreeSet;
import java.util.function.Predicate;

/// The [Sweep] of zones with `only_devices`. It goes to the devices that an edit names or drops,
/// one by one, and looks at no other row. It holds them by key, since a split renumbers devices.
public final class JobSweep {
  /// A device whose zone changed `at` its operator's clock, and the view that follows.
  @SuppressWarnings("ArrayRecordComponent") // Compared only by ORDER.
  private record Call(long dueAt, byte[] key, long at, long version, long wallMillis) {
    static final Comparator<Call> ORDER =
        Comparator.comparingLong(Call::dueAt)
            .thenComparing(Call::key, Arrays::compare)
            .thenComparingLong(Call::at)
            .thenComparingLong(Call::version)
            .thenComparingLong(Call::wallMillis);
  }

  /// The devices that edits are read for, each with a number.
  public interface Roster {
    /// [DeviceTable#NONE] if it has no such device.
    int find(byte[] key);

    /// One of the device's zones is to change by that second.
    void addDate(int device, long wallMillis);

    /// The device's zones have changed.
    void concern(int device);
  }

  /// What edits mean for the devices of one engine, by their rows.
  public static final class News {
    private final IntArrayList dated = new IntArrayList(0);
    private final LongArrayList dates = new LongArrayList(0);
    private final IntArrayList concerned = new IntArrayList(0);

    public void addDate(int device, long wallMillis) {
      dated.add(device);
      dates.add(wallMillis);
    }

    public void concern(int device) {
      concerned.add(device);
    }

    private void clear() {
      dated.size(0);
      dates.size(0);
      concerned.size(0);
      dated.trim(KEPT_NEWS);
      dates.trim(KEPT_NEWS);
      concerned.trim(KEPT_NEWS);
    }
  }

  private static final int KEPT_NEWS = 256;

  private final World world;
  private final DeviceTable table;
  private final Sweep sweep;
  private final Device found;
  private final JobDates dates;

  /// This engine's devices, for which what is read takes effect at once.
  private final Roster own =
      new Roster() {
        @Override
        public int find(byte[] key) {
          return table.find(key, found) ? found.index() : DeviceTable.NONE;
        }

        @Override
        public void addDate(int device, long wallMillis) {
          dates.add(keyOf(found.moveTo(device)), wallMillis);
        }

        @Override
        public void concern(int device) {
          world.jobs.noteNamed(found.moveTo(device));
          call(found, keyOf(found), world.clock, world.wallMillis);
        }
      };

  private final TreeSet<Call> calls = new TreeSet<>(Call.ORDER);

  public JobSweep(World world, DeviceTable table, Sweep sweep) {
    this.world = world;
    this.table = table;
    this.sweep = sweep;
    found = new Device(world);
    dates = new JobDates(world);
  }

  /// Takes up the zones that named a device before it was heard of.
  public void admit(Device device) {
    if (device.operator().zones.hasJobs()) {
      int[] named = world.catalog.jobs().between(device.key(), 0, world.version);
      if (named.length > 0) {
        world.jobs.fetched += named.length;
        world.jobs.noteNamed(device);
        new JobEdits(world, own).noteEarlier(device.index(), keyOf(device), named);
      }
    }
  }

  /// For devices that have been erased whole. [#admit] takes up those that come back.
  public void forget(Predicate<byte[]> isErased) {
    Predicate<byte[]> isGone = isErased.and(key -> !table.find(key, found));
    dates.forget(isGone);
    calls.removeIf(call -> isGone.test(call.key));
  }

  /// Notes the edits after `oldVersion`, which come into force now.
  public void noteEdits(long oldVersion) {
    read(world, oldVersion, own);
  }

  /// For a slice, whose shard has [#read] them. It empties `news`.
  public void follow(News news) {
    for (int i = 0; i < news.dated.size(); i++) {
      own.addDate(news.dated.getInt(i), news.dates.getLong(i));
    }
    news.concerned.forEach(own::concern);
    news.clear();
  }

  /// Tells a roster what the edits after `oldVersion` mean for its devices.
  public static void read(World world, long oldVersion, Roster roster) {
    var edits = new JobEdits(world, roster);
    for (long version = world.edits.after(oldVersion);
        version <= world.version;
        version = world.edits.after(version)) {
      if (world.revisions.isSmallAndPrivate(version)
          || world.edits.at(version).stream().anyMatch(EditedOperator::jobs)) {
        edits.note(version);
      }
    }
    edits.forEachConcerned(roster::concern);
  }

  /// Notes the dated revisions that come into force in a tick, which ends at `clock`.
  public void noteDates(long wallMillis, long clock) {
    for (long date = dates.firstMillis(); date <= wallMillis; date = dates.firstMillis()) {
      byte[] key = dates.removeFirst();
      if (table.find(key, found)) {
        call(found, key, Math.max(world.clock, clock - (wallMillis - date)), date);
      }
    }
  }

  private void call(Device device, byte[] key, long clock, long wallMillis) {
    long lagged = clock + world.lagMillis(device.operator());
    long at = lagged - device.operator().clock.pausedMillis();
    long version = world.undatedBy(world.version);
    calls.add(new Call(lagged + SWEEP_GRACE_MILLIS, key, at, version, wallMillis));
  }

  static byte[] keyOf(Device device) {
    byte[] key = device.key();
    return Arrays.copyOf(key, DeviceKey.length(key, 0));
  }

  /// When there is next something to do, by the engine's clock.
  public long dueAt() {
    return calls.isEmpty() ? NEVER : calls.first().dueAt;
  }

  /// When the next dated revision comes into force, by the wall clock.
  public long nextDateMillis() {
    return dates.firstMillis();
  }

  /// Moves `device` to the first that is due, and deals with it. `tickEnd` is where the engine's
  /// clock will stand at the end of this tick.
  public void visitFirst(Device device, long tickEnd) {
    Call call = calls.removeFirst();
    if (!table.find(call.key, device)) {
      return;
    }
    long sinceMillis = device.now() - call.at;
    if (sinceMillis >= SWEEP_GRACE_MILLIS) {
      sweep.visitAlone(device, call.at, call.version, call.wallMillis);
    } else {
      long dueAt = sweep.restOfGraceAt(sinceMillis, tickEnd);
      calls.add(new Call(dueAt, call.key, call.at, call.version, call.wallMillis));
    }
  }

  public void writeTo(StateWriter out) {
    dates.writeTo(out);
    out.each(
        calls,
        call -> {
          out.bytes.signed(call.dueAt).blob(call.key, 0, call.key.length);
          out.bytes.signed(call.at).varint(call.version).signed(call.wallMillis);
        });
  }

  public void readFrom(StateReader in) {
    ByteReader bytes = in.bytes();
    dates.readFrom(in);
    in.each(
        () ->
            calls.add(
                new Call(
                    bytes.signed(), bytes.blob(), bytes.signed(), bytes.varint(), bytes.signed())));
  }
}
