package dev.waypost.cli;

import dev.waypost.model.Causes;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/// Tells the user what went wrong in one line. `WAYPOST_DEBUG=1` adds the stack trace.
final class Failures {
  /// What a shell reports for a program whose reader, such as `head`, has gone.
  private static final int BROKEN_PIPE = 141;

  private Failures() {}

  static int reportUsage(ParameterException failure, String[] args) {
    CommandLine command = failure.getCommandLine();
    PrintWriter err = command.getErr();
    if (!command.getSubcommands().isEmpty() && !(failure instanceof UnmatchedArgumentException)) {
      err.println(failure.getMessage());
      command.usage(err);
    } else {
      err.println("waypost: " + failure.getMessage());
      UnmatchedArgumentException.printSuggestions(failure, err);
      err.println("Try '" + command.getCommandSpec().qualifiedName() + " --help'.");
    }
    return CommandLine.ExitCode.USAGE;
  }

  static int report(Exception failure, CommandLine command, ParseResult parsed) {
    Throwable cause = unwrap(failure);
    if (cause instanceof Output.ClosedException) {
      return BROKEN_PIPE;
    }
    command.getErr().println("waypost: " + describe(cause));
    if (System.getenv("WAYPOST_DEBUG") != null) {
      failure.printStackTrace(command.getErr());
    }
    return CommandLine.ExitCode.SOFTWARE;
  }

  static String describe(Throwable cause) {
    return switch (cause) {
      case NoSuchFileException e -> e.getFile() + ": no such file";
      case AccessDeniedException e -> e.getFile() + ": permission denied";
      case NullPointerException _, IndexOutOfBoundsException _, ClassCastException _ ->
          "internal error (WAYPOST_DEBUG=1 shows where): " + cause;
      default -> Objects.requireNonNullElse(cause.getMessage(), cause.toString());
    };
  }

  private static Throwable unwrap(Throwable failure) {
    Throwable cause = Causes.unwrap(failure);
    return cause instanceof UncheckedIOException && cause.getCause() != null
        ? cause.getCause()
        : cause;
  }
}
