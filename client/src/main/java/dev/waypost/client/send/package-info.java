/// Batching and retrying positions without reordering them. The client runs this over sockets, and
/// a node runs it over its shards for every other way in.
package dev.waypost.client.send;
