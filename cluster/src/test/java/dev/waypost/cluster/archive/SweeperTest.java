package dev.waypost.cluster.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.cluster.control.MemoryControl;
import dev.waypost.cluster.objects.FolderStore;
import dev.waypost.cluster.objects.MissingBucket;
import dev.waypost.cluster.objects.NoSuchStoreException;
import dev.waypost.cluster.objects.ObjectStore;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SweeperTest implements Marks.Doubt {
  private static final String OBJECT = "2027-01-08/positions-0-9-1-2.segment.1f";
  private static final Set<String> PLACES = Set.of("place");
  private static final List<String> ERASURE = List.of("one");

  @TempDir Path root;

  private final Set<String> needed = new HashSet<>();
  private List<String> orphans = List.of();
  private boolean isNodeDown;
  private boolean mayBeCopy;
  private long nanos;
  private final MemoryControl control = new MemoryControl();
  private Marks marks = startNode(control);
  private Sweeper sweeper;

  @BeforeEach
  void upload() throws IOException {
    sweeper =
        new Sweeper(
            new FolderStore(root),
            _ -> askAll(),
            _ -> orphans,
            () -> Set.of(marks.name()),
            () -> nanos);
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
      var _ = sweeper.round(Duration.ZERO, () -> false);
    }
    original.round(PLACES);
    marks.round(PLACES);

    assertSweepsAreRefused();
    assertThat(sweeper.awaitedBy(ERASURE).orElseThrow()).endsWith(root + "/nodes");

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
    startRemovedNode().round(PLACES);
    marks = startNode(control);
    marks.round(PLACES);
    round(Duration.ZERO);
    round(Duration.ZERO);
    assertThat(root.resolve(OBJECT)).doesNotExist();

    marks.round(Set.of());
    assertThat(root.resolve(Marks.FOLDER)).isEmptyDirectory();
  }

  @Test
  void aFreshCopyDeletesNothingThoughTheOriginalHasStopped() throws IOException {
    String original = marks.name();
    mayBeCopy = true;
    marks = startNode(control.copy());
    for (int i = 0; i < 3; i++) {
      marks.round(PLACES);
      assertSweepsAreRefused();
    }

    Files.delete(root.resolve(Marks.FOLDER).resolve(original));
    marks.round(PLACES);
    marks.round(PLACES);
    round(Duration.ZERO);
    round(Duration.ZERO);
    assertThat(root.resolve(OBJECT)).doesNotExist();
    assertThat(mayBeCopy).isFalse();
  }

  @Test
  void theStatusAsksForTheWordThatDeletesTheOriginalsMark() throws IOException {
    mayBeCopy = true;
    marks = startNode(control.copy());
    var wait =
        new StrangeMarks(
            () -> marks.doubtedPlaces().collect(Collectors.toSet()), _ -> new FolderStore(root));
    marks.round(PLACES);
    assertSweepsAreRefused();
    assertThat(wait.reason()).isPresent();

    wait.confirm();

    marks.round(PLACES);
    assertThat(wait.reason()).isEmpty();
    round(Duration.ZERO);
    round(Duration.ZERO);
    assertThat(root.resolve(OBJECT)).doesNotExist();
  }

  @Test
  void aNodeThatTakesACopysPlaceLeavesTheOriginalsMark() throws IOException {
    Path original = root.resolve(Marks.FOLDER).resolve(marks.name());
    mayBeCopy = true;
    startNode(control).round(PLACES);

    mayBeCopy = false;
    new Marks("n2", control, () -> List.of("n2"), this, _ -> new FolderStore(root), () -> 0)
        .round(PLACES);
    assertThat(original).exists();
  }

  @Test
  void aNodeThatProvesToHaveBeenMovedDeletesItsOldMark() throws IOException {
    Path old = root.resolve(Marks.FOLDER).resolve(marks.name());
    mayBeCopy = true;
    marks = startNode(control);
    marks.round(PLACES);

    mayBeCopy = false;
    marks.round(PLACES);
    marks.round(PLACES);
    assertThat(old).doesNotExist();
  }

  @Test
  void aRemovedNodesLastWriteIsDeletedToo() throws IOException {
    Marks removed = startRemovedNode();
    removed.round(PLACES);
    marks.round(PLACES);
    Files.createFile(root.resolve(Marks.FOLDER).resolve(removed.name()));

    nanos += Marks.BETWEEN_DELETIONS.toNanos();
    marks.round(PLACES);
    round(Duration.ZERO);
    round(Duration.ZERO);
    assertThat(root.resolve(OBJECT)).doesNotExist();
  }

  @Test
  void whatAnOverrideGaveUpStaysAndAnErasureWaitsForItsDeletion() throws IOException {
    orphans = List.of(OBJECT);
    assertThat(sweeper.awaitedBy(ERASURE)).isPresent();
    round(Duration.ZERO);
    round(Duration.ZERO);
    assertThat(root.resolve(OBJECT)).exists();
    assertThat(sweeper.awaitedBy(ERASURE).orElseThrow()).endsWith(OBJECT);

    Files.delete(root.resolve(OBJECT));
    round(Duration.ZERO);
    assertThat(sweeper.awaitedBy(ERASURE)).isEmpty();
  }

  @Test
  void onlyAnAbandonedBucketThatStaysGoneHoldsUpNoErasure() throws IOException {
    InvocationHandler gone =
        (_, _, _) -> {
          throw new NoSuchStoreException("no such bucket");
        };
    var store =
        (ObjectStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, gone);
    var former = new Sweeper(store, _ -> askAll(), _ -> orphans, Set::of, () -> nanos);
    assertThat(former.awaitedBy(ERASURE)).isPresent();

    assertThatThrownBy(() -> former.round(Duration.ZERO, () -> true)).hasMessage("no such bucket");
    nanos += MissingBucket.GONE.toNanos();
    assertThatThrownBy(() -> former.round(Duration.ZERO, () -> false)).hasMessage("no such bucket");
    assertThat(former.awaitedBy(ERASURE)).isPresent();

    assertThat(former.round(Duration.ZERO, () -> true)).isTrue();
    assertThat(former.awaitedBy(ERASURE)).isEmpty();
  }

  @Override
  public boolean remains() {
    return mayBeCopy;
  }

  @Override
  public void end() {
    mayBeCopy = false;
  }

  private Marks startRemovedNode() {
    return new Marks(
        "removed",
        control,
        () -> List.of("n1", "removed"),
        this,
        _ -> new FolderStore(root),
        () -> 0);
  }

  private void assertSweepsAreRefused() {
    for (int i = 0; i < 3; i++) {
      assertThatThrownBy(() -> round(Duration.ZERO)).hasMessageContaining("another cluster");
    }
    assertThat(root.resolve(OBJECT)).exists();
  }

  private Marks startNode(MemoryControl tables) {
    return new Marks(
        "n1", tables, () -> List.of("n1"), this, _ -> new FolderStore(root), () -> nanos);
  }

  private void round(Duration interval) throws IOException {
    nanos += Sweeper.WATCH.toNanos();
    var _ = sweeper.round(interval, () -> false);
  }

  private Set<String> askAll() {
    if (isNodeDown) {
      throw new IllegalStateException("a node is down");
    }
    return needed;
  }
}
