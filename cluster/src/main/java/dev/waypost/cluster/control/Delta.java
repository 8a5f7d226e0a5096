package dev.waypost.cluster.control;

import java.util.List;

/// The rows that bring a view at version `since`, or any later one, up to `version`. When `since`
/// is 0 they are the whole state.
record Delta(long since, long version, List<Row> rows) {}
