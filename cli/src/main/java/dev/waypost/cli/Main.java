package dev.waypost.cli;

import dev.waypost.cluster.objects.ObjectStore;
import java.nio.file.Path;
import java.security.Security;
import java.time.Duration;
import java.time.ZoneId;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.ScopeType;

/// The `waypost` command. Results go to standard output, and everything else to standard error.
@Command(
    name = "waypost",
    description = "Turns vehicle positions into enter, exit and linger alerts for your zones.",
    mixinStandardHelpOptions = true,
    versionProvider = Main.Version.class,
    usageHelpWidth = 100,
    sortOptions = false,
    scope = ScopeType.INHERIT)
public final class Main {
  private static final List<Class<?>> COMMANDS =
      List.of(
          DemoCommand.class,
          NodeCommand.class,
          ClusterCommand.class,
          SimulateCommand.class,
          CheckCommand.class,
          ReplayCommand.class,
          BenchCommand.class,
          FaultsCommand.class,
          OperatorsCommand.class,
          KeysCommand.class,
          ZonesCommand.class,
          SendCommand.class,
          SourcesCommand.class,
          MalformedCommand.class,
          AlertsCommand.class,
          PositionsCommand.class,
          VisitsCommand.class,
          RecomputeCommand.class,
          SinksCommand.class,
          DevicesCommand.class,
          GroupsCommand.class,
          ErasuresCommand.class,
          LimitsCommand.class,
          RetentionCommand.class,
          BackupCommand.class,
          HelpCommand.class);

  private Main() {}

  public static void main(String[] args) {
    forgetFailedLookUpsSoon();
    System.exit(commandLine(args).execute(args));
  }

  /// A restarted peer's name is missing for a moment, and Java would remember that for 10 s.
  static void forgetFailedLookUpsSoon() {
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
  }

  /// Builds only the command that is named, if one is: reading all their options takes a third of a
  /// second.
  static CommandLine commandLine(String... args) {
    List<Class<?>> named =
        COMMANDS.stream()
            .filter(
                type ->
                    type != HelpCommand.class
                        && args.length > 0
                        && type.getAnnotation(Command.class).name().equals(args[0]))
            .toList();
    var root = new CommandLine(new Main());
    (named.isEmpty() ? COMMANDS : named).forEach(root::addSubcommand);
    return root.setCaseInsensitiveEnumValuesAllowed(true)
        .registerConverter(String.class, new TextConverter())
        .registerConverter(Path.class, new PathConverter())
        .registerConverter(ObjectStore.class, new StoreConverter())
        .registerConverter(ZoneId.class, TimeFlags::zone)
        .registerConverter(Duration.class, new DurationConverter())
        // Ids may start with @, which would otherwise name a file of arguments.
        .setExpandAtFiles(false)
        .setExecutionStrategy(
            parsed -> {
              UnusedOptions.refuseBeforeSubcommands(parsed);
              return new CommandLine.RunLast().execute(parsed);
            })
        .setParameterExceptionHandler(Failures::reportUsage)
        .setExecutionExceptionHandler(Failures::report);
  }

  static final class Version implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"waypost " + Main.class.getPackage().getImplementationVersion()};
    }
  }
}
