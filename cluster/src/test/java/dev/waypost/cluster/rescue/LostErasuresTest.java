package dev.waypost.cluster.rescue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.ErasureOrders;
import dev.waypost.cluster.control.ErasureOrders.Stage;
import dev.waypost.cluster.control.MemoryControl;
import dev.waypost.cluster.doubt.DoubtedErasures;
import dev.waypost.cluster.doubt.HeldBackException;
import dev.waypost.cluster.group.DeviceGroups;
import dev.waypost.cluster.shard.Memberships;
import dev.waypost.model.Erasure;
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
  private final DoubtedErasures doubted = new DoubtedErasures(first);

  @Test
  void onlyTheErasuresOfLiveKeysAreRepeated() throws IOException {
    Erasure van = orderAlone("a1", "van", "live");
    orderAlone("a2", "truck", "revoked");

    rejoin().repeat(first, "live"::equals);

    assertThat(first.view().list(ErasureOrders.ALL)).isEqualTo(Map.of("a1", van));
    assertThat(first.view().list(ErasureOrders.OPEN)).isEqualTo(Map.of("a1", Stage.ERASING));
    assertThat(doubted.reason().orElseThrow()).contains("truck").doesNotContain("van");
    assertThat(new LostErasures(state).isAny()).isFalse();
  }

  @Test
  void aRepeatedErasureTakesItsDeviceOutOfItsGroups() throws IOException {
    var group =
        new Change()
            .put(DeviceGroups.HEADS, "acme\nparked", new DeviceGroups.Head("acme", "parked"));
    new DeviceGroups(first.view(), "acme")
        .setPage("parked", Memberships.pageOf("acme", "van"), List.of("van"), group);
    first.commit(group);
    orderAlone("a1", "van", "live");

    rejoin().repeat(first, _ -> true);

    assertThat(new DeviceGroups(first.view(), "acme").members("parked")).isEmpty();
  }

  /// The lone node may have had an operator of that name only for a trial.
  @Test
  void anOperatorsErasureIsLeftToAnAdministrator() throws IOException {
    orderAlone("a1", null, "admin");

    rejoin().repeat(first, _ -> true);

    assertThat(first.view().list(ErasureOrders.ALL)).isEmpty();
    assertThat(doubted.reason().orElseThrow()).contains("erased operator 'acme'");
  }

  @Test
  void anOperatorThatBothHadStaysUnreadableUntilItsErasureIsRepeatedAndDone() throws IOException {
    first.put(ErasureOrders.ALL, "earlier", erasure("earlier", null));
    orderAlone("a1", null, "admin");
    LostErasures lost = rejoin();

    lost.repeat(first, _ -> true);
    first.put(ErasureOrders.ALL, "one-device", erasure("one-device", "van"));
    first.put(ErasureOrders.OPEN, "again", Stage.ERASING);
    first.put(ErasureOrders.ALL, "again", erasure("again", null));
    lost.repeat(first, _ -> true);

    for (String operator : new String[] {"acme", null}) {
      assertThatThrownBy(() -> doubted.requireReadable(operator))
          .hasMessageEndingWith("waypost cluster confirm erasures");
    }
    doubted.requireReadable("another");

    first.delete(ErasureOrders.OPEN, "again");
    lost.repeat(first, _ -> true);
    assertThat(doubted.reason()).isEmpty();
    doubted.requireReadable("acme");
  }

  @Test
  void anAdministratorCanDismissAnOrder() throws IOException {
    orderAlone("a1", "van", "revoked");
    rejoin().repeat(first, _ -> false);
    assertThatThrownBy(() -> doubted.requireReadable("acme")).isInstanceOf(HeldBackException.class);

    doubted.confirm();

    doubted.requireReadable("acme");
    assertThat(first.view().list(ErasureOrders.ALL)).isEmpty();
  }

  @Test
  void anOperatorThatMayHaveTakenOverTheNameIsLeftAlone() throws IOException {
    orderAlone("a1", "van", "admin");
    first.put(ErasureOrders.ALL, "b1", erasure("b1", null));

    rejoin().repeat(first, _ -> true);

    assertThat(first.view().list(ErasureOrders.ALL)).containsOnlyKeys("b1");
    assertThat(doubted.reason().orElseThrow()).contains("van");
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
}
