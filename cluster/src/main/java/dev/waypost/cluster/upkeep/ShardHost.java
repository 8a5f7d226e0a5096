package dev.waypost.cluster.upkeep;

import dev.waypost.cluster.shard.Shard;
import dev.waypost.engine.EditIndex;
import dev.waypost.record.Archive;
import dev.waypost.record.Dossiers;
import dev.waypost.record.Recomputed;
import dev.waypost.record.Reviewer;
import dev.waypost.store.SegmentId;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/// A shard as the `record` module sees it, for as long as it stays in one generation of the
/// catalog.
public record ShardHost(Shard shard, EditIndex edits, BooleanSupplier expires)
    implements Reviewer.Host {
  /// For work that no later review goes on from.
  public ShardHost(Shard shard, EditIndex edits) {
    this(shard, edits, () -> false);
  }

  @Override
  public boolean hasRetention() {
    return expires.getAsBoolean();
  }

  @Override
  public Archive archive() {
    return new Archive(
        shard.history(),
        KeptAmendments.visitsOf(shard),
        edits,
        new Recomputed(shard.notes()),
        this::keptFromMillis,
        true);
  }

  private long keptFromMillis(String operator) {
    var dropped = new DroppedPeriods(shard.history(), shard.notes());
    return Math.max(
        dropped.completeFromMillis(SegmentId.Kind.POSITIONS, operator),
        dropped.completeFromMillis(SegmentId.Kind.ALERTS, operator));
  }

  @Override
  public Dossiers dossiers() {
    return shard.dossiers();
  }

  @Override
  public <T> T betweenEntries(Function<Reviewer.Moment, T> question) {
    return shard.withEngine(
        engine ->
            question.apply(
                new Reviewer.Moment(
                    engine.queries(),
                    engine.rules(),
                    shard.ledger().stamp(),
                    catalogVersion(),
                    false)));
  }

  private long catalogVersion() {
    if (!shard.zones().equals(edits.catalog())) {
      throw new IllegalStateException("the zone catalog was compacted meanwhile");
    }
    return shard.catalogVersion();
  }
}
