package dev.waypost.cluster.chore;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/// Brings about, in a JVM with one carrier, the deadlock that a node's thread dump has shown.
class CarrierWatchTest {
  private static final int DEADLOCKED = 3;
  private static final Object JAR = new Object();
  private static final Object CLEANER = new Object();
  private static final AtomicInteger CLEANED = new AtomicInteger();

  /// Its initializer keeps a virtual thread on its carrier.
  private static final class Unloaded {
    static {
      readJar();
    }

    static void use() {}
  }

  @Test
  void javaNeverEndsItByItself() throws Exception {
    assertThat(exitCode("unwatched", 2)).isEqualTo(DEADLOCKED);
  }

  @Test
  void theWatchEndsIt() throws Exception {
    assertThat(exitCode("watched", 60)).isZero();
  }

  private static int exitCode(String mode, int seconds) throws Exception {
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx64m",
            "-XX:ActiveProcessorCount=1",
            "-cp",
            System.getProperty("java.class.path"),
            CarrierWatchTest.class.getName(),
            mode,
            Integer.toString(seconds))
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start()
        .waitFor();
  }

  public static void main(String[] args) throws InterruptedException {
    if (args[0].equals("watched")) {
      var _ = CarrierWatch.start();
    }
    Thread loader;
    synchronized (CLEANER) {
      awaitBlocked(Thread.startVirtualThread(CarrierWatchTest::clean));
      loader = Thread.ofPlatform().daemon().start(CarrierWatchTest::readJar);
      awaitBlocked(loader);
      awaitBlocked(Thread.startVirtualThread(() -> Unloaded.use()));
    }
    System.exit(loader.join(Duration.ofSeconds(Integer.parseInt(args[1]))) ? 0 : DEADLOCKED);
  }

  private static void readJar() {
    synchronized (JAR) {
      clean();
    }
  }

  private static void clean() {
    synchronized (CLEANER) {
      CLEANED.incrementAndGet();
    }
  }

  private static void awaitBlocked(Thread thread) throws InterruptedException {
    while (thread.getState() != Thread.State.BLOCKED) {
      Thread.sleep(1);
    }
    Thread.sleep(200); // It spins before it joins the queue.
  }
}
