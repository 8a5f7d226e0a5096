package dev.waypost.server.source;

import dev.waypost.model.HeapPlan;

/// What one source may hold of a node's heap. All sources have a backlog at once after an outage,
/// so the share is such that as many as are allowed fit together.
record KafkaShare(long allBytes) {
  static final KafkaShare HERE = new KafkaShare(HeapPlan.HERE.bytes(HeapPlan.Part.KAFKA_FETCHES));

  /// How much to ask of each broker at a time, where so many lead the topic's partitions.
  int fetchBytes(int brokers) {
    return Math.clamp(bytes() / Math.max(1, brokers), 1, 16 << 20);
  }

  /// How many bytes of rows are saved together.
  int batchBytes() {
    return Math.clamp(bytes() / 4, 1, 1 << 20);
  }

  private long bytes() {
    return allBytes / SourcesApi.MAX_SOURCES;
  }
}
