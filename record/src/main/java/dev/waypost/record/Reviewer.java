package dev.waypost.record;

import dev.waypost.engine.query.DeviceStatus;
import dev.waypost.engine.query.EngineQuestions;
import dev.waypost.engine.tick.Limits;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.geo.zone.OperatorZones;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.geo.zone.ZoneView;
import dev.waypost.model.Rules;
import dev.waypost.record.Dossier.Need;
import dev.waypost.store.Selection;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The owner's part for one shard: which devices to review, and the review of each. It changes
/// nothing itself. All but [#unsettled] is for one thread.
public final class Reviewer {
  private static final Logger LOG = LoggerFactory.getLogger(Reviewer.class);
  private static final String EVERYONE = "";
  private static final int MOST_COUNTED = 10_000;
  private static final int LINES_PER_MINUTE = 3;

  /// A shard between two entries.
  ///
  /// @param isEnd whether it is a file that has ended
  public record Moment(
      EngineQuestions engine, Rules rules, long stamp, long catalogVersion, boolean isEnd) {}

  /// The shard.
  public interface Host {
    Archive archive();

    Dossiers dossiers();

    /// Whether positions will be dropped in time.
    default boolean hasRetention() {
      return false;
    }

    /// The shard waits meanwhile.
    <T> T betweenEntries(Function<Moment, T> question);
  }

  /// A device whose dossier is due.
  public record Case(String operator, String device) {
    /// For the node's log, which no erasure reaches.
    @Override
    public String toString() {
      return "a device of operator " + operator;
    }
  }

  /// How a review ended.
  public enum Outcome {
    /// The device has not been heard since a review of a day ago.
    DISMISSED,
    JUDGED,
    /// The track cannot be judged again, and its visits stay as they are.
    GIVEN_UP
  }

  /// How short of time the reviews' thread is. Each puts off all that the one before does.
  public enum Thrift {
    NONE,
    /// A device that is only watched is reviewed every ten minutes, and not at each of its alerts.
    /// After a review that corrected nothing, its next few positions are awaited together. A
    /// straggler that the engine may yet mend is left to it.
    SOME,
    /// What is unlikely to move a visit waits until one review will do.
    MOST
  }

  public record Result(Outcome outcome, ReviewVerdict verdict) {}

  private final Host host;
  private final Agenda agenda = new Agenda();
  private final Set<String> hurried = ConcurrentHashMap.newKeySet();
  private @Nullable Triage triage;
  private long nextLinesMillis = Long.MIN_VALUE;
  private int linesLeft;

  public Reviewer(Host host) {
    this.host = host;
  }

  /// `nowMillis` is by any steady clock.
  public List<Case> due(long nowMillis) {
    Set<String> asked = Set.copyOf(hurried);
    hurried.removeAll(asked);
    return agenda
        .due(
            host.dossiers(),
            nowMillis,
            asked.isEmpty() ? null : name -> asked.contains(name) || asked.contains(EVERYONE))
        .stream()
        .map(Reviewer::caseOf)
        .toList();
  }

  /// Every device that has a dossier.
  List<Case> all() {
    return host.dossiers().of(null).values().stream()
        .map(Dossier::fromBytes)
        .map(Reviewer::caseOf)
        .toList();
  }

  private static Case caseOf(Dossier dossier) {
    return new Case(dossier.operator(), dossier.device());
  }

  /// The devices, of one operator or of all, that may have visits that their saved positions do not
  /// bear out. Those that could wait are made due.
  public List<Case> unsettled(@Nullable String operator) {
    List<Case> cases = casesAmong(operator, dossier -> dossier.need() == Need.REVIEW);
    if (cases.isEmpty()) {
      cases =
          casesAmong(
              operator,
              each ->
                  each.need() != Need.NOTHING && host.betweenEntries(now -> hasNews(each, now)));
    }
    if (!cases.isEmpty()) {
      hurried.add(operator == null ? EVERYONE : operator);
    }
    return cases;
  }

  private List<Case> casesAmong(@Nullable String operator, Predicate<Dossier> test) {
    return host.dossiers().needy(operator).values().stream()
        .map(Dossier::fromBytes)
        .filter(test)
        .limit(MOST_COUNTED)
        .map(Reviewer::caseOf)
        .toList();
  }

  private static boolean hasNews(Dossier dossier, Moment now) {
    return dossier.hasNews(now.engine.device(dossier.operator(), dossier.device()).orElse(null));
  }

  /// Empty if there is nothing to do for now.
  public Optional<Result> review(Case device, long nowMillis, Thrift thrift) throws IOException {
    boolean sparing = thrift == Thrift.MOST;
    Present present = presentOf(host, device);
    Dossier dossier = present.dossier();
    agenda.putOff(dossier, nowMillis);
    if (dossier.need() == Need.NOTHING || present.isBusy()) {
      return Optional.empty();
    }
    boolean isBetterLater =
        present.awaitsBacklog() && (sparing || present.doubt() != null || present.holdsPositions());
    if (agenda.holds(
        dossier, isBetterLater || (thrift != Thrift.NONE && awaitsMending(dossier)), nowMillis)) {
      return Optional.empty();
    }
    if (sparing
        && agenda.mayShelve(dossier)
        && (agenda.isOnlyWatched(dossier) || triage().seemsHarmless(present))) {
      agenda.shelve(dossier, nowMillis, present.millisUntilForgotten());
      return Optional.empty();
    } else if (sparing
        && present.isEarly()
        && !present.awaitsBacklog()
        && agenda.spare(dossier, nowMillis)) {
      return Optional.empty();
    } else if (thrift == Thrift.SOME && putsOffRepeat(present, nowMillis)) {
      return Optional.empty();
    }
    if (!dossier.hasNews(present.status())) {
      if (present.nowMillis() - host.archive().history().clock().millis(dossier.stamp())
              > Limits.DAY
          && !Dossier.diverge(dossier.stays())) {
        return Optional.of(
            new Result(Outcome.DISMISSED, ReviewVerdict.of(dossier.done(), List.of())));
      } else if (dossier.need() != Need.TIME && !present.isEnd() && !hasRevisedStay(present)) {
        return Optional.empty();
      }
    }
    Unjudged.Cause cause = Unjudged.Cause.FAILED;
    try {
      ReviewVerdict verdict =
          Review.of(host.archive(), present, () -> agenda.defer(dossier, nowMillis));
      if (!verdict.changes(dossier)) {
        return Optional.empty();
      }
      agenda.onJudged(dossier, verdict);
      return Optional.of(new Result(Outcome.JUDGED, naming(verdict, present)));
    } catch (UnreviewableException e) {
      logGivenUp(device, e, nowMillis);
      cause = e.why;
    } catch (IllegalStateException e) {
      LOG.error("The visits of {} stay as they are, because judging it failed", device, e);
    }
    var findings = new Findings(present, List.of());
    findings.closeAddedStays();
    Dossier left = dossier.withStays(dossier.stamp(), findings.stays()).done();
    ReviewVerdict verdict =
        ReviewVerdict.of(left, findings.corrections())
            .leaving(dossier.fromMillis(), dossier.toMillis(), cause);
    return Optional.of(new Result(Outcome.GIVEN_UP, naming(verdict, present)));
  }

  /// A mending that comes after a review is of no use, and the device is then watched for long.
  private boolean awaitsMending(Dossier dossier) {
    return dossier.stragglers().size() == 1
        && !agenda.isHurried(dossier)
        && host.betweenEntries(now -> now.engine.isMending(dossier.operator(), dossier.device()));
  }

  /// Nine reviews in ten have no new late position, and one in 300 of those corrects anything. See
  /// `journal/reviews-of-aged-devices.md`.
  private boolean putsOffRepeat(Present present, long nowMillis) {
    Dossier dossier = present.dossier();
    return present.doubt() == null
        && (agenda.awaitWatch(dossier, nowMillis)
            || (agenda.isFollowUp(dossier)
                && present.isEarly()
                && agenda.spare(dossier, nowMillis)));
  }

  /// Whether the zone of a stay that only the record has was edited, or has reached a date. The
  /// engine's sweep knows nothing of that stay, so only a review can end it.
  private boolean hasRevisedStay(Present present) {
    ZoneCatalog catalog = host.archive().edits().catalog();
    Revisions revisions = catalog.revisions();
    OperatorZones zones = catalog.operator(present.dossier().operator());
    ZoneView now = ZoneView.at(present.catalogVersion(), present.nowMillis());
    return present.dossier().added().stream()
        .anyMatch(
            stay -> {
              int zone = revisions.find(zones, stay.zone());
              int governing = zone == Revisions.NONE ? zone : revisions.governing(zone, now);
              return governing == Revisions.NONE || revisions.number(governing) > stay.revision();
            });
  }

  /// A fault of a live clock can start a review by itself. If the engine has judged every position
  /// in its turn, giving that up leaves nothing unjudged.
  private ReviewVerdict naming(ReviewVerdict verdict, Present present) throws IOException {
    DeviceStatus status = present.status();
    Unjudged left = verdict.unjudged;
    return left == null
            || left.cause() != Unjudged.Cause.CLOCK
            || status == null
            || status.late() > 0
            || verdict.corrections > 0
            || hasStraggler(left, present)
        ? verdict
        : verdict.namingUpTo(
            Math.max(0, Present.judgedMillis(status)) - Limits.LATE_BACKLOG_MILLIS);
  }

  /// The engine does not count a position as late if it may be a copy, so only the track tells.
  private boolean hasStraggler(Unjudged stretch, Present present) throws IOException {
    Latecomers late = present.dossier().latecomers();
    if (late.equals(Latecomers.NONE)) {
      return false;
    }
    Selection period =
        Selection.of(stretch.operator())
            .withDevice(stretch.device())
            .between(stretch.fromMillis(), stretch.toMillis() + 1);
    Selection around =
        period.between(
            period.fromMillis() - Review.WARM_UP_MILLIS, period.toMillis() + Review.WARM_UP_MILLIS);
    try {
      Window window = Window.read(host.archive(), around, present.leadMillis());
      var rows = new Redelivery(host.archive(), window, present.nowMillis());
      return rows.came().stream()
          .anyMatch(row -> row.isIn(period) && late.mayHave(row) && rows.wasOvertaken(row));
    } catch (UnreviewableException _) {
      return true;
    }
  }

  private void logGivenUp(Case device, UnreviewableException cause, long nowMillis) {
    if (nowMillis >= nextLinesMillis) {
      nextLinesMillis = nowMillis + Limits.MINUTE;
      linesLeft = LINES_PER_MINUTE;
    }
    if (linesLeft > 0) {
      linesLeft--;
      LOG.info(
          "Gave up the review of {}, whose visits stay as they are: {}",
          device,
          cause.getMessage());
    }
  }

  private Triage triage() {
    if (triage == null) {
      triage = new Triage(host.archive());
    }
    return triage;
  }

  static Present presentOf(Host host, Case device) {
    return host.betweenEntries(now -> presentOf(host, device, now));
  }

  private static Present presentOf(Host host, Case device, Moment now) {
    return new Present(
        host.dossiers().get(device.operator, device.device),
        now.engine.device(device.operator, device.device).orElse(null),
        now.engine.filter(device.operator, device.device).orElse(null),
        now.engine.backlogs(device.operator, device.device),
        now.rules,
        now.stamp,
        host.archive().history().clock().millis(now.stamp),
        now.catalogVersion,
        host.dossiers().doubts.of(device.operator, device.device),
        host.hasRetention(),
        now.isEnd);
  }
}
