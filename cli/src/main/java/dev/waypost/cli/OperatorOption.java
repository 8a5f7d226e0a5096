package dev.waypost.cli;

import dev.waypost.model.Ids;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/// Whom a command acts for.
final class OperatorOption {
  @Option(
      names = "--operator",
      paramLabel = "NAME",
      description = "The operator to act for. A key or a file that names another is refused.")
  private @Nullable String name;

  @Nullable String name() {
    return name;
  }

  String nameOrDefault() {
    return Objects.requireNonNullElse(name, Ids.DEFAULT_OPERATOR);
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
