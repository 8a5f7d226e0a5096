package dev.waypost.record;

import dev.waypost.engine.query.DeviceStatus;
import dev.waypost.engine.tick.Limits;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.model.ClusterEvent;
import dev.waypost.model.Position;
import dev.waypost.model.Rules;
import dev.waypost.record.TimelyRun.Ending;
import dev.waypost.store.GatheredTracks;
import dev.waypost.store.Selection;
import dev.waypost.store.Visit;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// Judges one device's gathered track as if every dated revision had been saved in time. Each sound
/// stretch has a [TrackRun] of its own, and only so much of the track is in memory at once.
final class HindsightRun {
  /// What a run is given.
  private enum Input {
    ALL,
    /// No import, and no revision before it was saved.
    REVIEWED,
    /// Nor any position that was overtaken.
    HEARD;

    SavedTrack of(SavedTrack track) {
      return switch (this) {
        case ALL -> track;
        case REVIEWED -> track.only(row -> !row.isImported());
        case HEARD -> track.asHeard();
      };
    }
  }

  private final Recomputation job;
  private final GatheredTracks.Track track;
  private final Archive archive;
  private final Present present;
  private final Input input;
  private final ZoneCatalog catalog;
  private final Timekeeping timekeeping;
  private final List<TrueVisits.Stretch> stretches = new ArrayList<>();
  private final List<Unjudged> unjudged = new ArrayList<>();
  private final List<Merge.Period> backlogs = new ArrayList<>();
  private ErasedStretches erased;
  private @Nullable TrackRun run;
  private long firstMillis;
  private @Nullable SavedRow last;

  /// The latest time that the job knew of when it began.
  private long knownMillis;

  private boolean isAllKept;
  private boolean hasFault;
  private boolean hasImports;
  private boolean hasLive;
  private boolean beginsImported;
  private long unobservedMillis;
  private Rules oldestRules = Rules.CURRENT;
  private long positions;

  /// How many of them lie before the job's period.
  private long warmUp;

  HindsightRun(Recomputation job, GatheredTracks.Track track, Archive archive, Present present) {
    this(job, track, archive, present, Input.ALL);
  }

  private HindsightRun(
      Recomputation job,
      GatheredTracks.Track track,
      Archive archive,
      Present present,
      Input input) {
    this.input = input;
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
  /// @param keptFromMillis retention may have dropped what is older
  TrueVisits judge(int rowsAtOnce, long nowMillis, long keptFromMillis)
      throws IOException, UnreviewableException {
    isAllKept = keptFromMillis == Long.MIN_VALUE;
    List<Selection> parts = parts(rowsAtOnce);
    Window whole = null;
    if (Present.judgedMillis(present.status()) < keptFromMillis) {
      List<SavedRow> sleeping = UnsavedRows.lastPlace(archive, present);
      timekeeping.see(sleeping);
      play(SavedTrack.whole(sleeping, List.of()));
    }
    for (Selection period : parts) {
      var window = new Window(period, 0, true, rowsOf(period));
      timekeeping.see(window.rows());
      whole = parts.size() == 1 ? window : null;
      long faultMillis = Long.MIN_VALUE;
      for (SavedTrack sound : SoundStretches.inHindsight(archive, window)) {
        if (sound.beginsAtFault()) {
          endRun(TrueVisits.Edge.FAULT, nowMillis);
          noteFault(faultMillis, sound.soundFromMillis());
        }
        play(input.of(sound));
        faultMillis = sound.soundUntilMillis();
      }
    }
    endRun(track.isToEnd() ? TrueVisits.Edge.WHOLE : TrueVisits.Edge.CUT, nowMillis);
    return new TrueVisits(
        track.device(),
        stretches,
        Math.min(job.toMillis() - 1, knownMillis),
        erased,
        null,
        null,
        whole == null ? null : witness(whole, nowMillis));
  }

  /// A strict engine has no filter that remembers, and none has judged imported positions live.
  boolean judgesOtherwise() {
    boolean isStrict = catalog.operator(job.operator()).settings(catalog.version()).strict();
    return hasLive && !isStrict && !hasFault && !knowsAll() && oldestRules.compareTo(Rules.V4) > 0;
  }

  private List<SavedRow> rowsOf(Selection period) throws IOException {
    List<SavedRow> rows = TrackReader.read(track, period, archive);
    return oldestRules.isBeforeV4()
        ? UnsavedRows.withRetirements(rows, job, period, archive, present)
        : rows;
  }

  /// See [Control#hear]. Imported positions have no arrival by which they could be played.
  private @Nullable List<Visit> witness(Window window, long nowMillis)
      throws UnreviewableException {
    if (input != Input.HEARD || !hasFault || !window.positions(true).isEmpty()) {
      return null;
    }
    var through = new TrackRun(archive, present, timekeeping, job.catalogVersion());
    through.playAsTheyCame(new Redelivery(archive, window, Long.MAX_VALUE).with(_ -> false));
    return end(through, track.isToEnd(), nowMillis).visits();
  }

  private TimelyRun end(TrackRun played, boolean isToEnd, long nowMillis) {
    long version =
        nowMillis > job.throughMillis()
            ? catalog.versionAt(nowMillis, present.catalogVersion())
            : 0;
    return played.end(
        isToEnd ? Ending.SILENCE : Ending.CUT, nowMillis, Math.max(version, job.catalogVersion()));
  }

  /// The [Control] of a run that has judged. A track of release 0.4.0 has none if all is known of
  /// it, as release 0.5.0 has promised to put right what that one misjudged.
  @Nullable HindsightRun control() {
    return oldestRules == Rules.V4 && hasAllInput()
        ? null
        : new HindsightRun(job, track, archive, present, Input.HEARD);
  }

  /// A run with the input that reviews have had.
  HindsightRun asReviewed() {
    return new HindsightRun(job, track, archive, present, Input.REVIEWED);
  }

  /// See [SavedTrack#backlogs]. Only a run [#asReviewed] notes them.
  List<Merge.Period> backlogs() {
    return backlogs;
  }

  /// Cuts the track's period into parts of about `rows` positions.
  private List<Selection> parts(int rows) {
    Selection period = track.period();
    var times = new LongArrayList();
    track.forEach(
        row -> {
          Rules rules = row.rules();
          if (rules != null
              && rules.compareTo(oldestRules) < 0
              && row.event() == ClusterEvent.NONE
              && !row.isImported()) {
            oldestRules = rules;
          }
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
      run =
          new TrackRun(
              archive, present, timekeeping, input == Input.ALL ? job.catalogVersion() : 0);
      firstMillis = sound.rows().getFirst().timeMillis();
    }
    run.play(sound);
    if (input == Input.REVIEWED) {
      backlogs.addAll(sound.backlogs(mayBeUnreviewed()));
    }
    erased = erased.along(sound);
    last = sound.rows().getLast();
    knownMillis = Math.max(knownMillis, job.lastMillisOf(sound.rows()));
    warmUp += sound.countBefore(job.fromMillis());
    hasImports |= sound.rows().stream().anyMatch(SavedRow::isImported);
    hasLive |= !sound.rows().stream().allMatch(SavedRow::isImported);
    beginsImported |= positions == 0 && sound.rows().getFirst().isImported();
    positions += sound.rows().size();
  }

  /// What a review gives up is named for a day, and earlier releases gave up more without a word.
  private Predicate<SavedRow> mayBeUnreviewed() {
    long sinceMillis = present.nowMillis() - Limits.DAY;
    List<Unjudged> named =
        Unjudged.since(archive.recomputed().notes(), job.operator(), sinceMillis).stream()
            .filter(stretch -> stretch.device().equals(track.device()))
            .toList();
    return row ->
        row.rules() != Rules.CURRENT
            || row.arrivalMillis() < sinceMillis
            || named.stream()
                .anyMatch(
                    each ->
                        each.fromMillis() <= row.timeMillis()
                            && row.timeMillis() <= each.toMillis());
  }

  private void endRun(TrueVisits.Edge end, long nowMillis) {
    if (run == null || last == null) {
      return;
    }
    TimelyRun found = end(run, end == TrueVisits.Edge.WHOLE, nowMillis);
    unobservedMillis += run.unobservedMillis();
    long soundMillis = Math.max(firstMillis, run.soundMillis());
    run = null;
    List<Visit> visits =
        found.visits().stream().filter(visit -> job.hasZone(visit.zone())).toList();
    if (found.lastDoubtMillis() != Long.MIN_VALUE) {
      if (soundMillis > firstMillis) {
        visits = keepSoundPart(visits, soundMillis, found.lastDoubtMillis());
      }
      noteFault(soundMillis, found.lastDoubtMillis());
    }
    stretches.add(
        new TrueVisits.Stretch(
            visits,
            start(),
            Math.max(firstMillis, found.lastDoubtMillis()),
            end,
            last.timeMillis(),
            Math.min(last.timeMillis(), found.decidedMillis()),
            found.status() == null,
            Present.isDecided(found.status()),
            last.isImported(),
            hasImports));
  }

  private TrueVisits.Edge start() {
    boolean isFromStart = track.isFromStart() && (isAllKept || firstMillis >= job.fromMillis());
    return hasFault
        ? TrueVisits.Edge.FAULT
        : isFromStart ? TrueVisits.Edge.WHOLE : TrueVisits.Edge.CUT;
  }

  /// Makes a stretch of what lies before a fault that only the run's engine has seen, such as a
  /// leap. Returns what is left of the visits after it.
  private List<Visit> keepSoundPart(List<Visit> visits, long untilMillis, long restMillis) {
    List<Visit> before =
        visits.stream()
            .filter(visit -> visit.enteredAtMillis() <= untilMillis)
            .map(visit -> visit.endMillis() > untilMillis ? Findings.with(visit, null, 0) : visit)
            .toList();
    stretches.add(
        new TrueVisits.Stretch(
            before,
            start(),
            firstMillis,
            TrueVisits.Edge.FAULT,
            untilMillis,
            untilMillis,
            false,
            true,
            false,
            hasImports));
    return visits.stream()
        .filter(visit -> visit.endMillis() > restMillis)
        .map(
            visit ->
                visit.enteredAtMillis() < restMillis ? Splice.begunAt(restMillis, visit, 0) : visit)
        .toList();
  }

  private void noteFault(long fromMillis, long toMillis) {
    hasFault = true;
    if (fromMillis < job.toMillis() && toMillis >= job.fromMillis()) {
      unjudged.add(job.unjudged(track.device(), fromMillis, toMillis, Unjudged.Cause.CLOCK));
    }
  }

  /// Whether the live engine's filter may have remembered positions that were not gathered.
  boolean isCold() {
    return warmUp < Review.REMEMBERED_POSITIONS;
  }

  /// Whether it has had all that the live engine went by, so that its control should agree with it.
  boolean knowsAll() {
    return hasAllInput() && oldestRules == Rules.CURRENT;
  }

  private boolean hasAllInput() {
    return !hasFault
        && !oldestRules.isBeforeV4()
        && erased.holes().isEmpty()
        && (!isCold() || (isAllKept && track.isFromStart()));
  }

  /// All the time between its positions in which the device was not heard.
  long unobservedMillis() {
    return unobservedMillis;
  }

  /// Whether imported positions at an end of the track may fill a gap between live ones, and only
  /// those could tell which zones they meet.
  boolean mayEndInAGap() {
    DeviceStatus status = present.status();
    return (beginsImported || (last != null && last.isImported()))
        && (status == null ? hasLive : !status.keepsTime());
  }

  long positions() {
    return positions;
  }

  /// The parts of the period that were left out, since their order is not known.
  List<Unjudged> unjudged() {
    return unjudged;
  }
}
