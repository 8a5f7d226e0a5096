package dev.waypost.server.http;

import dev.waypost.server.auth.Caller;
import dev.waypost.server.problem.Problem;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.ext.web.RoutingContext;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// Receives one request's body into memory, within the size limit and the node's [Budget], which it
/// holds until the request is answered. Only a [LongBody] may pass that limit. Runs on the
/// request's event loop.
final class BodyReceiver {
  static final int MAX_BYTES = 32 << 20;

  /// What a request holds besides its body and its answer, counted so that waiting readers are
  /// bounded too.
  private static final int OVERHEAD_BYTES = 8 << 10;

  /// A declared length is believed this far. Beyond it, memory is taken as the bytes come.
  private static final int TRUSTED_BYTES = 1 << 20;

  /// A body of unknown length is taken to be this long.
  private static final int GUESSED_BYTES = 256 << 10;

  private static final int LEAST_PROGRESS_BYTES = 4 << 10;

  private final RoutingContext context;
  private final Caller caller;
  private final Budget budget;
  private final @Nullable LongBody overflow;
  private final Promise<byte[]> received = Promise.promise();
  private Gate.@Nullable Turn turn;

  /// Null until the head of a body of positions has come.
  private @Nullable Future<Void> granted;

  private byte[] body = {};
  private int size;
  private long stagedBytes;
  private long bytesAtLook;
  private long declaredBytes = -1;
  private long heldBytes;
  private boolean answered;
  private boolean isLong;

  BodyReceiver(RoutingContext context, Caller caller, Budget budget, @Nullable LongBody overflow) {
    this.overflow = overflow;
    this.context = context;
    this.caller = caller;
    this.budget = budget;
  }

  static Problem tooLarge() {
    return new Problem(413, "a request may hold 32 MiB at most, unpacked; send it in parts");
  }

  /// `itsTurn` is given for a body of positions, of which only the [BodyStart] is read before that.
  ///
  /// @return all of the body that is not staged
  Future<byte[]> receive(Gate.@Nullable Turn itsTurn, Duration patience) {
    turn = itsTurn;
    HttpServerRequest request = context.request();
    if (request.response().closed()) {
      throw Problem.badRequest("the connection was closed");
    }
    String length = request.getHeader(HttpHeaders.CONTENT_LENGTH);
    declaredBytes = length == null ? -1 : Long.parseLong(length.strip());
    if (declaredBytes > MAX_BYTES && overflow == null) {
      throw tooLarge();
    }
    context.addEndHandler(_ -> giveBack());
    resize(Math.clamp(declaredBytes, 0, turn == null ? TRUSTED_BYTES : BodyStart.BYTES));
    if (request.headers().contains(HttpHeaders.EXPECT, HttpHeaders.CONTINUE, true)) {
      request.response().writeContinue();
    }
    request
        .handler(this::append)
        .endHandler(_ -> end())
        .exceptionHandler(_ -> received.tryFail(Problem.badRequest("the body was cut short")))
        .resume();
    long timer = context.vertx().setPeriodic(patience.toMillis(), _ -> requireProgress(patience));
    return received.future().andThen(_ -> context.vertx().cancelTimer(timer));
  }

  private void requireProgress(Duration patience) {
    if (stagedBytes + size - bytesAtLook < LEAST_PROGRESS_BYTES
        && (granted == null || granted.isComplete())) {
      received.tryFail(
          new Problem(
              408,
              "under %d bytes of the body came in %d s"
                  .formatted(LEAST_PROGRESS_BYTES, patience.toSeconds())));
    }
    bytesAtLook = stagedBytes + size;
  }

  private void append(Buffer chunk) {
    if (received.future().isComplete()) {
      return;
    }
    try {
      int needed = size + chunk.length();
      int roomBytes = stagedBytes > 0 || declaredBytes > MAX_BYTES ? TRUSTED_BYTES : MAX_BYTES;
      if (needed > roomBytes) {
        stageBefore(chunk);
        return;
      }
      if (needed > body.length) {
        long most = declaredBytes < 0 ? roomBytes : Math.min(roomBytes, declaredBytes);
        resize((int) Math.max(needed, Math.min(2L * body.length, most)));
      }
      chunk.getBytes(body, size);
      size = needed;
      if (turn != null && granted == null && size >= BodyStart.BYTES && size != declaredBytes) {
        awaitTurn(
            turn, Math.clamp(declaredBytes < 0 ? GUESSED_BYTES : declaredBytes, size, MAX_BYTES));
      }
    } catch (Problem refusal) {
      body = new byte[0];
      received.fail(refusal);
    }
  }

  /// Moves what it holds to disk, and reads nothing more meanwhile.
  private void stageBefore(Buffer chunk) {
    LongBody staging = longBody();
    byte[] held = body;
    int length = size;
    context.request().pause();
    Future.fromCompletionStage(
            CompletableFuture.runAsync(() -> staging.add(held, length), Thread::startVirtualThread),
            context.vertx().getOrCreateContext())
        .onComplete(
            _ -> {
              stagedBytes += length;
              size = 0;
              body = new byte[TRUSTED_BYTES];
              append(chunk);
              context.request().resume();
            },
            received::tryFail);
  }

  /// Whether the body is more than [#receive] has given.
  boolean isStaged() {
    return overflow != null && overflow.isStaged();
  }

  /// Throws a 413 if this request may not have one, and a 429 if its operator has too many.
  synchronized LongBody longBody() {
    if (overflow == null) {
      throw tooLarge();
    }
    if (answered) {
      throw Problem.badRequest("the connection was closed");
    }
    hold(Math.max(heldBytes - OVERHEAD_BYTES, LongBody.CHARGED_BYTES));
    isLong = true;
    return overflow;
  }

  private void awaitTurn(Gate.Turn awaited, long bodyBytes) {
    granted = awaited.ask(head(bodyBytes, false)).onFailure(received::tryFail);
    if (!granted.isComplete()) {
      context.request().pause();
      granted.onSuccess(_ -> context.request().resume());
    }
  }

  private BodyStart head(long bodyBytes, boolean ended) {
    String encoding = context.request().getHeader(HttpHeaders.CONTENT_ENCODING);
    return BodyStart.of(Arrays.copyOf(body, size), encoding, bodyBytes, ended);
  }

  private void end() {
    if (received.future().isComplete()) {
      return;
    }
    byte[] whole = size == body.length ? body : Arrays.copyOf(body, size);
    Gate.Turn awaited = turn;
    if (awaited == null) {
      received.complete(whole);
      return;
    }
    (granted != null ? granted : awaited.ask(head(size, true)))
        .onSuccess(_ -> awaited.arrived())
        .onComplete(_ -> received.tryComplete(whole), received::tryFail);
  }

  /// Holds `bytes` from now on, in place of what was held before, or throws a 429.
  synchronized void hold(long bytes) {
    long more = bytes + OVERHEAD_BYTES - heldBytes;
    if (!answered) {
      budget.take(caller, more);
      heldBytes += more;
    }
  }

  private void resize(int capacity) {
    hold(capacity);
    body = Arrays.copyOf(body, capacity);
  }

  /// Called on whichever thread ends the response.
  private synchronized void giveBack() {
    budget.giveBack(caller, heldBytes);
    heldBytes = 0;
    answered = true;
    if (overflow != null && isLong) {
      Thread.startVirtualThread(overflow::close);
    }
  }
}
