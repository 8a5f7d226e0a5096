package dev.waypost.legacy;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.CurrentEngine;
import dev.waypost.engine.Engine;
import dev.waypost.engine.ShardEngine;
import dev.waypost.engine.query.OpenEpisode;
import dev.waypost.engine.storage.Spill;
import dev.waypost.legacy.Replica.Erased;
import dev.waypost.model.Alert;
import dev.waypost.model.Provision;
import dev.waypost.model.Rules;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/// Hands over the untidy states that earlier releases saved. It looks only at what users see.
class HandOverTest {
  private static final Set<Alert.Type> OF_STAYS =
      Set.of(Alert.Type.ENTER, Alert.Type.LINGER, Alert.Type.EXIT);

  @Test
  void openStaysKeepTheirIdsAndTimes() throws IOException {
    int stays = 0;
    for (Recorded old : Recorded.earlier()) {
      ShardEngine frozen =
          old.restored()
              .play(old.recital().checkpointTick() + 1, old.rules().atLeast(Rules.V3))
              .engine;
      List<OpenEpisode> open = openStays(frozen);
      ShardEngine current = frozen.under(Rules.CURRENT);

      assertThat(current).isInstanceOf(CurrentEngine.class);
      assertThat(openStays(current)).as("%s", old).isEqualTo(open);
      stays += open.size();
    }
    assertThat(stays).isGreaterThan(1_000);
  }

  /// Earlier releases began every shard in the frozen engine, and their replicas run beside ours.
  @ParameterizedTest
  @EnumSource(names = {"V4", "V5"})
  void aNewEngineIsLikeAnEmptyOneThatWasHandedOver(Rules rules) throws IOException {
    var recital = new Recital(Recital.SEEDS_SINCE_V3);
    var handedOver = new Replica(recital);
    var fresh = new Replica(recital);
    fresh.engine = new Engine(fresh.zones.at(0), Spill.HEAP, rules);

    for (int tick : new int[] {1, 300}) {
      assertThat(fresh.play(tick, rules).checkpoint())
          .isEqualTo(handedOver.play(tick, rules).checkpoint());
    }
  }

  private static List<OpenEpisode> openStays(ShardEngine engine) {
    return Story.OPERATORS.stream()
        .flatMap(
            operator ->
                Story.NAMES.stream()
                    .flatMap(name -> engine.queries().openEpisodes(operator, name, null).stream()))
        .toList();
  }

  @Test
  void replicasAgreeWhicheverCheckpointEachHadAndEveryPairGoesOnInOrder() throws IOException {
    Recorded.forEach(
        Recorded.earlier(),
        old -> {
          int upgrade = old.recital().checkpointTick() + (int) (old.recital().seed % 7);
          Replica fromStart = old.playedTo(upgrade).play(Recital.TICKS, Rules.CURRENT);
          Replica restored = old.restored().play(upgrade, old.rules());
          restored.play(upgrade + 1, Rules.CURRENT).restart().play(Recital.TICKS, Rules.CURRENT);

          assertThat(restored.engine.digest()).as("%s", old).isEqualTo(fromStart.engine.digest());
          List<Alert> alerts = fromStart.finish();
          assertThat(alerts).as("%s", old).containsAll(restored.finish());
          assertThat(alerts.stream().map(Alert::id)).as("%s", old).doesNotHaveDuplicates();
          IntStream.range(0, alerts.size())
              .mapToObj(place -> new Logged(place, alerts.get(place)))
              .filter(each -> OF_STAYS.contains(each.alert().type()))
              .collect(groupingBy(Logged::pair))
              .values()
              .forEach(pair -> checkOrder(old, pair, fromStart.erasures));
        });
  }

  private record Logged(int place, Alert alert) {
    List<String> pair() {
      return List.of(alert.operator(), alert.device(), alert.zone());
    }

    List<Erased> erasuresUpTo(Logged next, List<Erased> all) {
      return all.stream()
          .filter(each -> place < each.place() && each.place() <= next.place)
          .filter(each -> each.order().operator().equals(alert.operator()))
          .filter(each -> alert.device().equals(each.order().device()))
          .toList();
    }
  }

  /// An erasure can end a stay with no alert, and leaves no trace of its revision. That of release
  /// 0.4.0 also forgets the device's count.
  private static void checkOrder(Recorded old, List<Logged> pair, List<Erased> erasures) {
    assertThat(pair.getFirst().alert().type()).as("%s", old).isEqualTo(Alert.Type.ENTER);
    for (int i = 1; i < pair.size(); i++) {
      Alert last = pair.get(i - 1).alert();
      Alert next = pair.get(i).alert();
      List<Erased> between = pair.get(i - 1).erasuresUpTo(pair.get(i), erasures);
      boolean opens = next.type() == Alert.Type.ENTER;
      boolean alternates = opens == (last.type() == Alert.Type.EXIT) && next.type() != last.type();
      boolean goesOn =
          last.epoch() == next.epoch() ? last.seq() <= next.seq() : last.epoch() < next.epoch();
      boolean isForgotten =
          between.stream().anyMatch(each -> !each.rules().has(Provision.EXACT_ERASURE));
      boolean isGone =
          between.stream()
              .anyMatch(each -> each.order().overlaps(last.enteredAtMillis(), last.timeMillis()));
      boolean follows =
          (alternates || (opens && !between.isEmpty()))
              && opens != next.episode().equals(last.episode())
              && (goesOn || (opens && isForgotten))
              && (last.revision() <= next.revision() || (opens && isGone));
      assertThat(follows).as("%s:%n%s%nfollows%n%s", old, next, last).isTrue();
    }
  }
}
