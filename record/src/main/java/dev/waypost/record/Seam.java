package dev.waypost.record;

import dev.waypost.model.Alert;
import dev.waypost.store.Visit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/// Where one engine has taken over a track from another, which judged by other zones. A stay that
/// both have goes on. Any other ends, or begins, as it would at an edit.
///
/// @param earlier the visits that the first engine found
/// @param lastMillis the time of its last position
/// @param nextMillis that of the position after it
/// @param warmedUp the stays that the second engine had open after the first one's last position
record Seam(List<Visit> earlier, long lastMillis, long nextMillis, List<Visit> warmedUp) {
  static final Seam NONE = new Seam(List.of(), Long.MIN_VALUE, Long.MIN_VALUE, List.of());

  /// All visits, given those of the second engine.
  List<Visit> joinedTo(List<Visit> later) {
    List<Visit> all = new ArrayList<>();
    Map<String, Visit> open = new LinkedHashMap<>();
    for (Visit visit : earlier) {
      if (visit.exitedAtMillis() == null) {
        open.put(visit.zone(), visit);
      } else {
        all.add(visit);
      }
    }
    for (Visit visit : later) {
      if (visit.enteredAtMillis() > lastMillis
          || (!open.containsKey(visit.zone()) && atSeam(visit).isEmpty())) {
        all.add(visit);
      } else {
        Visit start = open.remove(visit.zone());
        long sinceMillis =
            visit.unobservedMillis() - atSeam(visit).map(Visit::unobservedMillis).orElse(0L);
        if (start != null) {
          all.add(Splice.joined(start, visit, start.unobservedMillis() + sinceMillis));
        } else if (visit.endMillis() > nextMillis) {
          long gapMillis = nextMillis - lastMillis;
          boolean wasUnobserved = sinceMillis + Findings.ROUNDING_MILLIS >= gapMillis;
          all.add(
              Splice.begunAt(
                  nextMillis, visit, wasUnobserved ? sinceMillis - gapMillis : sinceMillis));
        }
      }
    }
    open.values()
        .forEach(
            visit ->
                all.add(
                    Findings.with(
                        visit, Math.max(lastMillis, visit.enteredAtMillis()), Alert.ZONE_EDIT)));
    return all;
  }

  private Optional<Visit> atSeam(Visit visit) {
    return warmedUp.stream().filter(open -> open.episode().equals(visit.episode())).findAny();
  }
}
