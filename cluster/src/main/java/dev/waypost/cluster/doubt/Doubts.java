package dev.waypost.cluster.doubt;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/// The parts of one node that may hold something back until an administrator confirms it. The
/// status shows what they wait for. Thread-safe.
public final class Doubts {
  public interface Source {
    /// Whole sentences that say what is held back, why, and what a confirmation would mean. Empty
    /// while nothing is. It must not block.
    Optional<String> reason();

    /// Takes the administrator's word, for good. It may be repeated.
    void confirm() throws IOException;
  }

  private final Map<Doubt, Source> sources = new ConcurrentHashMap<>();

  public <T extends Source> T add(Doubt doubt, T source) {
    sources.put(doubt, source);
    return source;
  }

  /// The reasons, by [Doubt#word].
  public Map<String, String> open() {
    Map<String, String> open = new HashMap<>();
    sources.forEach((doubt, source) -> source.reason().ifPresent(r -> open.put(doubt.word(), r)));
    return open;
  }

  public void confirm(Doubt doubt) throws IOException {
    Source source = sources.get(doubt);
    if (source != null && source.reason().isPresent()) {
      source.confirm();
    }
  }
}
