package dev.waypost.cli;

import dev.waypost.client.HttpApi;
import dev.waypost.client.WaypostException;
import dev.waypost.cluster.objects.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "backup",
    description = "Copy a running cluster into a folder or a bucket. Needs the admin key.",
    footer = {
      "",
      "Run again on the same place, it fetches only the history that is new, and the earlier",
      "backup stays whole until this one is. To start a new cluster from it:",
      "  waypost cluster up --dir NEW -- --restore PLACE",
      "or give every founding node --restore PLACE.",
      "",
      "A bucket is reached with the usual settings: AWS_REGION, AWS_ACCESS_KEY_ID,",
      "AWS_SECRET_ACCESS_KEY and, for a store other than Amazon's, AWS_ENDPOINT_URL."
    })
final class BackupCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "PLACE",
      description =
          "A folder or s3://BUCKET/PATH: empty, new, or an earlier backup of this cluster.")
  private ObjectStore store;

  @Option(
      names = "--every",
      paramLabel = "TIME",
      description =
          "Go on, and begin a backup this often, such as 5m. Exits only if the first fails.")
  private @Nullable Duration every;

  @Mixin private ClusterOptions cluster;
  @Spec private CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (every != null && (every.toSeconds() < 1 || every.toDays() > 365)) {
      throw new ParameterException(spec.commandLine(), "--every must be from 1s to 365d");
    }
    long beganNanos = System.nanoTime();
    boolean isWhole = backUp(beganNanos);
    while (every != null) {
      Thread.sleep(every.minusNanos(System.nanoTime() - beganNanos));
      beganNanos = System.nanoTime();
      try {
        backUp(beganNanos);
      } catch (IOException | RuntimeException e) {
        System.err.println("This backup failed, and another will follow: " + Failures.describe(e));
      }
    }
    return isWhole ? 0 : 1;
  }

  /// Returns whether the backup has everything.
  private boolean backUp(long beganNanos) throws IOException {
    try (var client = cluster.connect()) {
      BackupRun.Outcome outcome = BackupRun.take(client.http(), store);
      report(client.http(), Duration.ofNanos(System.nanoTime() - beganNanos));
      System.err.printf(
          "The backup has everything acknowledged before %s%s.%n",
          outcome.backup().takenAt(),
          outcome.lost().isEmpty()
              ? ""
              : ", except these files, which are damaged or missing in the archive: "
                  + String.join(", ", outcome.lost()));
      return outcome.lost().isEmpty();
    }
  }

  /// The backup is whole even if the cluster cannot be told.
  private void report(HttpApi http, Duration took) {
    String query =
        "?took_s=" + took.toSeconds() + "&every_s=" + (every == null ? 0 : every.toSeconds());
    try {
      http.send("PUT", "/v1/backup/latest" + query, "application/json", new byte[0]);
    } catch (WaypostException e) {
      System.err.println("The cluster's metrics will not show this backup: " + e.getMessage());
    }
  }
}
