package dev.waypost.record;

import static dev.waypost.record.SavedRow.JITTER_MILLIS;

import dev.waypost.engine.Rerun;
import dev.waypost.engine.query.DeviceStatus;
import dev.waypost.engine.tick.Limits;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.geo.zone.ZoneView;
import dev.waypost.model.Alert;
import dev.waypost.model.Amendment;
import dev.waypost.model.ClusterEvent;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Reclassification;
import dev.waypost.store.Visit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// The visits that a track would have had if none of its positions had been held up.
///
/// Positions arrive at the pace at which they were taken, with the least delay that any of them
/// had. But none arrives later than it, or one taken after it, really did. So a clock that leapt
/// ahead looks as it did to the live engine, and so does a recording amid which zones were edited.
///
/// @param visits in order of their ends, with the episodes of an engine that began at the track's
///   first position
/// @param status the device at the end, unless it was retired
/// @param lastDoubtMillis the time of the last position that the engine did not take as it came
/// @param awaitedMillis the gaps at the track's end that the engine had yet to give up
record TimelyRun(
    List<Visit> visits, @Nullable DeviceStatus status, long lastDoubtMillis, long awaitedMillis) {
  private static final int MOST_ALERTS = 150_000;

  /// What became of a track after its last position.
  enum Ending {
    /// There is more of it.
    CUT,
    /// Nothing has come up to the present.
    SILENCE,
    /// Its file has ended, and with that every wait.
    END_OF_FILE
  }

  /// The track must have a position.
  static TimelyRun of(SavedTrack track, Archive archive, Present present, Ending ending)
      throws UnreviewableException {
    ZoneCatalog catalog = archive.edits().catalog();
    var run =
        new Rerun(
            archive.edits(),
            present.dossier().operator(),
            present.dossier().device(),
            archive.hasTrueClock());
    List<SavedRow> rows = track.rows();
    List<SavedRow> first = track.firstArrivals();
    Deque<SavedRow> events = new ArrayDeque<>(track.events());
    events.removeIf(event -> event.number() < first.getFirst().number());
    long version = first.getFirst().version();
    long takenMillis = rows.getFirst().timeMillis();
    boolean edited = run.hasEditsBetween(version, first.getLast().version());
    boolean isOlderThanZones =
        takenMillis < catalog.horizon().timeMillis()
            || run.hasEditsBetween(catalog.versionAt(takenMillis, version), version);
    long millis =
        takenMillis
            - (edited ? first.getFirst().leadMillis() : greatestLead(first, isOlderThanZones));
    if (catalog.horizon().isAfter(ZoneView.at(version, millis))) {
      throw new UnreviewableException("the zones of its time are no longer kept");
    }
    long doubtMillis = Long.MIN_VALUE;
    for (int i = 0; i < rows.size(); i++) {
      SavedRow row = rows.get(i);
      SavedRow bound = first.get(i);
      millis = Math.min(bound.arrivalMillis(), millis + row.timeMillis() - takenMillis);
      takenMillis = row.timeMillis();
      while (!events.isEmpty() && events.getFirst().number() < bound.number()) {
        carryOut(events.removeFirst(), millis, run);
      }
      long inForce =
          row.number() == bound.number() && !wasHeldUp(row, millis)
              ? row.version()
              : catalog.versionAt(millis, bound.version());
      version = Math.max(version, inForce);
      doubtMillis = run.add(row.position(), millis, version) ? doubtMillis : row.timeMillis();
      if (run.alerts().alerts() > MOST_ALERTS) {
        throw new UnreviewableException("it has too many visits");
      }
    }
    if (ending != Ending.CUT) {
      long delay = rows.getLast().arrivalMillis() - millis;
      events.forEach(event -> carryOut(event, event.arrivalMillis() - delay, run));
      run.advanceTo(present.nowMillis() - delay, present.catalogVersion());
    }
    if (ending == Ending.END_OF_FILE) {
      run.engine().finish(run.alerts());
    }
    if (!run.engine().takeDoubtedClocks().isEmpty()) {
      doubtMillis = takenMillis;
    }
    Dossier dossier = present.dossier();
    DeviceStatus status =
        run.engine().queries().device(dossier.operator(), dossier.device()).orElse(null);
    List<Visit> visits = visitsOf(run, status);
    long givenUpMillis = run.unobservedMillis();
    run.engine().finish(run.alerts());
    return new TimelyRun(visits, status, doubtMillis, run.unobservedMillis() - givenUpMillis);
  }

  /// The unobserved time that one of its visits lacks, and that the live engine has counted.
  long awaitedIn(Visit visit) {
    return visit.exitedAtMillis() == null ? awaitedMillis : 0;
  }

  /// A visit of a run that has ended every wait, as this one would have it.
  Visit withoutAwaited(Visit visit) {
    return Splice.joined(visit, visit, Math.max(0, visit.unobservedMillis() - awaitedIn(visit)));
  }

  /// How far the device's clock was ahead of ours when it was heard soonest, up to any leap. A
  /// clock has leapt if it has been live, at one distance from ours, and then gains a minute in one
  /// step. One that was never live, and is less than a day behind, is taken to keep our time,
  /// unless the track is a recording.
  private static long greatestLead(List<SavedRow> firstArrivals, boolean isRecording) {
    SavedRow best = firstArrivals.getFirst();
    SavedRow last = best;
    SavedRow pacer = best;
    boolean live = false;
    for (SavedRow row : firstArrivals.stream().filter(SavedRow::hasFix).toList()) {
      long gain = row.leadMillis() - best.leadMillis();
      if (live
          && Math.min(gain, row.timeMillis() - last.timeMillis()) > Limits.CLOCK_TOLERANCE_MILLIS) {
        break;
      }
      pacer = row.keepsPaceWith(pacer) ? pacer : row;
      if (gain > JITTER_MILLIS) {
        best = row;
        live = false;
      } else {
        live |=
            row.arrivalMillis() - (row.keepsPaceWith(best) ? best : pacer).arrivalMillis()
                > JITTER_MILLIS;
      }
      last = row;
    }
    boolean isBacklog = !live && !isRecording && best.leadMillis() > -Limits.LATE_BACKLOG_MILLIS;
    return isBacklog ? Math.max(0, best.leadMillis()) : best.leadMillis();
  }

  /// Whether a position of a device that keeps our time came later than at `millis`. A recording
  /// meets the zones of the moment at which it comes, however long it has paused.
  private static boolean wasHeldUp(SavedRow row, long millis) {
    return row.arrivalMillis() - millis > JITTER_MILLIS
        && Math.abs(row.timeMillis() - millis) <= Limits.CLOCK_TOLERANCE_MILLIS;
  }

  private static void carryOut(SavedRow event, long latestMillis, Rerun run) {
    String operator = event.position().operator();
    String device = event.position().device();
    run.advanceTo(Math.min(event.arrivalMillis(), latestMillis), event.version());
    if (event.event() == ClusterEvent.RETIRED) {
      run.engine().retire(operator, device);
      run.advanceTo(Long.MIN_VALUE, 0);
    } else {
      run.engine()
          .repeat(
              new Reclassification(
                  DeviceKey.of(operator, device),
                  event.position().receivedAtMillis(),
                  event.timeMillis(),
                  event.position().floor()),
              run.alerts());
    }
  }

  static List<Visit> visitsOf(Rerun run, @Nullable DeviceStatus status) {
    Map<String, Visit> byEpisode = new LinkedHashMap<>();
    for (Alert alert : run.alerts().cursor().drain()) {
      if (alert.type() == Alert.Type.EXIT) {
        byEpisode.put(alert.episode(), Visit.endedBy(alert));
      }
    }
    OpenVisits.of(status).forEach(open -> byEpisode.put(open.episode(), open));
    for (Amendment amendment : run.engine().takeAmendments()) {
      byEpisode.computeIfPresent(amendment.episode(), (_, visit) -> visit.with(amendment));
    }
    return new ArrayList<>(byEpisode.values());
  }
}
