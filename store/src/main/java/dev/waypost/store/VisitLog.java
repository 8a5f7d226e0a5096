package dev.waypost.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import dev.waypost.model.Alert;
import dev.waypost.model.AlertCursor;
import dev.waypost.model.AlertItems;
import dev.waypost.model.Amendment;
import dev.waypost.model.ByteReader;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Position;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// Reads visits from the alert log. An exit holds the whole of its visit, so there is no second
/// copy to keep in step, and an [Amendment] is applied on reading.
public final class VisitLog {
  /// `next` is null once there are no more. Its `alert` counts a group's alerts in stored order.
  public record Page(List<Visit> visits, @Nullable AlertPlace next) {}

  private final AlertLog log;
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
          from.stamp(), records -> records.forEach(records.list(operator, period), from, finder));
    }
    return stamps;
  }

  /// Up to `limit` of the finished visits that the selection picks among `slots`, in the order that
  /// their exits were logged, up to and including the entry at `throughStamp`.
  public Page read(
      Selection selection, SlotRange slots, AlertPlace from, long throughStamp, int limit)
      throws IOException {
    Map<String, List<Amendment>> amendments = amendments(selection);
    Selection logged = widened(selection, amendments);
    var scan = new Scan(selection, logged, slots, from, throughStamp, limit, amendments);
    log.forEachPart(
        from.stamp(),
        records -> records.forEach(records.list(selection.operator(), logged), from, scan));
    return new Page(scan.visits, scan.next);
  }

  /// Those of the given unfinished visits that overlap the selection's period, amended.
  public List<Visit> amendOpen(Selection selection, List<Visit> open) throws IOException {
    Map<String, List<Amendment>> amendments = open.isEmpty() ? Map.of() : amendments(selection);
    return open.stream()
        .map(visit -> amended(visit, amendments))
        .filter(visit -> visit.overlaps(selection))
        .toList();
  }

  /// By episode, oldest first.
  private Map<String, List<Amendment>> amendments(Selection selection) throws IOException {
    Map<String, List<Amendment>> byEpisode = new HashMap<>();
    String list = AlertRecords.amendmentsOf(selection.operator());
    Selection anyTime = selection.between(Long.MIN_VALUE, Long.MAX_VALUE);
    log.forEachPart(
        0,
        records ->
            records.forEach(
                records.list(list, anyTime),
                AlertPlace.START,
                record -> {
                  Amendment amendment = Amendment.readFrom(new ByteReader(record.bytes()));
                  if (selection.picks(amendment.device(), amendment.zone())) {
                    byEpisode
                        .computeIfAbsent(amendment.episode(), _ -> new ArrayList<>())
                        .add(amendment);
                  }
                  return true;
                }));
    // An amendment is put aside before it leaves the log, so in this order none is missed.
    for (Amendment amendment : keptAside.apply(selection)) {
      if (selection.picks(amendment.device(), amendment.zone())) {
        byEpisode.computeIfAbsent(amendment.episode(), _ -> new ArrayList<>()).addFirst(amendment);
      }
    }
    return byEpisode;
  }

  /// The period in which to look for logged times: an amendment may move a visit into the real one.
  private static Selection widened(Selection selection, Map<String, List<Amendment>> amendments) {
    long from = selection.fromMillis();
    long to = selection.toMillis();
    for (Amendment amendment : amendments.values().stream().flatMap(List::stream).toList()) {
      if (amendment.enteredAtMillis() != Position.ABSENT
          && amendment.enteredAtMillis() < selection.toMillis()) {
        to = Math.max(to, amendment.loggedEnteredAtMillis() + 1);
      }
      if (amendment.exitedAtMillis() != Position.ABSENT
          && amendment.exitedAtMillis() >= selection.fromMillis()) {
        from = Math.min(from, amendment.loggedEnteredAtMillis());
      }
    }
    return selection.between(from, to);
  }

  private static Visit amended(Visit visit, Map<String, List<Amendment>> amendments) {
    Visit result = visit;
    for (Amendment amendment : amendments.getOrDefault(visit.episode(), List.of())) {
      result = result.with(amendment);
    }
    return result;
  }

  private static final class Scan implements AlertRecords.Visitor {
    private final Selection selection;
    private final Selection logged;
    private final byte @Nullable [] zone;
    private final byte @Nullable [] key;
    private final SlotRange slots;
    private final AlertPlace from;
    private final long throughStamp;
    private final int limit;
    private final Map<String, List<Amendment>> amendments;
    private final AlertCursor group = new AlertCursor();
    private final List<Visit> visits = new ArrayList<>();
    private @Nullable AlertPlace next;

    Scan(
        Selection selection,
        Selection logged,
        SlotRange slots,
        AlertPlace from,
        long throughStamp,
        int limit,
        Map<String, List<Amendment>> amendments) {
      this.selection = selection;
      this.logged = logged;
      zone = selection.zone() == null ? null : selection.zone().getBytes(UTF_8);
      key =
          selection.device() == null
              ? null
              : DeviceKey.of(selection.operator(), selection.device());
      this.slots = slots;
      this.from = from;
      this.throughStamp = throughStamp;
      this.limit = limit;
      this.amendments = amendments;
    }

    /// The tests that need no id to be hashed.
    private boolean isCandidate(AlertItems item, byte[] bytes) {
      return item.type() == Alert.Type.EXIT
          && logged.overlaps(item.enteredAtMillis(), item.timeMillis())
          && (zone == null
              || Arrays.equals(
                  zone,
                  0,
                  zone.length,
                  bytes,
                  item.zoneOffset(),
                  item.zoneOffset() + item.zoneLength()));
    }

    @Override
    public boolean visit(AlertRecords.Stored record) {
      if (record.stamp() > throughStamp) {
        return false;
      }
      group.wrap(record.bytes(), 0, record.bytes().length).next();
      if (key != null && Arrays.mismatch(key, record.bytes()) < key.length) {
        return true;
      }
      int skip =
          record.stamp() == from.stamp() && record.group() == from.group() ? from.alert() : 0;
      AlertItems item = group.items();
      for (int number = 0; item.nextStay(); number++) {
        if (number >= skip && isCandidate(item, record.bytes()) && slots.contains(group.slot())) {
          Visit visit = amended(Visit.endedBy(item.toAlert()), amendments);
          if (!visit.overlaps(selection)) {
            continue;
          }
          if (visits.size() == limit) {
            next = new AlertPlace(record.stamp(), record.group(), number);
            return false;
          }
          visits.add(visit);
        }
      }
      return true;
    }
  }
}
