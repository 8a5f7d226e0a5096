/// What sources and sinks both need of Kafka's clients.
package dev.waypost.server.kafka;
