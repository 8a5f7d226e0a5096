package dev.waypost.server.api;

import static dev.waypost.server.api.FeedPolls.KEEP_ALIVE_SECONDS;
import static dev.waypost.server.api.FeedPolls.blocking;
import static dev.waypost.server.api.FeedPolls.resolve;
import static io.vertx.core.http.HttpMethod.GET;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.waypost.client.protocol.Message;
import dev.waypost.client.protocol.Message.Narrowing;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.feed.Feed;
import dev.waypost.cluster.feed.FeedCursor;
import dev.waypost.cluster.feed.FeedPage;
import dev.waypost.cluster.feed.Subject;
import dev.waypost.cluster.limit.FeedRoom;
import dev.waypost.cluster.limit.Readers;
import dev.waypost.cluster.limit.Readers.Reader;
import dev.waypost.formats.alert.AlertJson;
import dev.waypost.model.Alert;
import dev.waypost.model.AlertCursor;
import dev.waypost.model.AlertTypes;
import dev.waypost.model.HoursFilter;
import dev.waypost.model.SlotRange;
import dev.waypost.server.auth.Scope;
import dev.waypost.server.binary.BinaryService;
import dev.waypost.server.http.Call;
import dev.waypost.server.http.ResponseStream;
import dev.waypost.server.http.Routes;
import dev.waypost.server.problem.Problem;
import dev.waypost.server.sink.ZoneDetails;
import dev.waypost.server.sink.ZoneHours;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/// The alert log for its three kinds of reader: polling, server-sent events and the binary
/// protocol.
public record AlertsApi(
    Feed feed,
    Readers readers,
    ZoneDetails zones,
    ZoneHours hours,
    KnownNames names,
    Control control)
    implements BinaryService.AlertSource {
  private static final int DEFAULT_PAGE = 1_000;

  /// With ids of the greatest length, this many still fit a binary frame.
  private static final int MAX_PAGE = 30_000;

  /// A reader gets one page for each round trip to the shards, and a redraw raises millions.
  private static final int BINARY_PAGE = 120_000;

  /// As stored, with ids of a usual length.
  private static final long BYTES_PER_ALERT = 64;

  public void addTo(Routes routes) {
    routes.add(
        GET,
        "/v1/alerts",
        Scope.READ,
        call -> {
          String operator = call.operatorOrAll();
          int limit = call.intParam("limit", DEFAULT_PAGE, 1, MAX_PAGE);
          try (var reader = readers.openFeed(operator, BYTES_PER_ALERT)) {
            if (call.prefers("sse", "text/event-stream", "json")) {
              streamEvents(call, reader, limit);
            } else {
              answerPage(call, reader, limit);
            }
          }
        });
  }

  @Override
  public Message.Alerts read(@Nullable String operator, Message.ReadAlerts request, Duration wait) {
    Narrowing narrowing = requireNonNullElse(request.narrowing(), Narrowing.NONE);
    if (operator != null) {
      names.requireOperator(operator);
    }
    // Names of groups repeat across operators.
    if (operator == null && !narrowing.groups().isEmpty()) {
      throw Problem.badRequest("a group belongs to one operator, so name that too");
    }
    try (var reader = readers.openFeed(operator, BYTES_PER_ALERT)) {
      FeedRoom room = reader.pages(BINARY_PAGE, BYTES_PER_ALERT);
      var wanted =
          new WantedAlerts(operator, request.slots(), Set.of(), request.types(), narrowing);
      FeedPage page =
          read(wanted, _ -> {}, resolve(feed, request.cursor(), request.slots()), room, wait);
      return new Message.Alerts(
          page.cursor().toString(),
          page.caughtUp(),
          page.groups(),
          request.narrowing() == null ? null : hours.marksOf(page.groups()));
    }
  }

  private void answerPage(Call call, Reader reader, int limit) throws IOException {
    ZoneDetails details = Params.included(call, zones);
    FeedPage page =
        FeedPolls.await(call, feed, (from, seconds) -> read(call, reader, from, limit, seconds));
    try (JsonGenerator json = AlertJson.generator(reader.paced(call.stream("application/json")))) {
      json.writeStartObject();
      json.writeArrayFieldStart("alerts");
      for (var group = AlertCursor.over(page.groups()); group.next(); ) {
        for (Alert alert : group.tracedAlerts()) {
          AlertJson.write(hours.mark(alert), details.of(alert), json);
        }
      }
      json.writeEndArray();
      json.writeStringField("cursor", page.cursor().toString());
      json.writeBooleanField("caught_up", page.caughtUp());
      json.writeEndObject();
    }
  }

  /// The first page does not wait, so that a bad cursor is still refused with a status.
  private void streamEvents(Call call, Reader reader, int limit) throws IOException {
    if (call.param("wait") != null) {
      throw Problem.badRequest("a stream of events never ends, so it takes no 'wait'");
    }
    ZoneDetails details = Params.included(call, zones);
    String resumed = call.request().getHeader("Last-Event-ID");
    FeedCursor from =
        resolve(
            feed,
            resumed != null && !resumed.isEmpty() ? resumed : call.param("cursor"),
            SlotRange.ALL);
    FeedPage page = read(call, reader, from, limit, 0);
    ResponseStream out =
        call.header("Cache-Control", "no-store").header("X-Accel-Buffering", "no").stream(
            "text/event-stream");
    JsonGenerator json = AlertJson.generator(reader.paced(out));
    json.writeRaw("retry: 500\n");
    writePlace(from, json);
    while (call.isOpen()) {
      writeEvents(page, details, json);
      json.flush();
      out.push();
      page = read(call, reader, page.cursor(), limit, KEEP_ALIVE_SECONDS);
    }
  }

  /// The cursor rides on a page's last event, or alone if the page is empty.
  private void writeEvents(FeedPage page, ZoneDetails details, JsonGenerator json)
      throws IOException {
    String separator = "";
    for (var group = AlertCursor.over(page.groups()); group.next(); ) {
      for (Alert alert : group.tracedAlerts()) {
        json.writeRaw(separator);
        json.writeRaw("data: ");
        AlertJson.write(hours.mark(alert), details.of(alert), json);
        json.writeRaw('\n');
        separator = "\n";
      }
    }
    if (separator.isEmpty()) {
      writePlace(page.cursor(), json);
    } else {
      json.writeRaw("id: " + page.cursor() + "\n\n");
    }
  }

  /// Some clients pass over an event with no data, and its id with it. So this has the empty form
  /// of that field, which readers of `data:` lines do not see, and a type that `onmessage` does not
  /// get.
  private static void writePlace(FeedCursor cursor, JsonGenerator json) throws IOException {
    json.writeRaw("event: cursor\ndata\nid: " + cursor + "\n\n");
  }

  private FeedPage read(Call call, Reader reader, FeedCursor from, int limit, int waitSeconds) {
    Set<String> devices = Set.copyOf(Params.ids(call, "device"));
    var narrowing =
        new Narrowing(HoursFilter.named(call.param("hours")), Params.ids(call, "group"));
    // Ids of devices and names of groups repeat across operators.
    String operator =
        devices.isEmpty() && narrowing.groups().isEmpty() ? call.operatorOrAll() : call.operator();
    var wanted =
        new WantedAlerts(
            operator, SlotRange.ALL, devices, AlertTypes.named(call.params("types")), narrowing);
    FeedRoom room = reader.pages(limit, BYTES_PER_ALERT);
    return read(wanted, reader::hold, from, room, Duration.ofSeconds(waitSeconds));
  }

  /// Reads on past alerts that are not wanted, for as long as the reader would wait. A page that is
  /// full of them is given up empty in the end, so that the reader hears that it has not caught up.
  ///
  /// @param held is told the bytes of each page
  private FeedPage read(
      WantedAlerts wanted, IntConsumer held, FeedCursor from, FeedRoom room, Duration wait) {
    if (wanted.operator() != null) {
      NamedGroups.requireKnown(control, wanted.operator(), wanted.narrowing().groups());
    }
    long endNanos =
        System.nanoTime()
            + (wait.isPositive() ? wait : Duration.ofSeconds(KEEP_ALIVE_SECONDS)).toNanos();
    for (FeedCursor next = from; ; ) {
      FeedCursor cursor = next;
      Duration left =
          Duration.ofNanos(wait.isPositive() ? Math.max(1, endNanos - System.nanoTime()) : 0);
      FeedPage page =
          blocking(
              () ->
                  feed.read(
                      Subject.alerts(wanted.types()).ofGroups(wanted.narrowing().groups()),
                      wanted.operator(),
                      wanted.slots(),
                      cursor,
                      room,
                      left));
      held.accept(page.groups().length);
      FeedPage kept = wanted.among(page, hours);
      boolean atEnd = page.alerts() == 0 || (page.caughtUp() && !wait.isPositive());
      if (kept.alerts() > 0 || atEnd || System.nanoTime() - endNanos > 0) {
        return kept;
      }
      next = page.cursor();
    }
  }
}
