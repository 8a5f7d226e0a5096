package dev.waypost.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.waypost.client.HttpApi;
import dev.waypost.fleet.local.LocalCluster;
import java.io.IOException;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/// A dispatcher's first minutes in the console, in Chromium with a real mouse. It is skipped where
/// Chromium and its driver are not on the path.
final class ConsoleTour {
  private static final JsonMapper JSON = new JsonMapper();
  private static final String HOSTILE = "<img src=x onerror=alert(1)>";

  private final LocalCluster cluster;
  private final HttpApi admin;
  private final ConsoleTab tab = new ConsoleTab();
  private final ChromeDriver browser = tab.browser;

  ConsoleTour(LocalCluster cluster, HttpApi admin) {
    this.cluster = cluster;
    this.admin = admin;
  }

  void run() throws IOException {
    try (tab) {
      admin.post(
          "/v1/zones?operator=tour",
          """
          {"type":"Feature","id":"town","properties":{"radius_m":1000},
           "geometry":{"type":"Point","coordinates":[21,52]}}""");
      signIn();
      drawAZoneRoundTheCentre();
      openTheAlertOfATruckThatEnters();
      redrawTheZoneAwayFromTheTruck();
      openTheExitOfANoisyVan();
      tab.click(By.id("show-cluster"));
      tab.see("cluster-page", "3 nodes");
      tab.see("cluster-page", "shard-0");
      tab.see("cluster-page", "Sinks");
      assertThat(browser.manage().logs().get(LogType.BROWSER).getAll())
          .extracting(LogEntry::getMessage)
          .allMatch(message -> message.contains("401"));
    }
  }

  private void signIn() throws IOException {
    browser.get(cluster.urls().split(",", -1)[1] + "/#operator=tour");
    WebElement key = tab.find(By.id("key"));
    key.sendKeys("wrong", Keys.ENTER);
    tab.see("notice", "wrong, revoked");
    key.clear();
    key.sendKeys(cluster.adminKey(), Keys.ENTER);
    tab.see("in-view", "1 zone");
  }

  private void drawAZoneRoundTheCentre() {
    tab.click(By.id("draw-polygon"));
    for (int[] corner : new int[][] {{-80, 60}, {80, 60}, {0, -80}}) {
      tab.onMap(corner[0], corner[1]).click().perform();
    }
    browser.findElement(By.name("name")).sendKeys(HOSTILE);
    browser.findElement(By.name("zone")).sendKeys("yard", Keys.ENTER);
    tab.see("panel", "0 devices inside");
    tab.see("panel", HOSTILE);
    tab.see("in-view", "2 zones");
  }

  private void openTheAlertOfATruckThatEnters() {
    admin.post(
        "/v1/positions?operator=tour",
        "device,seq,time,lat,lon\n%1$s,1,1700000000,52.005,21\n%1$s,2,1700000120,52,21"
            .formatted(HOSTILE));
    tab.see("panel", "1 device inside");
    tab.see("in-view", "1 device");
    tab.click(By.xpath("//ol[@id='alerts']//button[contains(., 'yard')]"));
    tab.see("panel", "The device moved inside the shape.");
    tab.see("panel", HOSTILE);
    assertThat(browser.findElements(By.cssSelector("aside img"))).isEmpty();
  }

  private void redrawTheZoneAwayFromTheTruck() throws IOException {
    browser.navigate().refresh();
    WebElement operator = tab.find(By.id("operator"));
    assertThat(operator.getDomProperty("value")).isEqualTo("tour");
    tab.see("in-view", "2 zones");
    tab.see("panel", "The device moved inside the shape.");
    browser.navigate().back();
    tab.click(By.xpath("//button[.='Edit']"));
    tab.onMap(0, -80).clickAndHold().moveByOffset(0, 60).moveByOffset(0, 60).release().perform();
    tab.click(By.xpath("//button[.='Save']"));
    tab.see("panel", "awaited");
    JsonNode zone = JSON.readTree(admin.get("/v1/zones/yard?operator=tour"));
    assertThat(zone.get("revision").asInt()).isEqualTo(2);
    tab.click(By.xpath("//button[starts-with(., 'Stop waiting')]"));
    tab.see("panel", "1 device reclassified, 0 awaited");
    tab.click(By.xpath("//ol[@id='alerts']//button[contains(., '(edit)')]"));
    tab.see("panel", "An edit of the zone put the device outside.");
  }

  private void openTheExitOfANoisyVan() throws IOException {
    admin.post(
        "/v1/positions?operator=tour",
        "device,seq,lat,lon,accuracy_m,time\nvan,1,52.005,21,60,1700000000\nvan,2,52.03,21,60,1700000300");
    new Actions(browser).moveToElement(browser.findElement(By.id("map"))).perform();
    tab.click(By.xpath("//ol[@id='alerts']//button[contains(., 'exit') and contains(., 'van')]"));
    int noise =
        JSON.readTree(admin.get("/v1/alerts?operator=tour"))
            .get("alerts")
            .valueStream()
            .filter(alert -> alert.get("device").asText().equals("van"))
            .mapToInt(alert -> alert.path("noise_m").asInt())
            .sum();
    tab.see("panel", noise + " m, in amber (widened from 15 m");
  }
}
