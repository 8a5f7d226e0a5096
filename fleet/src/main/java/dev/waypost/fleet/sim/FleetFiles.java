package dev.waypost.fleet.sim;

import dev.waypost.formats.position.PositionCsvWriter;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/// Writes a load as the files that `replay`, `zones import` and `send` take.
public final class FleetFiles {
  public static final String ZONES = "zones.ndjson";
  public static final String POSITIONS = "positions.csv";

  private static final int TICK_MILLIS = 100;

  private FleetFiles() {}

  /// Edits follow the first revisions, each with its `effective_at`.
  public static void writeZones(Load load, long startMillis, Path folder) throws IOException {
    try (OutputStream out = Files.newOutputStream(folder.resolve(ZONES));
        Stream<byte[]> zones = load.zones()) {
      for (Iterator<byte[]> batches = zones.iterator(); batches.hasNext(); ) {
        out.write(batches.next());
      }
      for (Load.Edit edit : load.edits(startMillis)) {
        out.write(edit.feature());
      }
    }
  }

  /// Rows are in arrival order, with `received_at`. Returns how many there are.
  public static long writePositions(Load load, long startMillis, Path folder) throws IOException {
    List<Gateway> gateways = load.gateways();
    PositionWriter rows = new PositionWriter();
    long count = 0;
    try (OutputStream out = Files.newOutputStream(folder.resolve(POSITIONS))) {
      PositionCsvWriter csv = new PositionCsvWriter(out);
      for (long now = TICK_MILLIS;
          !gateways.stream().allMatch(Gateway::isDone);
          now += TICK_MILLIS) {
        rows.clear();
        for (Gateway gateway : gateways) {
          gateway.emit(now, startMillis, rows);
        }
        for (PositionCursor row = rows.cursor(); row.next(); count++) {
          csv.write(receivedAt(row.toPosition(), startMillis + now));
        }
      }
      csv.flush();
    }
    return count;
  }

  /// The same position, with its time of arrival.
  public static Position receivedAt(Position p, long millis) {
    return new Position(
        p.operator(),
        p.device(),
        p.epoch(),
        p.seq(),
        p.timeMillis(),
        p.latE7(),
        p.lonE7(),
        p.accuracyDm(),
        p.speedDmps(),
        p.floor(),
        millis);
  }
}
