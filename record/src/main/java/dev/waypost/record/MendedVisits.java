package dev.waypost.record;

import dev.waypost.engine.tick.Limits;
import dev.waypost.model.Alert;
import dev.waypost.model.Mending;
import dev.waypost.model.Mending.Stay;
import dev.waypost.store.Correction;
import dev.waypost.store.Selection;
import dev.waypost.store.Visit;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// Brings the record into line with a [Mending]. The engine has done the judging, so this reads no
/// track, and leaves nothing to watch.
final class MendedVisits {
  /// One zone's stays as they were logged, each beside the visit that it is now, and as they should
  /// be. Visits that the straggler has had logged as `late` follow the other published ones.
  private record OfZone(List<Stay> logged, List<Visit> published, List<Stay> timely) {
    OfZone() {
      this(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    }
  }

  private MendedVisits() {}

  /// Null if the record is not as the engine took it to be, so that only a [Review] will do.
  static @Nullable ReviewVerdict of(Archive archive, Present present, Mending mending)
      throws IOException {
    Dossier dossier = present.dossier();
    long fromMillis =
        mending.logged().stream()
            .mapToLong(Stay::lastInsideAtMillis)
            .reduce(mending.timeMillis(), Math::min);
    if (archive
        .recomputed()
        .overlapping(Selection.of(dossier.operator()).withDevice(dossier.device()))
        .stream()
        .anyMatch(job -> job.mayReach(fromMillis))) {
      return null;
    }
    Selection period =
        Selection.of(dossier.operator())
            .withDevice(dossier.device())
            .between(fromMillis - 1, Long.MAX_VALUE);
    long fromStamp =
        Math.max(0, dossier.latecomers().stamp() - 1000 * 2 * Limits.OUTAGE_WAIT_MILLIS);
    List<Correction> versions =
        archive.visits().newestVersions(period, fromStamp, present.stamp(), Review.MOST_VISITS);
    List<Visit> published = Review.published(archive, present, period, versions);
    Map<String, Visit> byEpisode = new HashMap<>();
    published.forEach(visit -> byEpisode.put(visit.episode(), visit));
    Map<String, OfZone> zones = new TreeMap<>();
    for (Stay stay : mending.logged()) {
      Visit visit = byEpisode.remove(stay.episode());
      if (visit == null) {
        return null;
      }
      OfZone zone = zones.computeIfAbsent(stay.zone(), _ -> new OfZone());
      zone.logged.add(stay);
      zone.published.add(visit);
    }
    for (Stay stay : mending.timely()) {
      zones.computeIfAbsent(stay.zone(), _ -> new OfZone()).timely.add(stay);
    }
    for (Visit visit : published) {
      if ((visit.flags() & Alert.LATE) != 0
          && visit.endMillis() >= mending.timeMillis()
          && visit.enteredAtMillis() <= mending.throughMillis()
          && byEpisode.containsKey(visit.episode())) {
        OfZone zone = zones.get(visit.zone());
        if (zone == null || visit.amended()) {
          return null;
        }
        zone.published.add(visit);
      }
    }
    var findings = new Findings(present, versions);
    for (OfZone zone : zones.values()) {
      findings.replace(
          zone.published, zone.timely.stream().map(stay -> visitOf(stay, zone, dossier)).toList());
    }
    return versions.size() == Review.MOST_VISITS || Dossier.diverge(findings.stays())
        ? null
        : ReviewVerdict.of(
            dossier.withStays(dossier.stamp(), findings.stays()).done(), findings.corrections());
  }

  /// A stay that began as a logged one did has that visit's start, which may have been corrected
  /// before. One that went on has the end that the logged one has come to since.
  private static Visit visitOf(Stay stay, OfZone zone, Dossier dossier) {
    Visit start =
        new Visit(
            dossier.device(),
            stay.zone(),
            stay.revision(),
            stay.episode(),
            stay.enteredAtMillis(),
            stay.isOpen() ? null : stay.exitedAtMillis(),
            stay.lastInsideAtMillis(),
            stay.unobservedMillis(),
            stay.flags(),
            true,
            1,
            0);
    Visit end = start;
    long unobserved = stay.unobservedMillis();
    for (int i = 0; i < zone.logged.size(); i++) {
      Stay logged = zone.logged.get(i);
      Visit published = zone.published.get(i);
      boolean beginsAlike = logged.enteredAtMillis() == stay.enteredAtMillis();
      boolean endsAlike = logged.isOpen() && stay.isOpen();
      start = beginsAlike ? published : start;
      end = endsAlike ? published : end;
      if (beginsAlike || endsAlike) {
        unobserved += published.unobservedMillis() - logged.unobservedMillis();
      }
    }
    return Splice.joined(start, end, Math.max(0, unobserved));
  }
}
