package dev.waypost.server.http;

import dev.waypost.server.auth.Caller;
import dev.waypost.server.problem.Problem;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.ext.web.RoutingContext;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// Receives one request's body into memory, within the size limit and the node's [Budget], which it
/// holds until the request is answered. Runs on the request's event loop.
final class Upload {
  static final int MAX_BYTES = 32 << 20;

  /// What a request holds besides its body and its answer, counted so that waiting readers are
  /// bounded too.
  private static final int OVERHEAD_BYTES = 8 << 10;

  /// A declared length is believed this far. Beyond it, memory is taken as the bytes come.
  private static final int TRUSTED_BYTES = 1 << 20;

  private final RoutingContext context;
  private final Caller caller;
  private final Budget budget;
  private final Promise<byte[]> received = Promise.promise();
  private byte[] body = {};
  private int size;
  private long declaredBytes = -1;
  private long heldBytes;
  private boolean answered;

  Upload(RoutingContext context, Caller caller, Budget budget) {
    this.context = context;
    this.caller = caller;
    this.budget = budget;
  }

  static Problem tooLarge() {
    return new Problem(413, "a request may hold 32 MiB at most, unpacked; send it in parts");
  }

  /// `gate` is given for a body of positions.
  Future<byte[]> receive(@Nullable Gate gate) {
    HttpServerRequest request = context.request();
    if (request.response().closed()) {
      throw Problem.badRequest("the connection was closed");
    }
    String length = request.getHeader(HttpHeaders.CONTENT_LENGTH);
    declaredBytes = length == null ? -1 : Long.parseLong(length.strip());
    if (declaredBytes > MAX_BYTES) {
      throw tooLarge();
    }
    context.addEndHandler(_ -> giveBack());
    return gate == null ? read() : gate.pass(context, caller, declaredBytes, this::read);
  }

  private Future<byte[]> read() {
    HttpServerRequest request = context.request();
    resize(Math.clamp(declaredBytes, 0, TRUSTED_BYTES));
    if (request.headers().contains(HttpHeaders.EXPECT, HttpHeaders.CONTINUE, true)) {
      request.response().writeContinue();
    }
    request
        .handler(this::append)
        .endHandler(
            _ -> received.tryComplete(size == body.length ? body : Arrays.copyOf(body, size)))
        .exceptionHandler(_ -> received.tryFail(Problem.badRequest("the body was cut short")))
        .resume();
    return received.future();
  }

  private void append(Buffer chunk) {
    if (received.future().isComplete()) {
      return;
    }
    try {
      int needed = size + chunk.length();
      if (needed > MAX_BYTES) {
        throw tooLarge();
      }
      if (needed > body.length) {
        long most = declaredBytes < 0 ? MAX_BYTES : declaredBytes;
        resize((int) Math.max(needed, Math.min(2L * body.length, most)));
      }
      chunk.getBytes(body, size);
      size = needed;
    } catch (Problem refusal) {
      body = new byte[0];
      received.fail(refusal);
    }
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
  }
}
