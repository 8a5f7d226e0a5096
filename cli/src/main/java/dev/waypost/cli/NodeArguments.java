package dev.waypost.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/// What `cluster up` passes on to `waypost node`.
final class NodeArguments {
  /// They say how nodes face their clients, so a node that is started later must have them too. The
  /// others, such as `--restore`, are for one start.
  private static final List<String> LASTING =
      List.of("--tls-cert", "--tls-key", "--tiles", "--tiles-credit", "--sink-networks");

  private final List<String> words;

  NodeArguments(List<String> words) {
    this.words = new ArrayList<>(words);
  }

  List<String> words() {
    return List.copyOf(words);
  }

  /// Removes every `NAME VALUE` and `NAME=VALUE`, and returns the values.
  List<String> take(String name) {
    List<String> values = new ArrayList<>();
    for (int i = 0; i < words.size(); i++) {
      if (words.get(i).startsWith(name + "=")) {
        values.add(words.remove(i--).substring(name.length() + 1));
      } else if (words.get(i).equals(name) && i + 1 < words.size()) {
        words.remove(i);
        values.add(words.remove(i--));
      }
    }
    return values;
  }

  Optional<String> value(String name) {
    return new NodeArguments(words).take(name).stream().findFirst();
  }

  /// Adds the lasting options that `file` holds and that are not given anew, and writes them all
  /// back to it. Returns those that it added.
  List<String> keepIn(Path file) throws IOException {
    var earlier = new NodeArguments(Files.exists(file) ? Files.readAllLines(file) : List.of());
    List<String> lasting = new ArrayList<>();
    List<String> added = new ArrayList<>();
    for (String name : LASTING) {
      List<String> given = take(name);
      for (String value : given.isEmpty() ? earlier.take(name) : given) {
        // The next start may be from another folder.
        lasting.add(
            name + "=" + (name.startsWith("--tls") ? Path.of(value).toAbsolutePath() : value));
        if (given.isEmpty()) {
          added.add(name);
        }
      }
    }
    if (!lasting.isEmpty()) {
      Files.write(file, lasting);
    }
    words.addAll(lasting);
    return added;
  }
}
