package dev.waypost.e2e;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.waypost.model.Alert;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/// What a sink's receiver has taken: each device's alerts in the order of their first arrival.
final class Deliveries {
  private final Set<String> ids = new HashSet<>();
  private final Map<String, List<String>> firstByDevice = new HashMap<>();
  private int all;
  private int withoutZone;

  synchronized void add(JsonNode alert) {
    all++;
    withoutZone += alert.has("zone_properties") ? 0 : 1;
    String id = alert.required("id").asText();
    if (ids.add(id)) {
      firstByDevice
          .computeIfAbsent(alert.required("device").asText(), _ -> new ArrayList<>())
          .add(id);
    }
  }

  synchronized int distinct() {
    return ids.size();
  }

  synchronized int repeats() {
    return all - ids.size();
  }

  synchronized Deliveries assertEachHasItsZone() {
    assertThat(withoutZone).isZero();
    return this;
  }

  void assertComeTo(List<Alert> log) {
    assertThat(log).isNotEmpty();
    await().atMost(Shuttles.PATIENCE).until(this::distinct, count -> count >= log.size());
    synchronized (this) {
      assertThat(firstByDevice)
          .isEqualTo(log.stream().collect(groupingBy(Alert::device, mapping(Alert::id, toList()))));
    }
  }
}
