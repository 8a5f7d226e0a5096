/// A shard as several engines, each of fixed slots, which can run on different threads. Start at
/// `SlicedEngine`.
package dev.waypost.engine.slice;
