package dev.waypost.server.sink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneRevision;
import dev.waypost.geo.zone.ZoneRules;
import java.util.List;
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
