package dev.waypost.testing;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.support.descriptor.ClassSource;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;

/// Adds a line for each test class to the file `-Dwaypost.times`: its name, how many of its tests
/// began, and its milliseconds on the wall and of CPU. The CPU is that of this JVM and of the
/// processes that it waited for meanwhile, so it leaves out nodes that outlive their parent.
public final class ClassTimes implements TestExecutionListener {
  private static final @Nullable String FILE = System.getProperty("waypost.times");

  private final AtomicLong testsBegun = new AtomicLong();
  private final Map<TestIdentifier, Reading> starts = new ConcurrentHashMap<>();

  private record Reading(long tests, long wallMillis, long cpuMillis) {}

  @Override
  public void executionStarted(TestIdentifier test) {
    if (test.isTest()) {
      testsBegun.incrementAndGet();
    } else if (FILE != null && classOf(test).isPresent()) {
      starts.put(test, read());
    }
  }

  @Override
  public void executionFinished(TestIdentifier test, TestExecutionResult result) {
    Reading start = starts.remove(test);
    if (FILE == null || start == null) {
      return;
    }
    Reading end = read();
    String line =
        "%s\t%d\t%d\t%d\n"
            .formatted(
                classOf(test).orElseThrow(),
                end.tests - start.tests,
                end.wallMillis - start.wallMillis,
                end.cpuMillis - start.cpuMillis);
    try {
      Files.writeString(Path.of(FILE), line, CREATE, APPEND);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Optional<String> classOf(TestIdentifier test) {
    return test.getSource()
        .map(source -> source instanceof ClassSource type ? type.getClassName() : null);
  }

  private Reading read() {
    String stat;
    try {
      stat = Files.readString(Path.of("/proc/self/stat"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    // After the program's name, fields 11 to 14 are its own and its children's ticks of 10 ms.
    String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
    long ticks = 0;
    for (int field = 11; field <= 14; field++) {
      ticks += Long.parseLong(fields[field]);
    }
    return new Reading(testsBegun.get(), System.nanoTime() / 1_000_000, 10 * ticks);
  }
}
