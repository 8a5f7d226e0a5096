package dev.waypost.store;

import dev.waypost.model.ClusterEvent;
import dev.waypost.model.Hindrance;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.Rules;

/// How some rows came to be logged.
///
/// @param receivedMillis for those that have no such time of their own
/// @param version see [PositionCursor#markedVersion]
/// @param hindrance in an entry's, that which every operator had
record Logging(
    long receivedMillis,
    long loggedMillis,
    long version,
    Rules rules,
    ClusterEvent event,
    Hindrance hindrance) {
  /// For rows that come from no entry.
  static final Logging NONE = ofEntry(0, 0, Hindrance.NONE);

  /// @param arrival see [Arrival]
  static Logging ofEntry(long arrival, long version, Hindrance ofEveryone) {
    return new Logging(
        Arrival.receivedMillis(arrival),
        Arrival.loggedMillis(arrival),
        version,
        Arrival.rules(arrival),
        ClusterEvent.NONE,
        ofEveryone);
  }

  /// What a row says of itself, if it has been logged before, and otherwise this.
  Logging orThatOf(PositionCursor row) {
    Rules own = row.rules();
    return own == null
        ? this
        : new Logging(
            receivedMillis,
            row.loggedAtMillis(),
            row.markedVersion(),
            own,
            row.event(),
            row.hindrance());
  }
}
