package dev.waypost.cli;

import static java.net.HttpURLConnection.HTTP_NOT_FOUND;

import dev.waypost.client.HttpApi;
import dev.waypost.client.WaypostException;
import dev.waypost.model.Ids;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/// Whom a command acts for.
final class OperatorOption {
  private static final Duration POLL_GAP = Duration.ofMillis(500);

  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  private @Nullable String name;

  @Option(
      names = "--operator",
      paramLabel = "NAME",
      description = "The operator to act for. A key or a file that names another is refused.")
  void setName(@Nullable String given) {
    if (given != null && given.isBlank()) {
      throw new ParameterException(command.commandLine(), "--operator is empty");
    }
    name = given;
  }

  @Nullable String name() {
    return name;
  }

  String nameOrDefault() {
    return Objects.requireNonNullElse(name, Ids.DEFAULT_OPERATOR);
  }

  /// Returns whether it had to wait, because the operator named did not exist yet.
  boolean awaitFirstUse(HttpApi http) throws InterruptedException {
    if (name == null || exists(name, http)) {
      return false;
    }
    System.err.println("There is no operator '" + name + "' yet. Waiting for its first use.");
    do {
      Thread.sleep(POLL_GAP);
    } while (!exists(name, http));
    return true;
  }

  private static boolean exists(String operator, HttpApi http) {
    try {
      // Unlike most requests, this one needs no group's quorum.
      var _ = http.get(HttpApi.path("/v1/erasures/count", "operator", operator));
      return true;
    } catch (WaypostException e) {
      if (e.status() != HTTP_NOT_FOUND) {
        throw e;
      }
      return false;
    }
  }

  /// Call when a question about one operator has found nothing. If the admin key asked about
  /// `default` for want of a name, that must not pass for an empty month of everyone's.
  void explainNothingFound(ClusterOptions cluster) throws IOException {
    if (name != null) {
      return;
    }
    List<String> others;
    try (var client = cluster.connect()) {
      if (client.operator().isPresent()) {
        return;
      }
      others = Answers.parse(client.http().get("/v1/operators")).findValuesAsText("name");
    }
    boolean inUse = others.remove(Ids.DEFAULT_OPERATOR);
    if (others.isEmpty()) {
      return;
    }
    String advice =
        "with no --operator, the admin key acts for the operator 'default', which has %s. Name another, such as --operator %s"
            .formatted(inUse ? "none of these" : "never been used", others.getFirst());
    if (!inUse) {
      throw new IllegalArgumentException(advice);
    }
    System.err.println("Nothing was found: " + advice);
  }
}
