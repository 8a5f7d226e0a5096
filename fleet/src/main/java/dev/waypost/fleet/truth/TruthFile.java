package dev.waypost.fleet.truth;

import dev.waypost.fleet.sim.RunRecipe;
import dev.waypost.fleet.world.Territory;
import dev.waypost.fleet.world.Vehicle;
import dev.waypost.formats.text.CsvWriter;
import dev.waypost.formats.value.TimeReader;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Gatherers;

/// Writes the true visits as `truth.csv`, for people and outside programs. `check` does not read
/// it, but works them out again from the manifest.
public final class TruthFile {
  private static final int DEVICES_AT_ONCE = 512;

  private TruthFile() {}

  public static void write(Territory world, RunRecipe run, Path folder) throws IOException {
    run.write(folder);
    try (OutputStream out = Files.newOutputStream(folder.resolve("truth.csv"))) {
      CsvWriter csv = new CsvWriter(out);
      csv.row(
          "operator",
          "device",
          "zone",
          "kind",
          "entered_at",
          "left_at",
          "near_from",
          "near_to",
          "most_episodes",
          "exit_due",
          "linger");
      Iterator<List<Vehicle>> batches =
          world
              .devices()
              .filter(run.slice()::holds)
              .gather(Gatherers.windowFixed(DEVICES_AT_ONCE))
              .iterator();
      while (batches.hasNext()) {
        List<Vehicle> devices = batches.next();
        List<List<TrueVisit>> visits =
            devices.parallelStream().map(device -> Truth.visits(world, device)).toList();
        for (int i = 0; i < devices.size(); i++) {
          for (TrueVisit visit : visits.get(i)) {
            writeRow(devices.get(i), visit, run.startMillis(), csv);
          }
        }
      }
      csv.flush();
    }
  }

  private static void writeRow(Vehicle device, TrueVisit visit, long startMillis, CsvWriter csv)
      throws IOException {
    csv.text(device.operator()).text(device.name()).text(visit.zone()).plain(label(visit.kind()));
    for (long millis :
        new long[] {
          visit.enteredMillis(), visit.leftMillis(), visit.nearFromMillis(), visit.nearToMillis()
        }) {
      csv.plain(millis == TrueVisit.NEVER ? "" : TimeReader.format(startMillis + millis));
    }
    csv.number(visit.mostEpisodes())
        .plain(Boolean.toString(visit.over()))
        .plain(label(visit.linger()))
        .endRow();
  }

  static String label(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
