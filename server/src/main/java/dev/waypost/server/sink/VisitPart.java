package dev.waypost.server.sink;

import static dev.waypost.geo.zone.Revisions.NONE;

import dev.waypost.geo.zone.Revisions;
import dev.waypost.model.Alert;
import dev.waypost.store.Visit;
import java.util.ArrayList;
import java.util.List;

/// A stretch of a visit's dwell, with the number of its zone's revision that was in force then.
public record VisitPart(int revision, long fromMillis, long toMillis) {
  /// The revision by which a closed visit is billed. An edit or a retirement ends it under one that
  /// may have begun after the device was last inside.
  public static int lastRevisionOf(String operator, Visit visit, Revisions all) {
    return (visit.flags() & (Alert.ZONE_EDIT | Alert.RETIRED)) == 0
        ? visit.revision()
        : of(visit, all.find(operator, visit.zone(), visit.revision()), all).getFirst().revision;
  }

  /// The whole dwell, the last part first. No revision after the visit's own has any, so a later
  /// edit changes nothing.
  ///
  /// @param own the handle of the visit's revision, or [Revisions#NONE] if that is not kept
  static List<VisitPart> of(Visit visit, int own, Revisions all) {
    long start = visit.enteredAtMillis();
    long until = start + visit.dwellMillis();
    boolean endedByEdit = (visit.flags() & Alert.ZONE_EDIT) != 0;
    List<VisitPart> parts = new ArrayList<>(1);
    int standIn = NONE;
    for (int each = own; each != NONE; each = all.previous(each)) {
      if (all.deleted(each)) {
        continue;
      }
      long from = Math.max(start, all.fromMillis(each));
      if (from < until || (from == start && parts.isEmpty())) {
        parts.add(new VisitPart(all.number(each), from, until));
        until = from;
        standIn = each;
        if (until == start) {
          return parts;
        }
      } else if (standIn == NONE && !all.dated(each) && !(endedByEdit && each == own)) {
        standIn = each;
      }
    }
    // The rest lies before the zone was drawn, or before all that a compaction has kept of it.
    parts.add(
        new VisitPart(standIn == NONE ? visit.revision() : all.number(standIn), start, until));
    return parts;
  }
}
