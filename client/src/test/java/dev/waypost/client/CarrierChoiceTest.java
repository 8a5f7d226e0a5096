package dev.waypost.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.client.protocol.BinaryAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CarrierChoiceTest {
  private static final int SENDERS = 100;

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
