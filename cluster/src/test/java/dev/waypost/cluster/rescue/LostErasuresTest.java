package dev.waypost.cluster.rescue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.cluster.control.ErasureOrders;
import dev.waypost.cluster.control.ErasureOrders.Stage;
import dev.waypost.cluster.control.MemoryControl;
import dev.waypost.cluster.identity.NotRestored;
import dev.waypost.model.Erasure;
import java.io.IOException;
import java.nio.file.Path;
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

    rejoin().repeat(first, "live"::equals, () -> {});

    assertThat(first.view().list(ErasureOrders.ALL)).isEqualTo(Map.of("a1", van));
    assertThat(first.view().list(ErasureOrders.OPEN)).isEqualTo(Map.of("a1", Stage.ERASING));
    assertThat(notRestored()).content().contains("truck").doesNotContain("van");
    assertThat(new LostErasures(state).isAny()).isFalse();
  }

  @Test
  void anOperatorsRemovalIsTriedAgainThoughItHasRevokedTheKeyOfAnEarlierOrder() throws IOException {
    orderAlone("a1", "van", "own");
    orderAlone("a2", null, "admin");
    LostErasures lost = rejoin();
    Runnable failing =
        () -> {
          throw new IllegalStateException();
        };
    assertThatThrownBy(() -> lost.repeat(first, _ -> true, failing))
        .isInstanceOf(IllegalStateException.class);
    assertThat(lost.isAny()).isTrue();

    lost.repeat(first, "admin"::equals, () -> {});

    assertThat(first.view().list(ErasureOrders.OPEN))
        .isEqualTo(Map.of("a1", Stage.ERASING, "a2", Stage.AFTER_BACKUP));
    assertThat(notRestored()).doesNotExist();
  }

  @Test
  void anOperatorThatMayHaveTakenOverTheNameIsLeftAlone() throws IOException {
    orderAlone("a1", "van", "admin");
    first.put(ErasureOrders.ALL, "b1", erasure("b1", null));

    rejoin().repeat(first, _ -> true, () -> {});

    assertThat(first.view().list(ErasureOrders.ALL)).containsOnlyKeys("b1");
    assertThat(notRestored()).content().contains("van");
  }

  @Test
  void soIsOneThatTookItOverOnTheLoneNode() throws IOException {
    orderAlone("a1", null, "admin");
    var lost = new LostErasures(state);
    lost.keep(lone.view(), "acme"::equals);

    lost.repeat(first, _ -> true, () -> {});

    assertThat(first.view().list(ErasureOrders.ALL)).isEmpty();
    assertThat(notRestored()).content().contains("a1");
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
    new LostErasures(state).keep(lone.view(), _ -> false);
    return new LostErasures(state);
  }

  private Path notRestored() {
    return state.resolve(NotRestored.FOLDER).resolve("erasures.json");
  }
}
