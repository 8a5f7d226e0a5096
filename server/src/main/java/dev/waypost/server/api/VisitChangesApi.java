package dev.waypost.server.api;

import static dev.waypost.cluster.query.ClusterQueries.BYTES_PER_VISIT;
import static io.vertx.core.http.HttpMethod.GET;

import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.feed.Feed;
import dev.waypost.cluster.feed.FeedPage;
import dev.waypost.cluster.feed.Subject;
import dev.waypost.cluster.limit.Readers;
import dev.waypost.model.AlertCursor;
import dev.waypost.model.SlotRange;
import dev.waypost.server.auth.Scope;
import dev.waypost.server.http.ApiJson;
import dev.waypost.server.http.Call;
import dev.waypost.server.http.Routes;
import dev.waypost.server.sink.ZoneDetails;
import dev.waypost.store.Correction;
import dev.waypost.store.Visit;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/// The feed of visits: each one when it closes, and again whenever it changes.
public record VisitChangesApi(
    Feed feed, Control control, Readers readers, ZoneDetails zones, VisitShower shower) {
  private static final int DEFAULT_PAGE = 1_000;
  private static final int MAX_PAGE = 30_000;

  record Changes(List<?> visits, String cursor, boolean caughtUp) {}

  record Erased(String operator, String device, String episode, int version, boolean removed) {}

  public void addTo(Routes routes) {
    routes.add(GET, "/v1/visits/changes", Scope.READ, this::changes);
  }

  private void changes(Call call) throws IOException {
    ZoneDetails details = Params.included(call, zones);
    String operator = call.operatorOrAll();
    int limit = call.intParam("limit", DEFAULT_PAGE, 1, MAX_PAGE);
    try (var reader = readers.openFeed(operator, BYTES_PER_VISIT)) {
      FeedPage page =
          FeedPolls.await(
              call,
              feed,
              (from, seconds) ->
                  FeedPolls.blocking(
                      () ->
                          feed.read(
                              Subject.VISITS,
                              operator,
                              SlotRange.ALL,
                              from,
                              reader.pages(limit, BYTES_PER_VISIT),
                              Duration.ofSeconds(seconds))));
      List<Object> visits = new ArrayList<>();
      for (var group = AlertCursor.over(page.groups()); group.next(); ) {
        visits.add(shown(Correction.at(group), details));
      }
      ApiJson.MAPPER.writeValue(
          reader.paced(call.stream("application/json")),
          new Changes(visits, page.cursor().toString(), page.caughtUp()));
    }
  }

  private Object shown(Correction change, ZoneDetails details) {
    Visit visit = change.visit();
    return change.kind() == Correction.Kind.ERASED
        ? new Erased(change.operator(), visit.device(), visit.episode(), visit.version(), true)
        : DetailedVisit.of(List.of(shower.show(change)), details).getFirst();
  }
}
