package dev.waypost.cluster.control;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.waypost.cluster.peer.Offers;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.model.Provision;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The rows that bring a view at version `since`, or any later one, up to `version`. When `since`
/// is 0 they are the whole state.
///
/// @param offered stands in for rows that are too many for a message. Until they are [#fetched],
///   `version` is 0, so no view takes it
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Delta(long since, long version, List<Row> rows, @Nullable Offered offered) {
  record Offered(long version, Offers.Offer rows) {}

  Delta(long since, long version, List<Row> rows) {
    this(since, version, rows, null);
  }

  /// For a message to a node that knows a version of the tables, or 0.
  public static Delta toSend(ControlView view, long known, Peers peers) {
    Delta all = view.since(known);
    if (!Level.rules(view).has(Provision.GROUPS_MEET_EVERY_DUTY)) {
      return all;
    }
    return peers
        .offers()
        .offerIfLong(all.rows)
        .map(offer -> new Delta(all.since, 0, List.of(), new Offered(all.version, offer)))
        .orElse(all);
  }

  /// For one that was sent to a node that knows nothing. It blocks.
  public ControlView toView(Peers peers) {
    return ControlView.of(fetched(peers));
  }

  /// With all its rows. It blocks.
  Delta fetched(Peers peers) {
    return offered == null
        ? this
        : new Delta(since, offered.version, peers.offers().fetch(offered.rows, Row[].class));
  }
}
