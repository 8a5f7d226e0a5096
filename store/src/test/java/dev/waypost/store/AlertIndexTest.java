package dev.waypost.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.Alert;
import dev.waypost.model.AlertCursor;
import dev.waypost.model.AlertTypes;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Notice;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.Rules;
import dev.waypost.model.SlotRange;
import dev.waypost.testing.Seeds;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Segments from before the index, indexed ones and the head must answer alike.
class AlertIndexTest {
  private static final List<String> OPERATORS = List.of("large", "large", "large", "other");

  private final Random random = new Random(Seeds.ofThisRun());
  private final List<Alert> alerts = new ArrayList<>();
  private final List<Visit> visitsOfLarge = new ArrayList<>();
  private long seq;

  @TempDir Path folder;

  @Test
  void findsTheVisitsOfADeviceAZoneOrAnEpisode() throws IOException {
    ShardHistory history = filled();

    for (int i = 0; i < 200; i++) {
      Visit any = visitsOfLarge.get(random.nextInt(visitsOfLarge.size()));
      Selection all = Selection.of("large");
      for (Selection selection :
          List.of(
              all.withDevice(any.device()),
              all.withZone(any.zone()),
              all.withEpisode(any.episode()),
              all.withDevice(any.device()).withZone(any.zone()))) {
        assertThat(visits(history, selection))
            .isEqualTo(visitsOfLarge.stream().filter(selection::picks).toList());
      }
    }
    assertThat(visits(history, Selection.of("large").withEpisode("no such one"))).isEmpty();
  }

  @Test
  void leavesOutTheVisitsToOtherZonesThanSome() throws IOException {
    ShardHistory history = filled();
    Set<String> zones = visitsOfLarge.stream().limit(40).map(Visit::zone).collect(toSet());
    ZoneKeys keys = ZoneKeys.of(zones.stream().mapToInt(ZoneKeys::hashOf), 0);

    List<Visit> found = visits(history, Selection.of("large").among(keys));
    assertThat(found)
        .filteredOn(visit -> zones.contains(visit.zone()))
        .isEqualTo(visitsOfLarge.stream().filter(visit -> zones.contains(visit.zone())).toList());
    assertThat(found).hasSizeLessThan(visitsOfLarge.size() / 3);
    var forgotten = new ZoneKeys(new int[0], history.lastStamp());
    assertThat(visits(history, Selection.of("large").among(forgotten))).isEqualTo(visitsOfLarge);
  }

  @Test
  void findsTheDeviceOfAnEpisodeThatIsOpenOrClosed() throws IOException {
    ShardHistory history = open(Manifest.empty(SlotRange.ALL), folder);
    var enter = new AlertWriter();
    enter.beginGroup(DeviceKey.of("large", "bus"), 0, 0, 1, 1, 1, 1, 2);
    enter.enter("yard".getBytes(UTF_8), 0, 4, 1, 0);
    enter.endGroup();
    history.append(1, new PositionBatch(), enter.array(), enter.size());
    String open = enter.cursor().drain().getFirst().episode();

    for (int round = 0; round < 2; round++) {
      append(20, Rules.V6, history);
      assertThat(history.visits().deviceOf("large", open)).contains("bus");
      assertThat(history.visits().deviceOf("other", open)).isEmpty();
      for (Visit closed : visitsOfLarge) {
        assertThat(history.visits().deviceOf("large", closed.episode())).contains(closed.device());
      }
      history.cut();
    }
  }

  @Test
  void findsNoticesOfOneOperatorOrOfAll() throws IOException {
    ShardHistory history = filled();

    for (String operator : Arrays.asList("large", "small", null)) {
      for (AlertTypes types :
          List.of(AlertTypes.of(Alert.Type.SILENT), AlertTypes.of(Alert.Type.RESUMED))) {
        Predicate<Alert> wanted =
            alert ->
                types.has(alert.type()) && (operator == null || operator.equals(alert.operator()));
        assertThat(read(history, operator, types))
            .isEqualTo(alerts.stream().filter(wanted).toList());
      }
    }
    assertThat(read(history, null, AlertTypes.of(Alert.Type.SILENT))).hasSizeGreaterThan(20);
  }

  @Test
  void listsOnlyTheRecordsThatAreWanted() throws IOException {
    ShardHistory history = open(Manifest.empty(SlotRange.ALL), folder);
    append(300, Rules.V6, history);
    history.cut();
    Selection one = Selection.of("large").withEpisode(visitsOfLarge.get(77).episode());

    SegmentId segment = history.segments().getFirst();
    try (PageReader file = history.folder().open(segment)) {
      var records = new AlertSegment(file, segment.afterStamp());
      assertThat(records.list("large", one).toIntArray()).hasSize(1);
      int[] yards = IntStream.range(0, 200).map(i -> ZoneKeys.hashOf("yard1-" + i)).toArray();
      Selection some = Selection.of("large").among(ZoneKeys.of(Arrays.stream(yards), 0));
      assertThat(records.list("large", some).size()).isGreaterThan(3_000);
      assertThat(records.list("large", some.between(1_000, 1_100)).size()).isBetween(50, 200);
      int[] resumed = {Alert.Type.RESUMED.ordinal()};
      assertThat(requireNonNull(records.notices("large", resumed)).toIntArray()).isEmpty();
    }
  }

  @Test
  void aReplicaThatRestartsAroundTheChangeOfRulesWritesTheSameFiles() throws IOException {
    ShardHistory steady = open(Manifest.empty(SlotRange.ALL), folder.resolve("steady"));
    ShardHistory restless = open(Manifest.empty(SlotRange.ALL), folder.resolve("restless"));
    for (Rules rules : List.of(Rules.V5, Rules.V6)) {
      append(20, rules, steady, restless);
      restless = open(restless.checkpoint().join(), folder.resolve("restless"));
    }
    steady.cut();
    restless.cut();

    SegmentId segment = steady.segments().getFirst();
    assertThat(Files.mismatch(steady.folder().file(segment), restless.folder().file(segment)))
        .isEqualTo(-1);
  }

  @Test
  void segmentsOfEarlierRulesKeepTheirFormat() throws IOException {
    ShardHistory history = filled();
    List<Boolean> indexed = new ArrayList<>();
    for (SegmentId segment : history.segments()) {
      try (PageReader file = history.folder().open(segment)) {
        indexed.add(file.isIndexed());
      }
    }

    assertThat(indexed).containsExactly(false, true, true);
  }

  private ShardHistory filled() throws IOException {
    ShardHistory history = open(Manifest.empty(SlotRange.ALL), folder);
    for (Rules rules : List.of(Rules.V5, Rules.V6, Rules.V6)) {
      append(60, rules, history);
      history.cut();
    }
    append(60, Rules.V6, history);
    return history;
  }

  private static ShardHistory open(Manifest manifest, Path path) throws IOException {
    return ShardHistory.open(new SegmentFolder(path), SlotRange.ALL, manifest, Runnable::run);
  }

  private void append(int entries, Rules rules, ShardHistory... histories) {
    for (int entry = 0; entry < entries; entry++) {
      var groups = new ByteWriter();
      for (int i = 0; i < 20; i++) {
        addGroup(random.nextInt(100) == 0 ? "small" : OPERATORS.get(i % OPERATORS.size()), groups);
      }
      var context = new ShardHistory.Context(1, 0, List.of(), List.of(), Map.of(), rules);
      for (ShardHistory history : histories) {
        history.append(1000 * seq, new PositionBatch(), groups.array(), groups.size(), context);
      }
    }
  }

  private void addGroup(String operator, ByteWriter groups) {
    var out = new AlertWriter();
    seq++;
    out.beginGroup(DeviceKey.of(operator, "van" + random.nextInt(300)), 0, 0, seq, seq, seq, 1, 2);
    boolean isNotice = random.nextInt(30) == 0;
    if (isNotice) {
      out.notice("", 0, "silence" + seq, 0, new Notice.Silence(false, 1, false, List.of()));
    }
    for (int left = isNotice ? 0 : 1 + random.nextInt(2); left > 0; left--) {
      byte[] zone = ("yard" + left + "-" + random.nextInt(200)).getBytes(UTF_8);
      out.stay(Alert.Type.EXIT, zone, 0, zone.length, 1, 0, 1, 0, seq - 1, seq - 9, seq - 1, 0);
    }
    out.endGroup();
    alerts.addAll(out.cursor().drain());
    AlertCursor group = out.cursor();
    group.next();
    var added = new ByteWriter();
    for (var item = group.items(); item.nextStay(); ) {
      Visit visit = Visit.endedBy(item.toAlert());
      if (operator.equals("large")) {
        visitsOfLarge.add(visit);
      }
    }
    if (!isNotice && operator.equals("large") && random.nextInt(20) == 0) {
      Visit found = visitsOfLarge.getLast().named("%016x".formatted(random.nextLong()), 1);
      Correction.first(Correction.Kind.STANDS, operator, found).writeTo(added);
      visitsOfLarge.add(found);
    }
    groups.raw(out.toByteArray()).raw(added.toByteArray());
  }

  private static List<Visit> visits(ShardHistory history, Selection selection) throws IOException {
    return history
        .visits()
        .read(selection, SlotRange.ALL, AlertPlace.START, Long.MAX_VALUE, 10_000)
        .visits();
  }

  private static List<Alert> read(ShardHistory history, @Nullable String operator, AlertTypes types)
      throws IOException {
    List<Alert> read = new ArrayList<>();
    AlertLog.Page page;
    AlertPlace from = AlertPlace.START;
    do {
      page =
          history
              .alerts()
              .read(operator, types, AlertSieve.ALL, SlotRange.ALL, from, Long.MAX_VALUE, 7);
      read.addAll(AlertCursor.over(page.groups()).drain());
      from = page.next();
    } while (!page.complete());
    return read;
  }
}
