package dev.waypost.server.malformed;

import static io.vertx.core.http.HttpMethod.GET;

import dev.waypost.cluster.doubt.DoubtedErasures;
import dev.waypost.formats.value.TimeReader;
import dev.waypost.server.auth.Scope;
import dev.waypost.server.http.Call;
import dev.waypost.server.http.Routes;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// `GET /v1/malformed`.
public record MalformedApi(MalformedCopies copies, DoubtedErasures doubted) {
  private static final int MOST_LISTED = 1_000;

  record Shown(
      @Nullable String operator,
      String way,
      String sender,
      String cause,
      String message,
      long count,
      String firstAt,
      String lastAt) {
    static Shown of(MessageFault fault) {
      MessageFault.Subject subject = fault.subject();
      return new Shown(
          subject.operator(),
          subject.way(),
          subject.sender(),
          subject.cause(),
          fault.message(),
          fault.count(),
          TimeReader.format(fault.firstMillis()),
          TimeReader.format(fault.lastMillis()));
    }
  }

  public void addTo(Routes routes) {
    routes.add(GET, "/v1/malformed", Scope.READ, this::list);
  }

  private void list(Call call) {
    int limit = call.intParam("limit", MessageFaults.MOST_PER_OPERATOR, 1, MOST_LISTED);
    doubted.requireReadable(call.operatorOrAll());
    List<Shown> shown = copies.gather(call.operatorOrAll(), limit).stream().map(Shown::of).toList();
    call.json(Map.of("malformed", shown));
  }
}
