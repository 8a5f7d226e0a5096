package dev.waypost.fleet.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waypost.fleet.check.Evidence.Role;
import dev.waypost.model.AlertCursor;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import java.util.ArrayList;
import java.util.List;

/// The evidence about one device, decoded when it is asked for.
final class DeviceEvidence {
  private record Item(Role role, boolean json, byte[] bytes) {}

  final String operator;
  final String device;
  private final List<Item> items = new ArrayList<>();

  DeviceEvidence(String operator, String device) {
    this.operator = operator;
    this.device = device;
  }

  void add(Role role, boolean json, byte[] bytes) {
    items.add(new Item(role, json, bytes));
  }

  List<AlertSighting> alerts(Role role) {
    List<AlertSighting> sightings = new ArrayList<>();
    for (Item item : items) {
      if (item.role() == role && item.json()) {
        sightings.add(AlertSighting.parse(new String(item.bytes(), UTF_8)));
      } else if (item.role() == role) {
        AlertCursor.over(item.bytes())
            .drain()
            .forEach(alert -> sightings.add(new AlertSighting(alert, null, Position.ABSENT)));
      }
    }
    return sightings;
  }

  List<Position> positions(Role role) {
    List<Position> positions = new ArrayList<>();
    for (Item item : items) {
      if (item.role() == role) {
        for (PositionCursor row = PositionCursor.over(item.bytes()); row.next(); ) {
          positions.add(row.toPosition());
        }
      }
    }
    return positions;
  }

  @Override
  public String toString() {
    return operator + "/" + device;
  }
}
