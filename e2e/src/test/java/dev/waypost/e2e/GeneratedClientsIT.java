package dev.waypost.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.fleet.local.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/// Generates clients from the OpenAPI file that a node serves, and runs the programs in
/// `src/test/clients` on them. The Python one needs Pydantic 2.11 or later, urllib3 and dateutil,
/// in `python3` or in the interpreter that `CLIENTS_PYTHON` names.
@EnabledIfSystemProperty(named = "waypost.long", matches = ".*")
class GeneratedClientsIT {
  private static final Path GENERATOR =
      Path.of("target", "dependency", "openapi-generator-cli.jar").toAbsolutePath();
  private static final Path PROGRAMS = Path.of("src", "test", "clients").toAbsolutePath();

  @TempDir static Path folder;
  private static LocalCluster cluster;
  private static Shell shell;

  @BeforeAll
  static void start() throws Exception {
    cluster = LocalCluster.onFreePorts(folder.resolve("cluster"), 1, 1).start().awaitServing();
    shell = new Shell(folder.resolve("clients")).use(cluster);
    shell.lines("cp '%s'/*.* . && curl -sSfO \"$WAYPOST_URL/openapi.yaml\"".formatted(PROGRAMS));
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void python() throws Exception {
    String python = Objects.requireNonNullElse(System.getenv("CLIENTS_PYTHON"), "python3");
    generate("python", "");
    try (var receiver = new WebhookReceiver()) {
      shell.export("RECEIVER_URL", receiver.url()).export("ADMIN_KEY", cluster.adminKey());
      assertThat(runAs("python", "PYTHONPATH=python '%s' use_python.py".formatted(python)))
          .containsExactly("done");
    }
  }

  @Test
  void typeScript() throws Exception {
    Programs.require("npm");
    generate("typescript-fetch", "-p modelPropertyNaming=original");
    shell.lines(
        "{ npm ci --silent && npx openapi-typescript openapi.yaml -o schema.d.ts && npm run --silent check; } >&2");
    for (String client : List.of("openapi-fetch", "typescript-fetch")) {
      assertThat(runAs(client, "node built/use-%s.js".formatted(client))).containsExactly("done");
    }
  }

  private static void generate(String generator, String options) throws Exception {
    shell.lines(
        "'%s' -XX:TieredStopAtLevel=1 -jar '%s' generate -i openapi.yaml -g %s -o %<s %s >&2"
            .formatted(Shell.JAVA, GENERATOR, generator, options));
  }

  private static List<String> runAs(String operator, String command) throws Exception {
    return shell.lines(
        "WAYPOST_KEY=$(waypost operators create %s) %s".formatted(operator, command));
  }
}
