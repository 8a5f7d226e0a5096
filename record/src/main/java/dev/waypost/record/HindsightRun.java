package dev.waypost.record;

import dev.waypost.geo.ZoneCatalog;
import dev.waypost.model.Position;
import dev.waypost.record.TimelyRun.Ending;
import dev.waypost.store.GatheredTracks;
import dev.waypost.store.Selection;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Judges one device's gathered track as if every dated revision had been saved in time. Each sound
/// stretch has a [TrackRun] of its own, and only so much of the track is in memory at once.
final class HindsightRun {
  private final Recomputation job;
  private final GatheredTracks.Track track;
  private final Archive archive;
  private final Present present;
  private final ZoneCatalog catalog;
  private final Timekeeping timekeeping;
  private final List<TrueVisits.Stretch> stretches = new ArrayList<>();
  private final List<Unjudged> unjudged = new ArrayList<>();
  private ErasedStretches erased;
  private @Nullable TrackRun run;
  private long firstMillis;
  private @Nullable SavedRow last;

  /// The latest time that the job knew of when it began.
  private long knownMillis;

  private boolean hasFault;
  private long positions;

  HindsightRun(Recomputation job, GatheredTracks.Track track, Archive archive, Present present) {
    this.job = job;
    this.track = track;
    this.archive = archive;
    this.present = present;
    catalog = archive.edits().catalog();
    timekeeping = new Timekeeping(archive, present, track.isFromStart() && track.isToEnd());
    erased = ErasedStretches.in(archive, track.period());
    knownMillis = job.throughMillis();
  }

  /// @param nowMillis the track has the rows that were saved by then
  /// @param isAllKept whether retention has dropped nothing
  TrueVisits judge(int rowsAtOnce, long nowMillis, boolean isAllKept)
      throws IOException, UnreviewableException {
    for (Selection period : parts(rowsAtOnce)) {
      var window = new Window(period, 0, true, TrackReader.read(track, period, archive));
      timekeeping.see(window.rows());
      long faultMillis = Long.MIN_VALUE;
      for (SavedTrack sound : SoundStretches.of(archive, window, null)) {
        if (sound.beginsAtFault()) {
          endRun(TrueVisits.Edge.FAULT, nowMillis, isAllKept);
          noteFault(faultMillis, sound.soundFromMillis());
        }
        play(sound);
        faultMillis = sound.soundUntilMillis();
      }
    }
    endRun(track.isToEnd() ? TrueVisits.Edge.WHOLE : TrueVisits.Edge.CUT, nowMillis, isAllKept);
    return new TrueVisits(
        track.device(), stretches, Math.min(job.toMillis() - 1, knownMillis), erased);
  }

  /// Cuts the track's period into parts of about `rows` positions.
  private List<Selection> parts(int rows) {
    Selection period = track.period();
    var times = new LongArrayList();
    track.forEach(
        row -> {
          long millis =
              row.timeMillis() == Position.ABSENT ? SavedRow.arrivalOf(row) : row.timeMillis();
          if (millis > period.fromMillis() && millis < period.toMillis()) {
            times.add(millis);
          }
        });
    Arrays.sort(times.elements(), 0, times.size());
    List<Selection> parts = new ArrayList<>();
    long from = period.fromMillis();
    for (int i = rows; i < times.size(); i += rows) {
      parts.add(period.between(from, times.getLong(i)));
      from = times.getLong(i);
    }
    parts.add(period.between(from, period.toMillis()));
    return parts;
  }

  private void play(SavedTrack sound) throws IOException, UnreviewableException {
    if (sound.rows().isEmpty()) {
      return;
    }
    if (run == null) {
      run = new TrackRun(archive, present, timekeeping, job.catalogVersion());
      firstMillis = sound.rows().getFirst().timeMillis();
    }
    run.play(sound);
    erased = erased.along(sound);
    last = sound.rows().getLast();
    knownMillis = Math.max(knownMillis, job.lastMillisOf(sound.rows()));
    positions += sound.rows().size();
  }

  private void endRun(TrueVisits.Edge end, long nowMillis, boolean isAllKept) {
    if (run == null || last == null) {
      return;
    }
    long version =
        nowMillis > job.throughMillis()
            ? catalog.versionAt(nowMillis, present.catalogVersion())
            : 0;
    TimelyRun found =
        run.end(
            end == TrueVisits.Edge.WHOLE ? Ending.SILENCE : Ending.CUT,
            nowMillis,
            Math.max(version, job.catalogVersion()));
    run = null;
    if (found.lastDoubtMillis() != Long.MIN_VALUE) {
      noteFault(firstMillis, found.lastDoubtMillis());
    }
    boolean isFromStart = track.isFromStart() && (isAllKept || firstMillis >= job.fromMillis());
    stretches.add(
        new TrueVisits.Stretch(
            found.visits().stream().filter(visit -> job.hasZone(visit.zone())).toList(),
            hasFault
                ? TrueVisits.Edge.FAULT
                : isFromStart ? TrueVisits.Edge.WHOLE : TrueVisits.Edge.CUT,
            Math.max(firstMillis, found.lastDoubtMillis()),
            end,
            last.timeMillis(),
            Math.min(last.timeMillis(), found.decidedMillis()),
            found.status() == null,
            Present.isDecided(found.status()),
            last.isImported()));
  }

  private void noteFault(long fromMillis, long toMillis) {
    hasFault = true;
    if (fromMillis < job.toMillis() && toMillis >= job.fromMillis()) {
      unjudged.add(job.unjudged(track.device(), fromMillis, toMillis, Unjudged.Cause.CLOCK));
    }
  }

  long positions() {
    return positions;
  }

  /// The parts of the period that were left out, since their order is not known.
  List<Unjudged> unjudged() {
    return unjudged;
  }
}
