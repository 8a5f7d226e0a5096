package dev.waypost.server.api;

import dev.waypost.cluster.query.Stay;
import dev.waypost.formats.value.TimeReader;
import dev.waypost.model.Alert;
import dev.waypost.record.Difference;
import dev.waypost.server.sink.ZoneHours;
import dev.waypost.store.Correction;
import dev.waypost.store.Visit;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/// Makes [ShownVisit]s, with what the catalog says of their zones. It may block for that.
public record VisitShower(ExitCauses causes, ZoneHours hours) {
  public ShownVisit show(String operator, Visit visit) {
    return show(Stay.of(operator, visit), false);
  }

  /// @param isJoined whether to list its episodes, be there only one
  ShownVisit show(Stay stay, boolean isJoined) {
    return show(stay, isJoined, false, null);
  }

  ShownVisit show(Correction change) {
    boolean removed = change.kind() == Correction.Kind.REMOVED;
    return show(Stay.of(change.operator(), change.visit()), false, removed, null);
  }

  ShownVisit show(String operator, Difference difference) {
    return show(Stay.of(operator, difference.visit()), false, false, difference);
  }

  /// Null if none of its revisions has opening hours.
  private @Nullable Long inHoursMillis(Stay stay) {
    return stay.visits().stream()
        .map(visit -> hours.dwellOf(stay.operator(), visit))
        .filter(Objects::nonNull)
        .map(ZoneHours.Dwell::inHoursMillis)
        .reduce(Long::sum)
        .orElse(null);
  }

  /// A joined stay ends as its last visit does, and has the marks of any.
  private ShownVisit show(
      Stay stay, boolean isJoined, boolean removed, @Nullable Difference difference) {
    List<Visit> visits = stay.visits();
    Visit last = stay.last();
    int flags = 0;
    int version = 0;
    long doubtfulMillis = 0;
    boolean amended = false;
    for (Visit visit : visits) {
      flags |= visit.flags();
      version = Math.max(version, visit.version());
      doubtfulMillis += visit.doubtfulMillis();
      amended |= visit.amended();
    }
    Long inHours = inHoursMillis(stay);
    Visit before = difference == null ? null : difference.before();
    return new ShownVisit(
        stay.operator(),
        last.device(),
        last.zone(),
        last.revision(),
        stay.first().episode(),
        TimeReader.format(stay.first().enteredAtMillis()),
        last.exitedAtMillis() == null ? null : TimeReader.format(last.exitedAtMillis()),
        TimeReader.format(last.lastInsideAtMillis()),
        Units.seconds(stay.dwellMillis()),
        Units.seconds(stay.unobservedMillis()),
        amended,
        (flags & Alert.LATE) != 0,
        (flags & Alert.PRESUMED) != 0,
        (flags & Alert.CROSSED) != 0,
        version,
        last.exitedAtMillis() == null ? null : causes.of(stay.operator(), last),
        doubtfulMillis > 0 ? Units.seconds(doubtfulMillis) : null,
        (flags & Alert.DOUBTFUL_TIME) != 0 ? Boolean.TRUE : null,
        inHours == null ? null : Units.seconds(inHours),
        isJoined ? visits.stream().map(Visit::episode).toList() : null,
        removed ? Boolean.TRUE : null,
        difference == null ? null : difference.change().name().toLowerCase(Locale.ROOT),
        before == null ? null : show(stay.operator(), before));
  }
}
