package dev.waypost.fleet.drive;

import dev.waypost.client.AlertFeed;
import dev.waypost.client.HttpApi;
import dev.waypost.client.WaypostClient;
import dev.waypost.fleet.check.Evidence;
import dev.waypost.fleet.check.Evidence.Role;
import dev.waypost.fleet.sim.Load;
import dev.waypost.formats.position.PositionOptions;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// One load played against a cluster while its alerts are followed, timed and kept as evidence.
/// Benchmarks, the demo and the fault test differ only in what they do meanwhile.
public final class Trial implements AutoCloseable {

  private static final int MOST_DEVICES_SAMPLED = 100;

  /// How a trial is recorded.
  ///
  /// @param editLeadMillis above 0, edits carry `effective_at` and are sent this far ahead
  /// @param auditOneIn one device in so many has its positions read back; 0 for none
  /// @param followed the slots whose alerts are followed, each range by a reader of its own
  public record Rules(long editLeadMillis, long auditOneIn, List<SlotRange> followed) {}

  /// Some devices went on waiting, so the evidence lacks their last alerts.
  public static final class UnsettledException extends IOException {
    private static final long serialVersionUID = 1;

    UnsettledException(String message) {
      super(message);
    }
  }

  private record Audited(String operator, String device) {}

  private final WaypostClient client;
  private final Load load;
  private final Rules rules;
  private final Evidence evidence;
  private final Driver driver;
  private final List<AlertFeed> feeds = new ArrayList<>();
  private final List<String> startCursors = new ArrayList<>();
  private final Set<Audited> audited = ConcurrentHashMap.newKeySet();
  private final LongAdder alerts = new LongAdder();
  private @Nullable Reader reader;

  /// Gets ready to start. The load's zones must be in force already.
  public Trial(
      WaypostClient client, Supplier<Uplink> uplinks, Load load, Rules rules, Evidence evidence) {
    this.client = client;
    this.load = load;
    this.rules = rules;
    this.evidence = evidence;
    for (SlotRange slots : rules.followed()) {
      try (AlertFeed now = client.alerts(null, "now", slots)) {
        startCursors.add(now.next(Duration.ZERO).cursor());
      }
      feeds.add(client.alerts(null, startCursors.getLast(), slots));
    }
    driver = new Driver(client, uplinks, load);
  }

  /// @param datedFromMillis the time since 1970 that the timetable's 0 stands for
  /// @param watcher also shown each page of alerts
  public void start(RunClocks pace, long datedFromMillis, Consumer<byte[]> watcher) {
    List<Load.Edit> edits = load.edits(rules.editLeadMillis() > 0 ? datedFromMillis : null);
    AlertTimer timer = new AlertTimer(load, pace, driver.latencies(), load.redrawMillis());
    ObjLongConsumer<byte[]> listener =
        (groups, readMillis) -> {
          alerts.add(timer.time(groups, readMillis));
          evidence.addAlerts(Role.LOG, groups);
          watcher.accept(groups);
        };
    reader = new Reader(feeds, pace, listener);
    driver.startEdits(pace, edits, rules.editLeadMillis());
    driver.startPositions(pace, datedFromMillis, rules.auditOneIn() > 0 ? this::audit : _ -> {});
  }

  public Driver driver() {
    return driver;
  }

  public long alerts() {
    return alerts.sum();
  }

  /// Where the alert log of the first range followed stood before the trial.
  public String startCursor() {
    return startCursors.getFirst();
  }

  /// Sleeps, but throws as soon as a sender or the reader has given up.
  public void runUntil(RunClocks pace, long realMillis) throws InterruptedException {
    while (pace.nowMillis() < realMillis) {
      pace.sleepUntil(Math.min(realMillis, pace.nowMillis() + 1_000));
      driver.check();
      if (reader != null) {
        reader.check();
      }
    }
  }

  /// Waits until every position is acknowledged and judged and every alert read, then reads the
  /// audited positions back.
  public void finish() throws IOException, InterruptedException {
    driver.finish();
    new Settling(client.http()::get, Duration.ofMillis(load.slowIntervalMillis()), load::isSlow)
        .await(Settling.PATIENCE);
    readBack();
  }

  /// The rest of [#finish], for a cluster that has not settled.
  public void readBack() throws IOException, InterruptedException {
    if (reader != null) {
      reader.finish();
    }
    List<Audited> queries =
        rules.auditOneIn() == 1
            ? audited.stream()
                .map(Audited::operator)
                .distinct()
                .map(operator -> new Audited(operator, ""))
                .toList()
            : List.copyOf(audited);
    for (Audited query : queries) {
      String path =
          HttpApi.path(
              "/v1/positions",
              "operator",
              query.operator(),
              "device",
              query.device().isEmpty() ? null : query.device());
      evidence.addPositionFile(Role.SAVED, client.http().stream(path), PositionOptions.DEFAULT);
    }
  }

  /// Adds to the evidence what has been presumed since [#finish], which others may have seen.
  public void readOn(RunClocks pace) throws InterruptedException {
    try (var rest = new Reader(feeds, pace, (groups, _) -> evidence.addAlerts(Role.LOG, groups))) {
      rest.finish();
    }
  }

  @Override
  public void close() {
    driver.close();
    feeds.forEach(AlertFeed::close);
    if (reader != null) {
      reader.close();
    }
  }

  /// A trial ends well only if all that it sent was acknowledged, so what is sent counts as that.
  private void audit(PositionWriter batch) {
    PositionWriter chosen = new PositionWriter(64);
    for (PositionCursor row = batch.cursor(); row.next(); ) {
      if (Long.remainderUnsigned(row.keyHash() >>> 20, rules.auditOneIn()) == 0
          && admit(new Audited(row.operator(), row.device()))) {
        chosen.add(row);
      }
    }
    evidence.addPositions(Role.ACKNOWLEDGED, chosen.toByteArray());
  }

  /// A sample is read back device by device, so it stops growing even if new devices keep coming.
  private boolean admit(Audited device) {
    if (rules.auditOneIn() == 1 || audited.size() < MOST_DEVICES_SAMPLED) {
      audited.add(device);
    }
    return audited.contains(device);
  }
}
