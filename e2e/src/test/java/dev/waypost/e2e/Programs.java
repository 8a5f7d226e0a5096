package dev.waypost.e2e;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/// Other people's programs. A test that needs one is skipped where it is not installed.
final class Programs {
  private Programs() {}

  static File require(String program) {
    Optional<File> found =
        Arrays.stream((System.getenv("PATH") + ":/usr/sbin").split(File.pathSeparator))
            .map(directory -> Path.of(directory, program))
            .filter(Files::isExecutable)
            .map(Path::toFile)
            .findFirst();
    assumeTrue(found.isPresent(), "needs " + program);
    return found.get();
  }

  static ChromeDriver chromium() {
    var options =
        new ChromeOptions()
            .setBinary(require("chromium"))
            .addArguments("--headless", "--disable-gpu", "--disable-quic", "--window-size=1400,900")
            .addArguments(
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync");
    // As in a person's browser, whatever the machine's memory and the driver's defaults.
    options.addArguments(
        "--enable-features=BackForwardCache", "--disable-features=BackForwardCacheMemoryControls");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    return new ChromeDriver(
        new ChromeDriverService.Builder().usingDriverExecutable(require("chromedriver")).build(),
        options);
  }
}
