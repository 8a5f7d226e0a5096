package dev.waypost.legacy;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.waypost.legacy.Story.Arrival;
import dev.waypost.model.Position;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;

/// Cuts every device of a [Story] off for the same minutes, after which all upload at once. Some do
/// so only when their waits are over. What release 0.5.0 made of it is on record, so it must not
/// change.
final class Storm {
  private static final int BATCH = 25;

  private final Random random;
  private final int fromSecond;
  private final int toSecond;

  Storm(long seed) {
    random = new Random(Story.mix(seed, -1));
    fromSecond = 100 + random.nextInt(200);
    toSecond = fromSecond + 120 + random.nextInt(240);
  }

  /// A second at which some backlogs are half sent.
  int height() {
    return toSecond + 3;
  }

  List<Arrival> strike(List<Arrival> arrivals) {
    List<Arrival> struck = new ArrayList<>();
    arrivals.stream()
        .collect(
            groupingBy(
                each -> each.position().operator() + "/" + each.position().device(),
                TreeMap::new,
                toList()))
        .values()
        .forEach(own -> strike(own, struck));
    struck.sort(Comparator.comparingInt(Arrival::second));
    return struck;
  }

  private void strike(List<Arrival> own, List<Arrival> into) {
    boolean counts = random.nextInt(4) > 0;
    List<Arrival> backlog = new ArrayList<>();
    for (Arrival each : own) {
      boolean isCutOff = each.second() >= fromSecond && each.second() < toSecond;
      (isCutOff ? backlog : into).add(counts ? each : withoutCounter(each));
    }
    switch (random.nextInt(4)) {
      case 0 -> Collections.reverse(backlog);
      case 1 -> Collections.shuffle(backlog, random);
      default -> {}
    }
    int start = toSecond + new int[] {0, 0, 2, 8, 100}[random.nextInt(5)];
    for (int i = 0; i < backlog.size(); i++) {
      Arrival each = backlog.get(i);
      int second = start + i / BATCH + (random.nextInt(100) == 0 ? 90 : 0);
      into.add(new Arrival(each.position(), each.index(), each.epoch(), second, each.wildMillis()));
    }
  }

  private static Arrival withoutCounter(Arrival each) {
    Position p = each.position();
    Position sent =
        p.timeMillis() == Position.ABSENT ? p : Story.with(p, Position.ABSENT, p.timeMillis());
    return new Arrival(sent, each.index(), each.epoch(), each.second(), each.wildMillis());
  }
}
