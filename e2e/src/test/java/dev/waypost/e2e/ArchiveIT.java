package dev.waypost.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.waypost.fleet.local.FreePorts;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// The release archive, unpacked away from the checkout and used as the README says.
class ArchiveIT {
  private static final Pattern METRIC = Pattern.compile("\\b(waypost|process|jvm)_[a-z_]+");

  @TempDir Path folder;

  @Test
  void runsTheReadmeAndHasTheMetricsThatItsRulesAndDashboardName() throws Exception {
    assumeTrue(System.getProperty("quick") == null, "a quick build makes no archive");
    Shell shell = new Shell(folder).export("JAVA_HOME", System.getProperty("java.home"));
    Path target = Path.of(System.getProperty("waypost.jar")).getParent();
    shell.lines(
        "mkdir release && tar xzf '%s'/waypost-*.tar.gz -C release --strip-components 1"
            .formatted(target));
    try {
      List<String> env =
          shell.lines(
              """
              release/waypost cluster up --dir fleet --nodes 1 --port %d --wait >&2
              source fleet/env && echo "$WAYPOST_URL" && echo "$WAYPOST_KEY"
              """
                  .formatted(FreePorts.find(1)));
      shell.export("WAYPOST_URL", env.get(0)).export("WAYPOST_KEY", env.get(1));
      ManualPage.run("README.md", shell);

      List<String> served =
          metricsIn(
              shell.lines(
                  """
                  release/waypost sinks add webhook "$WAYPOST_URL/healthz" >&2
                  until curl -sS "$WAYPOST_URL/metrics" >metrics && grep -q waypost_sink metrics; do sleep 0.2; done
                  cat metrics
                  """));
      assertThat(
              metricsIn(
                  shell.lines("cat release/deploy/{prometheus-rules.yml,grafana-dashboard.json}")))
          .hasSizeGreaterThan(20)
          .isSubsetOf(served);
    } finally {
      shell.run("release/waypost cluster down --dir fleet");
    }
  }

  private static List<String> metricsIn(List<String> lines) {
    return METRIC
        .matcher(String.join("\n", lines))
        .results()
        .map(MatchResult::group)
        .distinct()
        .toList();
  }
}
