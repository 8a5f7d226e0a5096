package dev.waypost.store;

import static dev.waypost.store.Traffic.erase;
import static dev.waypost.store.Traffic.save;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.Alert;
import dev.waypost.model.AlertCursor;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.DurableFiles;
import dev.waypost.model.Notice;
import dev.waypost.model.Position;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PurgeTest {
  private static final String OPERATOR = "acme";
  private static final Selection EVERYTHING = Selection.of(Selection.ALL_OPERATORS);

  @TempDir Path folder;

  private final Traffic traffic = new Traffic(5, SlotRange.ALL);

  @Test
  void aPeriodLeavesPacksAndSpoolsAndAllElseStays() throws IOException {
    ShardHistory history = filled(open("owner"));
    history.retain(
        history.lastStamp() + 1,
        new Retention(
            0,
            history.segments().getLast().afterStamp() - 1,
            0,
            Map.of(OPERATOR, 0L, "acme2", 0L, "żuraw", 0L)));
    history.setPacking(new Packing(200_000, Long.MAX_VALUE));
    save(history);
    assertThat(save(history).segments())
        .anyMatch(SegmentId::isRepacked)
        .anyMatch(id -> !id.spooled().isEmpty());
    List<Position> positions = Traffic.readPositions(history, EVERYTHING, 1000);
    List<Alert> alerts = alertsOf(history, AlertPlace.START);
    long from = 1_800_000_100_000L;
    long to = from + 300_000;

    Erased.Logged erasure = erase(history, "truck-7", from, to);
    assertThat(positions.removeIf(p -> isOf("truck-7", p) && takenAt(p) >= from && takenAt(p) < to))
        .isTrue();
    assertThat(
            alerts.removeIf(
                a ->
                    a.device().equals("truck-7")
                        && a.timeMillis() >= from
                        && a.enteredAtMillis() < to))
        .isTrue();
    assertThat(Traffic.readPositions(history, EVERYTHING, 7)).isEqualTo(positions);
    assertThat(alertsOf(history, AlertPlace.START)).isEqualTo(alerts);
    assertThat(history.isRidOf(erasure)).isFalse();

    ShardHistory files = unfiltered(history, save(history));
    assertThat(history.isRidOf(erasure)).isTrue();
    assertThat(Traffic.readPositions(history, EVERYTHING, 7)).isEqualTo(positions);
    assertThat(alertsOf(files, AlertPlace.START)).isEqualTo(alerts);
    assertThat(Traffic.readPositions(files, EVERYTHING, 1000))
        .filteredOn(p -> p.timeMillis() != to - 1 || p.latE7() != 0 || p.lonE7() != 0)
        .isEqualTo(positions);
  }

  @Test
  void aPlaceInsideATrackMeansTheSameAfterwards() throws IOException {
    ShardHistory history = filled(open("owner"));
    Selection truck = Selection.of(OPERATOR).withDevice("truck-7");
    List<Position> before = Traffic.readPositions(history, truck, 1000);
    List<PositionArchive.Place> places = new ArrayList<>();
    for (int read = 1; read < before.size(); read++) {
      places.add(
          history.positions().read(truck, SlotRange.ALL, PositionArchive.Place.START, read).next());
    }
    long to = before.get(before.size() / 2).receivedAtMillis() + 1;
    erase(history, "truck-7", Long.MIN_VALUE, to);
    save(history);

    for (int read = 1; read < before.size(); read++) {
      assertThat(history.positions().read(truck, SlotRange.ALL, places.get(read - 1), 1000).count())
          .isEqualTo(before.stream().skip(read).filter(p -> takenAt(p) >= to).count());
    }
  }

  @Test
  void aPlaceInsideAGroupMeansTheSameAfterTwoErasures() throws IOException {
    ShardHistory history = open("owner");
    var group = new AlertWriter();
    group.beginGroup(DeviceKey.of(OPERATOR, "van"), 0, 0, 9, 9, 9_000, 1, 2);
    int entered = 0;
    for (String zone : List.of("c", "a", "e", "b", "d")) {
      group.stay(
          Alert.Type.EXIT,
          zone.getBytes(UTF_8),
          0,
          1,
          1,
          0,
          1,
          0,
          ++entered,
          1000L * entered,
          8_000,
          0);
    }
    group.endGroup();
    history.append(10_000_000, new PositionBatch(), group.array(), group.size());
    erase(history, "van", 0, 1_500);
    save(history);
    erase(history, "van", 0, 2_500);

    for (ShardHistory each : List.of(history, unfiltered(history, save(history)))) {
      var third = new AlertPlace(10_000_000, 1, 3);
      assertThat(alertsOf(each, third)).extracting(Alert::zone).containsExactly("d", "e");
      assertThat(alertsOf(each, AlertPlace.START))
          .extracting(Alert::zone)
          .containsExactly("b", "d", "e");
      VisitLog.Page visits =
          each.visits().read(Selection.of(OPERATOR), SlotRange.ALL, third, Long.MAX_VALUE, 1);
      assertThat(visits.visits()).extracting(Visit::zone).containsExactly("b");
      assertThat(visits.next()).isEqualTo(new AlertPlace(10_000_000, 1, 4));
      assertThat(each.visits().changes(OPERATOR, SlotRange.ALL, third, Long.MAX_VALUE, 9).alerts())
          .isEqualTo(2);
    }
  }

  @Test
  void aSilenceGoesWithThePositionThatItFollowed() throws IOException {
    ShardHistory history = open("owner");
    var group = new AlertWriter();
    group.beginGroup(DeviceKey.of(OPERATOR, "van"), 0, 0, 9, 9, 9_000, 1, 2);
    group.notice("", 0, "episode", 0, new Notice.Silence(false, 1_000, false, List.of()));
    group.endGroup();
    history.append(10_000_000, new PositionBatch(), group.array(), group.size());
    erase(history, "van", 0, 500);
    assertThat(alertsOf(history, AlertPlace.START)).hasSize(1);
    erase(history, "van", 0, 1_500);
    assertThat(alertsOf(unfiltered(history, save(history)), AlertPlace.START)).isEmpty();
  }

  @Test
  void theOtherHalfOfASplitGivesUpItsCopyToo() throws IOException {
    ShardHistory history = filled(open("owner"));
    int slot = DeviceKey.slot(OPERATOR, "truck-7");
    history.narrow(
        SlotRange.ALL.split(2).stream()
            .filter(half -> !half.contains(slot))
            .findAny()
            .orElseThrow());
    List<Position> own = Traffic.readPositions(history, EVERYTHING, 1000);
    erase(history, "truck-7", Long.MIN_VALUE, Long.MAX_VALUE);

    ShardHistory files = unfiltered(history, save(history));
    assertThat(files.positions().forEachSince(OPERATOR, "truck-7", 0, _ -> false)).isTrue();
    assertThat(Traffic.readPositions(files, EVERYTHING, 1000)).isEqualTo(own);
  }

  @Test
  void theOtherHalfOfASplitKeepsNoEnterWhoseExitItLacks() throws IOException {
    ShardHistory history = open("owner");
    var group = new AlertWriter();
    group.beginGroup(DeviceKey.of(OPERATOR, "van"), 0, 0, 1, 1, 1_000, 1, 2);
    group.enter("clinic".getBytes(UTF_8), 0, 6, 1, 0);
    group.endGroup();
    history.append(10_000_000, new PositionBatch(), group.array(), group.size());
    int slot = DeviceKey.slot(OPERATOR, "van");
    history.narrow(
        SlotRange.ALL.split(2).stream()
            .filter(half -> !half.contains(slot))
            .findAny()
            .orElseThrow());

    erase(history, "van", 2_000, 3_000);
    save(history);

    for (Path file : DurableFiles.list(folder.resolve("owner"))) {
      assertThat(file).content(ISO_8859_1).doesNotContain("clinic");
    }
  }

  @Test
  void aPlaceMeansTheSameAfterADeviceOfItsRankIsErased() throws IOException {
    Map<Long, String> byRank = new HashMap<>();
    List<String> pair = List.of();
    for (int number = 0; pair.isEmpty(); number++) {
      String van = "van-" + number;
      String other = byRank.put(CodedTrack.rankOf(DeviceKey.of(OPERATOR, van), 0), van);
      pair = other == null ? pair : List.of(other, van);
    }
    var rows = new PositionWriter();
    pair.forEach(
        van ->
            List.of(1, 2).forEach(seq -> rows.add(Position.of(OPERATOR, van, seq, seq, 52, 21))));
    byte[] bytes = rows.toByteArray();
    ShardHistory history = open("owner");
    history.append(10_000_000, new PositionBatch().decode(bytes, 0, bytes.length), new byte[0], 0);
    String first = Traffic.readPositions(history, EVERYTHING, 9).getFirst().device();
    var beforeLast =
        history.positions().read(EVERYTHING, SlotRange.ALL, PositionArchive.Place.START, 3).next();

    erase(history, first, Long.MIN_VALUE, Long.MAX_VALUE);
    save(history);

    assertThat(history.positions().read(EVERYTHING, SlotRange.ALL, beforeLast, 9).count()).isOne();
  }

  @Test
  void aWholeOperatorGoesWithItsWildTimes() throws IOException {
    ShardHistory history = filled(open("owner"));
    erase(history, null, Long.MIN_VALUE, Long.MAX_VALUE);
    ShardHistory files = unfiltered(history, save(history));
    assertThat(Traffic.readPositions(files, EVERYTHING, 1000).stream().collect(toSet()))
        .isEqualTo(
            traffic.positions.stream()
                .filter(p -> !p.operator().equals(OPERATOR))
                .collect(toSet()));
    assertThat(alertsOf(files, AlertPlace.START)).isEmpty();
  }

  @Test
  void aReplicaThatWasAwayMakesNoPackFromItsOldParts() throws IOException {
    ShardHistory owner = open("owner");
    ShardHistory away = open("away");
    traffic.entries(600).forEach(entry -> List.of(owner, away).forEach(entry::appendTo));
    away.checkpoint().join();
    owner.setPacking(new Packing(200_000, Long.MAX_VALUE));
    save(owner);
    save(owner);
    erase(owner, "truck-7", Long.MIN_VALUE, Long.MAX_VALUE);
    Manifest clean = save(owner);

    away.mergeLike(clean);
    assertThat(away.folder().missing(clean)).containsAll(clean.positions().segments());
  }

  private ShardHistory open(String name) throws IOException {
    return ShardHistory.open(
        new SegmentFolder(folder.resolve(name)),
        SlotRange.ALL,
        Manifest.empty(SlotRange.ALL),
        Runnable::run,
        Traffic.SMALL);
  }

  private ShardHistory filled(ShardHistory history) {
    traffic.entries(600).forEach(entry -> entry.appendTo(history));
    return history;
  }

  /// It knows of no erasure, and so shows all that the files hold.
  private static ShardHistory unfiltered(ShardHistory history, Manifest saved) throws IOException {
    return ShardHistory.open(
        history.folder(), saved.slots(), Manifest.fromBytes(saved.toBytes()), Runnable::run);
  }

  /// One at a time.
  private static List<Alert> alertsOf(ShardHistory history, AlertPlace from) throws IOException {
    List<Alert> all = new ArrayList<>();
    AlertLog.Page page = new AlertLog.Page(new byte[0], 0, from, false, false);
    while (!page.complete()) {
      page = history.alerts().read(OPERATOR, SlotRange.ALL, page.next(), Long.MAX_VALUE, 1);
      all.addAll(AlertCursor.over(page.groups()).drain());
    }
    return all;
  }

  private static boolean isOf(String device, Position position) {
    return position.operator().equals(OPERATOR) && position.device().equals(device);
  }

  private static long takenAt(Position position) {
    return position.timeMillis() == Position.ABSENT
        ? position.receivedAtMillis()
        : position.timeMillis();
  }
}
