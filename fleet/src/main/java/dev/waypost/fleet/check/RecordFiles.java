package dev.waypost.fleet.check;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.waypost.fleet.check.Evidence.Role;
import dev.waypost.formats.alert.AlertJson;
import dev.waypost.formats.position.PositionCsvWriter;
import dev.waypost.model.Position;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/// Writes evidence in the public formats, so that `check`, or a checker of one's own, can read it.
public final class RecordFiles {
  private RecordFiles() {}

  public static void write(Evidence evidence, Path folder) throws IOException {
    writeAlerts(evidence, Role.LOG, folder.resolve("alerts.ndjson"));
    writeAlerts(evidence, Role.REREAD, folder.resolve("reread.ndjson"));
    writeAlerts(evidence, Role.SEEN, folder.resolve("seen.ndjson"));
    writeAlerts(evidence, Role.REFERENCE, folder.resolve("calm.ndjson"));
    writePositions(evidence, Role.ACKNOWLEDGED, folder.resolve("sent.csv"));
    writePositions(evidence, Role.SAVED, folder.resolve("saved.csv"));
  }

  private static void writeAlerts(Evidence evidence, Role role, Path file) throws IOException {
    try (OutputStream out = Files.newOutputStream(file);
        JsonGenerator json = AlertJson.generator(out)) {
      for (var dossiers = evidence.dossiers().iterator(); dossiers.hasNext(); ) {
        for (AlertSighting sighting : dossiers.next().alerts(role)) {
          AlertJson.writeLine(sighting.alert(), json);
        }
      }
    }
  }

  private static void writePositions(Evidence evidence, Role role, Path file) throws IOException {
    try (OutputStream out = Files.newOutputStream(file)) {
      PositionCsvWriter csv = new PositionCsvWriter(out);
      for (var dossiers = evidence.dossiers().iterator(); dossiers.hasNext(); ) {
        for (Position position : dossiers.next().positions(role)) {
          csv.write(position);
        }
      }
      csv.flush();
    }
  }
}
