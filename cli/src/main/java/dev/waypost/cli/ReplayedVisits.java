package dev.waypost.cli;

import dev.waypost.engine.Replay;
import dev.waypost.formats.text.CsvWriter;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.model.DurableFiles;
import dev.waypost.record.LocalRecord;
import dev.waypost.record.Unjudged;
import dev.waypost.server.api.ExitCauses;
import dev.waypost.server.api.ShownVisit;
import dev.waypost.server.api.VisitShower;
import dev.waypost.server.sink.ZoneHours;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/// Keeps what a replay judges in a temporary folder, as a shard would, to correct and print its
/// visits at the end.
final class ReplayedVisits implements Closeable {
  private final Path folder;
  private final LocalRecord record;
  private final VisitShower shower;

  ReplayedVisits(ZoneCatalog zones, Replay replay) throws IOException {
    folder = Files.createTempDirectory("waypost-replay");
    record = new LocalRecord(zones, replay::engine, folder);
    shower = new VisitShower(ExitCauses.of(zones.revisions()), ZoneHours.in(zones));
    replay.setListener(record);
  }

  /// Call it once the replay has finished. Returns the stretches that could not be judged.
  List<Unjudged> print(OutputStream output) throws IOException {
    List<Unjudged> unjudged = record.settle();
    try (output) {
      var csv = new CsvWriter(output);
      ShownVisit.writeHeader(csv);
      record.forEachVisit((operator, visit) -> shower.show(operator, visit).writeTo(csv));
      csv.flush();
    }
    return unjudged;
  }

  @Override
  public void close() throws IOException {
    DurableFiles.deleteTree(folder);
  }
}
