/// The ways in that fleets already have: OsmAnd, Traccar's forwarding, MQTT and Kafka. Each turns
/// its messages into rows through [dev.waypost.server.tracker.MessageFormat], and acknowledges them
/// only once [dev.waypost.server.ingest.Ingest] has seen them saved.
package dev.waypost.server.tracker;
