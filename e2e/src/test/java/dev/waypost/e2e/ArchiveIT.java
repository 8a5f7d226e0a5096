package dev.waypost.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.waypost.fleet.local.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// The release archive, unpacked away from the checkout and used as the README says.
class ArchiveIT {
  private static final Pattern RELATIVE_LINK = Pattern.compile("]\\(([^):#]+)[)#]");

  @TempDir Path folder;
  private Shell shell;

  @BeforeEach
  void unpack() throws Exception {
    assumeTrue(System.getProperty("quick") == null, "a quick build makes no archive");
    shell = new Shell(folder).export("JAVA_HOME", System.getProperty("java.home"));
    Path target = Path.of(System.getProperty("waypost.jar")).getParent();
    shell.lines(
        "mkdir release && tar xzf '%s'/waypost-*.tar.gz -C release --strip-components 1"
            .formatted(target));
  }

  @Test
  void runsTheReadmeAndTheJavaExample() throws Exception {
    try {
      List<String> env =
          shell.lines(
              """
              release/waypost cluster up --dir fleet --nodes 1 --port %d --wait >&2
              source fleet/env && echo "$WAYPOST_URL" && echo "$WAYPOST_KEY"
              """
                  .formatted(FreePorts.find(4)));
      shell.export("WAYPOST_URL", env.get(0)).export("WAYPOST_KEY", env.get(1));
      ManualPage.run("README.md", shell);

      shell.export("WAYPOST_KEY", shell.lines("waypost operators create buses").getFirst());
      shell.write("zones.csv", "id,lat,lon,radius_m\nterminus,52.2297,21.0122,100\n");
      shell.lines("waypost zones import zones.csv");
      assertThat(ManualPage.runJava("docs/integrating/java-client.md", shell, "release/client/*"))
          .singleElement()
          .asString()
          .contains("ENTER", "bus-7", "terminus");
    } finally {
      shell.run("release/waypost cluster down --dir fleet");
    }
  }

  @Test
  void startsALocalClusterWithTls() throws Exception {
    try {
      List<String> url =
          shell.lines(
              """
              openssl req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out cert.pem -days 2 \
                -subj /CN=node -addext subjectAltName=IP:127.0.0.1
              release/waypost cluster up --dir fleet --nodes 1 --port %d --wait \
                -- --tls-cert cert.pem --tls-key key.pem >&2
              source fleet/env && release/waypost cluster status --ca cert.pem >&2
              echo "$WAYPOST_URL"
              """
                  .formatted(FreePorts.find(4)));
      assertThat(url).singleElement().asString().startsWith("https://");
    } finally {
      shell.run("release/waypost cluster down --dir fleet");
    }
  }

  @Test
  void runsWithoutAHomeFolder() throws Exception {
    assertThat(shell.lines("env -u HOME release/waypost --version").getFirst())
        .startsWith("waypost ");
  }

  @Test
  void takesNamesAndDurationsAsTypedWithoutALocale() throws Exception {
    shell.write("zones.csv", "id,lat,lon,radius_m\ndock,52,21,100\n");
    shell.write("trip.csv", "time,lat,lon\n1772323200,52,21\n1772323800,52,21\n1772324400,52,21\n");
    shell.write(
        "run",
        "release/waypost replay --zones zones.csv --linger 15m --positions trip.csv --device Żuk");
    for (String locale : List.of("LC_ALL=C", "LANG=xx_XX.UTF-8", "LANG=C.UTF-8 LC_TIME=xx_XX")) {
      assertThat(shell.lines("env -u LC_ALL -u LC_CTYPE " + locale + " sh run").getLast())
          .contains("linger", "Żuk", "\"dwell_s\":1200");
    }
    assertThat(shell.run("release/waypost erasures add $'L\\xd6-1'").err()).contains("encoding");
  }

  @Test
  void holdsEveryFileThatItsPagesLinkTo() throws IOException {
    try (var files = Files.walk(folder.resolve("release"))) {
      for (Path page : files.filter(file -> file.toString().endsWith(".md")).toList()) {
        assertThat(RELATIVE_LINK.matcher(Files.readString(page)).results())
            .allSatisfy(link -> assertThat(page.resolveSibling(link.group(1))).exists());
      }
    }
  }
}
