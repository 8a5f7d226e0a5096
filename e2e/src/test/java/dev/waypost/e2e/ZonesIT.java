package dev.waypost.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.fleet.local.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Zones through the commands and curl, on one node.
class ZonesIT {
  private static final String CURL =
      "curl -sS -H \"Authorization: Bearer $WAYPOST_KEY\" \"$WAYPOST_URL\"/v1/";

  @TempDir static Path folder;
  private static LocalCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    cluster = LocalCluster.onFreePorts(folder, 1, 1);
    cluster.start().awaitServing();
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void pendingRevisionsAreShownKeptExportedAndCancelled(@TempDir Path scratch) throws Exception {
    Shell shell = new Shell(scratch).use(cluster);
    shell.write(
        "yard.csv",
        "id,lat,lon,radius_m,effective_at\nyard,52,21,100,\nyard,52,21,900,2090-01-01T00:00:00Z");
    String yard = CURL + "'zones/yard?operator=dates'";
    shell.lines(
        "waypost zones import yard.csv --operator dates; "
            + CURL
            + "'zones/yard?operator=dates&effective_at=2091-01-01T00:00:00Z' -X DELETE");

    shell.lines(
        yard
            + " | sed 's/\"radius_m\":100/&,\"name\":\"North\"/' | "
            + yard
            + " -f -X PUT -H 'If-Match: \"1\"' --data-binary @-");
    List<String> exported = shell.lines("waypost zones export --operator dates | tee all");
    assertThat(exported).hasSize(1).isEqualTo(shell.lines(yard));
    assertThat(exported.getFirst())
        .containsSubsequence(
            "\"revision\":4",
            "\"radius_m\":100",
            "North",
            "\"pending\"",
            "900",
            "2090",
            "2091",
            "\"geometry\":null");
    assertThat(shell.lines("waypost zones import all 2>&1").getFirst()).contains("0 changed");
    assertThat(shell.start("waypost zones import all --operator other").await().err())
        .contains("not the one acted for");

    shell.lines(CURL + "'zones/yard/pending?operator=dates' -f -X DELETE");
    assertThat(shell.lines(yard).getFirst()).contains("North").doesNotContain("pending");
  }

  @Test
  void anIdMayBeOneDotOrTwo(@TempDir Path scratch) throws Exception {
    Shell shell = new Shell(scratch).use(cluster);
    shell.write("dots.csv", "id,lat,lon,radius_m\n.,52,21,100\n..,53,21,100\npending,54,21,100");
    shell.write("van.csv", "device,seq,lat,lon\n..,1,52,21");
    shell.lines(
        "waypost zones import dots.csv --operator dots; waypost send van.csv --operator dots");

    assertThat(shell.lines(CURL + "'zones/%2E?operator=dots'")).hasSize(1);
    assertThat(shell.lines(CURL + "'zones/..?operator=dots' --path-as-is").getFirst())
        .contains("\"id\":\"..\"");
    shell.lines(CURL + "'zones/%2e/pending?operator=dots' -f -X DELETE");
    assertThat(shell.lines("waypost zones export --operator dots")).hasSize(3);
    shell.lines("waypost devices retire .. --operator dots");
    assertThat(shell.lines("waypost alerts --operator dots").getLast()).contains("retired");
  }

  @Test
  void anExportedHistoryReplaysToTheClustersAlerts(@TempDir Path scratch) throws Exception {
    Shell shell = new Shell(scratch).use(cluster);
    shell.lines(
        """
        api() { curl -fsS -H "Authorization: Bearer $WAYPOST_KEY" "$WAYPOST_URL/v1/$1?operator=history" "${@:2}"; }
        # Arrivals are kept to the second.
        draw() { printf 'id,lat,lon,radius_m\\n%s\\n' "$1" | api zones --data-binary @-; sleep 0.6; }
        send() { printf '%s\\n' device,seq,time,lat,lon "$@" | api positions --data-binary @-; sleep 0.6; }
        draw dock,52,21,100
        send a,1,1772352000,52,21 a,2,1772352300,52.005,21 b,1,1772352000,52.1,21 b,2,1772352300,52,21
        draw dock,52.005,21,100
        send a,3,1772352600,52.005,21 b,3,1772352600,52.005,21 a,4,1772352900,52.1,21
        api zones/dock -X DELETE
        sleep 0.6
        send b,4,1772353200,52.005,21
        waypost alerts --operator history | sort > alerts
        waypost zones export --history --operator history > zones
        api positions > saved.csv
        """);

    assertThat(shell.read("alerts"))
        .contains("\"revision\":1", "\"revision\":2", "\"revision\":3", "zone_edit");
    assertThat(shell.lines("waypost replay --zones zones --positions saved.csv | sort"))
        .isEqualTo(shell.read("alerts").lines().toList());
  }

  @Test
  void soItDoesWithSendersTimesRetirementsAndQuickEdits(@TempDir Path scratch) throws Exception {
    Shell shell = new Shell(scratch).use(cluster);
    shell.lines(
        """
        api() { curl -fsS -H "Authorization: Bearer $WAYPOST_KEY" "$WAYPOST_URL/v1/$1?operator=quick" "${@:2}"; }
        draw() { printf 'id,lat,lon,radius_m\\n%s\\n' "$1" | api zones --data-binary @-; }
        send() { printf '%s\\n' device,seq,time,lat,lon,server_time "$@" | api positions --data-binary @-; }
        draw dock,52,21,100
        send old,1,1772352000,52,21,1772352002 old,2,1772352300,52.1,21,1772352302
        for i in 1 2 3 4 5 6 7 8; do
          draw dock,52,21,10$i
          send v$i,1,1772352000,52,21, v$i,2,1772352300,52.1,21,
        done
        send gone,1,1772352000,52,21,
        api devices/gone -X DELETE
        send gone,2,1772352300,52,21,
        waypost alerts --operator quick | sort > alerts
        waypost zones export --history --operator quick > zones
        waypost positions --operator quick > saved.csv
        api positions > plain.csv
        """);

    assertThat(shell.read("alerts")).contains("\"old\"", "\"revision\":9", "retired");
    assertThat(shell.lines("waypost replay --zones zones --positions saved.csv | sort"))
        .isEqualTo(shell.read("alerts").lines().toList());
    assertThat(shell.read("plain.csv").lines()).hasSize(21);
    assertThat(shell.lines("waypost send saved.csv 2>&1").getLast()).contains("20 positions");
  }

  @Test
  void soItDoesAfterAReclassify(@TempDir Path scratch) throws Exception {
    Shell shell = new Shell(scratch).use(cluster);
    shell.lines(
        """
        api() { curl -fsS -H "Authorization: Bearer $WAYPOST_KEY" "$WAYPOST_URL/v1/$1?operator=forced" "${@:2}"; }
        send() { printf '%s\\n' device,seq,time,lat,lon "$@" | api positions --data-binary @-; }
        echo $'id,lat,lon,radius_m\\ndock,52,21,100' > dock.csv
        now=$(date +%s)
        send van,1,$((now - 20)),51.998,21 van,2,$((now - 10)),52,21
        waypost zones import dock.csv --operator forced --reclassify
        until waypost alerts --operator forced | grep -q presumed; do sleep 0.2; done
        send van,3,$((now - 1)),52.002,21
        waypost alerts --operator forced | sort > alerts
        waypost zones export --history --operator forced > zones
        waypost positions --operator forced > saved.csv
        """);

    assertThat(shell.lines("waypost replay --zones zones --positions saved.csv | sort"))
        .isEqualTo(shell.read("alerts").lines().toList());
  }

  @Test
  void soItDoesForSilentDevicesWhoseClocksAreBehind(@TempDir Path scratch) throws Exception {
    Shell shell = new Shell(scratch).use(cluster);
    shell.lines(
        """
        api() { curl -fsS -H "Authorization: Bearer $WAYPOST_KEY" "$WAYPOST_URL/v1/$1?operator=behind" "${@:2}"; }
        echo $'id,lat,lon,radius_m\\ndock,52,21,100' > dock.csv
        for van in a b c d e; do
          printf '%s\\n' device,seq,time,lat,lon $van,1,1772352000,51.998,21 $van,2,1772352010,52,21 | api positions --data-binary @-
          sleep 0.13
        done
        waypost zones import dock.csv --operator behind --reclassify
        until [[ $(waypost alerts --operator behind | grep -c presumed) == 5 ]]; do sleep 0.2; done
        waypost alerts --operator behind | sort > alerts
        waypost zones export --history --operator behind > zones
        waypost positions --operator behind > saved.csv
        """);

    assertThat(shell.lines("waypost replay --zones zones --positions saved.csv | sort"))
        .isEqualTo(shell.read("alerts").lines().toList());
  }

  @Test
  void soItDoesForWhatIsPresumedAfterTheLastRow(@TempDir Path scratch) throws Exception {
    Shell shell = new Shell(scratch).use(cluster);
    shell.lines(
        """
        echo $'id,lat,lon,radius_m,linger_s,linger_when_silent\\ndock,52,21,100,1,true' > dock.csv
        waypost zones import dock.csv --operator asleep
        now=$(date +%s)
        printf '%s\\n' device,seq,time,lat,lon van,1,$((now - 1)),52,21 van,2,$((now - 1)).5,52,21 | waypost send - --operator asleep
        until waypost alerts --operator asleep | grep -q presumed; do sleep 0.2; done
        waypost alerts --operator asleep | sort > alerts
        waypost zones export --history --operator asleep > zones
        waypost positions --operator asleep > saved.csv
        """);

    assertThat(shell.lines("waypost replay --zones zones --positions saved.csv | sort"))
        .isEqualTo(shell.read("alerts").lines().toList());
  }

  @Test
  void aFileFindsTheZoneHoweverItsIdWasSpelled(@TempDir Path scratch) throws Exception {
    Shell shell = new Shell(scratch).use(cluster);
    shell.write("old.csv", "lat,lon,radius_m\n1,2,3");
    shell.write("new.csv", "id,lat,lon,radius_m\nbay 1,1,2,4\nbay\u00a02,1,2,4\nbay 2,1,2,5");
    shell.lines(
        CURL
            + "'zones/bay%C2%A01?operator=ids' -f -X PUT --data-binary @old.csv; waypost zones import new.csv --operator ids");

    assertThat(shell.lines("waypost zones export --operator ids"))
        .satisfiesExactly(
            zone -> assertThat(zone).contains("\"bay\u00a01\",\"revision\":2"),
            zone -> assertThat(zone).contains("\"bay 2\",\"revision\":2"));
  }

  @Test
  void zonesThatShareANameKeepTheirIdsInAnyOrder(@TempDir Path scratch) throws Exception {
    Shell shell = new Shell(scratch).use(cluster);
    String head = "name,lat,lon,radius_m\n";
    String warsaw = "Shop,52.2,21,100\n";
    String krakow = "Shop,50.06,19.9,100\n";
    String load = "waypost zones import shops.csv --operator shops 2>&1";
    String bare = CURL + "'zones/Shop?operator=shops'";
    shell.write("shops.csv", head + warsaw + krakow);
    shell.lines(load);

    shell.write("shops.csv", head + krakow + warsaw);
    assertThat(shell.lines(load).getLast()).contains("0 changed");
    String post = CURL + "'zones?operator=shops' --data-binary @shops.csv";
    assertThat(shell.lines(post).getFirst()).contains("\"changed\":0");
    shell.write("shops.csv", head + krakow);
    assertThat(shell.lines(post).getFirst()).contains("\"changed\":0");

    shell.write("shops.csv", head + "Shop,54.3,18.6,100\n" + krakow + "Shop,52.2001,21,150\n");
    assertThat(shell.lines(post).getFirst()).contains("\"changed\":2");
    assertThat(shell.lines(bare).getFirst()).contains("52.2001");
    assertThat(shell.lines("waypost zones export --operator shops")).hasSize(3);

    shell.write("shops.csv", head + "Shop,51.1,17,100\n" + krakow);
    assertThat(shell.lines(post).getFirst()).contains("several zones are named");
    shell.write("shops.csv", head + "Shop,51.1,17,100\n");
    shell.lines(post);
    assertThat(shell.lines(bare).getFirst()).as("the only one of its name").contains("51.1");
  }

  @Test
  void aRedrawnZoneIsFoundAmongItsNamesakesByItsPlace(@TempDir Path scratch) throws Exception {
    Shell shell = new Shell(scratch).use(cluster);
    String head = "name,lat,lon,radius_m\n";
    String post = CURL + "'zones?operator=namesakes' --data-binary @depots.csv";
    String export = "waypost zones export --operator namesakes";
    shell.write("depots.csv", head + "Depot,50,10,100\nDepot,50,20,100\n");
    shell.lines(post);

    for (String rows : List.of("Depot,50,10,100\nDepot,50,20.0001,100", "Depot,50,20.0002,100")) {
      shell.write("depots.csv", head + rows);
      assertThat(shell.lines(post).getFirst()).contains("\"changed\":1");
      assertThat(shell.lines(post).getFirst()).contains("\"changed\":0");
      assertThat(shell.lines(export)).hasSize(2).first().asString().contains("\"revision\":1");
    }
    shell.write("depots.csv", head + "Depot,50,10,100\nDepot,50,20.0003,90\nDepot,50,20.0004,90");
    assertThat(shell.lines(post).getFirst()).contains("several zones are named");
  }

  @Test
  void aDeleteFollowsTheRedrawnZoneThatHasItsIdFromItsName(@TempDir Path scratch) throws Exception {
    Shell shell = new Shell(scratch).use(cluster);
    String depot =
        """
        {"type":"Feature","properties":{"name":"Depot","radius_m":%d},"geometry":{"type":"Point","coordinates":[21,52]}}
        """;
    String delete =
        """
        {"type":"Feature","id":"Depot","properties":{%s},"geometry":null}
        """;
    String post = CURL + "'zones?operator=order' -f --data-binary @depot";
    shell.write("depot", depot.formatted(100));
    shell.lines(post);

    String date = "\"effective_at\":\"2090-01-01T00:00:00Z\"";
    shell.write("depot", depot.formatted(200) + delete.formatted(date));
    shell.lines(post);
    assertThat(shell.lines(CURL + "'zones/Depot?operator=order'").getFirst())
        .containsSubsequence("\"radius_m\":200", "\"pending\"", "2090", "\"geometry\":null");

    shell.write("depot", depot.formatted(300) + delete.formatted(""));
    shell.lines("waypost zones import depot --operator order");
    assertThat(shell.lines("waypost zones export --operator order")).isEmpty();
  }

  @Test
  void circlesThatShareANameAndACentreKeepTheirIds(@TempDir Path scratch) throws Exception {
    Shell shell = new Shell(scratch).use(cluster);
    assertThat(postRings(shell, 300, 1000, 2000)).contains("\"changed\":3");
    assertThat(postRings(shell, 100, 1000, 2000)).contains("\"changed\":1");
    String bare = CURL + "'zones/Depot?operator=rings'";
    assertThat(shell.lines(bare).getFirst()).containsPattern("\"radius_m\":100\\b");

    assertThat(postRings(shell, 2000, 100, 1000)).contains("\"changed\":0");
    assertThat(postRings(shell, 1000, 2000)).contains("\"changed\":0");
    assertThat(postRings(shell, 2000, 1000, 150)).contains("\"changed\":1");
    assertThat(postRings(shell, 2500, 150, 1000)).contains("\"changed\":1");
    assertThat(shell.lines(bare).getFirst()).containsPattern("\"radius_m\":150\\b");
    assertThat(shell.lines("waypost zones export --operator rings")).hasSize(3);
  }

  private static String postRings(Shell shell, int... radii) throws Exception {
    var sheet = new StringBuilder("name,lat,lon,radius_m\n");
    for (int radius : radii) {
      sheet.append("Depot,52.2,21,").append(radius).append('\n');
    }
    shell.write("rings.csv", sheet.toString());
    return shell.lines(CURL + "'zones?operator=rings' --data-binary @rings.csv").getFirst();
  }

  @Test
  void aHistoryWithARenameIsImportedOnce(@TempDir Path scratch) throws Exception {
    Shell shell = new Shell(scratch).use(cluster);
    shell.write("yard.csv", "id,name,lat,lon,radius_m\nyard,Old,52,21,100\nyard,New,52,21,100\n");
    assertThat(shell.lines("waypost zones import yard.csv --operator renamed 2>&1").getLast())
        .contains("2 changed");
    shell.lines("waypost zones export --operator renamed --history > all");
    assertThat(shell.lines("waypost zones import all 2>&1").getLast()).contains("0 changed");
  }

  @Test
  void aQuotaRefusesWhatAddsAndNothingElse(@TempDir Path scratch) throws Exception {
    Shell shell = new Shell(scratch).use(cluster);
    shell.write("two.csv", "id,lat,lon,radius_m\na,1,2,3\nb,1,2,3");
    shell.write("third.csv", "id,lat,lon,radius_m\nc,1,2,3");
    String post = CURL + "'zones?operator=quota' --data-binary @";
    String limit = CURL + "operators/quota/limits -f -X PATCH -d ";
    shell.lines(post + "two.csv -f; " + limit + "'{\"zones\": 2}'");

    assertThat(shell.lines(post + "third.csv").getFirst()).contains("403", "limit 'zones'");
    shell.lines(
        limit
            + "'{\"zone_bytes\": 1}'; "
            + post
            + "two.csv -f; "
            + CURL
            + "'zones/a?operator=quota' -f -X DELETE");
    assertThat(shell.lines(post + "third.csv").getFirst()).contains("limit 'zone_bytes'");
    shell.lines(limit + "'{\"zone_bytes\": null}'; " + post + "third.csv -f");
  }
}
