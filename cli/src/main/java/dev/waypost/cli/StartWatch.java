package dev.waypost.cli;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.HotSpotDiagnosticMXBean.ThreadDumpFormat;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Writes down what every thread is doing if a node's start takes long, since a hang there logs
/// nothing by itself.
final class StartWatch implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger("node");

  private final CountDownLatch ended = new CountDownLatch(1);

  StartWatch(Path dump, Duration patience) {
    Thread.ofPlatform().daemon().name("watch the start").start(() -> watch(dump, patience));
  }

  private void watch(Path dump, Duration patience) {
    try {
      if (!ended.await(patience.toNanos(), TimeUnit.NANOSECONDS)) {
        Files.deleteIfExists(dump);
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
            .dumpThreads(dump.toAbsolutePath().toString(), ThreadDumpFormat.TEXT_PLAIN);
        LOG.info("Still starting after {} s. {} shows at what", patience.toSeconds(), dump);
      }
    } catch (IOException e) {
      LOG.warn("Still starting, and {} could not be written: {}", dump, e.toString());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /// The start has ended, well or not.
  @Override
  public void close() {
    ended.countDown();
  }
}
