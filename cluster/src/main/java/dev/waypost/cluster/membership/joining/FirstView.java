package dev.waypost.cluster.membership.joining;

import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.Delta;
import dev.waypost.cluster.control.Mirror;
import dev.waypost.cluster.peer.Address;
import dev.waypost.cluster.peer.Json;
import dev.waypost.cluster.peer.Method;
import dev.waypost.cluster.peer.Peers;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/// Hands the whole control view to a node that has none. Hundreds may ask one join address at once,
/// for a view whose size grows with their number, so it is packed at most once a second. The asker
/// catches up from there.
final class FirstView {
  private static final Method<Boolean, byte[]> FETCH =
      new Method<>("node.view", Boolean.class, byte[].class);
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final long REPACK_NANOS = Duration.ofSeconds(1).toNanos();

  private final Peers peers;
  private final Mirror mirror;
  private byte[] packed = {};
  private long packedNanos;

  FirstView(Peers peers, Mirror mirror) {
    this.peers = peers;
    this.mirror = mirror;
    peers.register(FETCH, _ -> pack());
  }

  ControlView fetchFrom(Address source) throws IOException {
    byte[] bytes = Peers.await(peers.callAt(source, FETCH, true, TIMEOUT));
    try (InputStream in = new GZIPInputStream(new ByteArrayInputStream(bytes))) {
      return Json.read(in.readAllBytes(), Delta.class).toView(peers);
    }
  }

  private synchronized byte[] pack() throws IOException {
    if (packed.length == 0 || System.nanoTime() - packedNanos > REPACK_NANOS) {
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      try (OutputStream out = new GZIPOutputStream(bytes)) {
        out.write(Json.write(Delta.toSend(mirror.view(), 0, peers)));
      }
      packed = bytes.toByteArray();
      packedNanos = System.nanoTime();
    }
    return packed;
  }
}
