package dev.waypost.cli;

import dev.waypost.model.MalformedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/// The headers that a webhook adds to its requests. They are secrets, so no message repeats one.
final class HeaderFlags {
  @Option(
      names = "--header",
      paramLabel = "'NAME: VALUE'",
      description = "Send this header, whose value is never shown again. May be repeated.")
  private List<String> given = new ArrayList<>();

  @Option(
      names = "--header-file",
      paramLabel = "FILE",
      description = "The same, one a line. This keeps them out of the list of processes.")
  private @Nullable Path file;

  Map<String, String> read() throws IOException {
    List<String> lines = new ArrayList<>(given);
    if (file != null) {
      Files.readAllLines(file).stream().filter(line -> !line.isBlank()).forEach(lines::add);
    }
    Map<String, String> headers = new LinkedHashMap<>();
    for (String line : lines) {
      String[] parts = line.split(":", 2);
      if (parts.length < 2) {
        throw new MalformedException("a header must be like 'Authorization: Bearer TOKEN'");
      }
      if (headers.put(parts[0].strip(), parts[1]) != null) {
        throw new MalformedException("two headers have the same name");
      }
    }
    return headers;
  }
}
