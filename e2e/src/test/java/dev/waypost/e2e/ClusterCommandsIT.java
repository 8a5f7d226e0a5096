package dev.waypost.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.fleet.local.FreePorts;
import dev.waypost.fleet.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/// The commands of `docs/operating/cluster.md`, typed as an administrator would.
@EnabledIfSystemProperty(named = "waypost.long", matches = ".*")
class ClusterCommandsIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  private Shell shell;
  private int port;

  @BeforeEach
  void startAndSendOnePosition() throws Exception {
    port = FreePorts.find(4 * LocalCluster.PORT_STEP);
    shell = new Shell(folder).export("WAYPOST_JAVA_OPTS", "-XX:TieredStopAtLevel=1");
    shell.write("first.csv", "device,seq,lat,lon\ntruck,1,52,21\n");
    shell.write("second.csv", "device,seq,lat,lon\ntruck,2,52,21\n");
    shell.lines("waypost cluster up --dir 'my fleet' --port " + port + " --wait");
    output("waypost send first.csv");
  }

  @AfterEach
  void stop() throws IOException {
    LocalCluster.find(folder.resolve("my fleet")).ifPresent(LocalCluster::close);
  }

  @Test
  void growsDrainsAndRemoves() throws Exception {
    String first = "127.0.0.1:" + port;
    assertThat(failure("waypost cluster drain " + first)).contains("add a node first");
    assertThat(failure("waypost cluster remove nobody")).contains("no node has the id or address");

    output("waypost cluster up --dir 'my fleet' --nodes 4 --wait");
    assertThat(output("waypost cluster drain " + first + " --wait; waypost cluster status"))
        .containsPattern(first + " +- +drained +0 +0");
    assertThat(output("waypost cluster drain " + first + " --cancel; waypost cluster status"))
        .containsPattern(first + " +- +active");
    assertThat(output("waypost cluster remove " + first + " --wait; waypost cluster status --json"))
        .doesNotContain(first);
    assertThat(output("waypost positions")).contains("truck");
  }

  @Test
  void aClusterThatWasCopiedWaitsUntilItsFoldersAreVouchedFor() throws Exception {
    output(
        """
        waypost cluster down --dir 'my fleet'
        mv 'my fleet' old && cp -a old 'my fleet'
        waypost cluster up --dir 'my fleet'
        waypost cluster down --dir 'my fleet'""");
    assertThat(shell.read("my fleet/node-0.log")).contains("it is a copy", "cluster override");
    assertThat(failure("waypost cluster override --data 'my fleet/node-0'")).contains("--confirm");

    output(
        """
        for i in 0 1 2; do waypost cluster override --data "my fleet/node-$i" --confirm; done
        waypost cluster up --dir 'my fleet' --wait""");
    assertThat(output("waypost positions")).contains("truck");
  }

  @Test
  void anOverrideGoesOnAfterTwoDisksAreLost() throws Exception {
    LocalCluster cluster = LocalCluster.find(folder.resolve("my fleet")).orElseThrow();
    cluster.awaitHealthy();
    cluster.node(1).kill();
    cluster.node(2).kill();
    output("rm -r 'my fleet'/node-[12]; waypost cluster up --dir 'my fleet'");
    assertThat(output("waypost cluster status")).contains("no quorum, waiting for");
    assertThat(failure("waypost cluster override")).contains("Nothing was changed");

    assertThat(output("waypost cluster override --confirm")).contains("shard-0 goes on from");
    cluster.awaitHealthy();
    assertThat(output("waypost send second.csv; waypost positions").lines()).hasSize(3);
  }

  @Test
  void aBackupIsRestoredUnderANewSecretThatLaterStartsKeep() throws Exception {
    String again =
        "waypost cluster down --dir 'my fleet'; waypost cluster up --dir 'my fleet' --wait";
    output(
        """
        waypost backup saved
        waypost cluster down --dir 'my fleet' && mv 'my fleet' old
        openssl rand -hex 32 >secret
        waypost cluster up --dir 'my fleet' --port %d --wait -- --restore saved --secret-file secret
        """
                .formatted(port)
            + again);
    assertThat(output("waypost positions")).contains("truck");
    assertThat(shell.read("my fleet/node-1/secret").strip())
        .isEqualTo(shell.read("secret").strip());
    assertThat(failure("waypost cluster up --dir 'my fleet' -- --secret-file=old/secret"))
        .contains("another join secret");
    assertThat(failure("waypost cluster up --dir 'my fleet' -- --listen a:1"))
        .contains("sets --listen itself");
  }

  private String output(String script) throws Exception {
    return shell.start("source 'my fleet/env'\n" + script).output();
  }

  private String failure(String script) throws Exception {
    Shell.Result result = shell.run("source 'my fleet/env'\n" + script);
    assertThat(result.exitCode()).isOne();
    return result.err();
  }
}
