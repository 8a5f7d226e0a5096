package dev.waypost.server.api;

import dev.waypost.catalog.SavedZones;
import dev.waypost.cluster.query.ClusterQueries;
import dev.waypost.cluster.query.Page;
import dev.waypost.cluster.query.Stay;
import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.server.auth.Scope;
import dev.waypost.server.http.Call;
import dev.waypost.server.problem.Problem;
import dev.waypost.store.SegmentId.Kind;
import dev.waypost.store.Selection;
import dev.waypost.store.Visit;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// Turns the parameters of a request for visits into a query, for one operator or for all.
public record StayQueries(ClusterQueries queries, CatalogAccess edits, KnownNames names) {
  private static final int UNJOINED = -1;
  private static final int LONGEST_GAP_SECONDS = (int) Duration.ofDays(31).toSeconds();

  /// @param selection its operator may be [Selection#ALL_OPERATORS]
  /// @param operators those that may have such visits, in order
  record Asked(
      Selection selection, VisitCriteria criteria, int gapSeconds, List<String> operators) {
    boolean isJoined() {
      return gapSeconds != UNJOINED;
    }

    boolean isForAll() {
      return selection.operator().equals(Selection.ALL_OPERATORS);
    }
  }

  /// Whose share of the node a request uses, or null if it is for all operators.
  static @Nullable String payer(Call call) {
    if (!call.flag("all_operators")) {
      return call.operator();
    }
    call.caller().require(Scope.ADMIN);
    if (call.operatorOrAll() != null || call.param("group") != null) {
      throw Problem.badRequest("all_operators does not go with operator or group");
    }
    return null;
  }

  Asked asked(Call call) {
    String operator = payer(call);
    var criteria = new VisitCriteria(call, edits);
    String zone = Params.id(call, "zone");
    Selection selection =
        Listings.select(call, operator == null ? Selection.ALL_OPERATORS : operator)
            .withZone(zone)
            .withEpisode(Params.id(call, "episode"));
    if (operator != null && zone != null) {
      names.requireZone(operator, zone);
    }
    return new Asked(
        criteria.narrow(selection),
        criteria,
        call.intParam("join_gap_s", UNJOINED, 0, LONGEST_GAP_SECONDS),
        operator == null ? operatorsWith(zone) : List.of(operator));
  }

  WholePeriod periodOf(Call call, Asked asked) {
    return new WholePeriod(
        call,
        queries.completeness(),
        Kind.ALERTS,
        asked.criteria.fromFirstExit(asked.selection),
        asked.isJoined());
  }

  /// Those that are asked for and `wanted`, held to the `period`.
  Pager.Query<List<Stay>> visits(Asked asked, WholePeriod period, Predicate<Stay> wanted) {
    Function<String, Pager.Query<List<Stay>>> ofOperator =
        operator -> visitsOf(operator, asked, period, wanted);
    return period.guarding(
        asked.isForAll()
            ? new EveryOperator(asked.operators, ofOperator)
            : ofOperator.apply(asked.selection.operator()));
  }

  private Pager.Query<List<Stay>> visitsOf(
      String operator, Asked asked, WholePeriod period, Predicate<Stay> wanted) {
    Selection selection = asked.criteria.amongTagged(asked.selection.withOperator(operator));
    long gapMillis = 1000L * asked.gapSeconds;
    return (cursor, limit) -> {
      Page<List<Stay>> page =
          asked.isJoined()
              ? queries.stays(selection, gapMillis).page(cursor, limit)
              : eachAlone(selection, queries.visits(selection, cursor, limit));
      List<Stay> stays =
          page.items().stream()
              .flatMap(stay -> asked.criteria.partsOf(stay, selection))
              .filter(wanted)
              .toList();
      if (asked.isJoined()) {
        // One that has lost its start may also have become too short.
        stays.forEach(stay -> period.reachBack(stay.first().enteredAtMillis() - gapMillis));
      }
      return new Page<>(
          stays.stream().filter(asked.criteria::isLongEnough).toList(), page.cursor());
    };
  }

  /// Keeps a misspelt name from giving a blank invoice.
  void requireKnownNames(Asked asked, VisitTotals totals, BooleanSupplier isUnderWay) {
    for (String tag : asked.criteria.tags()) {
      names.requireTag(asked.operators, tag);
    }
    String device = asked.selection.device();
    if (device != null && totals.isEmpty()) {
      names.requireDevice(asked.operators, device);
    }
    String property = totals.unseenProperty();
    if (property != null) {
      names.requireProperty(asked.operators, property, isUnderWay);
    }
  }

  private static Page<List<Stay>> eachAlone(Selection selection, Page<List<Visit>> page) {
    return new Page<>(
        page.items().stream()
            .filter(selection::picks)
            .map(visit -> Stay.of(selection.operator(), visit))
            .toList(),
        page.cursor());
  }

  /// Who is in the zone of the path. A mistyped one is refused, so that it does not pass for empty.
  Pager.Query<List<Stay>> occupants(Call call) {
    String operator = payer(call);
    String zone = call.pathParam("id");
    if (operator == null) {
      return new SharedQueue(operatorsWith(zone), each -> occupantsOf(each, zone));
    }
    edits.history(call);
    NamedGroups groups = NamedGroups.in(call, edits.control());
    return (cursor, limit) -> {
      Page<List<Stay>> page = occupantsOf(operator, zone).page(cursor, limit);
      return new Page<>(
          page.items().stream()
              .filter(stay -> groups.admit(stay.first().device()))
              .sorted(SharedQueue.ARRIVAL)
              .toList(),
          page.cursor());
    };
  }

  private Pager.Query<List<Stay>> occupantsOf(String operator, String zone) {
    return (cursor, limit) ->
        eachAlone(Selection.of(operator), queries.occupants(operator, zone, cursor, limit));
  }

  /// Only an operator that has had zones can have visits.
  private List<String> operatorsWith(@Nullable String zone) {
    SavedZones saved = edits.saved();
    List<String> operators =
        saved.operators().stream()
            .map(OperatorSettings::name)
            .filter(name -> zone == null || !edits.revisions(name, zone, saved).isEmpty())
            .sorted()
            .toList();
    if (zone != null && operators.isEmpty()) {
      throw Problem.notFound("no operator has a zone '%s'".formatted(zone));
    }
    return operators;
  }
}
