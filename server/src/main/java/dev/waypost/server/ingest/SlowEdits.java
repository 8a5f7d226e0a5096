package dev.waypost.server.ingest;

import dev.waypost.cluster.owner.FlowKey;

/// Counts as our delay the time that an operator's zone edit takes. A sender keeps its positions
/// back until the revision that governs them is acknowledged, so they are stuck behind it.
public record SlowEdits(Credit credit) {
  /// A longer request is an import. It is slow by nature, and live alerts must not wait for it.
  private static final int MOST_BYTES = 64 << 10;

  /// Makes an edit whose request had so many bytes.
  public void run(String operator, long bytes, Runnable edit) {
    if (bytes > MOST_BYTES) {
      edit.run();
      return;
    }
    Credit.Grant delay = credit.take(new FlowKey(operator, false), 0);
    try {
      edit.run();
    } finally {
      delay.cancel();
    }
  }
}
