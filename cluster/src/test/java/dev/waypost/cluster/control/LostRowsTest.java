package dev.waypost.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.identity.NotRestored;
import dev.waypost.model.DurableFiles;
import dev.waypost.model.Erasure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A node returns with a view that the group has gone on without, from `SHARED`.
class LostRowsTest {
  private static final Table<String> KEYS = new Table<>("keys", String.class);
  private static final ControlView SHARED =
      with(VersionGaps.enter(1, ControlView.EMPTY), put("old", "live").put(KEYS, "spare", "live"));

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(longs = {2, 300_000_000})
  void whatTheGroupHasNotTouchedIsRestoredAndTheRestIsKept(long term) throws IOException {
    Change changes = put("old", "revoked").put(KEYS, "both", "first").delete(KEYS, "spare");
    ControlView lost = with(VersionGaps.enter(term - 1, with(SHARED, changes)), put("new", "live"));
    var group = new MemoryControl(with(VersionGaps.enter(term, SHARED), put("both", "later")));

    Path state = comeBack(lost, group);

    assertThat(group.view().list(KEYS))
        .isEqualTo(Map.of("old", "revoked", "new", "live", "both", "later"));
    assertThat(DurableFiles.list(state.resolve(NotRestored.FOLDER)).getFirst())
        .content()
        .contains("both", "first")
        .doesNotContain("revoked");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void ofTwoNodesTheOneThatSawMoreWins(boolean comesFirst) throws IOException {
    ControlView less = with(SHARED, put("new", "live"));
    ControlView more = with(less, put("new", "revoked"));
    var group = new MemoryControl(VersionGaps.enter(50, SHARED));

    for (ControlView lost : comesFirst ? List.of(more, less) : List.of(less, more)) {
      assertThat(new NotRestored(comeBack(lost, group)).hasAny()).isFalse();
    }

    assertThat(group.view().get(KEYS, "new")).contains("revoked");
  }

  @Test
  void aNodeThatIsOnlyBehindRestoresNothing() throws IOException {
    ControlView ahead = with(VersionGaps.enter(50, SHARED), new Change().delete(KEYS, "old"));
    var group = new MemoryControl(ahead);

    comeBack(SHARED, group);

    assertThat(group.view()).isSameAs(ahead);
  }

  @Test
  void aKeyOfAnOperatorThatHasSinceBeenErasedDoesNotComeBack() throws IOException {
    record Key(String operator) {}
    var keys = new Table<>("operators-keys", Key.class);
    Change issued = new Change().put(keys, "a", new Key("acme")).put(keys, "b", new Key("beta"));
    var group = new MemoryControl(VersionGaps.enter(50, SHARED));
    group.put(ErasureOrders.ALL, "e1", new Erasure("e1", "acme", null, 0, 1, 1));
    group.put(ErasureOrders.OPEN, "e1", ErasureOrders.Stage.ERASING);

    comeBack(with(SHARED, issued), group);

    assertThat(group.view().list(keys)).containsOnlyKeys("b");
  }

  private Path comeBack(ControlView own, Control group) throws IOException {
    Path state = Files.createTempDirectory(folder, "state");
    try (Mirror mirror = new Mirror(state)) {
      mirror.adopt(own);
      mirror.advance(group.view().since(own.version()));
      assertThat(mirror.view().list(KEYS)).isEqualTo(group.view().list(KEYS));
    }
    new LostRows(state).restoreTo(group);
    return state;
  }

  private static Change put(String key, String value) {
    return new Change().put(KEYS, key, value);
  }

  private static ControlView with(ControlView view, Change change) {
    return view.with(change).orElseThrow();
  }
}
