package dev.waypost.cluster.rescue;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.control.ErasureOrders;
import dev.waypost.cluster.control.ErasureOrders.Stage;
import dev.waypost.cluster.control.MemoryControl;
import dev.waypost.cluster.control.Table;
import dev.waypost.cluster.identity.NotRestored;
import dev.waypost.model.Erasure;
import dev.waypost.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LostErasuresTest {
  @TempDir Path state;

  private final MemoryControl lone = new MemoryControl();
  private final MemoryControl first = new MemoryControl();

  @Test
  void onlyTheErasuresOfLiveKeysAreRepeated() throws IOException {
    Erasure van = orderAlone("a1", "van", "live");
    orderAlone("a2", "truck", "revoked");

    rejoin().repeat(first, "live"::equals);

    assertThat(first.view().list(ErasureOrders.ALL)).isEqualTo(Map.of("a1", van));
    assertThat(first.view().list(ErasureOrders.OPEN)).isEqualTo(Map.of("a1", Stage.ERASING));
    assertThat(notRestored()).content().contains("truck").doesNotContain("van");
    assertThat(new LostErasures(state).isAny()).isFalse();
  }

  /// The lone node may have had an operator of that name only for a trial.
  @Test
  void anOperatorsErasureIsLeftToAnAdministrator() throws IOException {
    orderAlone("a1", null, "admin");

    rejoin().repeat(first, _ -> true);

    assertThat(first.view().list(ErasureOrders.ALL)).isEmpty();
    assertThat(notRestored()).content().contains("a1");
  }

  @Test
  @KnownBug("rejoin-undoes-erasure")
  void anOperatorThatBothHadStaysErased() throws IOException {
    var keys = new Table<>("keys", String.class);
    List.of(lone, first).forEach(cluster -> cluster.put(keys, "from-the-backup", "acme"));
    orderAlone("a1", null, "admin");

    rejoin().repeat(first, _ -> true);

    assertThat(first.view().list(ErasureOrders.ALL)).containsKey("a1");
  }

  @Test
  void anOperatorThatMayHaveTakenOverTheNameIsLeftAlone() throws IOException {
    orderAlone("a1", "van", "admin");
    first.put(ErasureOrders.ALL, "b1", erasure("b1", null));

    rejoin().repeat(first, _ -> true);

    assertThat(first.view().list(ErasureOrders.ALL)).containsOnlyKeys("b1");
    assertThat(notRestored()).content().contains("van");
  }

  private Erasure orderAlone(String id, @Nullable String device, String keyId) {
    lone.put(ErasureOrders.ALL, id, erasure(id, device));
    lone.put(ErasureOrders.KEY_IDS, id, keyId);
    return erasure(id, device);
  }

  private static Erasure erasure(String id, @Nullable String device) {
    return new Erasure(id, "acme", device, Long.MIN_VALUE, Long.MAX_VALUE, 1_000);
  }

  private LostErasures rejoin() throws IOException {
    new LostErasures(state).keep(lone.view());
    return new LostErasures(state);
  }

  private Path notRestored() {
    return state.resolve(NotRestored.FOLDER).resolve("erasures.json");
  }
}
