package dev.waypost.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.catalog.Generations;
import dev.waypost.catalog.ZoneStore;
import dev.waypost.cluster.shard.Entry;
import dev.waypost.engine.storage.Spill;
import dev.waypost.geo.grid.IndexOptions;
import dev.waypost.legacy.LegacyEngine;
import dev.waypost.model.Alert;
import dev.waypost.model.AlertCursor;
import dev.waypost.model.ByteReader;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.MalformedException;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.SlotRange;
import dev.waypost.store.AlertLog;
import dev.waypost.store.AlertPlace;
import dev.waypost.store.Manifest;
import dev.waypost.store.PositionArchive;
import dev.waypost.store.Purge;
import dev.waypost.store.SegmentFolder;
import dev.waypost.store.SegmentId;
import dev.waypost.store.Selection;
import dev.waypost.store.ShardHistory;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/// Decodes every file in the folder of a backup, or of a node that is not running, whether or not
/// anything lists it.
final class NodeFiles {
  final List<Position> positions = new ArrayList<>();
  final List<Alert> alerts = new ArrayList<>();

  /// The devices that the engine of some checkpoint or save knows.
  final Set<String> devices = new HashSet<>();

  private final String operator;
  private final List<String> fleet;

  NodeFiles(Path node, String operator, List<String> fleet, Path scratch) throws IOException {
    this(node, node, operator, fleet, scratch);
  }

  /// Decodes copies of files, with the zones of a node that is not running.
  NodeFiles(Path copies, Path node, String operator, List<String> fleet, Path scratch)
      throws IOException {
    this.operator = operator;
    this.fleet = fleet;
    try (Stream<Path> files = Files.walk(copies)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        if (file.toString().endsWith(".segment")) {
          readSegment(file, Files.createTempDirectory(scratch, "segment"));
        } else if (file.toString().matches(".*/shard.*/(checkpoint|save)")) {
          readEngine(file, node.resolve("state/catalog"));
        } else if (file.toString().matches(".*/shard.*/log_[^/]*")) {
          readLog(file);
        }
        readRows(Files.readAllBytes(file));
      }
    }
  }

  private void readSegment(Path file, Path scratch) throws IOException {
    String[] name = file.getFileName().toString().replace(".segment", "").split("-", -1);
    var slots = new SlotRange(Integer.parseInt(name[1]), Integer.parseInt(name[2]));
    var kind = SegmentId.Kind.valueOf(name[0].toUpperCase(Locale.ROOT));
    long last = Long.parseLong(name[4]);
    var id =
        new SegmentId(
            kind,
            slots,
            Long.parseLong(name[3]),
            last,
            Long.parseLong(name[name.length - 1]),
            List.of());
    var one = new Manifest.Series(List.of(id), last);
    var none = new Manifest.Series(List.of(), last);
    boolean ofAlerts = kind == SegmentId.Kind.ALERTS;
    var manifest =
        new Manifest(
            slots,
            last,
            ofAlerts ? none : one,
            ofAlerts ? one : none,
            0,
            new Purge.Progress(0, 0),
            Map.of());
    Files.copy(file, scratch.resolve(id.fileName()));
    var history = ShardHistory.open(new SegmentFolder(scratch), slots, manifest, Runnable::run);

    PositionArchive.Page rows =
        history
            .positions()
            .read(
                Selection.of(operator),
                SlotRange.ALL,
                PositionArchive.Place.START,
                Integer.MAX_VALUE);
    for (var row = PositionCursor.over(rows.rows()); row.next(); ) {
      positions.add(row.toPosition());
    }
    AlertLog.Page groups =
        history.alerts().read(operator, SlotRange.ALL, AlertPlace.START, last, Integer.MAX_VALUE);
    assertThat(groups.complete() && rows.next() == null).isTrue();
    alerts.addAll(AlertCursor.over(groups.groups()).drain());
  }

  private void readEngine(Path checkpoint, Path catalog) throws IOException {
    try (var zones =
            Generations.open(catalog, ZoneStore.defaultMemoryBytes(), IndexOptions.DEFAULT);
        var in = new DataInputStream(new BufferedInputStream(Files.newInputStream(checkpoint)))) {
      in.skipNBytes(Integer.BYTES + 2 * Long.BYTES);
      in.skipNBytes(in.readInt()); // The voters.
      in.skipNBytes(in.readInt()); // The shard's preamble, or the span of a save.
      if (checkpoint.endsWith("save")) {
        in.skipNBytes(in.readInt()); // The notes.
        for (int length = in.readInt(); length > 0; length = in.readInt()) {
          readFinding(new ByteReader(in.readNBytes(length)));
        }
      }
      var engine =
          LegacyEngine.restoreAny(zones.current().catalog(), Spill.HEAP, in, SlotRange.ALL);
      fleet.stream().filter(device -> engine.queries().has(operator, device)).forEach(devices::add);
    }
  }

  private void readFinding(ByteReader in) {
    in.varint(); // The stamp.
    for (int behind = in.count(); behind > 0; behind--) {
      in.text();
    }
    AlertCursor.over(in.blob()).drain().stream()
        .filter(alert -> alert.operator().equals(operator))
        .forEach(alerts::add);
  }

  /// Its entries' rows may be packed.
  private void readLog(Path file) throws IOException {
    var in = new ByteReader(Files.readAllBytes(file));
    try {
      in.skip("RaftLog1".length());
      for (byte[] logged = in.blob(); logged.length > 0; logged = in.blob()) {
        in.skip(Integer.BYTES); // The checksum.
        var data = LogEntryProto.parseFrom(logged).getStateMachineLogEntry().getLogData();
        if (!data.isEmpty()) {
          var entry = new ByteReader(data.toByteArray());
          Entry.readFrom(entry);
          readRows(entry.raw(entry.remaining()));
        }
      }
    } catch (MalformedException e) {
      assertThat(in.remaining()).as("what is left of %s at %s", file, e).isZero();
    }
  }

  /// Finds rows as they were sent, each beginning with its device's key.
  private void readRows(byte[] bytes) {
    String text = new String(bytes, StandardCharsets.ISO_8859_1);
    for (String device : fleet) {
      String key = new String(DeviceKey.of(operator, device), StandardCharsets.ISO_8859_1);
      for (int at = text.indexOf(key); at >= 0; at = text.indexOf(key, at + 1)) {
        try {
          var row = new PositionCursor().wrap(bytes, at, bytes.length - at);
          row.next();
          row.validate();
          positions.add(row.toPosition());
        } catch (MalformedException _) {
          // The key begins something other than a row.
        }
      }
    }
  }
}
