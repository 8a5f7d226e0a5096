package dev.waypost.store;

import static dev.waypost.store.HeadCost.*;

import dev.waypost.model.*;
import dev.waypost.model.pack.*;
import java.io.*;
import java.nio.file.*;
import java.util.*;
import java.util.zip.*;

/// For a Duel: a round of one shard's history on its owner and its standby, with caches that the
/// engine has emptied: FILE-OF-ShardEntries FOLDER OPERATORS-HELD-UP. One row in 30 raises an alert.
/// -Dshards is as for ShardEntries. The operators are held up for -Dheld.entries, in -Dheld.kinds ways.
public class RoundCost {
  static final List<byte[]> entries = new ArrayList<>(), groups = new ArrayList<>();
  static final List<Position> asked = new ArrayList<>();
  static final long[] OTHER = new long[1 << 19];
  static final PositionBatch batch = new PositionBatch(), none = new PositionBatch();
  static ShardHistory owner, standby, ofAlerts;
  static long rows;
  static int heldUp, round;

  public static void setUp(String[] args) throws Exception {
    var random = new Random(1);
    try (var in = new DataInputStream(new FileInputStream(args[0]))) {
      for (long millis = START; in.available() > 0; millis += 200) {
        batch.clear();
        for (int i = 0; i < 2; i++) {
          byte[] plain = in.readNBytes(in.readInt());
          batch.append(plain, 0, plain.length);
        }
        rows += batch.size();
        var packed = new ByteWriter();
        new RowPacker().pack(batch, packed);
        entries.add(packed.i64(0).i64(0).toByteArray());
        var alerts = new AlertWriter();
        for (int row = random.nextInt(30); row < batch.size(); row += 30) {
          byte[] zone = ("z12-" + random.nextInt(1_000_000)).getBytes();
          alerts.beginGroup(batch.array(), batch.offset(row), 0, 77, 77, millis, 1, 2);
          if (random.nextBoolean()) alerts.enter(zone, 0, zone.length, 1, 0);
          else alerts.stay(Alert.Type.EXIT, zone, 0, zone.length, 1, 0, 1, 0, 7, millis - random.nextInt(600_000), millis - 5000, 0);
          alerts.endGroup();
        }
        groups.add(alerts.toByteArray());
      }
    }
    for (var row = new PositionCursor().wrap(batch.array(), 0, batch.end()); row.next() && asked.size() < 400; ) asked.add(row.toPosition());
    heldUp = Integer.parseInt(args[2]);
    owner = open(args[1]);
    standby = open(args[1]);
    ofAlerts = open(args[1]);
    standby.setCodesPositions(false);
  }

  static ShardHistory open(String folder) throws IOException {
    int shards = Integer.getInteger("shards", 12);
    var slots = new SlotRange(SlotRange.SLOTS * (shards / 4) / shards, SlotRange.SLOTS * (shards / 4 + 1) / shards + 1);
    return ShardHistory.open(new SegmentFolder(Files.createTempDirectory(Files.createDirectories(Path.of(folder)), "")), slots, Manifest.empty(slots), Runnable::run);
  }

  public static Map<String, Double> pass() throws Exception {
    PASS.clear();
    for (int i = 0; i < entries.size(); i++) {
      long stamp = (START + 60_000L * round + 200 * i + 200) * 1000 + i * 7919 % 30_000;
      Map<String, Hindrance> held = new HashMap<>(Map.of(Hindrance.EVERYONE, new Hindrance(1000 + i / 100 * 50, 0, false)));
      for (int operator = 0; operator < heldUp && i < Integer.getInteger("held.entries", 100); operator++) held.put("op" + operator, new Hindrance(100 * round + i + 1 + operator % Integer.getInteger("held.kinds", 1), 0, false));
      var context = new ShardHistory.Context(77, 0, List.of(), List.of(), held);
      new RowUnpacker().unpack(new ByteReader(entries.get(i), 0, entries.get(i).length - 16), batch);
      for (int k = 0; k < OTHER.length; k += 8) OTHER[k]++;
      time("owner appends", rows, () -> owner.append(stamp, batch, new byte[0], 0, context));
      time("standby appends", rows, () -> standby.append(stamp, batch, new byte[0], 0, context));
      ofAlerts.append(stamp, none, groups.get(i), groups.get(i).length, new ShardHistory.Context(77, 0, List.of(), List.of(), Map.of()));
    }
    long since = (START + 60_000L * (round++ - 3)) * 1000;
    time("visits", asked.size(), () -> { for (Position each : asked) ofAlerts.visits().newestVersions(Selection.of(each.operator()).withDevice(each.device()), since, Long.MAX_VALUE, 50_000); });
    time("track", asked.size(), () -> { for (Position each : asked) owner.positions().forEachSince(each.operator(), each.device(), since, _ -> true); });
    time("code", rows, owner::cut);
    time("write alerts", rows, ofAlerts::cut);
    standby.cut();
    standby.adopt(owner.checkpoint().join());
    var sum = new CRC32();
    for (ShardHistory each : List.of(owner, ofAlerts)) sum.update(Files.readAllBytes(each.folder().file(each.segments().getLast())));
    PASS.put("checksum", (double) sum.getValue());
    return new LinkedHashMap<>(PASS);
  }
}
