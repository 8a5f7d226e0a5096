package dev.waypost.cli;

import java.util.List;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;

/// Refuses by name an option that would have no effect.
final class UnusedOptions {
  private UnusedOptions() {}

  /// Only the last command of a line runs, and it knows nothing of the options of those before it.
  static void refuseBeforeSubcommands(ParseResult parsed) {
    for (ParseResult each = parsed; each.hasSubcommand(); each = each.subcommand()) {
      CommandSpec next = each.subcommand().commandSpec();
      for (OptionSpec option : each.matchedOptions()) {
        String name = option.longestName();
        if (!option.usageHelp() && !option.versionHelp()) {
          String advice =
              next.findOption(name) == null ? "%s does not go with '%s'" : "put %s after '%s'";
          throw new ParameterException(next.commandLine(), advice.formatted(name, next.name()));
        }
      }
    }
  }

  /// @param occasion such as "with --out"
  static void refuse(CommandSpec command, String occasion, List<String> names) {
    for (String name : names) {
      if (command.commandLine().getParseResult().hasMatchedOption(name)) {
        throw new ParameterException(command.commandLine(), name + " has no effect " + occasion);
      }
    }
  }
}
