package dev.waypost.cli;

import dev.waypost.model.Ids;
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
}
