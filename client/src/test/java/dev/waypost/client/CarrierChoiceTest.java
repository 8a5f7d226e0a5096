package dev.waypost.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.client.protocol.BinaryAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CarrierChoiceTest {
  private static final int SENDERS = 100;

  @Test
  void aSenderKeepsToTheCarriersOfItsRackAndHasTheOthersAsSpares() {
    List<BinaryAddress> column =
        IntStream.range(0, 4).mapToObj(i -> new BinaryAddress("host", i)).toList();
    Set<BinaryAddress> nearby = Set.of(column.get(2), new BinaryAddress("other-column", 9));
    var choice = new CarrierChoice(new Random(1));
    for (int second = 0; second < 120; second++) {
      long nowNanos = Duration.ofSeconds(second).toNanos();
      choice.heard(column.get(2), 90, nowNanos);
      assertThat(choice.inOrder(0, column, nearby, nowNanos))
          .extracting(BinaryAddress::port)
          .containsExactly(2, 0, 1, 3);
    }
    assertThat(choice.inOrder(1, column, Set.of(), 0)).isEqualTo(column);
  }

  @Test
  void sendersLeaveASlowCarrierWithoutSwampingAnother() {
    Random random = new Random(1);
    List<BinaryAddress> column =
        IntStream.range(0, 10).mapToObj(i -> new BinaryAddress("host", i)).toList();
    List<CarrierChoice> senders = new ArrayList<>();
    List<List<BinaryAddress>> orders = new ArrayList<>();
    for (int i = 0; i < SENDERS; i++) {
      senders.add(new CarrierChoice(random));
      orders.add(new ArrayList<>(column));
      Collections.shuffle(orders.getLast(), random);
    }
    int[] carried = new int[column.size()];
    for (int second = 0; second < 120; second++) {
      long nowNanos = Duration.ofSeconds(second).toNanos();
      int[] before = carried;
      carried = new int[column.size()];
      for (int i = 0; i < SENDERS; i++) {
        BinaryAddress carrier = senders.get(i).inOrder(0, orders.get(i), nowNanos).getFirst();
        int own = carrier.port() == 0 ? 85 : 45;
        senders.get(i).heard(carrier, Math.min(100, own + 2 * before[carrier.port()]), nowNanos);
        carried[carrier.port()]++;
      }
    }
    assertThat(carried[0]).isLessThanOrEqualTo(2);
    assertThat(IntStream.of(carried)).allMatch(count -> count <= 17);
  }
}
