package dev.waypost.fleet.drive;

/// The ways in that a benchmark can take.
public enum Via {
  BINARY,
  /// Batches of NDJSON over HTTP.
  NDJSON,
  /// Batches of CSV over HTTP.
  CSV,
  /// One JSON position in each HTTP request.
  SINGLE,
  /// The same, but a connection sends all that it has without waiting for each answer.
  PIPELINED
}
