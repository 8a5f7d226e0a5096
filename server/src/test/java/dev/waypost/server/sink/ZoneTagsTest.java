package dev.waypost.server.sink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneCodec;
import dev.waypost.geo.zone.ZoneRevision;
import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.model.Alert;
import dev.waypost.model.AlertCursor;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Notice.OpenZone;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ZoneTagsTest {
  private static final long EDIT_MILLIS = 100;

  private List<ZoneRevision> history = List.of();
  private int compactions;

  private final ZoneTags tags =
      new ZoneTags(
          new ZoneHistories() {
            @Override
            public List<ZoneRevision> revisions(String operator, String zone, int wanted) {
              return history;
            }

            @Override
            public int generation() {
              return compactions;
            }
          });

  @Test
  void aHistoryThatRetentionHasCutGoesByItsNumbersAndItsOldestStandsForTheDropped() {
    history = List.of(tagged("a", 5, null), tagged("b", 6, null));

    assertThat(tagsOf(4, 0)).containsExactly("a");
    assertThat(tagsOf(5, 0)).containsExactly("a");
    assertThat(tagsOf(6, 0)).containsExactly("b");
  }

  @Test
  void aRevisionThatCannotBeFoundMayHaveHadAnyTagUntilItIs() {
    assertThat(tagsOf(1, 0)).containsExactly("a", "b");

    history = List.of(tagged("b", 1, null));
    assertThat(tagsOf(1, 0)).containsExactly("b");
  }

  @Test
  void aZoneThatTakesAForgottenIdHasItsOwnTags() {
    history = List.of(tagged("a", 1, null));
    assertThat(tagsOf(1, 0)).containsExactly("a");

    compactions++;
    history = List.of(tagged("b", 1, null));
    assertThat(tagsOf(1, 0)).containsExactly("b");
  }

  @Test
  void aBackdatedDeletionHasTheTagsThatTheDeviceLastMet() {
    var deletion = new Zone("acme", "dock", null, ZoneRules.DEFAULT, 5L, Zone.NO_PROPERTIES);
    history =
        List.of(
            tagged("a", 1, 1L), tagged("b", 2, 10L), new ZoneRevision(deletion, 3, 3, EDIT_MILLIS));

    assertThat(tagsOf(3, 4)).containsExactly("a");
    assertThat(tagsOf(3, 12)).containsExactly("b");
  }

  @Test
  void aDeletionIsNeverDescribedByAnEarlierZoneOfItsId() {
    Zone deletion = Zone.deletion("acme", "dock");
    history =
        List.of(
            tagged("a", 1, null),
            new ZoneRevision(deletion, 2, 2, EDIT_MILLIS),
            tagged("b", 3, 2 * EDIT_MILLIS),
            new ZoneRevision(deletion, 4, 4, EDIT_MILLIS));

    assertThat(tagsOf(4, 3 * EDIT_MILLIS)).containsExactly("b");
  }

  @Test
  void anExitAlsoHasTheTagsOfItsEnter() {
    history = List.of(tagged("a", 1, null), tagged("b", 2, null), tagged("c", 3, null));

    assertThat(Stream.of("a", "b", "c").filter(tag -> tags.hasAny(List.of(tag), exit(Map.of()))))
        .containsExactly("b", "c");
  }

  @Test
  void whatAnAlertCarriesComesBeforeTheCatalog() {
    history = List.of(tagged("a", 4, null));
    byte[] state = ZoneCodec.encode(tagged("b", 2, null).zone());
    Alert exit = exit(Map.of(new OpenZone("dock", 2), state, new OpenZone("dock", 3), state));

    assertThat(Stream.of("a", "b").filter(tag -> tags.hasAny(List.of(tag), exit)))
        .containsExactly("b");
  }

  /// Under revision 3, of a stay that began under revision 2.
  private static Alert exit(Map<OpenZone, byte[]> dropped) {
    var out = new AlertWriter();
    out.beginGroup(DeviceKey.of("acme", "van"), 0, 0, 9, 9, 9, 1, 1);
    out.stay(Alert.Type.EXIT, "dock".getBytes(UTF_8), 0, 4, 3, 0, 2, 0, 1, 1, 8, 0);
    out.setDoubtful(5);
    out.setDroppedZones(dropped);
    out.endGroup();
    AlertCursor group = out.cursor();
    assertThat(group.next()).isTrue();
    assertThat(group.alerts().getFirst().doubtfulMillis()).isEqualTo(5);
    return group.tracedAlerts().getFirst();
  }

  private List<String> tagsOf(int revision, long insideMillis) {
    return Stream.of("a", "b")
        .filter(tag -> tags.hasAny(List.of(tag), "acme", "dock", revision, insideMillis))
        .toList();
  }

  private static ZoneRevision tagged(String tag, int number, @Nullable Long fromMillis) {
    String properties = "{\"tags\":[\"" + tag + "\"]}";
    var zone =
        new Zone("acme", "dock", Shape.circle(1, 2, 3), ZoneRules.DEFAULT, fromMillis, properties);
    return new ZoneRevision(zone, number, number, EDIT_MILLIS);
  }
}
