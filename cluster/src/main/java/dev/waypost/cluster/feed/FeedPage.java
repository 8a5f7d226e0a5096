package dev.waypost.cluster.feed;

/// Some of the feed. Each device's alerts are in order, within a page and from page to page.
///
/// @param groups the stored bytes, for an [AlertCursor]
/// @param alerts how many alerts they hold
/// @param cursor where the next page starts
/// @param caughtUp whether the cursor is certainly past every alert that was logged before the
///   request began
public record FeedPage(byte[] groups, int alerts, FeedCursor cursor, boolean caughtUp) {
  FeedPage unconfirmed() {
    return new FeedPage(groups, alerts, cursor, false);
  }
}
