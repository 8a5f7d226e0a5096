package dev.waypost.server.binary;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waypost.client.WaypostException;
import dev.waypost.client.protocol.Frame;
import dev.waypost.client.protocol.Message;
import dev.waypost.model.ByteReader;
import dev.waypost.model.Causes;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Origin;
import dev.waypost.model.PositionCursor;
import dev.waypost.server.auth.Caller;
import dev.waypost.server.auth.Scope;
import dev.waypost.server.http.Problem;
import io.netty.buffer.ByteBuf;
import io.vertx.core.Context;
import io.vertx.core.internal.net.NetSocketInternal;
import io.vertx.core.net.NetSocket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// One client's connection, on its event loop. Batches are checked and handed to their shards in
/// the order they came. A bad request is refused by itself; a bad frame ends the connection.
final class Session {
  private static final int MAX_HELLO_BYTES = 1 << 10;
  private static final int MAX_REQUEST_BYTES = 1 << 20;

  /// What a request holds besides its bytes, counted so that tiny ones are bounded too.
  private static final int OVERHEAD_BYTES = 256;

  private static final long HELLO_TIMEOUT_MILLIS = 10_000;
  private static final long MAX_WAIT_MILLIS = 60_000;

  private final BinaryService service;
  private final NetSocket socket;
  private final Context eventLoop;
  private final Outbox outbox;
  private final FrameSplitter splitter = new FrameSplitter(this::admit, this::receive);
  private final PositionCursor row = new PositionCursor();
  private @Nullable Caller caller;
  private byte @Nullable [] operator;
  private boolean greeted;
  private boolean closed;
  private volatile boolean readingAlerts;

  /// The budget taken for the frame that is still arriving.
  private int admittedBytes;

  Session(BinaryService service, NetSocket socket, Context eventLoop) {
    this.service = service;
    this.socket = socket;
    this.eventLoop = eventLoop;
    this.outbox = new Outbox(socket, eventLoop);
  }

  void start() {
    // The public handler would get a copy of each chunk.
    ((NetSocketInternal) socket).messageHandler(chunk -> read((ByteBuf) chunk));
    socket.drainHandler(_ -> socket.resume());
    socket.exceptionHandler(_ -> socket.close());
    socket.closeHandler(_ -> end());
    eventLoop
        .owner()
        .setTimer(
            HELLO_TIMEOUT_MILLIS,
            _ -> {
              if (caller == null) {
                close(new Problem(408, "no key was accepted within 10 s"));
              }
            });
  }

  private void read(ByteBuf chunk) {
    try {
      if (!closed) {
        splitter.feed(chunk);
      }
    } catch (RuntimeException e) {
      close(e);
    } finally {
      chunk.release();
    }
    if (socket.writeQueueFull()) {
      socket.pause();
    }
  }

  private void admit(int length) {
    if (caller == null) {
      if (greeted || length < 1 || length > MAX_HELLO_BYTES) {
        throw Problem.badRequest(
            "this port speaks the binary protocol: send Hello and wait for Welcome");
      }
    } else if (length < 1 || length > MAX_REQUEST_BYTES) {
      throw new Problem(413, "a request's frame may hold from 1 byte to 1 MiB");
    } else {
      service.budget().take(caller, length + OVERHEAD_BYTES);
      admittedBytes = length + OVERHEAD_BYTES;
    }
  }

  private void receive(byte[] bytes) {
    Frame frame = Frame.read(new ByteReader(bytes));
    Caller sender = caller;
    if (sender == null) {
      greet(frame);
      return;
    }
    service.keys().checkLive(sender);
    long request = frame.request();
    int heldBytes = admittedBytes;
    admittedBytes = 0;
    outbox.expect();
    var _ =
        handle(sender, frame.message())
            .whenComplete(
                (answer, failure) -> {
                  service.budget().giveBack(sender, heldBytes);
                  outbox.answer(request, failure == null ? answer : refusal(failure));
                  if (answer instanceof Message.Alerts page) {
                    outbox.afterWriting(
                        () -> service.budget().giveBack(sender, page.groups().length));
                  }
                });
  }

  private void greet(Frame frame) {
    if (!(frame.message() instanceof Message.Hello(int version, String key))) {
      throw Problem.badRequest("a connection opens with Hello");
    }
    if (version != Frame.VERSION) {
      throw Problem.badRequest(
          "this node speaks version %d of the protocol, not %d".formatted(Frame.VERSION, version));
    }
    greeted = true;
    outbox.expect();
    var _ =
        blocking(() -> service.keys().authenticate(key))
            .whenComplete(
                (holder, failure) ->
                    eventLoop.runOnContext(_ -> welcome(frame.request(), holder, failure)));
  }

  private void welcome(long request, @Nullable Caller holder, @Nullable Throwable failure) {
    if (holder != null) {
      caller = holder;
      operator = holder.operator() == null ? null : holder.operator().getBytes(UTF_8);
      outbox.answer(request, new Message.Welcome(holder.operator()));
    } else if (failure != null) {
      outbox.answer(request, refusal(failure));
      close(failure);
    }
  }

  private CompletableFuture<? extends Message> handle(Caller sender, Message request) {
    try {
      return switch (request) {
        case Message.Append batch -> append(sender.require(Scope.SEND), batch);
        case Message.ReadAlerts read -> readAlerts(sender.require(Scope.READ), read);
        case Message.GetLayout _ -> CompletableFuture.completedFuture(service.shards().layout());
        default -> throw Problem.badRequest("that message is not a request");
      };
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private CompletableFuture<Message.Saved> append(Caller sender, Message.Append batch) {
    byte[] rows = batch.rows();
    if (rows.length == 0 && !batch.origin().heldUp()) {
      throw Problem.badRequest("a batch holds at least one position");
    }
    row.wrap(rows, 0, rows.length);
    while (row.next()) {
      row.validate();
      if (operator != null && !DeviceKey.hasOperator(rows, row.offset(), operator)) {
        throw Problem.forbidden(
            "this key belongs to operator '%s', not '%s'"
                .formatted(sender.operator(), row.operator()));
      }
      if (!batch.slots().contains(row.slot())) {
        throw Problem.badRequest(
            "device '%s' has slot %d, outside %s"
                .formatted(row.device(), row.slot(), batch.slots()));
      }
    }
    // A sender that seems to mix operators can hold up the waits of all.
    Origin origin = operator == null ? batch.origin() : batch.origin().within(operator);
    return service
        .shards()
        .append(new Message.Append(batch.slots(), batch.stream(), batch.batch(), origin, rows));
  }

  private CompletableFuture<Message.Alerts> readAlerts(Caller reader, Message.ReadAlerts read) {
    String whose = reader.actingForOrAll(read.operator());
    if (readingAlerts) {
      throw Problem.badRequest("a connection reads one page of alerts at a time");
    }
    readingAlerts = true;
    Duration wait = Duration.ofMillis(Math.min(read.waitMillis(), MAX_WAIT_MILLIS));
    return blocking(
        () -> {
          try {
            Message.Alerts page = service.alerts().read(whose, read.slots(), read.cursor(), wait);
            service.keys().checkLive(reader);
            service.budget().take(reader, page.groups().length);
            return page;
          } finally {
            readingAlerts = false;
          }
        });
  }

  private void close(Throwable cause) {
    if (!closed) {
      end();
      outbox.closeWith(refusal(cause));
    }
  }

  private void end() {
    closed = true;
    if (caller != null) {
      service.budget().giveBack(caller, admittedBytes);
      admittedBytes = 0;
    }
  }

  private static <T> CompletableFuture<T> blocking(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, Thread::startVirtualThread);
  }

  private static Message.Refused refusal(Throwable failure) {
    Throwable cause = Causes.unwrap(failure);
    WaypostException refusal = cause instanceof WaypostException known ? known : Problem.of(cause);
    return new Message.Refused(
        refusal.status(),
        (int) refusal.retryAfter().toMillis(),
        String.valueOf(refusal.getMessage()));
  }
}
