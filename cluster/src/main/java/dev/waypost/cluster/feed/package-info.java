/// The alert log of all shards, read from any node as one feed.
package dev.waypost.cluster.feed;
