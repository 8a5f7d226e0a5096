package dev.waypost.engine.pipeline;

import dev.waypost.engine.clock.Timeline;
import dev.waypost.engine.judge.Place;
import dev.waypost.engine.judge.Tracker;
import dev.waypost.engine.lane.Frame;
import dev.waypost.engine.lane.Kernel;
import dev.waypost.engine.order.LateVisits;
import dev.waypost.engine.order.Sequencer;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Pace;
import dev.waypost.engine.silence.Waits;
import dev.waypost.engine.state.Arrears;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Operator;
import dev.waypost.engine.state.World;
import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Limits;
import dev.waypost.engine.tick.Tick;
import dev.waypost.engine.track.Foresight;
import dev.waypost.engine.track.TrackFilter.Verdict;
import dev.waypost.geo.search.ZoneProbe;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.Position;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.Provision;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// Takes a batch of positions down the pipeline, a group at a time and in two passes.
///
/// The first pass takes each position as far as it can go without the zones, and without raising an
/// alert. For most that is all the way. What the rest need is then read for all of them at once,
/// and the second pass finishes them in the order of the batch. So the alerts are the same as if
/// each position had gone alone, whichever were left for the second pass.
public final class Arrivals {
  private static final int GROUP = ReadAhead.GROUP;

  /// For this long after an edit, many devices have yet to report.
  private static final long RECENT_EDIT_MILLIS = 5 * Limits.SECOND;

  /// Fewer positions are not worth a kernel's run.
  private static final int FEWEST_LANES = 8;

  // How far the first pass took a position.
  private static final int DONE = 0;
  private static final int READ = 1;
  private static final int STAMPED = 2;
  private static final int SUSPECTED = 3;
  private static final int PLACED = 4;
  private static final int JUDGED = 5;

  /// A position on its way, which the second pass takes up if the first does not finish it.
  private static final class Passage {
    final Fix fix = new Fix();
    final Place place = new Place();
    boolean backlog;
    int row;
    int device;
    int stage;

    /// How many of the next rows are its device's too. They follow it in the second pass.
    int followers;

    /// The number of its step among those announced to the zone index.
    int step;
  }

  private final Pipeline pipeline;
  private final World world;
  private final Device device;
  private final ReadAhead readAhead;
  private final Passage[] passages = new Passage[GROUP];

  // By place in the group.
  private final int[] rows = new int[GROUP];
  private final int[] devices = new int[GROUP];
  private final int[] passageNumbers = new int[GROUP];

  private final int[] order = new int[GROUP];
  private final int[] moving = new int[GROUP];

  /// Each row that was left as it is, and its device, whose late backlog is still being read.
  private final IntArrayList untaken = new IntArrayList();

  private Terms terms;
  private @Nullable ShortWay shortWay;

  /// How many of the [#passages] the first pass has left unfinished so far.
  private int unfinished;

  /// Whether any operator here wants to know of silence.
  private boolean watching;

  public Arrivals(Pipeline pipeline) {
    this.pipeline = pipeline;
    world = pipeline.world;
    device = new Device(world);
    readAhead = new ReadAhead(pipeline);
    terms = new Terms(world.catalog, 0, 0, 0);
  }

  /// The rows from `backlogOffset` on queued as backlog.
  public void take(PositionBatch batch, int backlogOffset) {
    setTerms(world.version, backlogOffset);
    readAhead.sum += world.operators.touchFor(batch.size());
    int stride = world.meter.rowsAtOnce();
    for (int first = 0, readUpTo = 0; first < batch.size(); first += stride) {
      int count = Math.min(stride, batch.size() - first);
      if (first + count > readUpTo && isUpload(batch, first)) {
        readUpTo = readAhead.uploads(batch, Math.max(first, readUpTo));
      }
      find(batch, first, count);
      if (world.meter.isAnyQueueing()) {
        count = queueSome(batch, count, backlogOffset);
      }
      takeGroup(batch, count);
      for (int i = 0; i < untaken.size(); i += 2) {
        Operator operator = device.moveTo(untaken.getInt(i + 1)).operator();
        queue(operator, batch, untaken.getInt(i), backlogOffset);
      }
      untaken.clear();
    }
    world.count(Counter.POSITIONS, batch.size());
  }

  /// Whether a few rows from this one on seem to be of one device.
  private static boolean isUpload(PositionBatch batch, int row) {
    return row + 2 < batch.size() && batch.tableHash(row) == batch.tableHash(row + 2);
  }

  /// Takes the rows of the first job in an operator's queue while its credit lasts, and returns how
  /// many. Those with a price go one by one, since a group of them could raise millions of alerts.
  int takeQueued(PositionBatch batch, Operator operator, Arrears.Queued job) {
    setTerms(job.version(), job.backlog() ? 0 : Integer.MAX_VALUE);
    int stride = job.price() > 0 ? 1 : world.meter.rowsAtOnce();
    int taken = 0;
    while (taken < batch.size() && !world.meter.isSpent(operator)) {
      int count = Math.min(stride, batch.size() - taken);
      long duplicates = world.counts[Counter.DUPLICATES.ordinal()];
      takeGroup(batch, find(batch, taken, count));
      // A sender that is held back sends again. At the full price its repeats would never let it
      // catch up.
      long repeats = Math.min(count, world.counts[Counter.DUPLICATES.ordinal()] - duplicates);
      operator.arrears.credit -= repeats + (count - repeats) * Math.max(1, job.price());
      taken += count;
    }
    return taken;
  }

  /// Returns to the front of the queue the rows that [#takeQueued] counted but had to leave.
  void putBack(PositionBatch batch, Operator operator, Arrears.Queued job) {
    if (!untaken.isEmpty()) {
      ByteWriter left = new ByteWriter();
      for (int i = 0; i < untaken.size(); i += 2) {
        batch.copyRow(untaken.getInt(i), left);
      }
      operator.arrears.addFirst(job, left.toByteArray(), untaken.size() / 2);
      untaken.clear();
    }
  }

  private void setTerms(long inForce, int backlogOffset) {
    long version = world.undatedBy(inForce);
    long editMillis = version == 0 ? 0 : world.catalog.editTimeMillis(version);
    terms =
        new Terms(
            world.catalog,
            version,
            pipeline.playsRecording ? Long.MIN_VALUE : editMillis,
            backlogOffset);
  }

  /// Fills [#rows] and [#devices] with a group, and returns its size.
  private int find(PositionBatch batch, int first, int count) {
    pipeline.table.findOrAdd(batch, first, count, devices);
    for (int i = 0; i < count; i++) {
      rows[i] = first + i;
    }
    return count;
  }

  /// Moves to their queues the rows of operators that have one, and returns how many are left.
  private int queueSome(PositionBatch batch, int count, int backlogOffset) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      Operator operator = device.moveTo(devices[i]).operator();
      if (operator.queueing) {
        queue(operator, batch, rows[i], backlogOffset);
      } else {
        rows[kept] = rows[i];
        devices[kept++] = devices[i];
      }
    }
    return kept;
  }

  private void queue(Operator operator, PositionBatch batch, int row, int backlogOffset) {
    operator.arrears.addRow(batch, row, world, batch.offset(row) >= backlogOffset);
  }

  private void takeGroup(PositionBatch batch, int count) {
    if (world.wallMillis - terms.lastEditMillis() < RECENT_EDIT_MILLIS) {
      readAhead.edits(devices, count);
    }
    watching = world.operators.isAnyWatched() && world.raisesNotices;
    readAhead.outages(devices, count);
    Arrays.fill(passageNumbers, 0, count, -1);
    unfinished = 0;
    Kernel kernel = suitsLanes(count) ? Vectors.offer(count) : null;
    if (kernel != null) {
      beginInLanes(kernel, batch, count);
    } else {
      beginOneByOne(batch, count);
    }
    readAhead.devices();
    announceAll();
    readAhead.steps();
    finishAll(batch, count);
    world.probe.expect(ZoneProbe.NO_STEP);
    pipeline.table.retireUnheard();
  }

  /// Standing and moving devices take different branches throughout, which the processor predicts
  /// only if each kind comes in a run. One device's positions keep their order.
  private void putStandingFirst(int count) {
    int standing = 0;
    for (int i = 0; i < count; i++) {
      order[standing] = i;
      moving[i - standing] = i;
      standing += Integer.bitCount(~device.moveTo(devices[i]).flags() & Device.MOVING);
    }
    System.arraycopy(moving, 0, order, standing, count - standing);
  }

  /// Only the first position of each device gains by them, so an upload does not.
  private boolean suitsLanes(int count) {
    int runs = 1;
    for (int i = 1; i < count; i++) {
      runs += -(devices[i] ^ devices[i - 1]) >>> 31;
    }
    return runs >= Math.max(FEWEST_LANES, count / 3);
  }

  private void beginOneByOne(PositionBatch batch, int count) {
    putStandingFirst(count);
    for (int from = 0; from < count; from += Frame.LANES) {
      readAhead.operators(devices, from, -1L >>> -Math.min(Frame.LANES, count - from));
    }
    for (int k = 0; k < count; k++) {
      int i = order[k];
      begin(batch, i, null);
      if (passageNumbers[i] >= 0) {
        Passage passage = passages[passageNumbers[i]];
        passage.followers = followers(i, count);
        k += passage.followers;
      }
    }
  }

  /// How many rows come straight after that at a place in the group, and have its device.
  private int followers(int i, int count) {
    int last = i;
    while (last + 1 < count
        && devices[last + 1] == devices[i]
        && rows[last + 1] == rows[last] + 1) {
      last++;
    }
    return last - i;
  }

  private void beginInLanes(Kernel kernel, PositionBatch batch, int count) {
    if (shortWay == null) {
      shortWay = new ShortWay(world, rows, devices);
    }
    for (int from = 0; from < count; from += Frame.LANES) {
      long left = shortWay.take(kernel, batch, from, Math.min(Frame.LANES, count - from), terms);
      readAhead.operators(devices, from, left);
      for (; left != 0; left &= left - 1) {
        int lane = Long.numberOfTrailingZeros(left);
        begin(batch, from + lane, shortWay.foresight(lane));
      }
    }
    Vectors.countFinished(shortWay.takeFinished());
  }

  /// The first pass, for a place in the group.
  private void begin(PositionBatch batch, int i, @Nullable Foresight foresight) {
    if (passages[unfinished] == null) {
      passages[unfinished] = new Passage();
    }
    Passage passage = passages[unfinished];
    read(batch, rows[i], passage);
    int stage = DONE;
    try {
      stage = begin(device.moveTo(devices[i]), passage, foresight);
      if (watching && stage == DONE && !pipeline.vigil.hearIfUneventful(device, batch, rows[i])) {
        stage = JUDGED;
      }
    } catch (RuntimeException e) {
      pipeline.onFault(device, e, batch.timeMillis(rows[i]));
    }
    if (stage != DONE) {
      device.set(Device.UNFINISHED, true);
      passage.row = rows[i];
      passage.device = devices[i];
      passage.stage = stage;
      passage.followers = 0;
      passage.fix.previousMillis = previousMillis(batch, rows[i]);
      passageNumbers[i] = unfinished++;
      readAhead.device(device);
    }
  }

  private void read(PositionBatch batch, int row, Passage passage) {
    passage.fix.read(batch, row, world.wallMillis);
    passage.backlog = batch.offset(row) >= terms.backlogOffset();
  }

  /// The time of the row before, if that is of the same device.
  private static long previousMillis(PositionBatch batch, int row) {
    return row > 0 && batch.keyHash(row - 1) == batch.keyHash(row)
        ? batch.timeMillis(row - 1)
        : Position.ABSENT;
  }

  private int begin(Device device, Passage passage, @Nullable Foresight foresight) {
    Fix fix = passage.fix;
    Place place = passage.place;
    if (device.has(Device.UNFINISHED)) {
      return READ;
    }
    stamp(device, fix, passage.backlog);
    if (device.has(Device.SUSPECTS)
        || !Sequencer.isNext(device, fix)
        || !Timeline.takeNext(device, fix)) {
      return STAMPED;
    }
    Verdict verdict = pipeline.tracker.screen(device, fix, foresight, place);
    if (verdict == Verdict.WAIT) {
      return SUSPECTED;
    }
    if (verdict == Verdict.BELIEVE && !pipeline.judge.believeIfUneventful(device, fix, place)) {
      return PLACED;
    }
    return Waits.mayAwait(device) ? JUDGED : DONE;
  }

  private void announceAll() {
    for (int i = 0; i < unfinished; i++) {
      Passage passage = passages[i];
      device.moveTo(passage.device);
      if (passage.stage == PLACED) {
        passage.step = readAhead.place(device, passage.place);
      } else if (passage.stage == STAMPED) {
        // The later positions of a backlog start from places that are not known yet, but nearby.
        passage.step = readAhead.position(device, passage.fix);
      } else {
        passage.step = ZoneProbe.NO_STEP;
      }
    }
  }

  /// The second pass.
  private void finishAll(PositionBatch batch, int count) {
    for (int i = 0, k = 0; i < count; i++) {
      order[k] = passageNumbers[i];
      k += ~passageNumbers[i] >>> 31;
    }
    for (int k = 0; k < unfinished; k++) {
      Passage passage = passages[order[k]];
      device.moveTo(passage.device).set(Device.UNFINISHED, false);
      boolean returns = k + 1 < unfinished && passages[order[k + 1]].device == passage.device;
      world.probe.expect(passage.step);
      finish(batch, passage, returns || passage.followers > 0);
      while (passage.followers > 0) {
        moveToFollower(batch, passage);
        finish(batch, passage, returns || passage.followers > 0);
      }
    }
  }

  private void moveToFollower(PositionBatch batch, Passage passage) {
    passage.followers--;
    passage.stage = READ;
    passage.fix.previousMillis = batch.timeMillis(passage.row);
    read(batch, ++passage.row, passage);
    world.probe.expect(ZoneProbe.NO_STEP);
  }

  /// @param goesOn whether the next row that the second pass takes is of the same device
  private void finish(PositionBatch batch, Passage passage, boolean goesOn) {
    if (passage.stage == READ && LateVisits.isInterrupted(device)) {
      untaken.add(passage.row);
      untaken.add(passage.device);
      return;
    }
    try {
      long standing = watching ? pipeline.vigil.standing(device) : 0;
      if (!finish(device, passage) && !Waits.mayAwaitAmidUpload(device)) {
        chargeAmidUpload(goesOn);
        return;
      }
      pipeline.mender.afterPosition(device);
      if (watching) {
        pipeline.vigil.hear(device, batch, passage.row, standing);
      }
      pipeline.waits.afterPosition(device);
    } catch (RuntimeException e) {
      pipeline.onFault(device, e, batch.timeMillis(passage.row));
    }
    world.meter.charge(device, 0);
  }

  /// What the device holds is counted only after the last of its rows.
  private void chargeAmidUpload(boolean goesOn) {
    if (goesOn) {
      world.meter.chargeWork(device, 0);
    } else {
      world.meter.charge(device, 0);
    }
  }

  /// Returns false if the position has only made an upload longer, which changes no wait.
  private boolean finish(Device device, Passage passage) {
    Fix fix = passage.fix;
    switch (passage.stage) {
      case READ, STAMPED -> {
        if (passage.stage == READ) {
          stamp(device, fix, passage.backlog);
        }
        if (pipeline.sequencer.goesOn(device, fix)) {
          return false;
        }
        if (pipeline.mender.offer(device, fix)) {
          pipeline.sequencer.arriveMended(device, fix);
          pipeline.waits.attend(device);
        } else {
          pipeline.sequencer.arrive(device, fix);
        }
      }
      case SUSPECTED -> pipeline.tracker.suspect(device, fix);
      case PLACED -> {
        passage.place.clearance = world.probe.clearanceAfter(passage.step);
        pipeline.judge.believe(device, fix, passage.place, fix.seq, 0);
      }
      default -> {}
    }
    return true;
  }

  /// Notes when a position came, and what our clock makes of its time.
  private void stamp(Device device, Fix fix, boolean queuedAsBacklog) {
    fix.arrivedAt = device.arrivalAt();
    fix.undatedVersion = terms.version();
    long aheadMillis = fix.timeMillis - world.wallMillis;
    boolean old =
        -aheadMillis > Tick.BACKLOG_AGE_MILLIS
            && -aheadMillis > Tick.BACKLOG_AGE_MILLIS + world.lagMillis(device.operator());
    device.set(Device.BEHIND_BACKLOG, queuedAsBacklog || (old && mayHaveBacklog(device, fix)));
    boolean onTime = Math.abs(aheadMillis) <= Limits.CLOCK_TOLERANCE_MILLIS;
    boolean keptTime = device.has(Device.KEEPS_TIME);
    boolean checkable = keptTime && world.hasTrueClock;
    fix.vouched =
        checkable && onTime && !(pipeline.playsRecording && Tracker.isUnusable(device, fix));
    fix.refuted = aheadMillis > Limits.FUTURE_TIME_MILLIS && checkable && isEstablished(device);
    fix.corrected =
        !keptTime
            && onTime
            && world.hasTrueClock
            && device.has(Device.PLACED)
            && (!device.has(Device.RECORDED) || Pace.isLive(device.pace()));
    if (keptTime) {
      if (fix.ownTime) {
        fix.undatedVersion = terms.undatedVersionAt(fix.timeMillis);
      }
    } else if (!Tracker.isUnusable(device, fix)
        || !world.has(Provision.ROWS_WITH_NO_NEWS_CHANGE_NOTHING)) {
      device.set(Device.KEEPS_TIME, onTime);
      if (onTime || showsPace(device, fix)) {
        device.set(Device.RECORDED, old && !onTime && isHurried(device, fix));
      }
    }
  }

  /// For an old position that came among live ones. It is only a straggler if its device was live,
  /// and it is from the last minute that has been heard of, or its successor would be live.
  private boolean mayHaveBacklog(Device device, Fix fix) {
    long liveMillis =
        world.wallMillis - Tick.BACKLOG_AGE_MILLIS - world.lagMillis(device.operator());
    return device.has(Device.BEHIND_BACKLOG)
        || Math.abs(device.timeMillis() - fix.timeMillis) > Limits.OUTAGE_WAIT_MILLIS
        || (fix.timeMillis > device.timeMillis()
            && fix.timeMillis + device.usualIntervalMillis() < liveMillis);
  }

  /// A repeat, a tie or a position with no fix says nothing of how fast a device's positions come.
  private static boolean showsPace(Device device, Fix fix) {
    return fix.timeMillis > device.timeMillis() && !Tracker.isUnusable(device, fix);
  }

  /// Whether a position came faster than it was taken, or while others still wait on a gap.
  private boolean isHurried(Device device, Fix fix) {
    return world.hasTrueClock
        && (device.has(Device.GAPS)
            || fix.arrivedAt - device.heardAt() < (fix.timeMillis - device.timeMillis()) / 2);
  }

  /// Whether five or more positions have come.
  private static boolean isEstablished(Device device) {
    return device.usualIntervalMillis() > 0 || device.heldPositions() >= 5;
  }
}
