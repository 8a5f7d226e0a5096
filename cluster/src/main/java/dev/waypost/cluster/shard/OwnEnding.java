package dev.waypost.cluster.shard;

import dev.waypost.cluster.raft.Machine.Capture;
import dev.waypost.engine.ShardEngine;
import dev.waypost.model.Provision;
import dev.waypost.model.Rules;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.ref.SoftReference;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// A standby's copy of its state at an entry of which the owner writes a checkpoint. That
/// checkpoint ends in the same bytes, so they need not be sent. If it does not, or has other notes,
/// one of the two is wrong. Safe for any thread.
final class OwnEnding {
  private static final Logger LOG = LoggerFactory.getLogger(OwnEnding.class);

  private record Kept(
      long index, long stamp, Rules rules, Map<String, byte[]> notes, ShardEngine.Saved engine) {}

  private final String group;
  private final ShardMetrics metrics;

  /// No memory is set aside for it, so it goes if the heap is short.
  private volatile SoftReference<Kept> kept = new SoftReference<>(null);

  OwnEnding(String group, ShardMetrics metrics) {
    this.group = group;
    this.metrics = metrics;
  }

  /// The caller holds the state's monitor.
  void keep(long index, ShardState state) {
    Rules rules = state.engine().rules();
    kept =
        new SoftReference<>(
            new Kept(
                index, state.ledger().stamp(), rules, state.captureNotes(), state.captureEngine()));
  }

  void drop() {
    kept.clear();
  }

  /// The ending has failed the owner's checksum.
  void onDiffers() {
    Kept own = kept.get();
    if (own != null) {
      report(own, "devices");
    }
  }

  /// Compares the notes with those in the owner's checkpoint, if that is of the same entry.
  void compare(Preamble owners) {
    Kept own = kept.get();
    if (own != null && own.stamp == owners.ledger().stamp()) {
      Stream.concat(own.notes.keySet().stream(), owners.notes().keySet().stream())
          .filter(key -> !Arrays.equals(own.notes.get(key), owners.notes().get(key)))
          .findFirst()
          // The rest of a key may name a device.
          .ifPresent(key -> report(own, "notes under '" + key.split("\\P{Alpha}", 2)[0] + "'"));
    }
  }

  /// Earlier rules let replicas keep the same state in different forms.
  private void report(Kept own, String what) {
    if (own.rules.has(Provision.STATE_HAS_ONE_FORM)) {
      metrics.unmatched.increment();
      LOG.error("The owner's checkpoint of {} differs from this standby in its {}", group, what);
    }
  }

  Optional<Capture> at(long index) {
    return Optional.ofNullable(kept.get())
        .filter(own -> own.index == index)
        .map(own -> counted(own.engine));
  }

  private Capture counted(ShardEngine.Saved saved) {
    return new Capture() {
      @Override
      public void writeTo(OutputStream out) throws IOException {
        saved.writeTo(out);
      }

      @Override
      public void saved() {
        metrics.matched.increment();
        saved.release();
      }
    };
  }
}
