package dev.waypost.e2e;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.waypost.client.ClientOptions;
import dev.waypost.client.WaypostClient;
import dev.waypost.fleet.local.LocalCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;
import org.openqa.selenium.support.ui.Select;

/// The console in Chromium, beyond [ConsoleTour]: bills, long logs, outages and phones. Each case
/// has an operator of its own.
@EnabledIfSystemProperty(named = "waypost.long", matches = ".*")
class ConsoleIT {
  private static final JsonMapper JSON = new JsonMapper();
  private static final String ZONES =
      """
      {"type":"Feature","id":"z-17","properties":{"name":"Łódź Süd depot","radius_m":200,"tags":["billed"]},"geometry":{"type":"Point","coordinates":[21,52]}}
      {"type":"Feature","id":"gates","properties":{"radius_m":40},"geometry":{"type":"MultiPoint","coordinates":[[21.005,52],[21.005,52.002]]}}
      """;

  @TempDir static Path folder;
  private static LocalCluster cluster;
  private static WaypostClient admin;
  private static int operators;

  private final String operator = "fleet-" + ++operators;
  private final ConsoleTab tab = new ConsoleTab();

  @BeforeAll
  static void start() throws Exception {
    cluster = LocalCluster.onFreePorts(folder.resolve("cluster"), 3, 3).start().awaitHealthy();
    admin = WaypostClient.connect(cluster.clientOptions());
  }

  @AfterEach
  void noScriptFailed() throws Exception {
    try (tab) {
      assertThat(tab.browser.manage().logs().get(LogType.BROWSER).getAll())
          .extracting(LogEntry::getMessage)
          .allMatch(
              message -> message.contains("Failed to load resource") && message.contains("/v1/"));
    } finally {
      cluster.start().awaitHealthy();
    }
  }

  @AfterAll
  static void stop() {
    admin.close();
    cluster.close();
  }

  @Test
  void aDisputedBillIsLookedUpAfterItsZoneIsGone() throws Exception {
    post("zones", ZONES);
    post(
        "positions",
        stay("truck-7", "2026-03-02T08:00:00Z", 7_387)
            + stay("truck-8", "2026-03-05T08:00:00Z", 600));
    await().until(() -> get("visits?exited_from=2026-03-01").get("visits").size() == 2);
    admin.http().delete("/v1/zones/z-17?operator=" + operator);

    open(cluster.adminKey(), "&page=visits");
    tab.see("visits", "2 visits, 2 h 13 min 7 s in all");
    tab.photograph("visits");
    tab.find(By.name("zone")).sendKeys("z17", Keys.ENTER);
    tab.see("visits", "has no zone 'z17'");
    tab.find(By.name("zone")).clear();
    tab.find(By.name("zone")).sendKeys("z-17");
    tab.browser.executeScript("document.querySelector('[name=last]').value = '2026-03-02'");
    tab.press("visit-filters", "Show");
    tab.see("visits", "1 visit, 2 h 3 min 7 s in all");

    tab.browser.executeCdpCommand(
        "Browser.setDownloadBehavior",
        Map.of("behavior", "allow", "downloadPath", folder.toString()));
    tab.press("visits", "Download");
    Path file = folder.resolve("visits-z-17.csv");
    await().until(() -> Files.exists(file) && Files.readAllLines(file).size() == 2);
    assertThat(Files.readString(file)).contains("truck-7", ",7387,");

    tab.press("visits", "2026-03-02 08:00:00 UTC");
    tab.see("panel", "2 h 3 min 7 s (7387 s)");
    tab.browser.navigate().refresh();
    tab.see(
        "panel",
        get("positions?device=truck-7&format=json").get("positions").size() + " positions");
    tab.photograph("visit");
    tab.press("panel", "Łódź");
    tab.see("panel", "deleted");
    tab.browser.navigate().back();
    tab.browser.navigate().back();
    tab.see("visits", "1 visit,");
  }

  @Test
  void silenceSpeedingAndTheNearestDevicesAreShown() throws Exception {
    post(
        "zones",
        "id,lat,lon,radius_m,silent_after_s,speeding_above_mps\n<b>yard</b>,52,21,200,1,2");
    post(
        "positions",
        "device,seq,time,lat,lon,speed_mps\nvan,1,1700000000,52,21,2.5\nvan,2,1700000005,52.0001,21,2.5");
    open(cluster.adminKey(), "&point=21,52");
    tab.press("panel", "The nearest devices");
    tab.see("panel", "11 m");
    tab.see("alerts", "silent");
    tab.press("alerts", "speeding");
    tab.see("panel", "did 2.5 m/s, above the limit of 2 m/s");
    tab.press("alerts", "silent");
    tab.see("panel", "No live message came");
    tab.see("panel", "<b>yard</b>");
  }

  /// One truck's slow clock is set right while it stands. A trailer's last row is a month on.
  @Test
  void aVisitSaysWhatItsClockLeftInDoubt() throws Exception {
    String key = strictKey();
    post("zones", ZONES);
    String header = "device,seq,time,lat,lon\n";
    var recording = new StringBuilder(header);
    for (int seq = 1; seq < 8; seq++) {
      recording.append("trailer,%d,%d,52,21\n".formatted(seq, 1_700_000_000 + seq));
    }
    post("positions", recording + "trailer,8,1702600000,52.01,21");
    for (int seq = 1; seq <= 16; seq++) {
      long millis = System.currentTimeMillis() - (seq <= 10 ? 3_600_000 : 0);
      String rows = "truck,%d,%d,%s,21\n".formatted(seq, millis, seq < 15 ? "52" : "52.01");
      post("positions", header + rows);
      Thread.sleep(1000);
    }
    await().until(() -> get("visits?exited_from=2020-01-01").get("visits").size() == 2);
    JsonNode slow = get("visits?device=truck").at("/visits/0");
    assertThat(slow.path("doubtful_s").asDouble()).as("%s", slow).isBetween(3_595.0, 3_605.0);
    assertThat(slow.path("dwell_s").asDouble()).isLessThan(60);
    JsonNode leapt = get("visits?device=trailer").at("/visits/0");
    assertThat(leapt.path("doubtful_time").asBoolean()).as("%s", leapt).isTrue();
    open(key, "&page=visits");
    tab.see("visits", "may be longer");
    tab.see("visits", "doubtful time");
    tab.press("visits", "2023-11-14 22:13:21 UTC");
    tab.see("panel", "its clock leapt far");
  }

  @Test
  void aDevicesHistoryIsErased() throws Exception {
    twoTrucksVisit();

    open(cluster.adminKey(), "&device=truck-7");
    tab.press("panel", "Erase history");
    tab.photograph("erasure");
    tab.press("panel", "Erase for good");
    tab.browser.switchTo().alert().accept();
    tab.see("panel", "Its id is");
    tab.browser.navigate().refresh();
    tab.see("panel", "It has left every node's files");
    assertThat(get("visits").findValuesAsText("device")).containsExactly("truck-8");
  }

  @Test
  void aViewerWhoMayOnlyReadLosesErasedAlerts() throws Exception {
    twoTrucksVisit();
    String key = JSON.readTree(post("keys", "{\"scopes\": [\"read\"]}")).get("key").asText();
    open(key, "");
    tab.press("alerts", "exittruck-7");
    tab.see("panel", "Dwell");

    post("erasures", "{\"device\": \"truck-7\"}");

    tab.awaitGone("panel");
    await()
        .until(
            () -> tab.text("alerts"),
            list -> list.contains("truck-8") && !list.contains("truck-7"));
  }

  @Test
  void anErasedVisitLeavesAListThatIsOpenAndWhatWasTypedStays() throws Exception {
    twoTrucksVisit();
    open(cluster.adminKey(), "&page=visits");
    tab.see("visits", "2 visits");
    tab.find(By.name("tag")).sendKeys("bil");

    post("erasures", "{\"device\": \"truck-7\"}");

    tab.see("visits", "1 visit,");
    assertThat(tab.text("visits")).doesNotContain("truck-7");
    assertThat(tab.find(By.name("tag")).getDomProperty("value")).isEqualTo("bil");
  }

  @ParameterizedTest
  @CsvSource({"true, no longer kept", "false, Erase history"})
  void anErasedTrackLeavesThePanelAndTheMap(boolean asVisit, String shownAfter) throws Exception {
    twoTrucksVisit();
    String episode = get("visits?device=truck-7").at("/visits/0/episode").asText();
    open(cluster.adminKey(), "&device=truck-7" + (asVisit ? "&zone=z-17&episode=" + episode : ""));
    tab.see("panel", "2026-03-02");
    await().until(this::trackPixels, pixels -> pixels > 0);

    post("erasures", "{\"device\": \"truck-7\", \"from\": \"2026-03-01\", \"to\": \"2026-03-03\"}");

    await()
        .until(
            () -> tab.text("panel"),
            text -> text.contains(shownAfter) && !text.contains("2026-03-02"));
    await().during(Duration.ofSeconds(4)).until(this::trackPixels, pixels -> pixels == 0);
  }

  @Test
  void aPreviewLosesAnErasedDeviceFromItsCountsToo() throws Exception {
    post("zones", ZONES);
    importStay("truck-7");
    importStay("truck-8");
    open(cluster.adminKey(), "&page=visits&first=2026-03-01&last=2026-03-31");
    tab.press("visits-page", "Recompute these days");
    tab.see("visits", "Applying would add 2 visits,");

    post("erasures", "{\"device\": \"truck-7\"}");

    tab.see("visits", "Applying would add 1 visit,");
    assertThat(tab.text("visits")).doesNotContain("truck-7");
    tab.press("visits", "Apply these changes");
    tab.see("visits", "Added 1 visit,");
  }

  @Test
  void aLinkFindsItsVisitAfterACorrectionHasMovedItsStart() throws Exception {
    post("zones", ZONES);
    String whole = stay("truck-7", "2026-03-02T08:00:00Z", 7200);
    post("positions", whole);
    await().until(() -> get("visits?exited_from=2026-03-01").get("visits").size() == 1);
    open(cluster.adminKey(), "&page=visits");
    tab.press("visits", "2026-03-02 08:00:00 UTC");
    tab.see("panel", "7200 s");
    String link = tab.address();

    // The depot turns out to have been elsewhere for the first hour.
    String revision =
        "{\"type\":\"Feature\",\"id\":\"z-17\",\"properties\":{\"radius_m\":200,\"effective_at\":\"2026-03-02T%s:00:00Z\"},\"geometry\":{\"type\":\"Point\",\"coordinates\":[%s,52]}}";
    post("zones", revision.formatted("07", 22));
    post("zones", revision.formatted("09", 21));
    open(cluster.adminKey(), "&page=visits&first=2026-03-01&last=2026-03-31");
    tab.press("visits-page", "Recompute these days");
    tab.see("visits", "entered 2026-03-02 08:00:00 UTC");
    tab.photograph("changed-visit");
    tab.press("visits", "Apply these changes");
    tab.see("visits", "changed 1");

    tab.browser.get(link);
    tab.see("panel", "3600 s");
  }

  @Test
  void anEndInThePastIsSavedOnlyOnItsUsersWord() throws Exception {
    post("zones", "id,lat,lon,radius_m,silent_after_s,speeding_above_mps\nyard,52,21,200,600,8");
    open(cluster.adminKey(), "&zone=yard");
    tab.see("panel", "8 m/s");
    assertThat(tab.text("panel")).doesNotContain("silent_after_s", "speeding_above_mps");
    tab.press("panel", "Edit");
    WebElement end = tab.find(By.name("effective_until"));
    tab.browser.executeScript(
        "arguments[0].value = '2020-01-01T12:00:05'; arguments[0].dispatchEvent(new Event('input'))",
        end);
    assertThat(end.getSize().getWidth()).as("room for AM and PM").isGreaterThan(250);

    tab.press("panel", "Save");
    var question = tab.browser.switchTo().alert();
    assertThat(question.getText())
        .contains("2020-01-01 12:00:05 UTC, is in the past", "Delete yard");
    question.dismiss();
    assertThat(get("zones/yard/revisions").get("revisions")).hasSize(1);

    tab.press("panel", "Save");
    tab.browser.switchTo().alert().accept();
    tab.see("panel", "deleted");
  }

  @Test
  void theAdminKeySeesItsOwnMalformedMessages() throws Exception {
    String key = strictKey();
    admin.http().post("/v1/positions", "device,seq,lat,lon\nvan,1,52,21\nvan,2,northward,21");
    open(cluster.adminKey(), "&page=malformed");
    tab.see("malformed", "northward");
    assertThat(tab.text("malformed")).contains("Sent with the admin key").doesNotContain("none");

    tab.click(By.id("sign-out"));
    signIn(key);
    tab.click(By.id("show-malformed"));
    tab.see("malformed", "none lately");
  }

  @Test
  void backDoesNotBringAnErasedAlertBack() throws Exception {
    twoTrucksVisit();
    open(cluster.adminKey(), "");
    tab.press("alerts", "exittruck-7");
    tab.see("panel", "Dwell");
    tab.browser.get("about:blank");

    post("erasures", "{\"device\": \"truck-7\"}");
    tab.browser.navigate().back();

    tab.see("alerts", "truck-8");
    assertThat(tab.text("app")).doesNotContain("truck-7");
    assertThat(tab.browser.executeScript("return JSON.stringify(sessionStorage)"))
        .asString()
        .doesNotContain("truck-7");
  }

  @Test
  void anImportedDeviceIsFoundAndTheQuestionNamesThePeriodToErase() throws Exception {
    post("zones", ZONES);
    importStay("truck-7");
    open(cluster.adminKey(), "&page=visits&device=truck-7&first=2026-04-01&last=2026-04-01");
    tab.see("visits", "0 visits");
    search(".", "No zone or device matches");
    search("lodz", "z-17");
    search("truck-7", "retired or imported");
    tab.press("panel", "truck-7");
    tab.press("panel", "Erase history");
    tab.browser.executeScript("arguments[0].value = '2026-03-02T06:30'", tab.find(By.name("from")));
    tab.browser.executeCdpCommand(
        "Emulation.setTimezoneOverride", Map.of("timezoneId", "Asia/Tokyo"));
    new Select(tab.find(By.id("clock"))).selectByVisibleText("Local time");
    tab.see("panel", "From (local)");

    tab.press("panel", "Erase for good");

    var question = tab.browser.switchTo().alert();
    assertThat(question.getText()).contains("truck-7 from 2026-03-02 06:30:00 +09:00 until now");
    question.dismiss();
  }

  @Test
  void aRecomputationTakesWhatTheFormHoldsNow() throws Exception {
    post("zones", ZONES);
    importStay("truck-7");
    importStay("truck-8");
    open(cluster.adminKey(), "&page=visits&first=2026-03-01&last=2026-03-31&tag=billed");
    tab.press("visits-page", "Recompute these days");
    tab.see("notice", "Clear the tag");
    tab.find(By.name("tag")).clear();
    tab.find(By.name("device")).sendKeys("truck-8");

    tab.press("visits-page", "Recompute these days");

    tab.see("visits", "Applying would add 1 visit,");
    assertThat(tab.text("visits")).doesNotContain("truck-7");
  }

  @Test
  void aPanelNoticesItsDeviceAndAJobsExitSaysThatItEnded() throws Exception {
    open(strictKey(), "&device=van");
    tab.see("panel", "has no device");
    String job = "id,lat,lon,radius_m,effective_until\njob,52,21,200,";
    post("zones", job);
    post("positions", "device,seq,lat,lon\nvan,1,52,21");
    tab.see("panel", "52, 21");

    post("zones", job + Instant.now().plusSeconds(5));
    var seq = new AtomicInteger(1);
    await()
        .atMost(Duration.ofSeconds(60))
        .until(
            () -> {
              post(
                  "positions", "device,seq,lat,lon\nvan,%d,52,21".formatted(seq.incrementAndGet()));
              return get("alerts").get("alerts").size() == 2;
            });
    tab.press("alerts", "exit");
    tab.see("panel", "The zone reached its end");
  }

  /// The two come first, so that several pages of others lie behind them.
  @Test
  void twoNightExitsAreFoundAmongTheDaysAlertsAlsoAfterAReload() throws Exception {
    String key = strictKey();
    post(
        "zones",
        "id,lat,lon,radius_m,opening_hours\nyard,52,21,200,UTC; daily 07:00-17:00\nshop,53,21,200,");
    post(
        "positions",
        stay("t-1", "2026-03-02T22:00:00Z", 60) + stay("t-2", "2026-03-02T23:00:00Z", 60));
    var rows = new StringBuilder("device,seq,time,lat,lon\n");
    for (int seq = 1; seq <= 4_400; seq++) {
      rows.append("van,%d,%d,%d,21\n".formatted(seq, 1_780_000_000 + 60 * seq, 54 - seq % 2));
    }
    post("positions", rows.toString());
    await()
        .atMost(Shuttles.PATIENCE)
        .until(() -> get("alerts?limit=30000").get("alerts").size() == 4_404);
    open(key, "");
    tab.see("alerts", "van");

    new Select(tab.find(By.id("feed-hours"))).selectByVisibleText("Out of hours");
    awaitListed(4);
    new Select(tab.find(By.id("feed-type"))).selectByVisibleText("exit");
    awaitListed(2);
    new Select(tab.find(By.id("feed-hours"))).selectByValue("out-or-none");
    awaitListed(200);
    tab.find(By.id("feed-zone")).sendKeys("yard", Keys.ENTER);
    awaitListed(2);
    new Select(tab.find(By.id("clock"))).selectByVisibleText("Local time");
    tab.browser.navigate().refresh();
    awaitListed(2);
    tab.photograph("filters");

    tab.find(By.id("feed-group")).sendKeys("parkd", Keys.ENTER);
    tab.see("alerts", "no group 'parkd'");
    assertThat(tab.text("banner")).isEmpty();
  }

  private void awaitListed(int alerts) {
    await()
        .atMost(Shuttles.PATIENCE)
        .until(() -> tab.browser.findElements(By.cssSelector("#alerts button")).size() == alerts);
  }

  @Test
  void aStayOverAMonthsEndIsBilledOnceAndOpensWhole() throws Exception {
    strictKey();
    post("zones", ZONES);
    post(
        "positions",
        """
        device,seq,time,lat,lon
        truck,1,2026-03-31T22:00:00Z,52,21
        truck,2,2026-03-31T23:00:00Z,52.02,21
        truck,3,2026-03-31T23:10:00Z,52,21
        truck,4,2026-04-01T01:10:00Z,52.02,21
        """);
    await().until(() -> get("visits?exited_from=2026-03-01").get("visits").size() == 2);
    String key = cluster.adminKey();

    open(key, "&page=visits&join=15&by=zone&first=2026-03-01&last=2026-03-31");
    tab.see("visits", "0 totals");
    open(key, "&page=visits&join=15&by=zone&first=2026-04-01&last=2026-04-30");
    tab.see("visits", "1 total of 1 closed visit");
    tab.find(By.name("by")).clear();
    tab.press("visit-filters", "Show");
    tab.press("visits", "2026-03-31 22:00");
    tab.see("panel", "3 h (10800 s)");
    tab.press("panel", "visit 2");
    tab.see("panel", "2 h (7200 s)");

    open(key, "&page=visits&by=zone&device=truk");
    tab.see("visits", "no device 'truk'");
    tab.click(By.name("all"));
    tab.press("visit-filters", "Show");
    tab.see("visits", "No operator has a visit of a device 'truk'");
    tab.find(By.name("group")).sendKeys("parked", Keys.ENTER);
    tab.find(By.name("device")).clear();
    tab.press("visit-filters", "Show");
    tab.see("visits", "\"Every operator\" does not go with a group");
  }

  @Test
  void aNewGroupReplacesNoneAndOutlastsAReload() throws Exception {
    open(strictKey(), "&page=groups");
    tab.find(By.name("group")).sendKeys("parked");
    tab.find(By.name("devices")).sendKeys("tr-1, tr-2");
    tab.press("group-form", "Save");
    tab.see("notice", "Put each id on a line of its own");
    tab.find(By.name("devices")).clear();
    tab.find(By.name("devices")).sendKeys("tr-1\ntr-2");
    tab.browser.navigate().refresh();
    tab.see("group-form", "not saved yet");
    byte[] others = "{\"devices\": [\"tr-9\"]}".getBytes(StandardCharsets.UTF_8);
    admin.http().send("PUT", "/v1/groups/parked?operator=" + operator, "application/json", others);

    tab.press("group-form", "Save");
    tab.see("notice", "There is a group 'parked' already");
    assertThat(get("groups/parked").get("devices")).hasToString("[\"tr-9\"]");

    tab.find(By.name("group")).sendKeys(Keys.END, "-2", Keys.ENTER);
    tab.see("group-form", "Delete");
    tab.find(By.name("devices")).sendKeys(Keys.BACK_SPACE, "3");
    new Select(tab.find(By.id("clock"))).selectByVisibleText("Local time");
    tab.see("group-form", "not saved yet");
    tab.press("group-form", "Save");
    await()
        .until(
            () -> get("groups/parked-2").get("devices").toString().equals("[\"tr-1\",\"tr-3\"]"));
  }

  @Test
  void aPreviewShowsNewHoursAndCustomersAndALockedZoneOffersNoEdit() throws Exception {
    String key = strictKey();
    String site = "id,lat,lon,radius_m,customer,opening_hours,effective_at,locked\nyard,52,21,200,";
    post("zones", site + "Nowak,UTC; daily 07:00-09:00,2026-01-01T00:00:00Z,");
    post("positions", stay("truck", "2026-03-02T08:00:00Z", 7_200));
    await().until(() -> get("visits?exited_from=2026-03-01").get("visits").size() == 1);
    post("zones", site + "Kowal,UTC; daily 07:00-17:00,2026-02-01T00:00:00Z,");

    open(key, "&page=visits&first=2026-03-01&last=2026-03-31");
    tab.press("visits-page", "Recompute these days");
    tab.see("visits", "time in hours 1 h, now 2 h; customer Nowak, now Kowal");

    open(key, "&zone=yard");
    tab.press("panel", "Edit");
    post("zones", site + "Kowal,,,true");
    tab.press("panel", "Cancel");
    tab.see("panel", "only the admin key may change it");
    assertThat(tab.text("panel")).contains("Visits").doesNotContain("Delete");
    assertThat(tab.browser.findElements(By.xpath("//button[.='Edit']"))).isEmpty();
  }

  @Test
  void aLongLogOpensAtItsEnd() throws Exception {
    String key = strictKey();
    post("zones", ZONES);
    var rows = new StringBuilder("device,seq,time,lat,lon\n");
    for (int seq = 1; seq <= 6_000; seq++) {
      rows.append(
          "van-%d,%d,%d,%s,21\n"
              .formatted(seq % 21, seq / 21, 1_700_000_000 + seq, seq % 2 == 0 ? "52" : "52.01"));
    }
    post("positions", rows.toString());
    await().until(() -> get("settled").get("settled").asBoolean());
    Thread.sleep(2000);
    post("positions", stay("latest", "2026-03-02T08:00:00Z", 60));
    await().until(() -> get("alerts?device=latest").get("alerts").size() == 2);

    open(key, "");
    tab.see("feed-state", "live");
    assertThat(tab.text("alerts").replace('\n', ' '))
        .startsWith("Logged earlier exit latest z-17 2026-03-02 08:01:00 UTC enter latest");
    tab.press("alerts", "exit");
    tab.see("panel", "The device moved outside.");
    assertThat(tab.text("panel")).doesNotContain("margin");
  }

  @Test
  void theListOpensFullAfterABurst() throws Exception {
    String key = strictKey();
    post("zones", ZONES);
    var rows = new StringBuilder("device,seq,time,lat,lon\n");
    for (int seq = 1; seq <= 5_000; seq++) {
      rows.append(
          "van,%d,%d,%s,21\n".formatted(seq, 1_700_000_000 + seq, seq % 2 == 0 ? "52" : "52.01"));
    }
    post("positions", rows.toString());
    await().until(() -> get("settled").get("settled").asBoolean());
    Thread.sleep(1000);
    post("positions", "device,seq,time,lat,lon\nlatest,1,1700009000,52,21");

    open(key, "");
    tab.see("feed-state", "live");
    assertThat(tab.browser.findElements(By.cssSelector("#alerts button"))).hasSize(200);
    assertThat(tab.text("alerts").replace('\n', ' '))
        .startsWith(
            "Logged earlier enter latest z-17 2023-11-15 00:43:20 UTC enter van z-17 2023-11-14 23:36:40");
  }

  @Test
  void nothingPassesForLiveWhileItsNodeIsGone() throws Exception {
    post("zones", ZONES);
    open(cluster.adminKey(), "&page=cluster");
    tab.see("cluster-page", "Healthy");
    cluster.node(0).pause();
    tab.see("cluster-page", "state is unknown");
    assertThat(tab.text("banner")).contains("Not updated since", "does not answer");
    cluster.node(0).resume();
    tab.see("cluster-page", "Healthy");

    tab.click(By.id("show-map"));
    tab.see("feed-state", "live");
    cluster.node(0).kill();
    tab.see("feed-state", "not updating");
    tab.photograph("node-down");
    cluster.start().awaitHealthy();
    tab.awaitGone("banner");

    cluster.node(1).kill();
    cluster.node(2).kill();
    Thread.sleep(3000);
    tab.browser.navigate().refresh();
    tab.see("banner", "Not updated");
    assertThat(tab.text("banner")).doesNotContain("still flow");
    cluster.start().awaitServing();
    tab.see("in-view", "2 zones");
    tab.see("feed-state", "live");
  }

  @Test
  void theBannersTimeNeverGoesBack() {
    tab.browser.get(cluster.node(0).url() + "/console/");
    Object banners =
        tab.browser.executeAsyncScript(
            """
            const done = arguments[0];
            Promise.all([import("./live.js"), import("./api.js")]).then(async ([{ keepCurrent }, { Refusal }]) => {
              const pause = (millis) => new Promise((resolve) => setTimeout(resolve, millis));
              const start = (step) => keepCurrent(document.createElement("p"), 0, new AbortController().signal, step);
              const time = () => document.getElementById("banner").textContent.split(",")[0];
              const { promise: slow, reject } = Promise.withResolvers();
              start(() => slow);
              await pause(1100);
              start(() => Promise.reject(new Refusal(0, "down")));
              await pause(0);
              const first = time();
              reject(new Refusal(0, "down"));
              await pause(0);
              done([first, time()]);
            });""");
    assertThat(Set.copyOf((List<?>) requireNonNull(banners)))
        .singleElement()
        .asString()
        .contains("Not updated since");
  }

  @Test
  void aRevokedKeySignsOut() throws Exception {
    JsonNode made = JSON.readTree(post("keys", "{}"));
    open(made.get("key").asText(), "");
    tab.see("feed-state", "live");
    admin.http().delete("/v1/keys/" + made.get("id").asText());
    tab.see("notice", "revoked");
    tab.find(By.id("key"));
  }

  @Test
  void aZoneIsFoundByNameFollowedAndRenamedWithoutHarmToItsFuture() throws Exception {
    post("zones", ZONES);
    post(
        "zones",
        ZONES
            .lines()
            .findFirst()
            .orElseThrow()
            .replace("200", "900,\"effective_at\":\"2090-01-01T00:00:00Z\""));
    var parked = new StringBuilder("device,time,lat,lon\n");
    for (int van = 0; van < 60; van++) {
      parked.append("van-%d,1700000000,52,21\n".formatted(van));
    }
    post("positions", parked.toString());
    open(cluster.adminKey(), "");
    tab.see("in-view", "2 zones");
    assertThat(tab.browser.findElements(By.cssSelector("#map img"))).isEmpty();
    tab.find(By.id("operator")).sendKeys("x", Keys.ENTER);
    tab.see("notice", "There is no operator");

    tab.find(By.id("find-id")).sendKeys("sud dep", Keys.ENTER);
    tab.press("panel", "z-17");
    tab.see("panel", "revision 2 at 2090-01-01");
    tab.see("panel", "At least 50 devices inside");
    tab.photograph("zone");
    tab.press("panel", "Show more");
    tab.see("panel", "60 devices inside");

    tab.press("panel", "Edit");
    tab.find(By.name("name")).sendKeys(" east");
    tab.press("alerts", "enter");
    tab.browser.switchTo().alert().dismiss();
    new Actions(tab.browser).doubleClick(tab.find(By.xpath("//button[.='Save']"))).perform();
    tab.see("panel", "Łódź Süd depot east");
    JsonNode zone = get("zones/z-17");
    assertThat(zone.get("revision").asInt()).isEqualTo(3);
    assertThat(zone.at("/properties/radius_m").asInt()).isEqualTo(200);
    assertThat(zone.at("/pending/0/properties/radius_m").asInt()).isEqualTo(900);

    admin.http().delete("/v1/zones/z-17?operator=" + operator);
    tab.see("panel", "deleted");
  }

  @Test
  void aPhoneDrawsAZoneAndReadsTables() throws Exception {
    post("zones", ZONES);
    post("positions", stay("truck-7", "2026-03-02T08:00:00Z", 600));
    tab.browser.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", 375, "height", 667, "deviceScaleFactor", 1, "mobile", false));
    open(cluster.adminKey(), "");
    tab.see("alerts", "exit");
    tab.photograph("phone-map");
    tab.click(By.id("draw-polygon"));
    tab.onMap(-60, 50).click().perform();
    tab.onMap(60, 50).click().perform();
    tab.onMap(0, -50).doubleClick().perform();
    tab.find(By.name("zone")).sendKeys("yard");
    tab.photograph("phone-drawing");
    tab.press("panel", "Save");
    tab.see("panel", "inside");
    assertThat(get("zones/yard").at("/geometry/coordinates/0")).hasSize(4);
    for (String page : new String[] {"visits", "cluster"}) {
      tab.click(By.id("show-" + page));
      tab.see(page + "-page", page.equals("visits") ? "truck-7" : "shard-0");
      tab.photograph("phone-" + page);
      assertThat(tab.browser.executeScript("return document.documentElement.scrollWidth"))
          .isEqualTo(375L);
    }
  }

  @Test
  void aSaveChangesOnlyWhatWasEdited() throws Exception {
    post(
        "zones",
        """
        {"type":"Feature","id":"dock","geometry":{"type":"Point","coordinates":[21,52]},"properties":{"name":"A","radius_m":200,
         "effective_at":"2026-01-01T00:00:00Z","erp_id":1234567890123456789,"rates":{"day":1.10,"ids":[9007199254740993]}}}""");
    String path = "/v1/zones/dock?operator=" + operator;
    String before = admin.http().get(path);
    open(cluster.adminKey(), "&zone=dock");

    edit("name", "B", "AB");
    assertThat(admin.http().get(path))
        .isEqualTo(before.replace("\"A\"", "\"AB\"").replace("\"revision\":1", "\"revision\":2"));
    edit("name", Keys.BACK_SPACE, "Revision\n3");
    assertThat(admin.http().get(path))
        .isEqualTo(before.replace("\"revision\":1", "\"revision\":3"));

    edit("radius_m", "0", "2000 m");
    assertThat(admin.http().get(path))
        .contains("1234567890123456789")
        .doesNotContain("effective_at");
  }

  @Test
  void aRecomputationIsShownBeforeItIsApplied() throws Exception {
    post("zones", ZONES);
    admin
        .http()
        .post(
            "/v1/positions?history=true&operator=" + operator,
            stay("<b>7</b>", "2026-03-02T08:00:00Z", 600));

    open(cluster.adminKey(), "&page=visits&first=2026-03-01&last=2026-03-31");
    tab.see("visits", "0 visits");
    tab.press("visits-page", "Recompute these days");
    tab.see("visits", "Applying would add 1 visit, change 0 and remove 0");
    tab.browser.navigate().refresh();
    tab.see("visits", "<b>7</b>");
    tab.photograph("recomputation");
    assertThat(get("visits").get("visits")).isEmpty();

    tab.press("visits", "Apply these changes");
    tab.see("visits", "Added 1 visit");
    tab.press("visits", "Back to the visits");
    tab.see("visits", "1 visit, 10 min");
  }

  @Test
  void aZoneBecomesAJobAndLosesItsEnd() throws Exception {
    post("zones", ZONES);
    tab.browser.executeCdpCommand(
        "Emulation.setTimezoneOverride", Map.of("timezoneId", "Asia/Kolkata"));
    open(cluster.adminKey(), "&zone=z-17");

    tab.press("panel", "Edit");
    tab.find(By.name("only_devices")).sendKeys("truck-7", Keys.ENTER, "<b>8</b>");
    tab.browser.executeScript(
        "arguments[0].value = '2090-01-01T12:00:05'; arguments[0].dispatchEvent(new Event('input'))",
        tab.find(By.name("effective_until")));
    tab.photograph("job");
    tab.press("panel", "Save");
    tab.see("panel", "2090-01-01 12:00:05 UTC");
    tab.see("panel", "truck-7, <b>8</b>");
    edit("name", " east", "depot east");
    assertThat(get("zones/z-17").at("/properties/effective_until").asText())
        .isEqualTo("2090-01-01T12:00:05Z");

    tab.press("panel", "Keep as it is");
    tab.browser.switchTo().alert().accept();
    await().until(() -> !get("zones/z-17").path("properties").has("effective_until"));
    assertThat(get("zones/z-17").at("/properties/only_devices")).hasSize(2);
  }

  @Test
  void aJobsFormShowsTheEndBehindAPendingShapeAndFindsAPastedDevice() throws Exception {
    post("zones", ZONES);
    post(
        "zones",
        "id,lat,lon,radius_m,effective_at,effective_until\n"
            + "z-17,52,21,300,2089-01-01T00:00:00Z,2090-01-01T12:00:05Z");
    open(cluster.adminKey(), "&zone=z-17");

    tab.press("panel", "Edit");
    assertThat(tab.find(By.name("effective_until")).getDomProperty("value"))
        .isEqualTo("2090-01-01T12:00:05");
    tab.find(By.name("only_devices")).sendKeys("WA\u00a04711");
    tab.press("panel", "Save");

    tab.see("panel", "Only for");
    tab.see("panel", "2090-01-01 12:00:05 UTC");
    assertThat(get("zones/z-17").at("/properties/only_devices").toString())
        .isEqualTo("[\"WA\u00a04711\",\"WA 4711\"]");
  }

  @Test
  void anIdKeepsItsBlanksIfADeviceHasThem() throws Exception {
    String key = strictKey();
    post("zones", ZONES);
    post("positions", "{\"device\": \"van  \", \"seq\": 1, \"lat\": 52, \"lon\": 21}");
    await().until(() -> get("visits").get("visits").size() == 1);
    open(key, "&page=visits&device=bus");
    tab.see("visits", "has no device");

    tab.find(By.name("device")).clear();
    tab.find(By.name("device")).sendKeys("van  ");
    tab.press("visit-filters", "Show");

    tab.see("visits", "1 visit");
  }

  @Test
  void theNextKeyInATabSeesNoAlertOfTheLast() throws Exception {
    String key = strictKey();
    String next = nextOperatorsKey();
    post("zones", ZONES);
    post("positions", stay("secret-truck", "2026-03-02T08:00:00Z", 600));
    open(key, "");
    tab.press("alerts", "enter");
    tab.see("panel", "moved inside");
    tab.press("alerts", "exit");
    tab.see("panel", "moved outside");

    tab.click(By.id("sign-out"));
    signIn(next);
    assertThat(tab.browser.getPageSource()).doesNotContain("secret-truck");
    goBackAs("next-" + operator);
    assertThat(tab.browser.getPageSource()).doesNotContain("secret-truck");
    assertThat(tab.browser.executeScript("return JSON.stringify([history.state, sessionStorage])"))
        .asString()
        .doesNotContain("secret-truck");
  }

  @Test
  void backUndoesNoSignOut() throws Exception {
    String key = strictKey();
    String next = nextOperatorsKey();
    post("zones", ZONES);
    open(key, "&zone=z-17");
    tab.see("panel", "Łódź");
    tab.browser.executeScript(
        """
        addEventListener("pageshow", async (event) => {
          localStorage.cached = event.persisted;
          localStorage.held = document.body.textContent.includes("Łódź") + " " + session.key;
        });
        const { session } = await import("./api.js");""");
    tab.browser.get(cluster.node(1).url() + "/console/");
    tab.browser.get(cluster.node(0).url() + "/console/");
    tab.click(By.id("sign-out"));
    signIn(next);

    tab.browser.navigate().back();
    goBackAs("next-" + operator);
    assertThat(tab.browser.executeScript("return [localStorage.cached, localStorage.held]"))
        .as("the page came from the back/forward cache, with no zone and no key")
        .isEqualTo(List.of("true", "false "));
    assertThat(tab.browser.getPageSource()).doesNotContain("Łódź");
  }

  @Test
  void aSignOutTakesEffectThoughTheNextPageNeverComes() throws Exception {
    String key = strictKey();
    post("zones", ZONES);
    open(key, "&zone=z-17");
    tab.see("panel", "Łódź");
    assertThat(
            tab.browser.executeScript(
                """
                const { session } = await import("./api.js");
                document.getElementById("sign-out").click();
                stop();
                return [session.key, document.body.innerText.trim()];"""))
        .isEqualTo(List.of("", ""));
  }

  @Test
  void backShowsNobodyElseWhereTheLastUserLooked() throws Exception {
    String key = strictKey();
    String next = nextOperatorsKey();
    post("zones", ZONES);
    post("positions", stay("secret-truck", "2026-03-02T08:00:00Z", 600));
    open(key, "&zone=z-17");
    tab.see("panel", "Łódź");
    tab.find(By.id("find-id")).sendKeys("secret-truck", Keys.ENTER);
    tab.press("panel", "secret-truck");
    tab.press("panel", "Visits");
    tab.click(By.id("show-map"));
    tab.browser.navigate().refresh();
    tab.see("feed-state", "live");
    tab.click(By.id("sign-out"));

    tab.find(By.id("key"));
    tab.browser.navigate().back();
    await().until(() -> !tab.address().contains("secret-truck"));
    signIn(next);
    for (int view = 0; view < 3; view++) {
      goBackAs("next-" + operator);
      assertThat(tab.address() + tab.text("app") + tab.value("find-id"))
          .doesNotContain("secret-truck", "z-17", "map=52");
    }
  }

  @Test
  void aRenameHidesNoDeviceThatARedrawAwaits() throws Exception {
    post("zones", ZONES);
    post(
        "positions",
        "device,seq,time,lat,lon\nvan,1,1700000000,52.003,21\nvan,2,1700000010,52.001,21");
    await().until(() -> get("alerts").get("alerts").size() == 1);
    String redrawn = ZONES.lines().findFirst().orElseThrow().replace("200", "20");
    String redraw = JSON.readTree(post("zones", redrawn)).get("edit").asText();
    post("zones", redrawn.replace("depot", "yard"));

    open(cluster.adminKey(), "&zone=z-17");
    tab.see("panel", "awaited");
    assertThat(tab.text("panel"))
        .contains("Edit " + redraw + ": 0 devices reclassified, 1 awaited")
        .doesNotContain("0 awaited");
    tab.photograph("awaited");
    tab.press("panel", "Stop waiting");
    tab.see("panel", "0 devices inside");
    await().until(() -> !tab.text("panel").contains("1 awaited"));
    tab.see("panel", "Edit " + redraw + ": 1 device reclassified");
  }

  @Test
  void aZoneThatHasYetToBeginIsDrawnSo() throws Exception {
    String depot = ZONES.lines().findFirst().orElseThrow();
    post(
        "zones",
        ZONES.replace(
            depot, depot.replace("200", "200,\"effective_at\":\"2090-01-01T00:00:00Z\"")));
    open(cluster.adminKey(), "&map=52_21_15");
    tab.see("in-view", "2 zones");
    assertThat(tab.text("in-view")).contains("1 yet to begin");
    tab.onMap(0, 0).perform();
    tab.see("map", "Łódź Süd depot, from 2090-01-01");
    tab.photograph("zone-to-come");
    tab.onMap(0, 0).click().perform();
    tab.see("panel", "not in force until 2090-01-01");
  }

  @Test
  void aClickMovesACirclesCentre() throws Exception {
    post("zones", ZONES);
    open(cluster.adminKey(), "&zone=z-17&map=52_21_15");
    tab.press("panel", "Edit");
    tab.onMap(-100, 0).click().perform();
    tab.press("panel", "Save");
    tab.see("panel", "inside");
    assertThat(get("zones/z-17").at("/geometry/coordinates/0").asDouble())
        .isBetween(20.995, 20.997);
  }

  @Test
  void theEditorRefusesInItsUsersWords() throws Exception {
    post("zones", ZONES);
    open(cluster.adminKey(), "&map=52_21_15");
    tab.see("in-view", "2 zones");
    tab.click(By.id("draw-circle"));
    tab.onMap(0, 200).click().perform();
    assertThat(refusalOf("zone", " ")).isEqualTo("Give the zone an id.");
    assertThat(refusalOf("zone", "gates")).startsWith("There is a zone 'gates' already.");
    assertThat(refusalOf("radius_m", Keys.BACK_SPACE.toString().repeat(3)))
        .startsWith("Give the zone a radius");
    assertThat(refusalOf("radius_m", "9000000"))
        .startsWith("Radius (m) must be above 0 and at most 2000000");
    tab.press("panel", "Cancel");

    open(cluster.adminKey(), "&zone=z-17");
    tab.press("panel", "Edit");
    post("zones", ZONES.replace("200", "300"));
    assertThat(refusalOf("name", " east")).startsWith("Somebody else has changed this zone");
    tab.photograph("conflict");
  }

  @Test
  void malformedMessagesAreListedAsTextAndOnlyToTheirOperator() throws Exception {
    open(strictKey(), "");
    tab.click(By.id("show-malformed"));
    tab.see("malformed", "none lately");
    String hostile = "{\"device\": \"<img src=x>\", \"seq\": 1, \"lat\": 152, \"lon\": 21}";
    try (var tracker =
        WaypostClient.connect(ClientOptions.of(cluster.node(1).url(), strictKey()))) {
      tracker.http().post("/v1/traccar", hostile);
      tracker.http().post("/v1/traccar", hostile);
      tracker.http().get("/v1/osmand?id=van-7&lat=north&lon=21&timestamp=1772352000");
    }
    tab.see("malformed", "<img src=x>");
    tab.see("malformed", "north");
    assertThat(tab.text("malformed")).contains(get("malformed").findValuesAsText("cause"));
    assertThat(tab.browser.findElements(By.cssSelector("#malformed img"))).isEmpty();
    tab.photograph("malformed");

    tab.click(By.id("sign-out"));
    signIn(nextOperatorsKey());
    tab.click(By.id("show-malformed"));
    tab.see("malformed", "none lately");
  }

  @Test
  void aPointLeadsToItsZonesAndAZoneToWhoChangedIt() throws Exception {
    post(
        "zones",
        ZONES
            + ZONES
                .lines()
                .findFirst()
                .orElseThrow()
                .replace("z-17", "town")
                .replace("200", "900"));
    JsonNode key = JSON.readTree(post("keys", "{\"label\": \"<b>Ola</b>\"}"));
    open(key.get("key").asText(), "&map=52_21_15");
    tab.see("in-view", "3 zones");
    tab.onMap(0, 0).contextClick().perform();
    tab.see("panel", "z-17");
    assertThat(tab.text("panel")).contains("town").doesNotContain("gates");
    tab.photograph("point");

    tab.press("panel", "z-17");
    edit("name", " east", "depot east");
    tab.click(By.cssSelector("#panel summary"));
    tab.see("panel", "by <b>Ola</b>, key " + key.get("id").asText());
    tab.photograph("revisions");
  }

  @Test
  void anAlertAndItsVisitShowTheLoadOfTheirTime() throws Exception {
    String depot = ZONES.lines().findFirst().orElseThrow();
    post("zones", depot.replace("200", "200,\"load_id\":1234567890123456789"));
    post("positions", stay("truck-7", "2026-03-02T08:00:00Z", 600));
    await().until(() -> get("alerts").get("alerts").size() == 2);
    post("zones", depot.replace("200", "200,\"load_id\":\"<i>next</i>\""));

    open(cluster.adminKey(), "");
    tab.press("alerts", "exit");
    tab.see("panel", "1234567890123456789");
    tab.photograph("own-properties");
    tab.press("panel", "The whole visit");
    tab.see("panel", "Last seen inside");
    assertThat(tab.text("panel")).contains("1234567890123456789");
    tab.press("panel", "Łódź");
    tab.see("panel", "<i>next</i>");
  }

  @Test
  void aShapeThatWasNeverInForceIsNotShownAsTheZoneOfThen() throws Exception {
    String key = strictKey();
    String depot = ZONES.lines().findFirst().orElseThrow();
    post("zones", depot);
    post("zones", depot.replace("200", "900,\"effective_at\":\"2090-01-01T00:00:00Z\""));
    post("positions", "{\"device\": \"van\", \"seq\": 1, \"lat\": 52.001, \"lon\": 21}");
    await().until(() -> get("alerts").get("alerts").size() == 1);
    post("zones", depot.replace("200", "50"));
    post("positions", "{\"device\": \"van\", \"seq\": 2, \"lat\": 52.001, \"lon\": 21}");

    open(key, "");
    tab.press("alerts", "exit");
    tab.see("panel", "dashed");
    assertThat(tab.text("panel")).contains("3, with 1 dashed");
    tab.press("panel", "The whole visit");
    tab.see("panel", "Last seen inside");
    assertThat(tab.text("panel")).contains("3, 1 dashed");

    admin.http().delete("/v1/zones/z-17?operator=" + operator);
    tab.press("panel", "Łódź");
    tab.see("panel", "deleted");
    assertThat(tab.text("panel")).contains("50 m").doesNotContain("900 m");
  }

  @Test
  void theVisitsListedAreThoseAskedFor() throws Exception {
    String key = strictKey();
    post("zones", ZONES);
    var rows = new StringBuilder("device,seq,time,lat,lon\n");
    for (int van = 0; van < 1_000; van++) {
      rows.append("van-%d,1,1700000000,52,21\nvan-%1$d,2,1700000498,53,21\n".formatted(van));
    }
    post("positions", rows.toString());
    await().until(() -> get("settled").get("settled").asBoolean());

    open(key, "&page=visits&minutes=8.3");
    tab.see("visits", "visits");
    assertThat(tab.text("visits")).startsWith("1,000 visits, 138 h 20 min in all");
    open(key, "&page=visits&first=2026-03-05&last=2026-03-04");
    tab.see("visits", "The first day is after the last");
  }

  @Test
  void theEditorSaysWhatReallyHappened() throws Exception {
    post("zones", ZONES);
    open(cluster.adminKey(), "&zone=z-17");
    tab.press("panel", "Edit");
    tab.find(By.name("name")).sendKeys(" east");
    tab.find(By.id("clock")).sendKeys(Keys.ARROW_UP);
    tab.browser.switchTo().alert().dismiss();
    assertThat(tab.find(By.id("clock")).getDomProperty("value")).isEqualTo("utc");

    saveAndLoseTheAnswer();
    tab.press("panel", "Save");
    tab.see("panel", "Łódź Süd depot east");
    assertThat(get("zones/z-17").get("revision").asInt()).isEqualTo(2);
  }

  @Test
  void theEditorWarnsOfAPendingRevisionAndBlamesNobodyForItsOwnSave() throws Exception {
    post("zones", ZONES);
    post(
        "zones",
        "id,lat,lon,radius_m,effective_at\nz-17,52,21,300," + Instant.now().plusSeconds(86_400));
    open(cluster.adminKey(), "&zone=z-17");
    tab.press("panel", "Edit");
    tab.see("panel", "a pending revision replaces what you save here");
    tab.find(By.name("name")).sendKeys(" east");

    saveAndLoseTheAnswer();

    assertThat(refusalOf("name", " gate")).contains("your save that got no answer");
  }

  private void saveAndLoseTheAnswer() {
    tab.browser.executeScript(
        """
        const real = fetch;
        window.fetch = async (url, init) => {
          const answer = await real(url, init);
          if (init.method !== "PUT") return answer;
          window.fetch = real;
          throw new TypeError("the answer was lost");
        };""");
    tab.press("panel", "Save");
    tab.see("notice", "does not answer");
  }

  private void twoTrucksVisit() {
    post("zones", ZONES);
    post(
        "positions",
        stay("truck-7", "2026-03-02T08:00:00Z", 600)
            + stay("truck-8", "2026-03-02T08:00:00Z", 600));
    await().until(() -> get("visits?exited_from=2026-03-01").get("visits").size() == 2);
  }

  /// How much of the map has the colour of a track.
  private long trackPixels() {
    String script =
        """
        const {COLORS} = await import('./shapes.js');
        let found = 0;
        for (const canvas of document.querySelectorAll('#map canvas')) {
          const copy = new OffscreenCanvas(canvas.width, canvas.height).getContext('2d');
          copy.drawImage(canvas, 0, 0);
          const {data} = copy.getImageData(0, 0, canvas.width, canvas.height);
          const wanted = parseInt(COLORS.track.slice(1), 16);
          for (let i = 0; i < data.length; i += 4) {
            found += (data[i] << 16 | data[i + 1] << 8 | data[i + 2]) === wanted && data[i + 3] > 200;
          }
        }
        return found;
        """;
    return (Long) Objects.requireNonNull(tab.browser.executeScript(script));
  }

  private void importStay(String device) {
    admin
        .http()
        .post(
            "/v1/positions?history=true&operator=" + operator,
            stay(device, "2026-03-02T08:00:00Z", 600));
  }

  private void search(String text, String shown) {
    tab.find(By.id("find-id")).clear();
    tab.find(By.id("find-id")).sendKeys(text, Keys.ENTER);
    tab.see("panel", shown);
  }

  private String refusalOf(String field, String keys) {
    tab.browser.executeScript("document.getElementById('notice').hidden = true");
    tab.find(By.name(field)).sendKeys(Keys.END, keys, Keys.ENTER);
    return tab.find(By.id("notice")).getText();
  }

  /// The key of another operator, whose one zone lies far from [#ZONES].
  private String nextOperatorsKey() throws IOException {
    String whose = "?operator=next-" + operator;
    admin.http().post("/v1/zones" + whose, "id,lat,lon,radius_m\nquay,40,-3,100");
    return JSON.readTree(admin.http().post("/v1/keys" + whose, "{}")).get("key").asText();
  }

  private void signIn(String key) {
    tab.find(By.id("key")).sendKeys(key, Keys.ENTER);
    tab.see("feed-state", "live");
  }

  private void goBackAs(String signedIn) {
    tab.browser.navigate().back();
    tab.see("feed-state", "live");
    assertThat(tab.value("operator")).isEqualTo(signedIn);
  }

  private void edit(String field, CharSequence keys, String shownAfter) {
    tab.press("panel", "Edit");
    tab.find(By.name(field)).sendKeys(Keys.END, keys);
    tab.press("panel", "Save");
    tab.see("panel", shownAfter);
  }

  /// Drives north into the depot, stands for so long, and drives on.
  private static String stay(String device, String entered, int seconds) {
    var rows = new StringBuilder("device,seq,time,lat,lon\n");
    long start = Instant.parse(entered).getEpochSecond();
    int seq = 0;
    for (int at = -120;
        at < seconds + 180;
        at = at < seconds && at + 60 > seconds ? seconds : at + 60) {
      double lat =
          at < 0 ? 52 + at / 15_000.0 : at < seconds ? 52 : 52.004 + (at - seconds) / 15_000.0;
      rows.append(String.format(Locale.ROOT, "%s,%d,%d,%.5f,21\n", device, ++seq, start + at, lat));
    }
    return rows.toString();
  }

  private void open(String key, String view) {
    tab.browser.get(
        "%s/console/#key=%s&operator=%s&clock=utc%s"
            .formatted(cluster.node(0).url(), key, operator, view));
  }

  private String strictKey() throws IOException {
    String wanted = "{\"name\": \"%s\", \"strict\": true}".formatted(operator);
    return JSON.readTree(admin.http().post("/v1/operators", wanted)).get("key").asText();
  }

  private String post(String path, String body) {
    return admin.http().post("/v1/" + path + "?operator=" + operator, body);
  }

  private JsonNode get(String path) throws IOException {
    return JSON.readTree(
        admin
            .http()
            .get("/v1/" + path + (path.contains("?") ? "&" : "?") + "operator=" + operator));
  }
}
