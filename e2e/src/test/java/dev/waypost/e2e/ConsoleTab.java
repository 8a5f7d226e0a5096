package dev.waypost.e2e;

import static org.openqa.selenium.support.ui.ExpectedConditions.elementToBeClickable;
import static org.openqa.selenium.support.ui.ExpectedConditions.invisibilityOfElementLocated;
import static org.openqa.selenium.support.ui.ExpectedConditions.textToBePresentInElementLocated;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.StaleElementReferenceException;
import org.openqa.selenium.WebDriver;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.support.ui.FluentWait;
import org.openqa.selenium.support.ui.WebDriverWait;

/// The console in Chromium, with a real mouse and keyboard.
final class ConsoleTab implements AutoCloseable {
  final ChromeDriver browser = Programs.chromium();

  private final FluentWait<WebDriver> wait =
      new WebDriverWait(browser, Duration.ofSeconds(60), Duration.ofMillis(50))
          .ignoring(StaleElementReferenceException.class)
          .withMessage(() -> browser.findElement(By.tagName("body")).getText());

  WebElement find(By what) {
    return wait.until(elementToBeClickable(what));
  }

  void click(By what) {
    wait.until(
        _ -> {
          find(what).click();
          return true;
        });
  }

  /// Clicks the first button in an element whose label starts with this text.
  void press(String id, String label) {
    click(By.xpath("//*[@id='%s']//button[starts-with(., '%s')]".formatted(id, label)));
  }

  void see(String id, String text) {
    wait.until(textToBePresentInElementLocated(By.id(id), text));
  }

  void awaitGone(String id) {
    wait.until(invisibilityOfElementLocated(By.id(id)));
  }

  String text(String id) {
    return browser.findElement(By.id(id)).getText();
  }

  String value(String id) {
    return String.valueOf(browser.findElement(By.id(id)).getDomProperty("value"));
  }

  String address() {
    return String.valueOf(browser.getCurrentUrl());
  }

  /// The mouse at so many pixels from the map's centre.
  Actions onMap(int right, int down) {
    return new Actions(browser, Duration.ofMillis(20))
        .moveToElement(browser.findElement(By.id("map")), right, down);
  }

  /// Keeps a picture in `target/console`, for a person to look at.
  void photograph(String name) throws IOException {
    Path folder = Files.createDirectories(Path.of("target", "console"));
    Files.write(folder.resolve(name + ".png"), browser.getScreenshotAs(OutputType.BYTES));
  }

  @Override
  public void close() {
    browser.quit();
  }
}
