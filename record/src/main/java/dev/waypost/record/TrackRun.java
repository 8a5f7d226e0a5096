package dev.waypost.record;

import dev.waypost.engine.Rerun;
import dev.waypost.engine.query.DeviceStatus;
import dev.waypost.engine.sequence.Pace;
import dev.waypost.engine.tick.Limits;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.geo.zone.Horizon;
import dev.waypost.geo.zone.ZoneView;
import dev.waypost.model.Alert;
import dev.waypost.model.Amendment;
import dev.waypost.model.ClusterEvent;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Position;
import dev.waypost.model.Reclassification;
import dev.waypost.record.TimelyRun.Ending;
import dev.waypost.record.Timetable.Turn;
import dev.waypost.store.Visit;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Judges a sound stretch of one device's saved track again, by its [Timetable], and repeats what
/// the cluster did to the device meanwhile. Reviews and recomputations both use it.
final class TrackRun {
  private static final int MOST_ALERTS = 150_000;

  private final Archive archive;
  private final Present present;
  private final String operator;
  private final String device;
  private final Timekeeping timekeeping;
  private final long foreseenVersion;
  private final Numbering numbering = new Numbering();
  private final List<SavedRow> events = new ArrayList<>();
  private Rerun run;
  private Seam seam = Seam.NONE;
  private @Nullable Timetable timetable;
  private @Nullable Turn last;
  private FilterCourse course = new FilterCourse(null, false);

  /// The device's [Pace] as the live engine had it, while the track is a recording.
  private long pace = Pace.UNKNOWN;

  private long doubtMillis = Long.MIN_VALUE;
  private long firstDoubtMillis = Long.MAX_VALUE;
  private boolean lacksZones;

  /// The times of the last positions before any doubt, which comes some positions after its cause.
  private final LongArrayFIFOQueue undoubted = new LongArrayFIFOQueue();

  private long soundMillis = Long.MIN_VALUE;

  /// @param foreseenVersion the dated revisions up to this one count as if saved in time
  TrackRun(Archive archive, Present present, Timekeeping timekeeping, long foreseenVersion) {
    this.archive = archive;
    this.present = present;
    this.timekeeping = timekeeping;
    this.foreseenVersion = foreseenVersion;
    operator = present.dossier().operator();
    device = present.dossier().device();
    run = newRun();
  }

  TrackRun along(FilterCourse filter) {
    course = filter;
    return this;
  }

  private Rerun newRun() {
    var fresh = new Rerun(archive.edits(), operator, device, archive.hasTrueClock());
    fresh.foresee(foreseenVersion);
    return fresh;
  }

  /// Takes the stretch, or its next part. That must have a position.
  void play(SavedTrack track) throws IOException, UnreviewableException {
    List<SavedRow> rows = track.rows();
    List<SavedRow> bounds = track.firstArrivals();
    Horizon horizon = archive.edits().catalog().horizon();
    if (timetable == null) {
      DeviceStatus status = present.status();
      timetable =
          new Timetable(
              archive.edits().catalog(),
              timekeeping,
              bounds,
              status == null || status.keepsTime(),
              run.firstEditMillis());
      events.addAll(track.events());
    }
    for (int i = 0; i < rows.size(); i++) {
      Turn turn = timetable.next(rows.get(i), bounds.get(i));
      List<SavedRow> due =
          events.isEmpty()
              ? List.of()
              : events.stream()
                  .filter(event -> turn.follows(event) || wasAwaitedAfter(event, turn, track))
                  .toList();
      events.removeAll(due);
      if (last != null && goesBack(last, turn)) {
        startOver(rows.subList(Math.max(0, i - Review.REMEMBERED_POSITIONS), i), last, turn);
      }
      if (last != null) {
        await(last, turn, due);
      }
      lacksZones |=
          !turn.row().isImported()
              && horizon.isAfter(ZoneView.at(turn.knownVersion(), turn.cameMillis()));
      run.foresee(turn.knownVersion());
      add(numbering.of(rows, i), turn);
    }
  }

  /// Whether this is the first position of a backlog that a retired device sent just behind its
  /// next live one, and in time. The live engine has then judged it after the retirement.
  private boolean wasAwaitedAfter(SavedRow event, Turn turn, SavedTrack track) {
    SavedRow row = turn.row();
    SavedRow bound = turn.bound();
    if (event.event() != ClusterEvent.RETIRED
        || row.isImported()
        || event.number() > bound.number()
        || last == null
        || last.bound().number() > event.number()
        || row.arrivalMillis() - bound.arrivalMillis() > Limits.LONGEST_WAIT_MILLIS) {
      return false;
    }
    var asCame = new TrackRun(archive, present, timekeeping, 0);
    long fromMillis = last.row().timeMillis() - Limits.LONG_SILENCE_MILLIS;
    Stream<SavedRow> rows =
        track.rows().stream()
            .filter(each -> !each.isImported() && each.timeMillis() >= fromMillis)
            .filter(each -> each.arrivalMillis() <= row.arrivalMillis());
    try {
      asCame.playAsTheyCame(
          Stream.concat(rows, Stream.of(event))
              .sorted(Comparator.comparingInt(SavedRow::number))
              .toList());
    } catch (UnreviewableException tooMany) {
      return false;
    }
    asCame.run.engine().finish(asCame.run.alerts());
    return asCame.run.engine().takeOutcome().late().stream()
        .noneMatch(
            late -> late.fromMillis() <= row.timeMillis() && row.timeMillis() <= late.toMillis());
  }

  /// Takes positions and events in order of arrival, each at its own moment, instead of a stretch.
  void playAsTheyCame(List<SavedRow> came) throws UnreviewableException {
    for (SavedRow row : came) {
      long millis = row.arrivalMillis();
      long version = Math.max(row.version(), archive.edits().catalog().horizon().version());
      if (row.isPosition()) {
        add(
            row.position(),
            new Turn(row, row, millis, millis, version, version, Timetable.Source.LIVE));
      } else if (last != null) {
        pass(List.of(row), 0, millis, version);
      }
    }
  }

  /// Up to when the track lies well before the first position that the engine has doubted. A few
  /// positions of a device that reports seldom can span far more than any alert is dated back.
  long soundMillis() {
    return run.doubtedMillis() >= firstDoubtMillis
        ? soundMillis
        : Math.max(soundMillis, run.doubtedMillis() - Review.DATED_BACK_MILLIS);
  }

  long unobservedMillis() {
    return run.unobservedMillis();
  }

  /// Whether some position met revisions that the catalog may no longer have.
  boolean lacksZones() {
    return lacksZones;
  }

  /// Whether a position meets older zones than the one before, as after imported history. Two
  /// imports whose positions alternate both meet the newer.
  private boolean goesBack(Turn before, Turn turn) {
    return turn.version() < run.version()
        && (turn.source() == Timetable.Source.HISTORY
            ? turn.millis() - before.millis() > Limits.LONG_SILENCE_MILLIS
            : before.source() == Timetable.Source.HISTORY)
        && run.hasUndatedEditsBetween(turn.version(), run.version());
  }

  /// No engine goes back to older zones, so another takes over, warmed up on the last positions.
  /// What the first has left undecided, the second decides.
  private void startOver(List<SavedRow> recent, Turn before, Turn turn) {
    List<Visit> earlier = visits();
    run = newRun();
    run.setRecorded(true);
    long leadMillis = before.row().timeMillis() - before.millis();
    for (SavedRow row : recent) {
      if (row.isImported() == before.row().isImported()) {
        run.add(
            row.numbered(row.position().epoch(), row.seq()),
            row.timeMillis() - leadMillis,
            turn.version());
      }
    }
    run.alerts().clear();
    seam =
        new Seam(
            earlier, before.row().timeMillis(), turn.row().timeMillis(), OpenVisits.of(status()));
  }

  /// Lets the time between two positions pass, if anything happened in it.
  private void await(Turn before, Turn turn, List<SavedRow> due) {
    if (due.isEmpty()
        && !run.hasEditsBetween(run.version(), Math.max(turn.version(), turn.knownVersion()))) {
      return;
    }
    if (!before.isRecorded()) {
      pass(due, 0, turn.millis(), turn.version());
      return;
    }
    if (due.isEmpty() && !run.hasUndatedEditsBetween(run.version(), turn.version())) {
      return; // A date has its moment in the recording, whichever pause it was saved in.
    }
    long lagMillis = before.cameMillis() - before.millis();
    long cameMillis = turn.cameInOrder() ? turn.row().arrivalMillis() : turn.cameMillis();
    long untilMillis = Math.min(turn.millis(), cameMillis - lagMillis);
    run.pause(
        lagMillis,
        pace,
        () -> {
          endGrace(due, lagMillis, untilMillis, cameMillis, turn.version());
          pass(due, lagMillis, untilMillis, turn.version());
        },
        turn.millis());
  }

  /// A pause may be longer than the recording's own step. An edit near the end of that step has
  /// then had its grace, though the run's clock has no room for it.
  private void endGrace(
      List<SavedRow> due, long lagMillis, long untilMillis, long cameMillis, long version) {
    ZoneCatalog catalog = archive.edits().catalog();
    long endMillis = untilMillis + lagMillis;
    long made = catalog.versionAt(endMillis, version);
    long graced =
        Math.max(run.version(), catalog.versionAt(endMillis - Limits.SWEEP_GRACE_MILLIS, version));
    if (due.isEmpty() && cameMillis > endMillis && run.hasEditsBetween(graced, made)) {
      run.advanceTo(untilMillis, made);
      run.linger(Math.min(cameMillis - endMillis, Limits.SWEEP_GRACE_MILLIS));
    }
  }

  /// @param lagMillis how far the run's clock is behind the cluster's
  private void pass(List<SavedRow> due, long lagMillis, long untilMillis, long version) {
    for (SavedRow event : due) {
      run.advanceTo(Math.min(event.arrivalMillis() - lagMillis, untilMillis), event.version());
      if (event.event() == ClusterEvent.RETIRED) {
        retire();
      } else {
        Position noted = event.position();
        reclassify(noted.receivedAtMillis(), noted.timeMillis() - lagMillis, noted.floor());
      }
    }
    run.advanceTo(untilMillis, version);
  }

  private void reclassify(long editMillis, long untilMillis, long silentMillis) {
    byte[] key = DeviceKey.of(operator, device);
    run.engine()
        .repeat(new Reclassification(key, editMillis, untilMillis, silentMillis), run.alerts());
  }

  private void retire() {
    run.engine().retire(operator, device);
    run.advanceTo(Long.MIN_VALUE, 0);
  }

  private void add(Position position, Turn turn) throws UnreviewableException {
    run.setRecorded(turn.isRecorded() || (last != null && last.isRecorded()));
    if (!run.add(position, turn.millis(), turn.version())) {
      doubtMillis = turn.row().timeMillis();
      firstDoubtMillis = Math.min(firstDoubtMillis, doubtMillis);
    }
    course.follow(
        run, turn.row().timeMillis(), () -> run.engine().queries().filter(operator, device));
    if (doubtMillis == Long.MIN_VALUE) {
      undoubted.enqueue(turn.row().timeMillis());
      if (undoubted.size() > Review.DATED_BACK_POSITIONS) {
        soundMillis = undoubted.dequeueLong();
      }
    }
    if (run.alerts().alerts() > MOST_ALERTS) {
      throw new UnreviewableException(Unjudged.Cause.TOO_MANY_VISITS);
    }
    long stepMillis = last == null ? 0 : turn.millis() - last.millis();
    if (!turn.row().isImported() || turn.source() != Timetable.Source.HISTORY) {
      pace = Pace.join(pace, Pace.of(turn.row().timeMillis(), turn.cameMillis()), stepMillis);
    }
    last = turn;
  }

  /// Ends the run at a moment of the cluster's. It must have been given a position.
  TimelyRun end(Ending ending, long nowMillis, long version) {
    long decidedMillis = run.decidedMillis();
    if (ending != Ending.CUT) {
      fallSilent(Objects.requireNonNull(last), nowMillis, version);
    }
    if (ending == Ending.END_OF_FILE) {
      run.engine().finish(run.alerts());
    }
    if (run.takeDoubt()) {
      doubtMillis = Objects.requireNonNull(last).row().timeMillis();
    }
    DeviceStatus status = status();
    List<Visit> visits = visits();
    long givenUpMillis = run.unobservedMillis();
    run.engine().finish(run.alerts());
    return new TimelyRun(
        visits, status, doubtMillis, run.allUnobservedMillis() - givenUpMillis, decidedMillis);
  }

  /// Lets the silence after the last position pass. No edit is left waiting that the live engine is
  /// done with, since nothing would start another review when that wait ends.
  private void fallSilent(Turn turn, long nowMillis, long version) {
    if (turn.row().isImported() && present.status() == null && events.isEmpty()) {
      // The device has never been live, so nothing else could end its last stay.
      run.engine().finish(run.alerts());
      retire();
    } else if (turn.isRecorded()) {
      run.endRecording(turn.cameMillis(), pace);
      pass(events, 0, nowMillis, version);
    } else {
      pass(events, 0, nowMillis, version);
    }
    DeviceStatus own = status();
    if (Present.awaitsEdit(own)
        && Present.isDecided(own)
        && !Present.awaitsEdit(present.status())) {
      reclassify(nowMillis, nowMillis, Limits.LONG_SILENCE_MILLIS);
    }
  }

  private @Nullable DeviceStatus status() {
    return run.engine().queries().device(operator, device).orElse(null);
  }

  private List<Visit> visits() {
    Map<String, Visit> byEpisode = new LinkedHashMap<>();
    for (Alert alert : run.alerts().cursor().drain()) {
      if (alert.type() == Alert.Type.EXIT) {
        byEpisode.put(alert.episode(), Visit.endedBy(alert));
      }
    }
    OpenVisits.of(status()).forEach(open -> byEpisode.put(open.episode(), open));
    for (Amendment amendment : run.engine().takeOutcome().amendments()) {
      byEpisode.computeIfPresent(amendment.episode(), (_, visit) -> visit.with(amendment));
    }
    return seam.joinedTo(List.copyOf(byEpisode.values()));
  }
}
