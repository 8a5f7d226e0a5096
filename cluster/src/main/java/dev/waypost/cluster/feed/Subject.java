package dev.waypost.cluster.feed;

/// What a reader of the [Feed] takes from the alert log.
public enum Subject {
  ALERTS("feed.read/1"),

  /// Every version of every closed visit. Each group of a page is then one `Correction`.
  VISITS("feed.visits/1");

  /// What a shard is asked.
  final String question;

  Subject(String question) {
    this.question = question;
  }
}
