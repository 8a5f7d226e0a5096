package dev.waypost.cli;

import dev.waypost.fleet.check.Checker;
import dev.waypost.fleet.check.Evidence;
import dev.waypost.fleet.check.Evidence.Role;
import dev.waypost.fleet.sim.FleetSlice;
import dev.waypost.fleet.sim.RunRecipe;
import dev.waypost.fleet.truth.Explanation;
import dev.waypost.fleet.truth.Score;
import dev.waypost.fleet.world.Territory;
import dev.waypost.formats.archive.Gzip;
import dev.waypost.formats.position.PositionOptions;
import dev.waypost.model.Ids;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "check",
    description =
        "Tests an alert log against the promises, and against the truth if given. Exits 1 if a promise is broken.",
    footer = {"", "Example: waypost alerts | waypost check --truth fleet"})
final class CheckCommand implements Callable<Integer> {
  private static final Path STANDARD_INPUT = Path.of("-");

  @Parameters(
      arity = "0..1",
      paramLabel = "ALERTS",
      description = "The log, as alerts or replay prints it (default: standard input).")
  Path log = STANDARD_INPUT;

  @Option(
      names = "--truth",
      paramLabel = "DIR",
      description = "Score the log against the run that simulate wrote here.")
  @Nullable Path truth;

  @Option(
      names = "--sent",
      paramLabel = "FILE",
      description = "Positions that were acknowledged. Their received_at starts promise 5's clock.")
  List<Path> sent = new ArrayList<>();

  @Option(
      names = "--saved",
      paramLabel = "FILE",
      description = "What positions prints: must hold all that --sent does.")
  List<Path> saved = new ArrayList<>();

  @Option(
      names = "--operator",
      paramLabel = "NAME",
      description = "The operator of positions that name none.")
  String operator = Ids.DEFAULT_OPERATOR;

  @Option(
      names = "--seen",
      paramLabel = "FILE",
      description =
          "Alerts that a reader or sink got: each must be in the log. A read_at stops promise 5's clock.")
  List<Path> seen = new ArrayList<>();

  @Option(
      names = "--reread",
      paramLabel = "FILE",
      description = "The same log, read again later: must not have changed.")
  @Nullable Path reread;

  @Option(
      names = "--same-as",
      paramLabel = "FILE",
      description = "The log of another run on the same input: must be the same.")
  @Nullable Path reference;

  @Option(
      names = "--max-wrong",
      paramLabel = "N",
      description = "Also exit 1 above this many wrong visits per 10,000 clear ones.")
  double maxWrong = Double.POSITIVE_INFINITY;

  @Option(
      names = "--mistakes",
      description = "List each visit that was wrong, not found or flapped.")
  boolean mistakes;

  @Option(
      names = "--explain",
      paramLabel = "OPERATOR/DEVICE/ZONE",
      description = "Only show one pair's true and measured depths, position by position.")
  @Nullable String explain;

  @Override
  public Integer call() throws IOException {
    RunRecipe run = truth == null ? null : RunRecipe.read(truth);
    if (run == null && (explain != null || mistakes || Double.isFinite(maxWrong))) {
      throw new IllegalArgumentException("--explain, --mistakes and --max-wrong need --truth");
    }
    if (run != null && explain != null) {
      System.out.print(Explanation.of(new Territory(run.scenario()), explain));
      return 0;
    }
    FleetSlice slice = run == null ? FleetSlice.WHOLE : run.slice();
    try (Evidence evidence = new Evidence(slice::holds)) {
      addAlerts(evidence, Role.LOG, List.of(log));
      addAlerts(evidence, Role.SEEN, seen);
      addAlerts(evidence, Role.REREAD, reread == null ? List.of() : List.of(reread));
      addAlerts(evidence, Role.REFERENCE, reference == null ? List.of() : List.of(reference));
      addPositions(evidence, Role.ACKNOWLEDGED, sent);
      addPositions(evidence, Role.SAVED, saved);
      Checker.Verdict verdict = Checker.check(evidence, run);
      Score score = verdict.score();
      if (mistakes && score != null) {
        score.mistakes().forEach(System.out::println);
      }
      System.out.println(verdict.report());
      return verdict.findings().held() && (score == null || score.wrongPer10000() <= maxWrong)
          ? 0
          : 1;
    }
  }

  private static void addAlerts(Evidence evidence, Role role, List<Path> files) throws IOException {
    for (Path file : files) {
      try (InputStream in = open(file)) {
        evidence.addAlertLines(
            role, file.toString().endsWith(".gz") ? Gzip.open(in) : in, file.toString());
      }
    }
  }

  private void addPositions(Evidence evidence, Role role, List<Path> files) throws IOException {
    for (Path file : files) {
      evidence.addPositionFile(role, open(file), PositionOptions.withDefaultOperator(operator));
    }
  }

  private static InputStream open(Path file) throws IOException {
    return file.equals(STANDARD_INPUT) ? System.in : Files.newInputStream(file);
  }
}
