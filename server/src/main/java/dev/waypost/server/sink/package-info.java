/// Delivers the alert log to webhooks and Kafka, at least once and in order for each device.
///
/// A sink is a row in the control group. The owner of each shard runs one
/// [dev.waypost.server.sink.SinkLane] for it, which reads the log like any reader and keeps its
/// place in the shard itself, so the next owner carries on from there.
package dev.waypost.server.sink;
