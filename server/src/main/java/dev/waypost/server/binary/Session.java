package dev.waypost.server.binary;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waypost.client.WaypostException;
import dev.waypost.client.protocol.Frame;
import dev.waypost.client.protocol.Message;
import dev.waypost.cluster.delay.Holdup;
import dev.waypost.cluster.owner.FlowKey;
import dev.waypost.engine.tick.Tick;
import dev.waypost.model.ByteReader;
import dev.waypost.model.Causes;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Origin;
import dev.waypost.model.PositionCursor;
import dev.waypost.server.auth.Caller;
import dev.waypost.server.auth.Scope;
import dev.waypost.server.ingest.Credit;
import dev.waypost.server.ingest.SeenDevices;
import dev.waypost.server.problem.Problem;
import io.netty.buffer.ByteBuf;
import io.vertx.core.Context;
import io.vertx.core.internal.net.NetSocketInternal;
import io.vertx.core.net.NetSocket;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// One client's connection, on its event loop. Batches are checked and handed to their shards in
/// the order they came. A bad request is refused by itself; a bad frame ends the connection.
///
/// A frame is read only once there is [Credit] for it. Until then the socket is left unread, and
/// heartbeats tell the client that the node lives. A batch that a late shard has no room for is
/// refused instead, since other shards' batches lie behind it.
final class Session {
  private static final int MAX_HELLO_BYTES = 1 << 10;
  private static final int MAX_REQUEST_BYTES = 1 << 20;

  /// What a request holds besides its bytes, counted so that tiny ones are bounded too.
  private static final int OVERHEAD_BYTES = 256;

  private static final Duration LATE_SHARD_PAUSE = Duration.ofMillis(200);

  private static final long HELLO_TIMEOUT_MILLIS = 10_000;
  private static final long MAX_WAIT_MILLIS = 60_000;

  private final BinaryService service;
  private final NetSocket socket;
  private final Context eventLoop;
  private final Outbox outbox;
  private final Spacing.Sender spacing;
  private final ReadRounds.Reader reader;
  private final FrameSplitter splitter = new FrameSplitter(this::admit, this::receive);
  private final Queue<ByteBuf> unread = new ArrayDeque<>(1);
  private final Transit transit = new Transit();
  private final SenderKind kind = new SenderKind();
  private final PositionCursor row = new PositionCursor();
  private @Nullable Caller caller;
  private byte @Nullable [] operator;
  private boolean greeted;
  private boolean closed;
  private boolean stale;
  private volatile boolean readingAlerts;

  /// The budget taken for the frame that is still arriving.
  private int admittedBytes;

  /// Its credit, unless it is too small to matter and no batch has come before it.
  private Credit.@Nullable Grant grant;

  /// That which the next batch is taken to have, once there has been one.
  private @Nullable FlowKey flow;

  /// How old the last batch was.
  private long ageMillis;

  /// Its sender, once this connection has mixed operators.
  private long gateway = Origin.ANONYMOUS;

  /// Its sender, as long as that names itself and the connection has had no other.
  private long named = Origin.ANONYMOUS;

  Session(BinaryService service, NetSocket socket, Context eventLoop) {
    this.service = service;
    this.socket = socket;
    this.eventLoop = eventLoop;
    this.spacing = service.spacing().newSender();
    this.outbox = new Outbox(socket, eventLoop);
    reader = ReadRounds.of(eventLoop, service.shards().cadence()).newReader(this::onRest);
  }

  void start() {
    // The public handler would get a copy of each chunk.
    ((NetSocketInternal) socket).messageHandler(chunk -> read((ByteBuf) chunk));
    socket.drainHandler(_ -> pace());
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
    if (closed) {
      chunk.release();
    } else {
      reader.onRead(chunk.readableBytes());
      unread.add(chunk);
      feed();
    }
  }

  private void resume() {
    if (!closed) {
      splitter.resume();
      feed();
    }
  }

  private void feed() {
    try {
      while (!unread.isEmpty() && !splitter.isPaused()) {
        splitter.feed(unread.element());
        if (!unread.element().isReadable()) {
          unread.remove().release();
        }
      }
    } catch (RuntimeException e) {
      close(e);
    }
    if (splitter.isPaused()) {
      transit.onPaused(nowMillis());
      reader.hurry(Duration.ZERO);
    } else if (splitter.isBetweenFrames()) {
      transit.onCaughtUp();
    }
    pace();
  }

  private void onRest() {
    outbox.setGathering(reader.rests());
    pace();
  }

  /// The socket's own pause would read a megabyte more first.
  private void pace() {
    boolean reads = !splitter.isPaused() && !socket.writeQueueFull() && !reader.rests();
    ((NetSocketInternal) socket).channelHandlerContext().channel().config().setAutoRead(reads);
  }

  private static long nowMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  private boolean admit(int length) {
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
      outbox.expect();
      stale = flow != null && transit.isStale(nowMillis());
      if (!stale && (flow != null || length > MAX_HELLO_BYTES)) {
        FlowKey likely =
            flow != null
                ? flow
                : new FlowKey(Objects.requireNonNullElse(caller.operator(), Tick.EVERYONE), false);
        grant =
            service
                .credit()
                .ask(likely, admittedBytes, () -> eventLoop.runOnContext(_ -> resume()))
                .from(gateway, ageMillis)
                .sentBy(named);
        return !grant.hadToWait();
      }
    }
    return true;
  }

  private void receive(ByteReader bytes) {
    Frame frame = Frame.read(bytes);
    Caller sender = caller;
    if (sender == null) {
      greet(frame);
      return;
    }
    service.keys().checkLive(sender);
    long request = frame.request();
    int heldBytes = admittedBytes;
    admittedBytes = 0;
    Credit.Grant granted = grant;
    grant = null;
    var _ =
        handle(sender, frame.message(), granted)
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
        service
            .keys()
            .signIn(key)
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

  private CompletableFuture<? extends Message> handle(
      Caller sender, Message request, Credit.@Nullable Grant granted) {
    if (granted != null && !(request instanceof Message.Append)) {
      granted.cancel();
    }
    try {
      return switch (request) {
        case Message.Append batch -> append(sender.require(Scope.SEND), batch, granted);
        case Message.ReadAlerts read -> readAlerts(sender.require(Scope.READ), read);
        case Message.GetLayout(String rack) -> {
          reader.hurry(Duration.ZERO); // A client asks again and again during a failover.
          yield CompletableFuture.completedFuture(service.shards().layout(rack));
        }
        default -> throw Problem.badRequest("that message is not a request");
      };
    } catch (RuntimeException e) {
      if (granted != null) {
        granted.cancel();
      }
      return CompletableFuture.failedFuture(e);
    }
  }

  private CompletableFuture<Message.Saved> append(
      Caller sender, Message.Append batch, Credit.@Nullable Grant granted) {
    if (stale && flow != null) {
      var refusal =
          new Problem(WaypostException.OVERLOADED, "this node is overloaded", Holdup.BRIEF);
      service.credit().take(flow, 0).from(gateway, 0).answered(refusal);
      throw refusal;
    }
    byte[] rows = batch.rows();
    // Or one operator could pose as another's sender, and hold up its waits.
    Origin origin = operator == null ? batch.origin() : batch.origin().within(operator);
    long layMillis = transit.millis(batch.sentMillis(), nowMillis());
    origin = origin.aged(Math.clamp(origin.ageMillis() + layMillis, 0, Integer.MAX_VALUE));
    FlowKey own = check(sender, batch, service.shards().nowMillis() - origin.ageMillis());
    ageMillis = origin.ageMillis();
    if (rows.length == 0) { // Older clients send these while they are held up.
      if (granted != null) {
        granted.cancel();
      }
      return CompletableFuture.completedFuture(new Message.Saved(false, 0));
    }
    // A client that does not say when it sent a batch means something else by that flag.
    if (flow == null && batch.sentMillis() != 0 && origin.backlog()) {
      kind.wasBehindItsBacklog();
    }
    FlowKey before = flow;
    boolean backlog =
        kind.isBacklog(batch.slots(), own.backlog(), rows.length, ageMillis, nowMillis());
    flow = new FlowKey(own.operator(), kind.expectsBacklog());
    if (gateway != Origin.ANONYMOUS || flow.mixes(before)) {
      origin = origin.ofGateway();
      gateway = origin.sender();
    }
    boolean alone = before == null || named == origin.sender();
    named = alone && Origin.isNamed(origin.sender()) ? origin.sender() : Origin.ANONYMOUS;
    FlowKey counted = new FlowKey(own.operator(), backlog);
    boolean behind = kind.isBehindItsBacklog();
    origin = origin.asBacklog(backlog);
    long waitedMillis = granted == null ? 0 : granted.waitedMillis();
    Credit.Grant held =
        granted != null
            ? granted.arrived(counted)
            : service.credit().take(counted, rows.length + OVERHEAD_BYTES);
    held.from(gateway, Math.max(0, ageMillis - waitedMillis)).sentBy(named).forShard(batch.slots());
    if (held.isSurplus(batch.batch() == 0)) {
      held.refused();
      reader.hurry(Duration.ZERO);
      throw new Problem(
          WaypostException.OVERLOADED, "shard " + batch.slots() + " is behind", LATE_SHARD_PAUSE);
    }
    if (!Origin.isNamed(origin.sender())
        && new SeenDevices().add(PositionCursor.over(rows)).areSeveral()) {
      held.withQueue();
    }
    int spacingMillis = spacing.millisAfter(rows.length, nowMillis());
    if (batch.sentMillis() == 0) { // Nothing would show how long its batches had lain.
      reader.hurry(Duration.ZERO);
    }
    return service
        .shards()
        .append(new Message.Append(batch.slots(), batch.stream(), batch.batch(), origin, rows))
        .handle(
            (saved, failure) -> {
              boolean crowded = held.isCrowded();
              held.answered(failure);
              if (failure != null || saved.relayed()) {
                reader.hurry(Duration.ZERO);
              }
              if (failure != null) {
                throw namingOperator(failure, sender, rows, backlog);
              }
              return new Message.Saved(
                  saved.relayed(), saved.loadPercent(), behind, spacingMillis, crowded);
            });
  }

  /// A sender that may mix operators can then go on with the others. Shards that hear from it no
  /// longer know that this one is held up, so they are told.
  private RuntimeException namingOperator(
      Throwable failure, Caller sender, byte[] rows, boolean backlog) {
    if (sender.operator() != null
        || !(Causes.unwrap(failure) instanceof Problem refusal && refusal.refusesSomeRows())) {
      return new CompletionException(Causes.unwrap(failure));
    }
    String whose = DeviceKey.operator(rows, refusal.rows().nextSetBit(0));
    if (!refusal.namesLimit()) {
      service.credit().take(new FlowKey(whose, backlog), 0).refused();
    }
    return new WaypostException(
        refusal.status(), String.valueOf(refusal.getMessage()), refusal.retryAfter(), whose);
  }

  /// Throws unless the sender may send each row. The same pass finds the batch's flow.
  private FlowKey check(Caller sender, Message.Append batch, long closedMillis) {
    byte[] rows = batch.rows();
    var ages = new FlowKey.Ages(closedMillis);
    row.wrap(rows, 0, rows.length);
    while (row.next()) {
      row.validate();
      ages.add(row);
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
    return ages.keyOf(rows);
  }

  private CompletableFuture<Message.Alerts> readAlerts(Caller asker, Message.ReadAlerts read) {
    String whose = asker.actingForOrAll(read.operator());
    if (readingAlerts) {
      throw Problem.badRequest("a connection reads one page of alerts at a time");
    }
    readingAlerts = true;
    Duration wait = Duration.ofMillis(Math.min(read.waitMillis(), MAX_WAIT_MILLIS));
    reader.hurry(wait);
    return blocking(
        () -> {
          try {
            Message.Alerts page = service.alerts().read(whose, read, wait);
            service.keys().checkLive(asker);
            service.budget().take(asker, page.groups().length);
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
    unread.forEach(ByteBuf::release);
    unread.clear();
    if (grant != null) {
      grant.cancel();
    }
    if (admittedBytes > 0) {
      outbox.forget();
    }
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
        String.valueOf(refusal.getMessage()),
        refusal.operator());
  }
}
