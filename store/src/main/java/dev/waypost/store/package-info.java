/// One shard replica's alert log and position archive.
///
/// [dev.waypost.store.ShardHistory] is the way in. Each kind of history is a series of immutable,
/// checksummed segment files, followed by a head in memory that the replicated log protects until a
/// checkpoint writes it out. Where segments end depends only on what was appended, so every replica
/// has the same files.
package dev.waypost.store;
