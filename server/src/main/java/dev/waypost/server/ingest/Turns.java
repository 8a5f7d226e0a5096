package dev.waypost.server.ingest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.waypost.cluster.owner.FlowKey;
import dev.waypost.engine.tick.Tick;
import dev.waypost.formats.position.PositionOptions;
import dev.waypost.formats.position.PositionReader;
import dev.waypost.model.MalformedException;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import dev.waypost.server.http.BodyStart;
import dev.waypost.server.http.Gate;
import dev.waypost.server.problem.Problem;
import io.vertx.core.AsyncResult;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.ext.web.RoutingContext;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/// Leaves a body of positions unread until there is [Credit] for it. One whose head holds nothing
/// but backlog waits with backlog. Until [Ingest] has its rows, it is a live delay all the same,
/// unless that head is all of it.
public record Turns(Ingest ingest) implements Gate {
  /// A smaller body does not wait.
  private static final int LEAST_BYTES = 4 << 10;

  private static final int FIRST_LINES_BYTES = 512;

  /// Then the sender is refused, before its own time-out would make it send a second copy.
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(10);

  @Override
  public Turn open(RoutingContext context, @Nullable String operator) {
    var turn = new Waiting(ingest, context, operator);
    context.addEndHandler(turn::onEnd);
    return turn;
  }

  private static final class Waiting implements Turn {
    private final Ingest ingest;
    private final Credit credit;
    private final RoutingContext context;
    private final @Nullable String operator;
    private final Promise<Void> granted = Promise.promise();
    private volatile FlowKey flow;
    private volatile Credit.@Nullable Grant grant;

    Waiting(Ingest ingest, RoutingContext context, @Nullable String operator) {
      this.ingest = ingest;
      credit = ingest.credit();
      this.context = context;
      this.operator = operator;
      flow = new FlowKey(Objects.requireNonNullElse(operator, Tick.EVERYONE), false);
    }

    @Override
    public Future<Void> ask(BodyStart head) {
      if (head.wholeBytes() < LEAST_BYTES) {
        return Future.succeededFuture();
      }
      flow = new FlowKey(flow.operator(), isBacklog(head));
      Context eventLoop = context.vertx().getOrCreateContext();
      Credit.Grant asked =
          credit.ask(
              flow, head.wholeBytes(), () -> eventLoop.runOnContext(_ -> granted.tryComplete()));
      grant = head.isAll() ? asked : asked.partlyUnseen();
      if (!asked.hadToWait()) {
        return Future.succeededFuture();
      }
      Problem refusal = Problem.overloaded("you are sending more than the cluster can take");
      long timer = context.vertx().setTimer(LONGEST_WAIT.toMillis(), _ -> granted.tryFail(refusal));
      return granted.future().onComplete(_ -> context.vertx().cancelTimer(timer));
    }

    @Override
    public void arrived() {
      grant().arrived(flow);
    }

    @Override
    public Duration handOver() {
      Duration held = grant().held();
      grant().cancel();
      return held;
    }

    /// A sender that is refused, or gives up on us, will send the same again.
    void onEnd(AsyncResult<Void> ended) {
      if (ended.succeeded()
          ? context.response().getStatusCode() == Problem.OVERLOADED
          : grant().isKeptWaiting()) {
        grant().refused();
      } else {
        grant().cancel();
      }
      granted.tryFail(Problem.badRequest("the connection was closed"));
    }

    private Credit.Grant grant() {
      Credit.Grant known = grant;
      if (known == null) {
        known = credit.take(flow, 0);
        grant = known;
      }
      return known;
    }

    /// Most bodies show in their first lines that they are live.
    private boolean isBacklog(BodyStart head) {
      return !anyIsLive(rowsOf(head, FIRST_LINES_BYTES))
          && areAllOld(rowsOf(head, head.text().length));
    }

    private boolean areAllOld(PositionWriter rows) {
      return rows.rows() > 0 && !anyIsLive(rows);
    }

    private boolean anyIsLive(PositionWriter rows) {
      var row = new PositionCursor();
      row.wrap(rows.array(), 0, rows.size());
      return FlowKey.anyIsLive(row, ingest.nowMillis());
    }

    /// Those of the whole lines in so many bytes, if there are lines.
    private PositionWriter rowsOf(BodyStart head, int bytes) {
      byte[] text = head.text();
      String start = new String(text, 0, Math.min(bytes, text.length), ISO_8859_1);
      int end = head.isAll() && bytes >= text.length ? text.length : start.lastIndexOf('\n');
      var rows = new PositionWriter(256);
      PositionOptions options = PositionOptions.actingFor(operator).withDevice("any");
      try {
        PositionReader.readMessage(
            Arrays.copyOf(text, end > 0 ? end : start.length()), options, rows, _ -> {});
      } catch (MalformedException _) {
        // The head is cut off, and the rows before that tell enough.
      }
      return rows;
    }
  }
}
