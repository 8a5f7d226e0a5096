package dev.waypost.catalog;

import static dev.waypost.catalog.EditOutcome.Status.APPLIED;
import static dev.waypost.catalog.EditOutcome.Status.LOCKED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.geo.EditRules;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.geo.zone.ZoneTerms;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/// No revision of an operator's changes a time for which its zone is or was locked.
class LocksTest extends OpenStore {
  private static final Editor ADMIN = new Editor(Editor.ADMIN, "");
  private static final Editor OPERATOR = new Editor("0a1b", "");
  private static final Zone OWN = quay(9, false);
  private static final Zone SITE = quay(500, true);
  private static final Zone GONE = Zone.deletion("acme", "quay");

  private EditRules rules = EditRules.SCHEDULE;

  @Test
  void aLockThatHasEndedKeepsItsTime() throws IOException {
    assertThat(save(ADMIN, 100, SITE.withEffectiveAt(50).withEffectiveUntil(200L)))
        .isEqualTo(APPLIED);

    for (long millis : new long[] {10, 50, 199}) {
      assertThat(save(OPERATOR, 300, OWN.withEffectiveAt(millis))).isEqualTo(LOCKED);
    }
    assertThat(save(OPERATOR, 300, OWN, GONE.withEffectiveAt(150))).isEqualTo(LOCKED);
    assertThat(save(OPERATOR, 300, OWN.withEffectiveAt(200))).isEqualTo(APPLIED);
    assertThat(save(OPERATOR, 400, quay(8, false).withEffectiveAt(150))).isEqualTo(LOCKED);
    assertThat(save(OPERATOR, 400, quay(8, false))).isEqualTo(APPLIED);
  }

  @Test
  void soDoesOneThatWasLiftedWithNoDate() throws IOException {
    save(ADMIN, 100, SITE);
    save(ADMIN, 200, OWN);

    assertThat(save(OPERATOR, 300, quay(8, false).withEffectiveAt(199))).isEqualTo(LOCKED);
    assertThat(save(OPERATOR, 300, quay(8, false).withEffectiveAt(200))).isEqualTo(APPLIED);
  }

  @Test
  void whatMakesNoRevisionIsHarmless() throws IOException {
    Zone dated = SITE.withEffectiveAt(50).withEffectiveUntil(200L);
    save(ADMIN, 100, dated);

    assertThat(save(OPERATOR, 150, dated)).isEqualTo(APPLIED);
    assertThat(save(OPERATOR, 150, dated.withEffectiveUntil(190L))).isEqualTo(LOCKED);
    assertThat(save(OPERATOR, 300, dated, OWN.withEffectiveAt(250))).isEqualTo(APPLIED);
    assertThat(store.saved().revisions("acme", "quay")).hasSize(3);
  }

  @Test
  void noLockBeginsBeforeAnOperatorsPendingRevision() throws IOException {
    save(OPERATOR, 100, OWN, quay(8, false).withEffectiveAt(900));
    assertThat(save(ADMIN, 200, SITE)).isEqualTo(LOCKED);
    assertThat(save(ADMIN, 200, SITE.withEffectiveAt(800))).isEqualTo(LOCKED);

    // That saves the pending one again, in a version of the admin key's.
    assertThat(save(ADMIN, 200, quay(7, false))).isEqualTo(APPLIED);
    assertThat(save(ADMIN, 300, SITE)).isEqualTo(LOCKED);
    assertThat(save(ADMIN, 300, SITE.withEffectiveAt(900))).isEqualTo(APPLIED);
  }

  @Test
  void theAdminKeysOwnEndOutlastsItsLock() throws IOException {
    save(ADMIN, 100, OWN.withEffectiveUntil(900L));

    assertThat(save(ADMIN, 200, SITE)).isEqualTo(APPLIED);
    assertThat(save(ADMIN, 300, quay(400, true))).isEqualTo(APPLIED);
  }

  @Test
  void whatTheReleaseBeforeLoggedKeepsItsOutcome() throws IOException {
    rules = EditRules.UNGUARDED_SCHEDULE;
    save(OPERATOR, 100, OWN.withEffectiveUntil(200L));

    assertThat(save(ADMIN, 150, SITE)).isEqualTo(APPLIED);
    assertThat(save(OPERATOR, 160, SITE)).isEqualTo(LOCKED);
    assertThat(save(OPERATOR, 300, OWN.withEffectiveAt(170))).isEqualTo(APPLIED);
  }

  private static Zone quay(int radius, boolean locked) {
    ZoneRules rules = ZoneRules.DEFAULT.withTerms(new ZoneTerms(null, locked));
    return new Zone("acme", "quay", Shape.circle(21, 52, radius), rules, null, Zone.NO_PROPERTIES);
  }

  private EditOutcome.Status save(Editor editor, long millis, Zone... zones) throws IOException {
    byte[] stage = new StagedZones(store.catalog(), millis).addAll(List.of(zones)).lastStage();
    byte[] commit = CatalogRecords.commit(millis, new long[0], stage, null, rules);
    return store.append(CatalogRecords.signed(editor, commit)).status();
  }
}
