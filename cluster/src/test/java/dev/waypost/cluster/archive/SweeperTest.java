package dev.waypost.cluster.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.cluster.control.MemoryControl;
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
  private static final Set<String> PLACES = Set.of("place");
  private static final List<String> ERASURE = List.of("one");

  @TempDir Path root;

  private final Set<String> needed = new HashSet<>();
  private boolean isNodeDown;
  private long nanos;
  private final MemoryControl control = new MemoryControl();
  private Marks marks = startNode(control);
  private final Sweeper sweeper =
      new Sweeper(
          _ -> new FolderStore(root), _ -> askAll(), () -> Set.of(marks.name()), () -> nanos);

  @BeforeEach
  void upload() throws IOException {
    Files.createDirectory(root.resolve("2027-01-08"));
    Files.createFile(root.resolve(OBJECT));
    Files.createDirectory(root.resolve(Marks.FOLDER));
    marks.round(PLACES);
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

  @Test
  void aCloneDeletesNothingWhileTheOriginalRuns() throws IOException {
    Marks original = marks;
    marks = startNode(control.copy());
    marks.round(PLACES);
    assertThat(sweeper.awaitedBy(ERASURE)).isPresent();
    for (; nanos <= Marks.PAUSE.toNanos(); nanos += 1_000_000_000) {
      var _ = sweeper.round(PLACES, Duration.ZERO);
    }
    original.round(PLACES);
    marks.round(PLACES);

    assertSweepsAreRefused();
    assertThat(sweeper.awaitedBy(ERASURE).orElseThrow()).endsWith("place/nodes");

    Files.delete(root.resolve(Marks.FOLDER).resolve(original.name()));
    round(Duration.ZERO);
    assertThat(root.resolve(OBJECT)).exists();
    round(Duration.ZERO);
    assertThat(root.resolve(OBJECT)).doesNotExist();
  }

  @Test
  void theOriginalDeletesNothingOnceACloneHasRun() throws IOException {
    startNode(control.copy()).round(PLACES);
    marks.round(PLACES);
    assertSweepsAreRefused();
  }

  @Test
  void anOldCloneDeletesNothingThoughTheOriginalHasStopped() throws IOException {
    MemoryControl snapshot = control.copy();
    nanos += Duration.ofMinutes(10).toNanos();
    marks.round(PLACES);
    marks = startNode(snapshot);
    marks.round(PLACES);
    assertSweepsAreRefused();
  }

  @Test
  void neitherARestartNorARemovedNodeIsTakenForAClone() throws IOException {
    new Marks("removed", control, _ -> true, _ -> new FolderStore(root), () -> 0).round(PLACES);
    marks = startNode(control);
    marks.round(PLACES);
    round(Duration.ZERO);
    round(Duration.ZERO);
    assertThat(root.resolve(OBJECT)).doesNotExist();

    marks.round(Set.of());
    assertThat(root.resolve(Marks.FOLDER)).isEmptyDirectory();
  }

  private void assertSweepsAreRefused() {
    for (int i = 0; i < 3; i++) {
      assertThatThrownBy(() -> round(Duration.ZERO)).hasMessageContaining("another cluster");
    }
    assertThat(root.resolve(OBJECT)).exists();
  }

  private Marks startNode(MemoryControl tables) {
    return new Marks("n1", tables, "n1"::equals, _ -> new FolderStore(root), () -> nanos);
  }

  private void round(Duration interval) throws IOException {
    nanos += Sweeper.WATCH.toNanos();
    var _ = sweeper.round(PLACES, interval);
  }

  private Set<String> askAll() {
    if (isNodeDown) {
      throw new IllegalStateException("a node is down");
    }
    return needed;
  }
}
