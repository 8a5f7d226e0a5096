package dev.waypost.cluster.membership.joining;

import java.util.ArrayDeque;
import java.util.Deque;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// What a node has opened, to be closed in the opposite order.
public final class Parts implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Parts.class);

  private final Deque<AutoCloseable> open = new ArrayDeque<>();

  public synchronized <T extends AutoCloseable> T add(T part) {
    open.push(part);
    return part;
  }

  /// Closes all, whatever fails. More may be added afterwards.
  @Override
  public synchronized void close() {
    for (AutoCloseable part; (part = open.poll()) != null; ) {
      try {
        part.close();
      } catch (Exception e) {
        LOG.warn("Could not close {}", part.getClass().getSimpleName(), e);
      }
    }
  }
}
