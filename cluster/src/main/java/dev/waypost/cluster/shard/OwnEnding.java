package dev.waypost.cluster.shard;

import dev.waypost.cluster.raft.Machine.Capture;
import dev.waypost.engine.ShardEngine;
import dev.waypost.model.Provision;
import dev.waypost.model.Rules;
import io.micrometer.core.instrument.Counter;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.ref.SoftReference;
import java.util.Optional;

/// A standby's copy of its engine at an entry of which the owner writes a checkpoint. That
/// checkpoint ends in the same bytes, so they need not be sent. Safe for any thread.
final class OwnEnding {
  private final Counter matched;

  /// No memory is set aside for it, so it goes if the heap is short.
  private SoftReference<ShardEngine.Saved> engine = new SoftReference<>(null);

  private long index;
  private boolean hasOneForm;

  OwnEnding(Counter matched) {
    this.matched = matched;
  }

  synchronized void keep(long index, ShardEngine.Saved engine, Rules rules) {
    this.index = index;
    hasOneForm = rules.has(Provision.STATE_HAS_ONE_FORM);
    this.engine = new SoftReference<>(engine);
  }

  /// Whether the last that was kept has the owner's bytes unless one of the two is wrong.
  synchronized boolean hasOneForm() {
    return hasOneForm;
  }

  synchronized void drop() {
    engine.clear();
  }

  synchronized Optional<Capture> at(long wanted) {
    return Optional.ofNullable(wanted == index ? engine.get() : null).map(this::counted);
  }

  private Capture counted(ShardEngine.Saved saved) {
    return new Capture() {
      @Override
      public void writeTo(OutputStream out) throws IOException {
        saved.writeTo(out);
      }

      @Override
      public void saved() {
        matched.increment();
        saved.release();
      }
    };
  }
}
