package dev.waypost.record;

import dev.waypost.engine.tick.Limits;
import dev.waypost.model.Alert;
import dev.waypost.model.ByteWriter;
import dev.waypost.store.Correction;
import dev.waypost.store.Correction.Kind;
import dev.waypost.store.Visit;
import java.util.List;
import java.util.Map;

/// Keeps a stay from being listed twice when the engine logs one that the record already has. It
/// does so in the entry of those alerts, and the review that they start puts the times right.
final class LoggedTwice {
  /// The engine logs no late visit that lies further behind its device.
  private static final long NOTED_MILLIS = 2 * Limits.LATE_BACKLOG_MILLIS;

  private final Map<String, OpenStay> stays;
  private final ByteWriter corrections;

  /// @param stays a dossier's, by their episodes, which it changes
  LoggedTwice(Map<String, OpenStay> stays, ByteWriter corrections) {
    this.stays = stays;
    this.corrections = corrections;
  }

  /// Takes an enter or an exit. Returns true for the exit of a visit that is listed already, and
  /// that keeps the episode under which it was published.
  boolean take(Alert alert) {
    stays
        .values()
        .removeIf(
            stay ->
                stay instanceof OpenStay.Listed listed
                    && listed.toMillis() < alert.timeMillis() - NOTED_MILLIS);
    if (!alert.has(Alert.LATE)) {
      if (alert.type() == Alert.Type.ENTER) {
        addedTo(alert.zone()).forEach(added -> makeWay(added, alert));
      }
      return false;
    }
    return alert.type() == Alert.Type.EXIT && isListed(alert);
  }

  /// The engine has entered by itself, and its episode stands for the stay from then on.
  private void makeWay(Visit added, Alert enter) {
    boolean overlaps = enter.timeMillis() <= added.lastInsideAtMillis();
    end(overlaps ? Kind.REMOVED : Kind.STANDS, enter.operator(), Findings.ended(added));
  }

  private boolean isListed(Alert exit) {
    Visit logged = Visit.endedBy(exit);
    boolean isListed =
        stays.values().stream()
            .anyMatch(stay -> stay instanceof OpenStay.Listed listed && listed.overlaps(logged));
    for (Visit added : addedTo(exit.zone())) {
      if (added.enteredAtMillis() <= logged.endMillis() && !isListed) {
        isListed = logged.enteredAtMillis() <= added.lastInsideAtMillis();
        boolean endsLater = isListed && logged.endMillis() > added.lastInsideAtMillis();
        Visit whole = endsLater ? Splice.joined(added, logged, added.unobservedMillis()) : added;
        end(Kind.STANDS, exit.operator(), Findings.ended(whole).named(added.episode(), 1));
      }
    }
    if (isListed) {
      Correction.first(Kind.VOIDS_EXIT, exit.operator(), logged).writeTo(corrections);
      Correction.first(Kind.REMOVED, exit.operator(), logged).writeTo(corrections);
    }
    return isListed;
  }

  private List<Visit> addedTo(String zone) {
    return OpenStay.added(stays.values()).stream()
        .filter(each -> each.zone().equals(zone))
        .toList();
  }

  private void end(Kind kind, String operator, Visit visit) {
    stays.remove(visit.episode());
    Correction.first(kind, operator, visit).writeTo(corrections);
  }
}
