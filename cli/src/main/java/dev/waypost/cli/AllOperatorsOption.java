package dev.waypost.cli;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/// Whether to cover every operator.
final class AllOperatorsOption {
  @Option(
      names = "--all-operators",
      description = "Cover every operator, later ones too. Needs the admin key.")
  private boolean isGiven;

  boolean isGiven() {
    return isGiven;
  }

  /// As a query's parameter.
  @Nullable String value() {
    return isGiven ? "true" : null;
  }
}
