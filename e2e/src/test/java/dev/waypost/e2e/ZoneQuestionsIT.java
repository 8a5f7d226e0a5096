package dev.waypost.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.fleet.local.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/// Which zones contain a point and who changed a zone, by the commands. Each test has its own
/// operator.
@EnabledIfSystemProperty(named = "waypost.long", matches = ".*")
class ZoneQuestionsIT {
  @TempDir static Path folder;
  private static LocalCluster cluster;
  private static Shell shell;

  @BeforeAll
  static void start() throws Exception {
    cluster = LocalCluster.onFreePorts(folder.resolve("cluster"), 3, 3).start().awaitHealthy();
    shell = new Shell(folder.resolve("shell")).use(cluster);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aPointIsInExactlyTheShapesThatAreInForce() throws Exception {
    shell.write(
        "shapes.csv",
        """
        id;wkt;radius_m;effective_at
        triangle;POLYGON((-4 40, -3 40, -4 41, -4 40));;
        ring;POLYGON((-5 39, -2 39, -2 42, -5 42, -5 39), (-3.2 40.8, -3 40.8, -3 41, -3.2 41, -3.2 40.8));;
        circle;POINT(-3.5 40.5);100;
        road;LINESTRING(-3.1 40, -3.1 41);50;
        later;POINT(-3.5 40.5);100;2090-01-01T00:00:00Z
        moves;POINT(0 0);100;
        moves;POINT(-3.5 40.5);100;2090-01-01T00:00:00Z
        dateline;POLYGON((179 0, 181 0, 181 1, 179 1, 179 0));;
        """);
    shell.lines("waypost zones import shapes.csv --operator shapes");

    assertThat(zonesAt("-3.5,40.5"))
        .as("on an edge")
        .containsExactlyInAnyOrder("triangle", "ring", "circle");
    assertThat(zonesAt("-3.5,40.50095")).as("5 m outside the circle").containsExactly("ring");
    assertThat(zonesAt("-3.1004,40.9")).as("in a hole").containsExactly("road");
    assertThat(zonesAt("-179.5,0.5")).containsExactly("dateline");
    assertThat(zonesAt("0,0")).containsExactly("moves");
    assertThat(shell.run("waypost zones export --contains 40.5,-130").err())
        .contains("longitude,latitude");
  }

  @Test
  void aRevisionKeepsItsEditorThroughARevocationAndTheLossOfANode() throws Exception {
    shell.lines(
        """
        ola=$(waypost keys create --operator audit --label Ola)
        printf 'id,lat,lon,radius_m\\ndock,52,21,100\\n' | WAYPOST_KEY=$ola waypost zones import -
        waypost keys list --operator audit | jq -r .id >ola
        waypost keys revoke "$(cat ola)"
        waypost zones delete dock --operator audit""");
    String history = "waypost zones history dock --operator audit | jq -c .edited_by";
    List<String> editors = shell.lines(history);
    assertThat(editors).hasSize(2);
    assertThat(editors.getFirst())
        .isEqualTo("{\"id\":\"%s\",\"label\":\"Ola\"}", shell.read("ola").strip());
    assertThat(editors.getLast()).startsWith("{\"id\":\"admin");

    cluster.node(0).kill();
    assertThat(shell.lines(history)).isEqualTo(editors);
    cluster.start().awaitHealthy();
    assertThat(shell.lines(history.replace("dock", "dock --url " + cluster.node(0).url())))
        .isEqualTo(editors);
    shell.lines(
        "waypost zones export --history --operator audit | waypost zones import - --operator audit");
  }

  private static List<String> zonesAt(String point) throws Exception {
    return shell.lines(
        "waypost zones export --operator shapes --contains %s | jq -r .id".formatted(point));
  }
}
