package dev.waypost.model;

/// A silent device that was judged by new zones because someone asked for it.
///
/// @param key its [DeviceKey]
/// @param editMillis the time of the last edit that applied
/// @param untilMillis up to when dated revisions applied
public record Reclassification(byte[] key, long editMillis, long untilMillis) {}
