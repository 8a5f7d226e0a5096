package dev.waypost.server.ingest;

import dev.waypost.cluster.owner.FlowKey;
import dev.waypost.server.auth.Caller;
import dev.waypost.server.http.Gate;
import dev.waypost.server.problem.Problem;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.ext.web.RoutingContext;
import java.time.Duration;
import java.util.function.Supplier;

/// Leaves a body of positions unread until there is [Credit] for it. Runs on the request's event
/// loop.
public record Turns(Ingest ingest) implements Gate {
  /// A smaller body has come with its head.
  private static final int LEAST_BYTES = 4 << 10;

  /// A body of unknown length is taken to be this long.
  private static final int GUESSED_BYTES = 256 << 10;

  /// Then the sender is refused, before its own time-out would make it send a second copy.
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(10);

  @Override
  public Future<byte[]> pass(
      RoutingContext context, Caller caller, long declaredBytes, Supplier<Future<byte[]>> read) {
    int bytes = declaredBytes < 0 ? GUESSED_BYTES : (int) declaredBytes;
    if (bytes < LEAST_BYTES) {
      return read.get();
    }
    Context eventLoop = context.vertx().getOrCreateContext();
    Promise<Void> turn = Promise.promise();
    FlowKey flow = ingest.flowOf(caller);
    Credit.Grant grant =
        ingest.credit().ask(flow, bytes, () -> eventLoop.runOnContext(_ -> turn.tryComplete()));
    context.addEndHandler(
        ended -> {
          if (ended.succeeded() && context.response().getStatusCode() == 200) {
            grant.answered(null);
          } else {
            grant.cancel();
            turn.tryFail(Problem.badRequest("the connection was closed"));
          }
        });
    if (grant.hadToWait()) {
      context.request().pause();
      long timer =
          context
              .vertx()
              .setTimer(
                  LONGEST_WAIT.toMillis(),
                  _ ->
                      turn.tryFail(
                          Problem.overloaded("you are sending more than the cluster can take")));
      turn.future().onComplete(_ -> context.vertx().cancelTimer(timer));
    } else {
      turn.complete();
    }
    return turn.future()
        .onFailure(grant::answered)
        .compose(_ -> read.get())
        .onSuccess(_ -> grant.arrived(flow));
  }
}
