package dev.waypost.cli;

import dev.waypost.formats.FormatException;
import java.io.Closeable;
import java.io.Console;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import java.util.zip.ZipException;
import org.apache.commons.io.input.BoundedInputStream;

/// A file, or standard input for `-`, being worked through. Shows progress and complaints about it
/// on standard error, without flooding it.
final class InputFile implements Closeable {
  interface Job<T> {
    T run(InputFile file) throws IOException, InterruptedException;
  }

  private static final int MAX_COMPLAINTS_SHOWN = 20;
  private static final boolean ON_TERMINAL =
      Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent();
  private static final long REPORT_GAP_NANOS = Duration.ofSeconds(ON_TERMINAL ? 1 : 5).toNanos();
  private static final String ERASE_LINE = "\r\u001b[K";

  private final Path path;
  private final String name;
  private final long sizeBytes;
  private final BoundedInputStream in;
  private final long startNanos = System.nanoTime();
  private long lastReportNanos = startNanos;
  private boolean lineIsOpen;
  private long complaints;

  private InputFile(Path path) throws IOException {
    this.path = path;
    boolean standard = path.toString().equals("-");
    if (!standard && Files.isDirectory(path)) {
      throw new IOException(path + " is a folder, not a file");
    }
    name = standard ? "standard input" : path.toString();
    sizeBytes = !standard && Files.isRegularFile(path) ? Files.size(path) : -1;
    in =
        BoundedInputStream.builder()
            .setInputStream(standard ? System.in : Files.newInputStream(path))
            .get();
  }

  /// Runs a job on the file, putting the file's name on whatever turns out to be wrong with it.
  static <T> T read(Path path, Job<T> job) throws IOException, InterruptedException {
    try (InputFile file = new InputFile(path)) {
      try {
        return job.run(file);
      } catch (FormatException e) {
        throw new FormatException(file.name + ": " + e.getMessage());
      } catch (ZipException | EOFException e) {
        throw new FormatException(file.name + ": the compressed data is damaged or cut short");
      }
    }
  }

  InputStream stream() {
    return in;
  }

  /// Another stream of the same bytes, unless it [#isLive].
  InputStream reopen() throws IOException {
    return Files.newInputStream(path);
  }

  /// True for a pipe, whose next row may be a long time coming.
  boolean isLive() {
    return sizeBytes < 0;
  }

  /// Cheap enough to call for every batch.
  void progress(long done, String what) {
    long now = System.nanoTime();
    if (now - lastReportNanos < REPORT_GAP_NANOS) {
      return;
    }
    lastReportNanos = now;
    String share = sizeBytes > 0 ? 100 * in.getCount() / sizeBytes + "%, " : "";
    String line =
        String.format(
            Locale.ROOT,
            "%s: %s%,d %s, %,.0f a second",
            name,
            share,
            done,
            what,
            done * 1e9 / (now - startNanos));
    System.err.print(ON_TERMINAL ? ERASE_LINE + line : line + "\n");
    lineIsOpen = ON_TERMINAL;
  }

  void complain(Object complaint) {
    if (++complaints <= MAX_COMPLAINTS_SHOWN) {
      warn(complaint);
    }
  }

  /// Says something of the file that is no fault.
  void warn(Object warning) {
    endLine();
    System.err.println(name + ": " + warning);
  }

  long complaints() {
    return complaints;
  }

  @Override
  public void close() throws IOException {
    endLine();
    if (complaints > MAX_COMPLAINTS_SHOWN) {
      System.err.println(
          name + ": and " + Words.count(complaints - MAX_COMPLAINTS_SHOWN, "more problem"));
    }
    in.close();
  }

  private void endLine() {
    if (lineIsOpen) {
      System.err.print(ERASE_LINE);
      lineIsOpen = false;
    }
  }
}
