package dev.waypost.engine.slice;

import static java.util.Objects.requireNonNull;

import dev.waypost.engine.Engine;
import dev.waypost.engine.pipeline.Pipeline;
import dev.waypost.engine.pipeline.Schedule;
import dev.waypost.engine.silence.JobSweep;
import dev.waypost.engine.silence.Sweep;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.DeviceTable;
import dev.waypost.engine.state.Digest;
import dev.waypost.engine.state.Operator;
import dev.waypost.engine.state.SharedMeter;
import dev.waypost.engine.state.World;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.Tick;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.PositionBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// What a shard keeps once for all its slices: every operator with its clock, the edits that are
/// yet to be swept, and the meter. It is an engine with no devices. It goes through each tick
/// first, reads the catalog's new versions for everyone, and is then only read while the slices
/// follow.
final class Common implements Schedule.Calendar {
  final Engine engine;
  final World world;
  final Sweep sweep;
  final SharedMeter meter;

  /// The shard's. A slice's own only gathers what is then taken into this.
  final Digest digest;

  // What has come into force in the present tick.
  final List<Sweep.News> dated = new ArrayList<>();
  final List<Sweep.News> edited = new ArrayList<>();

  private final PositionBatch noRows = new PositionBatch();
  private final AlertWriter noAlerts = new AlertWriter();
  private volatile @Nullable Slices slices;

  Common(Engine engine, SharedMeter meter) {
    this.engine = engine;
    this.meter = meter;
    world = engine.pipeline().world;
    sweep = engine.pipeline().sweep;
    digest = engine.pipeline().digest;
    world.meter.share(meter);
  }

  /// Takes its part out of an engine that has been the whole shard.
  static Common takenFrom(Pipeline whole) {
    whole.world.setDelays(Map.of());
    var own = new Pipeline(whole.world.catalog, Spill.HEAP);
    own.world.rules = whole.world.rules;
    own.world.clock = whole.world.clock;
    own.world.wallMillis = whole.world.wallMillis;
    own.world.version = whole.world.version;
    own.world.operators.configure(own.world.version);
    for (Operator operator : whole.world.operators.select(null)) {
      own.world.operators.named(operator.name).takeAfter(operator);
    }
    own.digest.value = whole.digest.value;
    whole.digest.value = 0;
    own.sweep.takeOver(whole.sweep);
    var meter = new SharedMeter();
    meter.takeOver(whole.world.meter);
    return new Common(new Engine(own), meter);
  }

  /// For any thread.
  Slices current() {
    return requireNonNull(slices);
  }

  void setSlices(Slices next) {
    next.all().forEach(slice -> slice.join(this));
    meter.setSlices(next.all().stream().map(slice -> slice.world.meter).toList());
    slices = next;
  }

  void digest(Slice slice) {
    digest.value = Digest.mix(digest.value, slice.engine.digest());
  }

  /// Takes the next few devices of a slice into the digest.
  void digestSomeRows(Slice slice) {
    slice.engine.digestSomeRows();
    digest(slice);
    slice.pipeline.digest.value = 0;
  }

  void begin(Tick tick) {
    dated.clear();
    edited.clear();
    meter.begin(tick.allowance());
    engine.applyUndigested(tick, this, noRows, noAlerts);
  }

  void end() {
    world.meter.rest();
    meter.end();
    world.endDelays();
    for (Slice slice : current().all()) {
      slice.world.endDelays();
      slice.strangers.forEach(own -> own.shareClockOf(world.operators.named(own.name)));
      slice.strangers.clear();
    }
  }

  @Override
  public void noteDates(long wallMillis, long clock) {
    sweep.noteDates(wallMillis, clock, dated::add);
  }

  @Override
  public void noteEdits(long oldVersion) {
    sweep.noteEdits(oldVersion, edited::add);
    JobSweep.read(world, oldVersion, new AllDevices(current()));
  }

  /// A device's number says both its slice and its row there.
  private static final class AllDevices implements JobSweep.Roster {
    private final Slices slices;
    private final Device[] found;

    AllDevices(Slices slices) {
      this.slices = slices;
      found = slices.all().stream().map(slice -> new Device(slice.world)).toArray(Device[]::new);
    }

    @Override
    public int find(byte[] key) {
      int slot = DeviceKey.slot(DeviceKey.hash(key, 0));
      int slice = slices.numberAt(slot);
      return slices.slots().contains(slot)
              && slices.get(slice).pipeline.table.find(key, found[slice])
          ? found[slice].index() * slices.size() + slice
          : DeviceTable.NONE;
    }

    @Override
    public void addDate(int device, long wallMillis) {
      slices.get(device % slices.size()).jobNews.addDate(device / slices.size(), wallMillis);
    }

    @Override
    public void concern(int device) {
      slices.get(device % slices.size()).jobNews.concern(device / slices.size());
    }
  }
}
