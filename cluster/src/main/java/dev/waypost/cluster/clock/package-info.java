/// The time of day, where any one node's clock may be wrong and any answer may come late.
///
/// A [ClockReading] is as wide as its round trip, a [MajorityClock] votes on such readings, and a
/// shard's [LogClock] records its [DoubtfulStamps], so that a time that may be wrong erases
/// nothing.
package dev.waypost.cluster.clock;
