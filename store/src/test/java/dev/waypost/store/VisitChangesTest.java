package dev.waypost.store;

import static dev.waypost.model.Position.ABSENT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.Alert;
import dev.waypost.model.AlertCursor;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.Amendment;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VisitChangesTest {
  private static final String OPERATOR = "acme";

  @TempDir Path folder;

  private ShardHistory history;

  @BeforeEach
  void open() throws IOException {
    history = open(Manifest.empty(SlotRange.ALL));
  }

  @Test
  void whatEarlierReleasesAmendedIsPartOfTheFirstVersion() throws IOException {
    Visit logged = exit(1_000, 9_000, "yard").getFirst();
    history.amend(
        history.lastStamp() + 1,
        new Amendment(OPERATOR, "van", "yard", logged.episode(), 1_000, ABSENT, 5_000, 4_000, 0));
    append(new byte[0]);
    history.cut();
    history = open(history.checkpoint().join());

    assertThat(changes(9)).singleElement().isEqualTo(visits(Selection.of(OPERATOR)).getFirst());
    assertThat(changes(9).getFirst())
        .extracting(Visit::exitedAtMillis, Visit::version, Visit::amended)
        .containsExactly(5_000L, 1, true);
  }

  @Test
  void aVisitIsFoundWhereItsNewestVersionLiesAfterARestart() throws IOException {
    Visit logged = exit(1_000, 2_000, "yard").getFirst();
    Correction second = moved(Correction.first(Correction.Kind.STANDS, OPERATOR, logged), 5_000);
    history.cut();
    moved(second, 9_000);
    history = open(history.checkpoint().join());
    history.cut();

    Selection all = Selection.of(OPERATOR);
    assertThat(visits(all.between(0, 8_000))).isEmpty();
    assertThat(visits(all.between(8_000, 20_000).withZone("yard").withDevice("van")))
        .extracting(Visit::version)
        .containsExactly(3);
    assertThat(visits(all.withEpisode(logged.episode()))).hasSize(1);
    assertThat(visits(all.withEpisode("another"))).isEmpty();
    assertThat(changes(1)).extracting(Visit::version).containsExactly(1, 2, 3);
  }

  /// Some of these are too many for one pass.
  @ParameterizedTest
  @ValueSource(ints = {1, 30_000})
  void aDevicesVersionsUpToThePresentAreThoseOfAnyLongPeriod(int zones) throws IOException {
    Visit logged = exit(1_000, 2_000, "yard").getFirst();
    exit(100, 500, "early");
    Correction second = moved(Correction.first(Correction.Kind.STANDS, OPERATOR, logged), 5_000);
    exit(7_000, 8_000, IntStream.range(0, zones).mapToObj(i -> "zone" + i).toArray(String[]::new));
    history.cut();
    long through = history.lastStamp();
    moved(second, 9_000);
    for (int i = 0; i < 100; i++) {
      exit(20_000 + i, 21_000, "later");
    }
    Selection van = Selection.of(OPERATOR).withDevice("van");
    VisitLog log = history.visits();

    List<Correction> versions =
        log.newestVersions(van.between(6_500, Long.MAX_VALUE), 0, through, 50_000);

    assertThat(versions).hasSize(1 + zones);
    assertThat(versions.getFirst().visit().version()).isEqualTo(3);
    assertThat(versions.equals(log.newestVersions(van.between(6_500, 99_000), 0, through, 50_000)))
        .isTrue();
    assertThat(log.newestVersions(van, through + 1, Long.MAX_VALUE, 50_000))
        .extracting(version -> version.visit().enteredAtMillis())
        .isEqualTo(LongStream.range(20_000, 20_100).boxed().toList());
    assertThat(log.newestVersions(van.withDevice("vane"), 0, Long.MAX_VALUE, 50_000)).isEmpty();
  }

  @Test
  void pagesMayEndAmongOnePositionsExits() throws IOException {
    List<Visit> logged = exit(1_000, 2_000, "a", "b", "c", "d", "e");
    assertThat(changes(2)).containsExactlyInAnyOrderElementsOf(logged);
  }

  @Test
  void aSearchForAnEpisodeWithNoIndexTakesManyShortStepsAndFindsIt() throws IOException {
    String[] zones = IntStream.range(0, 60_000).mapToObj(zone -> "z" + zone).toArray(String[]::new);
    exit(1_000, 2_000, zones);
    exit(3_000, 4_000, zones);
    Visit last = exit(5_000, 6_000, "yard").getFirst();
    history.cut();
    Selection one = Selection.of(OPERATOR).withEpisode(last.episode());
    VisitLog log = history.visits();
    VisitLog.Page first = log.read(one, SlotRange.ALL, AlertPlace.START, Long.MAX_VALUE, 9);
    assertThat(first.visits()).isEmpty();
    assertThat(log.read(one, SlotRange.ALL, first.next(), Long.MAX_VALUE, 9).visits())
        .containsExactly(last);
  }

  private ShardHistory open(Manifest manifest) throws IOException {
    return ShardHistory.open(new SegmentFolder(folder), SlotRange.ALL, manifest, Runnable::run);
  }

  private List<Visit> exit(long enteredMillis, long exitedMillis, String... zones) {
    var alerts = new AlertWriter();
    alerts.beginGroup(DeviceKey.of(OPERATOR, "van"), 0, 0, 9, 9, exitedMillis, 1, 1);
    for (String zone : zones) {
      byte[] id = zone.getBytes(UTF_8);
      alerts.stay(
          Alert.Type.EXIT, id, 0, id.length, 1, 0, 1, 0, 2, enteredMillis, enteredMillis, 0);
    }
    alerts.endGroup();
    append(alerts.toByteArray());
    return alerts.cursor().drain().stream().map(Visit::endedBy).toList();
  }

  private Correction moved(Correction last, long millis) {
    var truth = new Visit("van", "yard", 1, "", millis, millis + 1_000, millis, 0, 0, true, 1, 0);
    Correction next = last.next(Correction.Kind.STANDS, truth);
    var group = new ByteWriter();
    next.writeTo(group);
    append(group.toByteArray());
    return next;
  }

  private void append(byte[] groups) {
    var none = new PositionBatch().decode(new byte[0], 0, 0);
    history.append(history.lastStamp() + 1, none, groups, groups.length);
  }

  private List<Visit> visits(Selection selection) throws IOException {
    return history
        .visits()
        .read(selection, SlotRange.ALL, AlertPlace.START, Long.MAX_VALUE, 9)
        .visits();
  }

  private List<Visit> changes(int pageSize) throws IOException {
    List<Visit> all = new ArrayList<>();
    AlertPlace at = AlertPlace.START;
    for (boolean more = true; more; ) {
      AlertLog.Page page =
          history.visits().changes(OPERATOR, SlotRange.ALL, at, Long.MAX_VALUE, pageSize);
      for (var group = AlertCursor.over(page.groups()); group.next(); ) {
        all.add(Correction.at(group).visit());
      }
      at = page.next();
      more = !page.complete();
    }
    return all;
  }
}
