package dev.waypost.cluster.limit;

/// The memory for a feed reader's next page, which it gives up while it waits for news.
@FunctionalInterface
public interface FeedRoom {
  /// Returns how many items the page may have.
  int take();

  default void leave() {}
}
