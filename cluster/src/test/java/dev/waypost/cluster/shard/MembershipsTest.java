package dev.waypost.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class MembershipsTest {
  private final Memberships memberships = new Memberships(new TreeMap<>());

  @Test
  void noSpellIsForgottenHoweverOftenADeviceJoins() {
    for (long stamp = 10; stamp <= 50_000; stamp += 10) {
      change("acme", "van", stamp % 20 == 10, stamp);
    }

    for (long stamp = 1; stamp < 50_100; stamp++) {
      assertThat(memberships.wasInAny("acme", List.of("parked"), "van", stamp))
          .as("at %d", stamp)
          .isEqualTo(stamp <= 50_000 && (stamp - 1) % 20 >= 10);
    }
    assertThat(memberships.wasInAny("acme", List.of("moving"), "van", 15)).isFalse();
    assertThat(memberships.all()).allMatch(member -> member.device().equals("van"));
  }

  @Test
  void eachOperatorIsChargedForItsOwnAndNoMoreThanWasForeseen() {
    change("acme-2", "van", true, 1);
    long foreseen = 0;
    for (long stamp = 1L << 50; stamp < (1L << 50) + 200; stamp += 2) {
      long before = memberships.heapBytes("acme");
      foreseen += Memberships.bytesOfSpell(pageOf("acme", "van"), "van");
      change("acme", "van", true, stamp);
      change("acme", "van", false, stamp + 1);
      assertThat(memberships.heapBytes("acme")).isBetween(before + 16, foreseen);
    }

    assertThat(memberships.heapBytes())
        .containsOnlyKeys("acme", "acme-2")
        .containsEntry("acme", memberships.heapBytes("acme"));
    assertThat(memberships.heapBytes("acme-2")).isBetween(100L, 200L);
  }

  private void change(String operator, String device, boolean joins, long stamp) {
    memberships.apply(stamp, new Command.Members(pageOf(operator, device), joins, List.of(device)));
  }

  private static String pageOf(String operator, String device) {
    return Memberships.pageKey(operator, "parked", Memberships.pageOf(operator, device));
  }
}
