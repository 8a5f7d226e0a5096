package dev.waypost.store;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import dev.waypost.model.Alert;
import dev.waypost.model.AlertCursor;
import dev.waypost.model.AlertItems;
import dev.waypost.model.Amendment;
import dev.waypost.model.ByteReader;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Position;
import dev.waypost.model.SlotRange;
import dev.waypost.store.AlertLog.Wanted;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Reads visits from the alert log. An exit holds the whole of its visit, so there is no second
/// copy to keep in step, and each [Amendment] and [Correction] is applied on reading.
public final class VisitLog {
  /// In segments with no index, a search for an episode goes on in another page after so many
  /// others.
  private static final int MOST_PASSED = 100_000;

  private static final int MOST_KEPT_BYTES = 256 << 10;

  /// `next` is null once there are no more. Its `alert` counts a group's alerts in stored order.
  public record Page(List<Visit> visits, @Nullable AlertPlace next) {}

  final AlertLog log;
  private final Function<Selection, List<Amendment>> keptAside;

  VisitLog(AlertLog log) {
    this(log, _ -> List.of());
  }

  private VisitLog(AlertLog log, Function<Selection, List<Amendment>> keptAside) {
    this.log = log;
    this.keptAside = keptAside;
  }

  /// The same visits, also amended by what has outlived its place in the log. `keptAside` gives at
  /// least those that a selection picks, and only of its operator.
  public VisitLog with(Function<Selection, List<Amendment>> keptAside) {
    return new VisitLog(log, keptAside);
  }

  /// The amendments of visits' starts that a retention would drop. Such a visit may end long after
  /// its amendment, whereas an end is amended after its exit.
  public List<Amendment> startsDroppedBy(Retention retention) throws IOException {
    return log.amendmentsDroppedBy(retention).stream()
        .filter(amendment -> amendment.enteredAtMillis() != Position.ABSENT)
        .toList();
  }

  /// By episode, the stamps of those exits of these amendments' visits that were logged from a
  /// place on.
  public Map<String, Long> exitStamps(String operator, List<Amendment> amendments, AlertPlace from)
      throws IOException {
    Set<String> episodes = amendments.stream().map(Amendment::episode).collect(toSet());
    LongSummaryStatistics starts =
        amendments.stream().mapToLong(Amendment::loggedEnteredAtMillis).summaryStatistics();
    Set<Long> times = amendments.stream().map(Amendment::loggedEnteredAtMillis).collect(toSet());
    Selection period = Selection.of(operator).between(starts.getMin(), starts.getMax() + 1);
    Map<String, Long> stamps = new HashMap<>();
    var group = new AlertCursor();
    AlertRecords.Visitor finder =
        record -> {
          group.wrap(record.bytes(), 0, record.bytes().length).next();
          for (AlertItems item = group.items(); item.nextStay(); ) {
            if (item.type() == Alert.Type.EXIT && times.contains(item.enteredAtMillis())) {
              String episode = item.toAlert().episode();
              if (episodes.contains(episode)) {
                stamps.put(episode, record.stamp());
              }
            }
          }
          return stamps.size() < episodes.size();
        };
    if (!episodes.isEmpty()) {
      log.forEachPart(
          from.stamp(),
          Wanted.visits(period, operator),
          records -> records.forEach(records.list(operator, period), from, finder));
    }
    return stamps;
  }

  /// The zones of the exits that the selection's device has had from a stamp on, and that are timed
  /// after a moment, whatever has been corrected since.
  public Set<String> zonesLeft(Selection selection, long fromStamp, long afterMillis)
      throws IOException {
    Set<String> zones = new HashSet<>();
    AlertRecords.Visitor finder =
        record -> {
          var group = AlertCursor.over(record.bytes());
          if (group.next() && group.device().equals(selection.device())) {
            group.alerts().stream()
                .filter(
                    alert -> alert.type() == Alert.Type.EXIT && alert.timeMillis() > afterMillis)
                .forEach(exit -> zones.add(exit.zone()));
          }
          return true;
        };
    var from = new AlertPlace(fromStamp, 0, 0);
    log.forEachPart(
        fromStamp,
        records -> records.forEach(records.list(selection.operator(), selection), from, finder));
    return zones;
  }

  /// The device that an episode is of, if that is quick to find here. It may be open or closed.
  public Optional<String> deviceOf(String operator, String episode) throws IOException {
    return new EpisodeSearch(operator, episode).in(log);
  }

  /// Up to `limit` of the finished visits that the selection picks among `slots`, in the order that
  /// they were first closed, up to and including the entry at `throughStamp`.
  public Page read(
      Selection selection, SlotRange slots, AlertPlace from, long throughStamp, int limit)
      throws IOException {
    List<Visit> visits = new ArrayList<>();
    List<AlertPlace> next = new ArrayList<>(1);
    int[] passed = {0};
    VisitScan.Taker taker =
        (newest, place) -> {
          boolean wanted =
              newest.kind() == Correction.Kind.STANDS
                  && selection.picks(newest.visit())
                  && newest.visit().overlaps(selection);
          if (wanted ? visits.size() == limit : ++passed[0] > MOST_PASSED) {
            next.add(place);
          } else if (wanted) {
            visits.add(newest.visit());
          }
          return next.isEmpty();
        };
    long reach = log.reachOfVisits(selection, from.stamp());
    if (reach < throughStamp) {
      scanObjects(selection, slots, from, reach, taker);
      next.add(AlertPlace.after(reach));
    } else {
      scan(selection, slots, from, throughStamp, taker);
    }
    return new Page(visits, next.isEmpty() ? null : next.getFirst());
  }

  /// For archived segments alone. A correction covers the times of all its visit's versions, so
  /// only an object whose corrections share an hour with these can correct their visits.
  private void scanObjects(
      Selection selection,
      SlotRange slots,
      AlertPlace from,
      long throughStamp,
      VisitScan.Taker taker)
      throws IOException {
    List<Hours> times = log.timesOfObjects(from.stamp(), throughStamp);
    Overlay overlay =
        overlay(
            selection,
            from.stamp(),
            Long.MAX_VALUE,
            id -> !id.isArchived() || times.stream().anyMatch(id.object().corrected()::overlap));
    scan(selection, slots, from, throughStamp, overlay, taker);
  }

  /// The newest versions, which may be removals, of up to `limit` visits that were first closed
  /// between two stamps. They are all that have ever overlapped the selection's period, and a few
  /// more.
  public List<Correction> newestVersions(
      Selection selection, long fromStamp, long throughStamp, int limit) throws IOException {
    List<Correction> versions = new ArrayList<>();
    var from = new AlertPlace(fromStamp, 0, 0);
    VisitScan.Taker taker = (newest, _) -> versions.add(newest) && versions.size() < limit;
    if (!scanInOnePass(selection, from, throughStamp, taker)) {
      scan(selection, SlotRange.ALL, from, throughStamp, taker);
    }
    return versions;
  }

  /// A device's exits and corrections lie in one list. If all up to the present are wanted and they
  /// are few, as in most reviews, each segment need be opened only once. Returns whether that is
  /// so.
  private boolean scanInOnePass(
      Selection selection, AlertPlace from, long throughStamp, VisitScan.Taker taker)
      throws IOException {
    Selection own = Selection.of(selection.operator()).withDevice(selection.device());
    // A period's start spares fetching the objects before it.
    if (selection.device() == null
        || !selection.equals(own.between(selection.fromMillis(), Long.MAX_VALUE))
        || !log.timesOfObjects(from.stamp(), Long.MAX_VALUE).isEmpty()) {
      return false;
    }
    List<AlertRecords.Stored> kept = new ArrayList<>();
    long[] bytes = {0};
    AlertRecords.Visitor keeper =
        record -> kept.add(record) && (bytes[0] += record.bytes().length) < MOST_KEPT_BYTES;
    log.forEachPart(
        from.stamp(),
        Wanted.visits(own, own.operator()),
        records -> records.forEach(records.list(own.operator(), own), from, keeper));
    if (bytes[0] >= MOST_KEPT_BYTES) {
      return false;
    }
    var overlay = new Overlay(amendments(selection));
    for (AlertRecords.Stored record : kept) {
      AlertCursor group = AlertCursor.over(record.bytes());
      if (group.next() && group.isAttachment()) {
        addIfPicked(Correction.at(group), selection, overlay);
      }
    }
    var scan =
        new VisitScan(overlay.widen(selection), SlotRange.ALL, from, throughStamp, overlay, taker);
    for (int i = 0; i < kept.size() && scan.visit(kept.get(i)); ) {
      i++;
    }
    return true;
  }

  private static void addIfPicked(Correction correction, Selection selection, Overlay overlay) {
    if (selection.picks(correction.visit())) {
      overlay.add(correction);
    }
  }

  /// Hands over the visits that were first closed from a place on, as they stood after the entry at
  /// `throughStamp`.
  void scanAsOf(Selection selection, AlertPlace from, long throughStamp, VisitScan.Taker taker)
      throws IOException {
    scan(
        selection,
        SlotRange.ALL,
        from,
        throughStamp,
        overlay(selection, from.stamp(), throughStamp),
        taker);
  }

  private void scan(
      Selection selection,
      SlotRange slots,
      AlertPlace from,
      long throughStamp,
      VisitScan.Taker taker)
      throws IOException {
    scan(
        selection,
        slots,
        from,
        throughStamp,
        overlay(selection, from.stamp(), Long.MAX_VALUE),
        taker);
  }

  private void scan(
      Selection selection,
      SlotRange slots,
      AlertPlace from,
      long throughStamp,
      Overlay overlay,
      VisitScan.Taker taker)
      throws IOException {
    Selection logged = overlay.widen(selection);
    var scan = new VisitScan(logged, slots, from, throughStamp, overlay, taker);
    log.forEachPart(
        from.stamp(),
        Wanted.visits(logged, selection.operator()).before(throughStamp),
        records -> records.forEachOf(logged, from, scan));
  }

  /// As [AlertLog#read], for every version of every closed visit. Each group is a [Correction].
  public AlertLog.Page changes(
      @Nullable String operator, SlotRange slots, AlertPlace from, long throughStamp, int limit)
      throws IOException {
    var changes = new ChangePage();
    AlertLog.Page page = log.read(operator, null, slots, from, throughStamp, limit, changes);
    int count = changes.settle(period -> overlay(period, from.stamp(), page.next().stamp()));
    return new AlertLog.Page(changes.groups(), count, page.next(), page.complete(), page.expired());
  }

  /// Whether an unfinished visit began before the end of an erased period, and so would tell of it.
  public boolean isErased(String operator, Visit open) {
    return log.erased().of(DeviceKey.of(operator, open.device()), 0).stream()
        .anyMatch(each -> each.covers(open.enteredAtMillis(), open.endMillis(), Long.MAX_VALUE));
  }

  /// Unfinished visits of the selection's operator, with their amendments.
  public List<Visit> amendOpen(Selection selection, List<Visit> open) throws IOException {
    var overlay = new Overlay(open.isEmpty() ? Map.of() : amendments(selection));
    return open.stream().map(visit -> Objects.requireNonNull(overlay.firstVersion(visit))).toList();
  }

  /// The selection's amendments, and its corrections between two stamps.
  private Overlay overlay(Selection selection, long fromStamp, long throughStamp)
      throws IOException {
    return overlay(selection, fromStamp, throughStamp, _ -> true);
  }

  private Overlay overlay(
      Selection selection, long fromStamp, long throughStamp, Predicate<SegmentId> segments)
      throws IOException {
    var overlay = new Overlay(amendments(selection));
    Selection period = overlay.widen(selection);
    addCorrections(period, fromStamp, throughStamp, segments, overlay);
    // A visit that has moved into the period may have a void exit outside it.
    Selection logged = overlay.widen(selection);
    if (!logged.equals(period)) {
      addCorrections(logged, fromStamp, throughStamp, segments, overlay);
    }
    return overlay;
  }

  private void addCorrections(
      Selection period,
      long fromStamp,
      long throughStamp,
      Predicate<SegmentId> segments,
      Overlay overlay)
      throws IOException {
    String list = AlertRecords.correctionsOf(period.operator());
    AlertRecords.Visitor adder =
        record -> {
          addIfPicked(Correction.in(record), period, overlay);
          return record.stamp() <= throughStamp;
        };
    log.forEachPart(
        fromStamp,
        Wanted.corrections(period, list).before(throughStamp).among(segments),
        records ->
            records.afterStamp() < throughStamp
                && records.forEach(
                    records.list(list, period), new AlertPlace(fromStamp, 0, 0), adder));
  }

  /// By episode, oldest first.
  private Map<String, List<Amendment>> amendments(Selection selection) throws IOException {
    List<Amendment> logged = new ArrayList<>();
    String list = AlertRecords.amendmentsOf(selection.operator());
    Selection anyTime = selection.between(Long.MIN_VALUE, Long.MAX_VALUE);
    if (log.mayHoldAmendments()) {
      log.forEachPart(
          0,
          Wanted.amendments(list),
          records ->
              records.forEach(
                  records.list(list, anyTime),
                  AlertPlace.START,
                  record -> logged.add(Amendment.readFrom(new ByteReader(record.bytes())))));
    }
    // An amendment is put aside before it leaves the log, so in this order none is missed.
    return Stream.concat(keptAside.apply(selection).stream(), logged.stream())
        .filter(each -> selection.picks(each.device(), each.zone(), each.episode()))
        .collect(groupingBy(Amendment::episode));
  }
}
