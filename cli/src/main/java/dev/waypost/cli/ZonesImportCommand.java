package dev.waypost.cli;

import dev.waypost.client.WaypostClient;
import dev.waypost.formats.FormatException;
import dev.waypost.formats.zone.ZoneOptions;
import dev.waypost.formats.zone.ZoneReader;
import dev.waypost.formats.zone.ZoneSpelling;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "import",
    description = {
      "Save the zones of a file. Importing it again is harmless.",
      "Up to 30 MiB of GeoJSON is one edit: all of it is saved, or none. More goes in several."
    })
final class ZonesImportCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "FILE",
      description = "GeoJSON, KML, KMZ or CSV, gzipped or not; - for standard input.")
  private Path path;

  /// It gives silent devices their alerts up to an hour sooner. It is off since a backlog may yet
  /// show that they were elsewhere. Turn it on if the devices store no positions while they are out
  /// of reach. See journal/zone-edits.md.
  @Option(
      names = "--reclassify",
      description =
          "Judge silent devices by the new zones now, where they were last seen. Otherwise each has up to an hour to send a backlog.")
  private boolean reclassify;

  @Mixin private OperatorOption operator;
  @Mixin private ZoneFlags flags;
  @Mixin private TimeFlags times;
  @Mixin private ClusterOptions cluster;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (WaypostClient client = cluster.connect();
        var upload = new ZoneUpload(client.http(), ZoneUpload.REQUEST_BYTES)) {
      String summary = InputFile.read(path, file -> upload(file, client, upload));
      System.err.println(summary);
    }
    return 0;
  }

  private String upload(InputFile file, WaypostClient client, ZoneUpload upload)
      throws IOException {
    Optional<String> own = ClusterOptions.ownOperator(client, operator.name());
    ZoneOptions options =
        flags
            .options(
                own.orElse(operator.nameOrDefault()),
                own.isPresent() || operator.name() != null,
                times.times())
            .withSpelling(ZoneSpelling.AS_GIVEN);
    long read = 0;
    try (ZoneReader reader = ZoneReader.open(file.stream(), options, file::complain)) {
      for (var batch = reader.nextEntries(); !batch.isEmpty(); batch = reader.nextEntries()) {
        upload.add(batch);
        read += batch.size();
        file.progress(read, "zones");
      }
    } catch (FormatException e) {
      throw new FormatException(e.getMessage() + "\nNothing was saved.");
    }
    if (read == 0) {
      throw new FormatException("it holds no zones");
    }
    upload.finish();
    if (reclassify) {
      upload.reclassify();
    }
    return "Imported %s: %,d changed, %,d unchanged."
            .formatted(Words.count(read, "zone"), upload.changed(), read - upload.changed())
        + (upload.inForce() ? "" : " They are saved, but some shard had yet to learn of them.");
  }
}
