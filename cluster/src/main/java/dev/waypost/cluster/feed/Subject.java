package dev.waypost.cluster.feed;

import dev.waypost.model.AlertTypes;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;

/// What a reader of the [Feed] takes from the alert log.
///
/// @param types shards may leave out alerts of any other. Those of release 0.5.0 do not
public record Subject(Kind kind, AlertTypes types) {
  public static final Subject ALERTS = alerts(AlertTypes.ALL);

  /// Every version of every closed visit. Each group of a page is then one `Correction`.
  public static final Subject VISITS = new Subject(Kind.VISITS, AlertTypes.ALL);

  /// Each has a question of its own to shards.
  public enum Kind {
    ALERTS("feed.read/1"),
    VISITS("feed.visits/1");

    final String question;

    Kind(String question) {
      this.question = question;
    }
  }

  public static Subject alerts(AlertTypes types) {
    return new Subject(Kind.ALERTS, types);
  }

  /// Whether a shard may read for long and find nothing.
  boolean isRare() {
    return !types.hasAnyUsual();
  }

  /// Whether its reader may as well be given every alert.
  boolean isNearlyAll() {
    return !isRare() && equals(alerts(types));
  }

  /// All but the kind, at the end of a request.
  void writeTo(ByteWriter out) {
    out.varint(types.bits());
  }

  static Subject readFrom(Kind kind, ByteReader in) {
    return new Subject(kind, in.hasMore() ? new AlertTypes(in.count()) : AlertTypes.ALL);
  }
}
