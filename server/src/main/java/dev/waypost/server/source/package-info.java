/// Kafka topics as sources of positions. An offset is committed only once its rows are saved.
package dev.waypost.server.source;
