package dev.waypost.record;

import dev.waypost.engine.tick.Limits;
import dev.waypost.model.Alert;
import dev.waypost.model.ClusterEvent;
import dev.waypost.model.Position;
import dev.waypost.store.LostExits;
import dev.waypost.store.Selection;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/// Looks in a device's kept track for the exit of a stay, where the log has lost it.
public record KeptExits(Reviewer.Host host) implements LostExits.Witness {
  @Override
  public boolean hadEnded(Alert enter, long beforeMillis) throws IOException {
    Archive archive = host.archive();
    Selection device = Selection.of(enter.operator()).withDevice(enter.device());
    long stamp = Math.max(0, enter.timeMillis() - Limits.DAY) * 1000;
    long spanMillis = beforeMillis - enter.timeMillis();
    try {
      for (long from = enter.timeMillis(); from < beforeMillis && spanMillis > 0; ) {
        Selection part = device.between(from, Math.min(beforeMillis, from + spanMillis));
        // A window would begin after the lost alerts, and the track before them is wanted here.
        List<SavedRow> rows = TrackReader.read(archive, part, stamp);
        if (rows == null) {
          spanMillis /= 2;
        } else if (leaves(enter, new Window(part, stamp, true, rows), archive)) {
          return true;
        } else {
          from = part.toMillis();
        }
      }
      return false;
    } catch (UnreviewableException _) {
      return false;
    }
  }

  /// Whether an engine that has the device inside finds an exit, before any fault of its clock.
  private boolean leaves(Alert enter, Window window, Archive archive)
      throws IOException, UnreviewableException {
    SavedTrack track =
        SoundStretches.of(archive, window, null).getFirst().only(row -> !row.isImported());
    if (track.rows().isEmpty()) {
      return false;
    }
    List<SavedRow> rows = new ArrayList<>(track.rows());
    if (rows.getFirst().timeMillis() > enter.timeMillis()) {
      rows.addFirst(rowOf(enter, rows.getFirst(), archive));
    }
    Present present = Reviewer.presentOf(host, new Reviewer.Case(enter.operator(), enter.device()));
    var timekeeping = new Timekeeping(archive, present, false);
    timekeeping.see(window.rows());
    var run = new TrackRun(archive, present, timekeeping, 0);
    run.play(SavedTrack.whole(rows, track.events()));
    TimelyRun found = run.end(TimelyRun.Ending.CUT, present.nowMillis(), present.catalogVersion());
    return !run.lacksZones()
        && found.lastDoubtMillis() == Long.MIN_VALUE
        && found.visits().stream()
            .anyMatch(visit -> visit.zone().equals(enter.zone()) && visit.exitedAtMillis() != null);
  }

  /// The enter's position, as the one that came just before another.
  private static SavedRow rowOf(Alert enter, SavedRow next, Archive archive) {
    long millis = enter.timeMillis();
    long cameMillis = millis - next.leadMillis();
    var position =
        new Position(
            enter.operator(),
            enter.device(),
            next.position().epoch(),
            next.seq() == Position.ABSENT ? Position.ABSENT : Math.max(0, next.seq() - 1),
            millis,
            enter.latE7(),
            enter.lonE7(),
            0,
            next.position().speedDmps(),
            Position.ABSENT,
            Position.ABSENT);
    long version = archive.edits().catalog().versionAt(cameMillis, next.version());
    return new SavedRow(
        position, ClusterEvent.NONE, -1, cameMillis, version, false, next.rules(), millis);
  }
}
