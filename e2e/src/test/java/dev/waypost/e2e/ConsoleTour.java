package dev.waypost.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.openqa.selenium.support.ui.ExpectedConditions.elementToBeClickable;
import static org.openqa.selenium.support.ui.ExpectedConditions.textToBePresentInElementLocated;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.waypost.client.HttpApi;
import dev.waypost.fleet.local.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;
import org.openqa.selenium.support.ui.WebDriverWait;

/// A dispatcher's first minutes in the console, in Chromium with a real mouse. It is skipped where
/// Chromium and its driver are not on the path.
final class ConsoleTour {
  private static final JsonMapper JSON = new JsonMapper();
  private static final String HOSTILE = "<img src=x onerror=alert(1)>";

  private final LocalCluster cluster;
  private final HttpApi admin;
  private final ChromeDriver browser = Programs.chromium();
  private final WebDriverWait wait =
      new WebDriverWait(browser, Duration.ofSeconds(60), Duration.ofMillis(50));

  ConsoleTour(LocalCluster cluster, HttpApi admin) {
    this.cluster = cluster;
    this.admin = admin;
  }

  void run() throws IOException {
    try {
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
      click(By.id("show-cluster"));
      see("cluster-page", "3 nodes");
      see("cluster-page", "shard-0");
      see("cluster-page", "Sinks");
      assertThat(browser.manage().logs().get(LogType.BROWSER).getAll())
          .extracting(LogEntry::getMessage)
          .allMatch(message -> message.contains("401"));
    } finally {
      browser.quit();
    }
  }

  private void signIn() throws IOException {
    browser.get(cluster.urls().split(",", -1)[1] + "/#operator=tour");
    WebElement key = wait.until(elementToBeClickable(By.id("key")));
    key.sendKeys("wrong", Keys.ENTER);
    see("notice", "wrong, revoked");
    key.clear();
    key.sendKeys(cluster.adminKey(), Keys.ENTER);
    see("in-view", "1 zone");
  }

  private void drawAZoneRoundTheCentre() {
    click(By.id("draw-polygon"));
    for (int[] corner : new int[][] {{-80, 60}, {80, 60}, {0, -80}}) {
      onMap(corner[0], corner[1]).click().perform();
    }
    browser.findElement(By.name("name")).sendKeys(HOSTILE);
    browser.findElement(By.name("zone")).sendKeys("yard", Keys.ENTER);
    see("panel", "0 devices inside");
    see("panel", HOSTILE);
    see("in-view", "2 zones");
  }

  private void openTheAlertOfATruckThatEnters() {
    admin.post(
        "/v1/positions?operator=tour",
        "device,seq,time,lat,lon\n%1$s,1,1700000000,52.005,21\n%1$s,2,1700000120,52,21"
            .formatted(HOSTILE));
    see("panel", "1 device inside");
    see("in-view", "1 device");
    click(By.xpath("//ol[@id='alerts']//button[contains(., 'yard')]"));
    see("panel", "The device moved inside the shape.");
    see("panel", HOSTILE);
    assertThat(browser.findElements(By.cssSelector("aside img"))).isEmpty();
  }

  private void redrawTheZoneAwayFromTheTruck() throws IOException {
    browser.navigate().refresh();
    WebElement operator = wait.until(elementToBeClickable(By.id("operator")));
    assertThat(operator.getDomProperty("value")).isEqualTo("tour");
    see("in-view", "2 zones");
    onMap(20, 30).click().perform();
    click(By.xpath("//button[.='Edit']"));
    onMap(0, -80).clickAndHold().moveByOffset(0, 60).moveByOffset(0, 60).release().perform();
    click(By.xpath("//button[.='Save']"));
    see("panel", "awaited");
    JsonNode zone = JSON.readTree(admin.get("/v1/zones/yard?operator=tour"));
    assertThat(zone.get("revision").asInt()).isEqualTo(2);
    click(By.xpath("//button[starts-with(., 'Stop waiting')]"));
    see("panel", "1 device reclassified, 0 awaited");
    click(By.xpath("//ol[@id='alerts']//button[contains(., '(edit)')]"));
    see("panel", "An edit of the zone put the device outside.");
  }

  private void openTheExitOfANoisyVan() throws IOException {
    admin.post(
        "/v1/positions?operator=tour",
        "device,seq,lat,lon,accuracy_m,time\nvan,1,52.005,21,60,1700000000\nvan,2,52.03,21,60,1700000300");
    new Actions(browser).moveToElement(browser.findElement(By.id("map"))).perform();
    click(By.xpath("//ol[@id='alerts']//button[contains(., 'exit') and contains(., 'van')]"));
    int noise =
        JSON.readTree(admin.get("/v1/alerts?operator=tour"))
            .get("alerts")
            .valueStream()
            .filter(alert -> alert.get("device").asText().equals("van"))
            .mapToInt(alert -> alert.path("noise_m").asInt())
            .sum();
    see("panel", noise + " m, in amber (widened from 15 m");
  }

  private Actions onMap(int right, int down) {
    return new Actions(browser, Duration.ofMillis(20))
        .moveToElement(browser.findElement(By.id("map")), right, down);
  }

  private void click(By what) {
    wait.until(elementToBeClickable(what)).click();
  }

  private void see(String id, String text) {
    wait.withMessage(() -> browser.findElement(By.tagName("body")).getText())
        .until(textToBePresentInElementLocated(By.id(id), text));
  }
}
