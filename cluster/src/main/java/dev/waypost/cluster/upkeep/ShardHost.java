package dev.waypost.cluster.upkeep;

import dev.waypost.cluster.shard.Shard;
import dev.waypost.engine.EditIndex;
import dev.waypost.record.Archive;
import dev.waypost.record.Dossiers;
import dev.waypost.record.Recomputed;
import dev.waypost.record.Reviewer;
import java.util.function.Function;

/// A shard as the `record` module sees it, for as long as it stays in one generation of the
/// catalog.
public record ShardHost(Shard shard, EditIndex edits) implements Reviewer.Host {
  @Override
  public Archive archive() {
    return new Archive(
        shard.history(),
        KeptAmendments.visitsOf(shard),
        edits,
        new Recomputed(shard.notes()),
        true);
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
                    engine.queries(), shard.ledger().stamp(), catalogVersion(), false)));
  }

  private long catalogVersion() {
    if (!shard.zones().equals(edits.catalog())) {
      throw new IllegalStateException("the zone catalog was compacted meanwhile");
    }
    return shard.catalogVersion();
  }
}
