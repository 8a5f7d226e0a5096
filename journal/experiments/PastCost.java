package dev.waypost.store;

import static dev.waypost.store.HeadCost.*;

import dev.waypost.model.*;
import java.io.*;
import java.nio.file.*;
import java.util.*;

/// What a shard of scale 1 pays for its alerts' head and segments, for merging, and for reading one
/// device's past as a review does: FILE-OF-ShardEntries FOLDER. One row in 37 raises an alert.
public class PastCost {
  static final int SEGMENTS = 14;

  public static void main(String[] args) throws Exception {
    List<byte[]> entries = new ArrayList<>();
    var batch = new PositionBatch();
    long rows = 0;
    try (var in = new DataInputStream(new FileInputStream(args[0]))) {
      while (in.available() > 0) {
        entries.add(in.readNBytes(in.readInt()));
        rows += batch.decode(entries.getLast(), 0, entries.getLast().length).size();
      }
    }
    List<Position> asked = new ArrayList<>();
    for (var row = PositionCursor.over(entries.get(100)); row.next() && asked.size() < 1500; ) {
      asked.add(row.toPosition());
    }
    DurableFiles.deleteTree(Path.of(args[1]));
    var slots = new SlotRange(SlotRange.SLOTS * 3 / 12, SlotRange.SLOTS * 4 / 12 + 1);
    var history = ShardHistory.open(new SegmentFolder(Path.of(args[1])), slots, Manifest.empty(slots), Runnable::run);
    var onlyAlerts = ShardHistory.open(new SegmentFolder(Path.of(args[1], "alerts")), slots, Manifest.empty(slots), Runnable::run);
    history.setPacking(Packing.UNLIMITED);
    var random = new Random(1);
    var context = new ShardHistory.Context(77, 0, List.of(), List.of(), Map.of());
    var alerts = new AlertWriter();
    var none = new PositionBatch();
    for (int segment = 0; segment < SEGMENTS; segment++) {
      long share = segment < 4 ? Long.MAX_VALUE : rows * (SEGMENTS - 4);
      for (int i = 0; i < entries.size(); i++) {
        long millis = START + 50_000L * segment + 100 * i + 100;
        batch.decode(entries.get(i), 0, entries.get(i).length);
        alerts.clear();
        for (int row = random.nextInt(37); row < batch.size(); row += 37) {
          byte[] zone = ("z12-" + random.nextInt(1_000_000)).getBytes();
          alerts.beginGroup(batch.array(), batch.offset(row), 0, millis / 5000, millis / 5000, millis, 1, 2);
          if (random.nextBoolean()) alerts.enter(zone, 0, zone.length, 1, 0);
          else alerts.stay(Alert.Type.EXIT, zone, 0, zone.length, 1, 0, 1, 0, 7, millis - random.nextInt(600_000), millis - 5000, 0);
          alerts.endGroup();
        }
        time("append alerts", share, () -> onlyAlerts.append(millis * 1000, none, alerts.array(), alerts.size(), context));
        history.append(millis * 1000, batch, alerts.array(), alerts.size(), context);
      }
      time("write alerts", share, onlyAlerts::cut);
      history.cut();
      Manifest captured = history.checkpoint().join();
      Manifest[] saved = {captured};
      time("merge", share, () -> saved[0] = history.repack(captured));
      history.adopt(saved[0]);
      history.keepOnly(saved[0]);
    }
    for (int pass = 0; pass < 4; pass++) {
      long count = pass == 0 ? Long.MAX_VALUE : 3L * asked.size() * SEGMENTS;
      time("track, a segment", count, () -> { for (Position each : asked) history.positions().forEachSince(each.operator(), each.device(), 0, _ -> true); });
      time("visits, a segment", count, () -> {
        for (Position each : asked) history.visits().newestVersions(Selection.of(each.operator()).withDevice(each.device()), 0, Long.MAX_VALUE, 50_000);
      });
    }
    PASS.forEach((name, figure) -> System.out.printf("%-22s %9.1f%n", name, figure));
    System.out.println(onlyAlerts.sizeBytes(onlyAlerts.segments().getLast()) + " bytes in a segment of alerts");
    DurableFiles.deleteTree(Path.of(args[1]));
  }
}
