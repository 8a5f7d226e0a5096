package dev.waypost.cluster.limit;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Keeps the connections of clients and webhooks from taking the last files that a process may
/// open, without which it can write no log. Safe for any thread.
public final class SocketRoom {
  private static final Logger LOG = LoggerFactory.getLogger(SocketRoom.class);

  /// Logs, segments and other nodes keep one part in so many, and half if that is under the least.
  private static final int KEPT_PARTS = 8;

  private static final int LEAST_KEPT = 512;

  /// Neither kind may take the last part in so many of the rest, so that the other has some.
  private static final int OTHERS_PARTS = 16;

  private static final Duration WARNING_PAUSE = Duration.ofMinutes(1);

  public static final SocketRoom HERE =
      new SocketRoom(
          ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
              ? unix.getMaxFileDescriptorCount()
              : 0);

  /// Whose a connection is.
  public enum Kind {
    CLIENT,
    WEBHOOK
  }

  private final long mostFiles;
  private final long room;
  private final long[] open = new long[Kind.values().length];
  private long all;
  private long warnedNanos = System.nanoTime() - WARNING_PAUSE.toNanos();

  /// @param mostFiles not above 0 for no limit
  public SocketRoom(long mostFiles) {
    this.mostFiles = mostFiles;
    long kept = Math.max(mostFiles / KEPT_PARTS, Math.min(LEAST_KEPT, mostFiles / 2));
    room = mostFiles > 0 ? mostFiles - kept : Long.MAX_VALUE;
  }

  /// Counts a connection until it is closed, or else returns false.
  public boolean admit(Kind kind, Channel channel) {
    if (!take(kind)) {
      return false;
    }
    var _ = channel.closeFuture().addListener(_ -> count(kind, -1));
    return true;
  }

  private synchronized boolean take(Kind kind) {
    if (all < room && open[kind.ordinal()] < room - room / OTHERS_PARTS) {
      count(kind, 1);
      return true;
    }
    if (System.nanoTime() - warnedNanos >= WARNING_PAUSE.toNanos()) {
      warnedNanos = System.nanoTime();
      LOG.warn(
          "Turning connections away, since clients have {} and webhooks {} of the {} files that"
              + " this process may open. Raise `ulimit -n`",
          open[Kind.CLIENT.ordinal()],
          open[Kind.WEBHOOK.ordinal()],
          mostFiles);
    }
    return false;
  }

  private synchronized void count(Kind kind, int change) {
    open[kind.ordinal()] += change;
    all += change;
  }
}
