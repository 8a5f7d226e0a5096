package dev.waypost.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.geo.EditRules;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneRevision;
import dev.waypost.geo.zone.ZoneView;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PendingRevisionsTest extends OpenStore {
  private static final long NOW = 1_000;
  private static final long WEDNESDAY = 3_000;
  private static final long FRIDAY = 5_000;
  private static final long SUNDAY = 7_000;

  @Test
  void aFutureDeleteShowsAsPendingAndSurvivesAnEdit() throws IOException {
    save(A);
    save(GONE.withEffectiveAt(FRIDAY));
    assertThat(timetable(NOW)).containsExactly(A, GONE.withEffectiveAt(FRIDAY));
    assertThat(save(A).changed()).isZero();

    assertThat(save(B).changed()).isEqualTo(1);
    assertThat(timetable(NOW)).containsExactly(B, GONE.withEffectiveAt(FRIDAY));
    assertThat(at(NOW).count("acme")).isEqualTo(1);
    assertThat(at(FRIDAY).export("acme")).isEmpty();
    assertThat(at(FRIDAY).count("acme")).isZero();

    assertThat(save(A, GONE.withEffectiveAt(FRIDAY)).changed()).as("an old export").isEqualTo(1);
    assertThat(save(A, GONE.withEffectiveAt(FRIDAY)).changed()).isZero();
    assertThat(timetable(NOW)).containsExactly(A, GONE.withEffectiveAt(FRIDAY));
  }

  @Test
  void aDeleteCanBeMovedEitherWayOrMadeNow() throws IOException {
    save(A, GONE.withEffectiveAt(FRIDAY));
    for (long date : new long[] {SUNDAY, WEDNESDAY, FRIDAY}) {
      save(GONE.withEffectiveAt(date));
      assertThat(timetable(NOW)).containsExactly(A, GONE.withEffectiveAt(date));
    }
    save(B.withEffectiveAt(SUNDAY));
    save(GONE);
    assertThat(timetable(NOW)).isEmpty();
  }

  @Test
  void anExpectedRevisionMayBeTheOneInForceUnlessThatHidesAnother() throws IOException {
    save(A);
    save(B.withEffectiveAt(FRIDAY));
    assertThat(at(NOW).mismatch(C, 1)).isEmpty();
    assertThat(at(NOW).mismatch(C, 2)).isEmpty();
    assertThat(at(NOW).mismatch(C.withEffectiveAt(FRIDAY), 1)).hasValue(2);
    assertThat(at(FRIDAY).mismatch(C, 1)).hasValue(2);
  }

  @Test
  void editsThatWereLoggedToOverrideStillDo() throws IOException {
    save(A, GONE.withEffectiveAt(FRIDAY));
    save(EditRules.OVERRIDE_PENDING, B);
    assertThat(timetable(NOW)).containsExactly(B);
  }

  /// The model is a map from date to state.
  @Test
  void anyEditsGiveTheTimetableThatWasAskedFor() throws IOException {
    Random random = new Random(1);
    NavigableMap<Long, Zone> model = new TreeMap<>();
    for (int i = 0; i < 3_000; i++) {
      Zone zone = List.of(A, B, C, GONE).get(random.nextInt(4));
      long date = random.nextInt(3) == 0 ? NOW : NOW + random.nextInt(1, 6);
      Map.Entry<Long, Zone> before = model.floorEntry(date);
      if (zone.deleted() && date > NOW && (before == null || before.getValue().deleted())) {
        continue;
      }
      if (zone.deleted() && date == NOW) {
        model.clear();
      }
      model.put(date, zone);
      Zone sent = date == NOW ? zone : zone.withEffectiveAt(date);
      boolean changed = save(sent).changed() > 0;
      assertThat(save(sent).changed()).as("edit %d again", i).isZero();
      for (long time = NOW; time < NOW + 6; time++) {
        Map.Entry<Long, Zone> wanted = model.floorEntry(time);
        assertThat(shapeInForce(time))
            .as("edit %d at %d", i, time)
            .isEqualTo(wanted == null ? null : wanted.getValue().shape());
      }
      // A deletion that follows another is not made again.
      model
          .entrySet()
          .removeIf(
              e ->
                  changed
                      && e.getKey() > date
                      && e.getValue().deleted()
                      && model.lowerEntry(e.getKey()) != null
                      && model.lowerEntry(e.getKey()).getValue().deleted());
    }
  }

  @Test
  void aZoneThatIsThereAlreadyTakesNoRoomInEitherWinding() throws IOException {
    Zone clockwise = Zone.of("acme", "dock", Shape.box(10, 50, 11, 51));
    Zone wider = Zone.of("acme", "dock", Shape.box(10, 50, 12, 51));
    assertThat(clockwise.wound()).isNotEqualTo(clockwise);
    save(clockwise, wider);
    long bytes = at(NOW).bytes("acme");

    assertThat(save(clockwise.wound(), wider.wound()).changed()).isZero();
    assertThat(at(NOW).bytes("acme")).isEqualTo(bytes + 2 * Integer.BYTES);
  }

  private Shape shapeInForce(long timeMillis) {
    Revisions revisions = store.catalog().revisions();
    int zone = revisions.find("acme", "dock");
    int revision =
        zone < 0 ? zone : revisions.governing(zone, ZoneView.at(store.version(), timeMillis));
    return revision < 0 ? null : revisions.read(revision).zone().shape();
  }

  private SavedZones at(long timeMillis) {
    return new SavedZones(store.catalog(), store.version(), timeMillis);
  }

  private List<Zone> timetable(long timeMillis) {
    return at(timeMillis)
        .export("acme")
        .flatMap(zone -> Stream.concat(Stream.of(zone.shown()), zone.pending().stream()))
        .map(ZoneRevision::zone)
        .toList();
  }

  private EditOutcome save(Zone... zones) throws IOException {
    return save(EditRules.SCHEDULE, zones);
  }

  private EditOutcome save(EditRules rules, Zone... zones) throws IOException {
    byte[] stage = new StagedZones(store.catalog(), NOW).addAll(List.of(zones)).lastStage();
    return store.append(CatalogRecords.commit(NOW, new long[0], stage, null, rules));
  }
}
