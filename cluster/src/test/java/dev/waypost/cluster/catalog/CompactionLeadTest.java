package dev.waypost.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import dev.waypost.catalog.CatalogRecords;
import dev.waypost.catalog.Generations;
import dev.waypost.catalog.StagedZones;
import dev.waypost.cluster.catalog.CompactionLead.Standing;
import dev.waypost.cluster.control.MemoryControl;
import dev.waypost.geo.EditRules;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.geo.grid.IndexOptions;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Horizon;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneRevision;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Every step is taken by a new leader.
class CompactionLeadTest implements CompactionLead.Cluster {
  private final MemoryControl control = new MemoryControl();
  private Generations catalog;
  private long nowMillis = 1_000;
  private long neededFromMillis;
  private long undecidedFromMillis = Long.MAX_VALUE;
  private List<Integer> erased = List.of();
  private Standing other = new Standing(0, null, Long.MAX_VALUE);

  @BeforeEach
  void open(@TempDir Path folder) throws IOException {
    catalog = Generations.open(folder, 1 << 20, IndexOptions.DEFAULT);
    doJobs("first");
    neededFromMillis = nowMillis++;
  }

  @AfterEach
  void close() throws IOException {
    catalog.close();
  }

  @Test
  void nothingBeginsBeforeEveryNodeHasRoom() throws IOException {
    other = new Standing(0, null, catalog.current().sizeBytes());

    assertThatThrownBy(this::step).hasMessageContaining("free disk");
    assertThat(CompactionPlan.in(control.view()).next()).isNull();
  }

  @Test
  void noHorizonPassesAnUndecidedPosition() throws IOException {
    undecidedFromMillis = 1_001;
    assertThat(step().next()).isNull();

    undecidedFromMillis = neededFromMillis - 4;
    assertThat(step().next().timeMillis()).isEqualTo(undecidedFromMillis);
  }

  @Test
  void aHorizonThatIsHeldBackDelaysNoErasure() throws IOException {
    undecidedFromMillis = 1_001;
    erased = List.of(catalog.current().catalog().revisions().find("acme", "first9"));

    assertThat(step().next().erased()).isEqualTo(erased);
  }

  @Test
  void eachStepWaitsForTheSlowestNode() throws IOException {
    Horizon next = step().next();
    step();
    assertThat(catalog.current().horizon()).isEqualTo(Horizon.NONE);

    other = new Standing(0, next, Long.MAX_VALUE);
    step();
    assertThat(catalog.current().horizon()).isEqualTo(next);
    long first = catalog.current().firstLogged();
    other = new Standing(first - 1, next, Long.MAX_VALUE);
    assertThat(step().floorVersion()).isZero();
    assertThat(catalog.current().version()).as("the version that moves shards").isEqualTo(first);

    other = new Standing(first, next, Long.MAX_VALUE);
    assertThat(step().floorVersion()).isEqualTo(first);
    assertThat(step().next()).isNull();
  }

  @Test
  void anIdIsForgottenOnlyWithTheLastAlertThatCouldNameIt() throws IOException {
    doJobs("second");
    long movedMillis = ++nowMillis;
    compact();

    neededFromMillis = movedMillis - 1;
    compact();
    assertThat(catalog.current().saved().revisions("acme", "first0"))
        .extracting(ZoneRevision::number)
        .containsExactly(2);

    neededFromMillis = movedMillis;
    compact();
    assertThat(catalog.current().saved().revisions("acme", "first0")).isEmpty();
    assertThat(catalog.current().saved().revisions("acme", "first9"))
        .as("held by a silent device")
        .extracting(ZoneRevision::number)
        .containsExactly(3);
  }

  @Test
  void aHorizonWhoseVersionWasLostIsGivenUp() throws IOException {
    var lost = new Horizon(1, 1_000, nowMillis, Long.MIN_VALUE);
    control.commit(CompactionPlan.in(control.view()).copying(lost).replacing(control.view()));

    assertThat(step().next()).isNull();
  }

  private void compact() throws IOException {
    Horizon next = step().next();
    other = new Standing(Long.MAX_VALUE, next, Long.MAX_VALUE);
    step();
    step();
    assertThat(catalog.current().horizon()).isEqualTo(next);
  }

  private CompactionPlan step() throws IOException {
    new CompactionLead(catalog, control, this).step();
    return CompactionPlan.in(control.view());
  }

  private void doJobs(String prefix) {
    for (int job = 0; job < 10; job++) {
      save(Zone.of("acme", prefix + job, Shape.circle(10, 50, 40)));
      save(Zone.deletion("acme", prefix + job));
    }
  }

  private void save(Zone zone) {
    var staged = new StagedZones(catalog.current().catalog(), ++nowMillis).addAll(List.of(zone));
    log(
        CatalogRecords.commit(
            nowMillis, new long[0], staged.lastStage(), null, EditRules.SCHEDULE));
  }

  @Override
  public List<Standing> standings() {
    return List.of(other);
  }

  @Override
  public OptionalLong neededFromMillis() {
    return OptionalLong.of(neededFromMillis);
  }

  @Override
  public long withLatecomers(long fromMillis) {
    return Math.min(fromMillis, undecidedFromMillis);
  }

  @Override
  public List<Integer> erasedRevisions(ZoneCatalog zones) {
    return erased;
  }

  @Override
  public IntSet heldZones(int generation) {
    return IntSet.of(catalog.current().catalog().revisions().find("acme", "first9"));
  }

  @Override
  public void log(byte[] record) {
    assertDoesNotThrow(() -> catalog.append(record));
  }

  @Override
  public long nowMillis() {
    return nowMillis;
  }
}
