package dev.waypost.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ColumnsTest {
  @ParameterizedTest
  @ValueSource(ints = {50, 100, 1_000})
  void everyoneTalksToAboutTheSquareRootOfTheNodes(int count) {
    List<String> nodes = IntStream.range(0, count).mapToObj(i -> "host-" + i + ":7401").toList();
    double root = Math.sqrt(count);
    Map<String, Integer> sendersHeard = new HashMap<>();
    for (int sender = 1; sender <= count; sender++) {
      var columns = new Columns<>(nodes, 2 * count, Function.identity(), sender);
      assertThat(nodes)
          .allMatch(node -> columns.carriers(node).contains(node))
          .allMatch(node -> columns.carriers(node).size() < 2 * root);
      List<String> used =
          nodes.stream().map(n -> columns.carriers(n).getFirst()).distinct().toList();
      assertThat((double) used.size()).isLessThan(root + 1);
      used.forEach(carrier -> sendersHeard.merge(carrier, 1, Integer::sum));
    }
    assertThat(sendersHeard.values()).allMatch(senders -> senders < 3 * root);
  }
}
