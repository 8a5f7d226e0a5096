package dev.waypost.server.binary;

import dev.waypost.client.protocol.Frame;
import dev.waypost.client.protocol.Message;
import dev.waypost.model.ByteWriter;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.internal.ContextInternal;
import io.vertx.core.net.NetSocket;
import java.util.concurrent.TimeUnit;

/// The answers that one connection owes. While more are on their way, acknowledgements wait for a
/// tick and leave together: a system call costs as much as saving dozens of positions, and no alert
/// waits for an acknowledgement. Ticks with nothing to say become heartbeats. Thread-safe.
final class Outbox {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long HEARTBEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(240);
  private static final int KEPT_BUFFER_BYTES = 16 << 10;

  private final NetSocket socket;
  private final Context eventLoop;
  private ByteWriter frames = new ByteWriter(64);
  private Future<Void> written = Future.succeededFuture();
  private int owed;
  private boolean ticking;
  private boolean flushPlanned;
  private long wroteNanos;

  /// Whether the sender has a [Spacing]. A round's answers then wait for its last, or a heartbeat.
  private boolean spaced;

  /// Whether its socket is read in [ReadRounds]. Answers then wait for the last, or the next round.
  private boolean gathering;

  Outbox(NetSocket socket, Context eventLoop) {
    this.socket = socket;
    this.eventLoop = eventLoop;
  }

  /// Notes a request that [#answer] will settle.
  synchronized void expect() {
    if (!ticking) {
      ticking = true;
      wroteNanos = System.nanoTime();
      planTick();
    }
    owed++;
  }

  /// A request that was expected will never be whole.
  synchronized void forget() {
    owed--;
  }

  synchronized void answer(long request, Message message) {
    new Frame(request, message).write(frames);
    owed--;
    spaced = message instanceof Message.Saved saved && saved.spacingMillis() > 0;
    if (!flushPlanned && (owed == 0 || !(message instanceof Message.Saved))) {
      flushPlanned = true;
      eventLoop.runOnContext(_ -> flush());
    }
  }

  /// Called on the event loop.
  void setGathering(boolean wanted) {
    gathering = wanted;
    if (!wanted) {
      flush();
    }
  }

  /// Runs `action` once everything answered so far has left, or never will.
  void afterWriting(Runnable action) {
    eventLoop.runOnContext(
        _ -> {
          flush();
          written.onComplete(_ -> action.run());
        });
  }

  /// Says why, and closes the connection. Called on the event loop.
  void closeWith(Message.Refused reason) {
    synchronized (this) {
      new Frame(0, reason).write(frames);
    }
    flush();
    socket.close();
  }

  /// All connections tick at the same instants, and so share one wake-up of their loop.
  private void planTick() {
    long delayNanos = TICK_NANOS - Math.floorMod(System.nanoTime(), TICK_NANOS);
    var _ =
        ((ContextInternal) eventLoop)
            .nettyEventLoop()
            .schedule(this::tick, delayNanos, TimeUnit.NANOSECONDS);
  }

  private void tick() {
    synchronized (this) {
      ticking = owed > 0;
      if (ticking) {
        planTick();
        if (System.nanoTime() - wroteNanos >= HEARTBEAT_NANOS && !socket.writeQueueFull()) {
          new Frame(0, new Message.Heartbeat()).write(frames);
        } else if (spaced || gathering) {
          return;
        }
      }
    }
    flush();
  }

  private void flush() {
    Buffer bytes;
    synchronized (this) {
      flushPlanned = false;
      if (frames.size() == 0) {
        return;
      }
      bytes = Buffer.buffer(frames.size()).appendBytes(frames.array(), 0, frames.size());
      if (frames.size() > KEPT_BUFFER_BYTES) {
        frames = new ByteWriter(64);
      }
      frames.clear();
      wroteNanos = System.nanoTime();
    }
    written = socket.write(bytes);
  }
}
