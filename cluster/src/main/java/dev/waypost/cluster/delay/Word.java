package dev.waypost.cluster.delay;

import java.util.List;

/// What one node tells another. Its times are by the clock of whichever node holds it.
///
/// @param stirredUntilNanos until when short waits may be running somewhere in the cluster
public record Word(List<Holdup> holdups, long stirredUntilNanos) {}
