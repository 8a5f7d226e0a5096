package dev.waypost.cluster.feed;

import dev.waypost.model.AlertTypes;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.util.List;
import java.util.stream.Stream;

/// What a reader of the [Feed] takes from the alert log.
///
/// @param types shards may leave out alerts of any other. Those of release 0.5.0 do not
/// @param groups of devices, or none for all
public record Subject(Kind kind, AlertTypes types, List<String> groups) {
  public static final Subject ALERTS = alerts(AlertTypes.ALL);

  /// Every version of every closed visit. Each group of a page is then one `Correction`.
  public static final Subject VISITS = new Subject(Kind.VISITS, AlertTypes.ALL, List.of());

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
    return new Subject(Kind.ALERTS, types, List.of());
  }

  public Subject ofGroups(List<String> names) {
    return new Subject(kind, types, names);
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
    out.varint(types.bits()).varint(groups.size());
    groups.forEach(out::text);
  }

  static Subject readFrom(Kind kind, ByteReader in) {
    return in.hasMore()
        ? new Subject(
            kind, new AlertTypes(in.count()), Stream.generate(in::text).limit(in.count()).toList())
        : new Subject(kind, AlertTypes.ALL, List.of());
  }
}
