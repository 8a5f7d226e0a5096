package dev.waypost.fleet.drive;

import dev.waypost.client.WaypostClient;
import dev.waypost.fleet.drive.Latencies.Kind;
import dev.waypost.fleet.sim.Gateway;
import dev.waypost.fleet.sim.Load;
import dev.waypost.fleet.world.Territory;
import dev.waypost.model.PositionWriter;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;

/// Sends a load's positions and edits on their timetable, one thread and one sender a gateway. A
/// gateway that falls behind sends its missed batches back to back, so the offered load never
/// drops.
public final class Driver implements AutoCloseable {
  /// More gateways get virtual threads, since waking them would cost more than their positions.
  private static final int MOST_PLATFORM_THREADS = 256;

  private static final long EDIT_BATCH_MILLIS = 100;

  private final WaypostClient client;
  private final boolean editsSingly;
  private final List<Gateway> gateways;
  private final List<Uplink> senders = new ArrayList<>();
  private final Latencies latencies = new Latencies();
  private final LongAdder acknowledged = new LongAdder();
  private final LongAdder offered = new LongAdder();
  private final Workers crew = new Workers();

  /// No position timed from here on is sent: a dated edit that governs it is not yet in force.
  private volatile long editsInForceUntilMillis = Long.MAX_VALUE;

  private volatile long endMillis = Long.MAX_VALUE;
  private volatile long shedUntilMillis;
  private long lastEditMillis = Long.MIN_VALUE;

  /// Builds the devices and connects, which can take a while, but sends nothing yet.
  public Driver(WaypostClient client, Supplier<Uplink> uplinks, Load load) {
    this.client = client;
    editsSingly = load.editsSingly();
    gateways = load.gateways();
    gateways.forEach(_ -> senders.add(uplinks.get()));
  }

  /// Starts the gateways.
  ///
  /// @param datedFromMillis the time since 1970 that the timetable's 0 stands for in positions
  /// @param witness shown each batch as it is sent, on its gateway's thread
  public void startPositions(
      RunClocks pace, long datedFromMillis, Consumer<PositionWriter> witness) {
    for (int i = 0; i < gateways.size(); i++) {
      int index = i;
      Thread.Builder thread =
          gateways.size() > MOST_PLATFORM_THREADS
              ? Thread.ofVirtual()
              : Thread.ofPlatform().daemon();
      crew.start(thread.name("gateway-" + i), () -> drive(index, pace, datedFromMillis, witness));
    }
  }

  /// Starts the edits, before the positions. Dated ones are sent `leadMillis` ahead and
  /// acknowledged before any position that they govern is sent, as promise 6 requires; with a lead
  /// of 0 they are simply made at their time.
  public void startEdits(RunClocks pace, List<Load.Edit> edits, long leadMillis) {
    if (leadMillis > 0 && !edits.isEmpty()) {
      editsInForceUntilMillis = edits.getFirst().timeMillis();
    }
    crew.start(
        "editor",
        () -> {
          try {
            if (editsSingly && leadMillis == 0) {
              editSingly(pace, edits);
            } else {
              edit(pace, edits, leadMillis);
            }
          } finally {
            editsInForceUntilMillis = Long.MAX_VALUE;
          }
        });
  }

  /// Cuts the run short at a timetable's time that has not come yet, or later if an edit has been
  /// sent that would then be too near the end. Returns the time that it chose.
  public synchronized long endAt(long timetableMillis) {
    endMillis = Math.max(timetableMillis, lastEditMillis + 1 + Territory.QUIET_END_MILLIS);
    return endMillis;
  }

  /// Has each gateway that is behind give up the real time until then. It sends every position all
  /// the same, but from then on later than the timetable says.
  public void shedUntil(long realMillis) {
    shedUntilMillis = realMillis;
  }

  /// Rows that have been handed to the senders and are not yet saved.
  public long unacknowledged() {
    return offered.sum() - acknowledged.sum();
  }

  public long acknowledged() {
    return acknowledged.sum();
  }

  public Latencies latencies() {
    return latencies;
  }

  /// Throws if a gateway or the editor has given up.
  public void check() throws InterruptedException {
    crew.check();
  }

  /// Waits until everything is sent and acknowledged.
  public void finish() throws InterruptedException {
    crew.join();
  }

  @Override
  public void close() {
    crew.close();
    senders.forEach(Uplink::close);
  }

  private void drive(
      int index, RunClocks pace, long datedFromMillis, Consumer<PositionWriter> witness)
      throws InterruptedException {
    Gateway gateway = gateways.get(index);
    Uplink sender = senders.get(index);
    Kind acknowledgement =
        gateway.carriesStorm() ? Kind.STORM_ACKNOWLEDGEMENT : Kind.ACKNOWLEDGEMENT;
    PositionWriter rows = new PositionWriter();
    long shedMillis = 0;
    for (long next = 0; !gateway.isDone(); ) {
      long resumeMillis = shedUntilMillis;
      if (next < resumeMillis) {
        shedMillis += pace.timetableAt(resumeMillis) - pace.timetableAt(next);
        next = resumeMillis;
      }
      long scheduled = pace.nextBatchMillis(index, next);
      next = scheduled + 1;
      pace.sleepUntil(scheduled);
      long untilMillis = pace.timetableAt(scheduled) - shedMillis;
      while (untilMillis >= editsInForceUntilMillis) {
        Thread.sleep(10);
      }
      rows.clear();
      gateway.endAt(endMillis - shedMillis);
      gateway.emit(untilMillis, datedFromMillis, rows);
      int count = rows.rows();
      if (count > 0) {
        offered.add(count);
        if (!gateway.carriesStorm()) {
          latencies.record(Kind.OFFER, scheduled, pace.nowMillis(), count);
        }
        var _ =
            sender
                .send(rows, Duration.ofMillis(pace.nowMillis() - scheduled))
                .thenRun(
                    () -> {
                      acknowledged.add(count);
                      latencies.record(acknowledgement, scheduled, pace.nowMillis(), count);
                    });
        witness.accept(rows);
      }
    }
    sender.flush();
  }

  private void edit(RunClocks pace, List<Load.Edit> edits, long leadMillis)
      throws InterruptedException {

    for (int next = 0; next < edits.size(); ) {
      pace.sleepUntil(
          Math.floorDiv(pace.nowMillis(), EDIT_BATCH_MILLIS) * EDIT_BATCH_MILLIS
              + EDIT_BATCH_MILLIS);
      var features = new ByteArrayOutputStream();
      while (next < edits.size()
          && pace.realAt(edits.get(next).timeMillis()) - leadMillis <= pace.nowMillis()
          && claim(edits.get(next))) {
        features.writeBytes(edits.get(next++).feature());
      }
      if (features.size() > 0) {
        Zones.save(client.http(), features.toByteArray());
      }
      if (next == edits.size() || !isWanted(edits.get(next))) {
        return;
      }
      if (leadMillis > 0) {
        editsInForceUntilMillis = edits.get(next).timeMillis();
      }
    }
  }

  private void editSingly(RunClocks pace, List<Load.Edit> edits) throws InterruptedException {
    var sender = new SingleEdits(client.http(), pace, latencies);
    for (Load.Edit edit : edits) {
      pace.sleepUntil(pace.realAt(edit.timeMillis()));
      if (!claim(edit)) {
        break;
      }
      sender.send(edit);
    }
    sender.finish();
  }

  private boolean isWanted(Load.Edit edit) {
    return edit.timeMillis() < endMillis - Territory.QUIET_END_MILLIS;
  }

  private synchronized boolean claim(Load.Edit edit) {
    lastEditMillis = isWanted(edit) ? edit.timeMillis() : lastEditMillis;
    return isWanted(edit);
  }
}
