package dev.waypost.cluster.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.cluster.objects.FolderStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SweeperTest {
  private static final String OBJECT = "2027-01-08/positions-0-9-1-2.segment.1f";
  private static final List<String> ERASURE = List.of("one");

  @TempDir Path root;

  private final Set<String> needed = new HashSet<>();
  private boolean isNodeDown;
  private final Sweeper sweeper = new Sweeper(_ -> new FolderStore(root), _ -> askAll(), () -> 0);

  @BeforeEach
  void upload() throws IOException {
    Files.createDirectory(root.resolve("2027-01-08"));
    Files.createFile(root.resolve(OBJECT));
  }

  @Test
  void anObjectThatANodeComesToNeedBetweenTwoRoundsStays() throws IOException {
    round(Duration.ZERO);
    needed.add(OBJECT);
    round(Duration.ZERO);
    assertThat(root.resolve(OBJECT)).exists();
  }

  @Test
  void anErasureWaitsUntilEveryNodeHasAnsweredAndTheObjectIsGone() throws IOException {
    Path foreign = Files.createFile(root.resolve("2027-01-08/notes.txt"));
    assertThat(sweeper.awaitedBy(ERASURE)).isPresent();
    round(Duration.ofHours(1));
    isNodeDown = true;
    assertThatThrownBy(() -> round(Duration.ofHours(1))).hasMessage("a node is down");
    assertThat(sweeper.awaitedBy(ERASURE).orElseThrow()).endsWith("a node is down");
    assertThat(root.resolve(OBJECT)).exists();

    isNodeDown = false;
    assertThat(sweeper.awaitedBy(List.of("later"))).isPresent();
    round(Duration.ofHours(1));
    assertThat(root.resolve(OBJECT)).doesNotExist();
    assertThat(foreign).exists();
    assertThat(sweeper.awaitedBy(ERASURE)).isEmpty();
    assertThat(sweeper.awaitedBy(List.of("later"))).isPresent();
  }

  private void round(Duration interval) throws IOException {
    var _ = sweeper.round(Set.of("place"), interval);
  }

  private Set<String> askAll() {
    if (isNodeDown) {
      throw new IllegalStateException("a node is down");
    }
    return needed;
  }
}
