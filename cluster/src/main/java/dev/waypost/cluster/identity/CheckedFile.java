package dev.waypost.cluster.identity;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waypost.cluster.peer.Json;
import dev.waypost.model.Checksums;
import dev.waypost.model.DurableFiles;
import dev.waypost.model.UnknownFormatException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;

/// One record in a file: a line with the CRC-32C of the rest, a line with the format's version, and
/// JSON.
public final class CheckedFile {
  private static final String FORMAT = "waypost 1";
  private static final int CHECKSUM_LINE_BYTES = 9;

  /// The file does not match its checksum.
  public static final class DamagedException extends IOException {
    DamagedException(Path file) {
      super(file + " is damaged");
    }
  }

  private CheckedFile() {}

  public static void write(Path file, Object value) throws IOException {
    byte[] body = (FORMAT + "\n" + new String(Json.write(value), UTF_8) + "\n").getBytes(UTF_8);
    DurableFiles.write(
        file,
        out -> {
          out.write(checksumLine(body));
          out.write(body);
        });
  }

  /// Empty if there is no such file.
  public static <T> Optional<T> read(Path file, Class<T> type) throws IOException {
    byte[] bytes;
    try {
      bytes = Files.readAllBytes(file);
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
    int start = Math.min(CHECKSUM_LINE_BYTES, bytes.length);
    byte[] body = Arrays.copyOfRange(bytes, start, bytes.length);
    if (!Arrays.equals(Arrays.copyOf(bytes, start), checksumLine(body))) {
      throw new DamagedException(file);
    }
    String text = new String(body, UTF_8);
    UnknownFormatException.unlessEqual(file, text.lines().findFirst().orElse(""), FORMAT);
    return Optional.of(Json.read(text.substring(FORMAT.length()).getBytes(UTF_8), type));
  }

  private static byte[] checksumLine(byte[] body) {

    return "%08x\n".formatted(Checksums.of(body, 0, body.length)).getBytes(UTF_8);
  }
}
