package dev.waypost.record;

import dev.waypost.engine.Rerun;
import dev.waypost.engine.query.DeviceStatus;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.store.GatheredTracks;
import dev.waypost.store.Selection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Judges one device's gathered track as if each position had come when it was taken, and every
/// dated revision had been saved in time.
final class HindsightRun {
  private static final int MOST_ALERTS = 150_000;

  private final Recomputation job;
  private final GatheredTracks.Track track;
  private final ZoneCatalog catalog;
  private final Rerun run;
  private final long catalogVersion;
  private ErasedStretches erased;
  private long firstMillis = Long.MAX_VALUE;
  private long lastMillis = Long.MIN_VALUE;

  /// Up to here the track's times cannot be trusted.
  private long unsoundMillis = Long.MIN_VALUE;

  private long positions;

  HindsightRun(Recomputation job, GatheredTracks.Track track, Archive archive) {
    this.job = job;
    this.track = track;
    catalog = archive.edits().catalog();
    run = new Rerun(archive.edits(), job.operator(), track.device(), archive.hasTrueClock());
    catalogVersion = Math.max(job.catalogVersion(), catalog.horizon().version());
    run.foresee(catalogVersion);
    erased =
        ErasedStretches.in(
            archive, track.period().between(track.period().fromMillis(), Long.MAX_VALUE));
  }

  /// Null if the track has no position that can be used.
  ///
  /// @param isKnown whether the live engine has the device. If not, nothing could end its last stay
  /// @param isAllKept whether retention has dropped nothing
  @Nullable TrueVisits judge(int rowsAtOnce, boolean isKnown, boolean isAllKept)
      throws UnreviewableException {
    for (Selection period : TrackPart.periodsOf(track, rowsAtOnce)) {
      add(new TrackPart(track, period, catalog));
    }
    if (positions == 0) {
      return null;
    }
    if (!track.isToEnd()) {
      long endMillis = track.period().toMillis();
      run.advanceTo(endMillis, catalog.versionAt(endMillis, catalogVersion));
    } else if (isKnown) {
      run.advanceTo(job.throughMillis(), catalogVersion);
    }
    run.engine().finish(run.alerts());
    if (track.isToEnd() && !isKnown && !erased.anyAfter(lastMillis)) {
      retire();
    }
    DeviceStatus status =
        run.engine().queries().device(job.operator(), track.device()).orElse(null);
    return new TrueVisits(
        track.device(),
        TimelyRun.visitsOf(run, status).stream()
            .filter(visit -> job.hasZone(visit.zone()))
            .toList(),
        Math.max(firstMillis, unsoundMillis),
        lastMillis,
        track.isFromStart()
            && unsoundMillis == Long.MIN_VALUE
            && (isAllKept || firstMillis >= job.fromMillis()),
        track.isToEnd() ? Splice.PRESENT : track.period().toMillis(),
        erased);
  }

  private void add(TrackPart part) throws UnreviewableException {
    erased = erased.upToNext(part.track);
    List<SavedRow> rows = part.track.rows();
    if (part.track.soundFromMillis() != Long.MIN_VALUE) {
      unsoundMillis = rows.isEmpty() ? part.track.soundFromMillis() : rows.getFirst().timeMillis();
    }
    long[] versions = part.undatedVersions();
    for (int i = 0; i < rows.size(); i++) {
      lastMillis = rows.get(i).timeMillis();
      firstMillis = Math.min(firstMillis, lastMillis);
      long version = Math.clamp(versions[i], catalog.horizon().version(), catalogVersion);
      if (!run.add(rows.get(i).position(), lastMillis, version)) {
        unsoundMillis = lastMillis;
      }
      if (part.isRetiredAfter(i)) {
        retire();
      }
      if (run.alerts().alerts() > MOST_ALERTS) {
        throw new UnreviewableException("it has too many visits");
      }
    }
    positions += rows.size();
  }

  private void retire() {
    run.engine().finish(run.alerts());
    run.engine().retire(job.operator(), track.device());
    run.advanceTo(Long.MIN_VALUE, 0);
  }

  long positions() {
    return positions;
  }

  /// Whether some of the period was left out, since its order is not known.
  boolean isUnsound() {
    return unsoundMillis >= job.fromMillis();
  }
}
