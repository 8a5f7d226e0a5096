package dev.waypost.chaos;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;

/// Relays TCP between numbered nodes, so that any direction between any two can be cut or slowed,
/// and their connections dropped. A cut holds bytes back as TCP would, and delivers them late when
/// it heals.
public final class FaultyNetwork implements Closeable {
  private record Direction(int from, int to) {
    Direction reversed() {
      return new Direction(to, from);
    }
  }

  /// All connections in one direction share it.
  private static final class Bottleneck {
    private final long bytesPerSecond;
    private final Duration delay;
    private long freeNanos = System.nanoTime();

    Bottleneck(long bytesPerSecond, Duration delay) {
      this.bytesPerSecond = bytesPerSecond;
      this.delay = delay;
    }

    /// Returns when these bytes will have passed it.
    synchronized long reserve(int bytes) {
      long nowNanos = System.nanoTime();
      freeNanos =
          nowNanos + Math.max(0, freeNanos - nowNanos) + bytes * 1_000_000_000L / bytesPerSecond;
      return freeNanos;
    }
  }

  /// Connections take turns at a bottleneck by this much.
  private static final int SLOW_CHUNK_BYTES = 4 << 10;

  private final Map<Direction, Bottleneck> slow = new ConcurrentHashMap<>();
  private final List<ServerSocket> listeners = new CopyOnWriteArrayList<>();
  private final Map<Socket, Direction> sockets = new ConcurrentHashMap<>();
  private final Set<Direction> cut = new HashSet<>();

  /// Takes the calls of one node to another at `listen`, and returns the port.
  ///
  /// @param callee where that node is, or empty while it is down
  public int relay(
      int from, int to, InetSocketAddress listen, Supplier<Optional<InetSocketAddress>> callee)
      throws IOException {
    ServerSocket listener = new ServerSocket(listen.getPort(), 0, listen.getAddress());
    listeners.add(listener);
    Thread.startVirtualThread(() -> accept(listener, new Direction(from, to), callee));
    return listener.getLocalPort();
  }

  public synchronized void cut(int from, int to) {
    cut.add(new Direction(from, to));
  }

  /// Until it heals, that direction carries no more than this, and all of it `delay` later.
  public void slow(int from, int to, long bytesPerSecond, Duration delay) {
    slow.put(new Direction(from, to), new Bottleneck(bytesPerSecond, delay));
  }

  public synchronized void heal(int from, int to) {
    slow.remove(new Direction(from, to));
    cut.remove(new Direction(from, to));
    notifyAll();
  }

  public synchronized void heal() {
    slow.clear();
    cut.clear();
    notifyAll();
  }

  /// Closes the connections that one node has opened to another. What a cut held back is lost.
  public void drop(int from, int to) {
    Direction direction = new Direction(from, to);
    sockets.forEach(
        (socket, its) -> {
          if (its.equals(direction)) {
            closeQuietly(socket);
          }
        });
  }

  @Override
  public void close() {
    listeners.forEach(FaultyNetwork::closeQuietly);
    sockets.keySet().forEach(FaultyNetwork::closeQuietly);
    heal();
  }

  private void accept(
      ServerSocket listener, Direction direction, Supplier<Optional<InetSocketAddress>> callee) {
    try {
      while (true) {
        Socket caller = listener.accept();
        Thread.startVirtualThread(() -> carry(caller, direction, callee));
      }
    } catch (IOException _) {
      // The network was closed.
    }
  }

  private void carry(
      Socket caller, Direction direction, Supplier<Optional<InetSocketAddress>> address) {
    Socket callee = new Socket();
    sockets.put(caller, direction);
    sockets.put(callee, direction);
    try (caller;
        callee) {
      awaitOpen(direction);
      callee.connect(address.get().orElseThrow(IOException::new));
      Thread.startVirtualThread(() -> copy(callee, caller, direction.reversed()));
      copy(caller, callee, direction);
    } catch (IOException | InterruptedException _) {
      // The callee is down, which the caller learns by being hung up on.
    } finally {
      sockets.remove(caller);
      sockets.remove(callee);
    }
  }

  private void copy(Socket from, Socket to, Direction direction) {
    byte[] buffer = new byte[1 << 16];
    try (to) {
      to.setTcpNoDelay(true);
      InputStream in = from.getInputStream();
      CompletableFuture<Void> delayed = CompletableFuture.completedFuture(null);
      for (int length = in.read(buffer); length >= 0; length = in.read(buffer)) {
        awaitOpen(direction);
        int passed = 0;
        for (Bottleneck neck = slow.get(direction);
            neck != null && passed < length;
            neck = slow.get(direction)) {
          byte[] chunk =
              Arrays.copyOfRange(buffer, passed, Math.min(length, passed + SLOW_CHUNK_BYTES));
          passed += chunk.length;
          long leftNanos = neck.reserve(chunk.length);
          NANOSECONDS.sleep(leftNanos - System.nanoTime());
          delayed = writeAt(leftNanos + neck.delay.toNanos(), chunk, to, delayed);
        }
        if (passed < length) {
          delayed.join();
          to.getOutputStream().write(buffer, passed, length - passed);
        }
      }
      delayed.join();
      awaitOpen(direction);
    } catch (IOException | InterruptedException _) {
      // One end has gone, and closing tells the other.
    }
  }

  private static CompletableFuture<Void> writeAt(
      long dueNanos, byte[] chunk, Socket to, CompletableFuture<Void> earlier) {
    return earlier.thenRunAsync(
        () -> {
          try {
            NANOSECONDS.sleep(dueNanos - System.nanoTime());
            to.getOutputStream().write(chunk);
          } catch (IOException | InterruptedException _) {
            closeQuietly(to);
          }
        },
        Thread::startVirtualThread);
  }

  private synchronized void awaitOpen(Direction direction) throws InterruptedException {
    while (cut.contains(direction)) {
      wait();
    }
  }

  private static void closeQuietly(Closeable socket) {
    try {
      socket.close();
    } catch (IOException _) {
      // It is of no more use either way.
    }
  }
}
