package dev.waypost.model;

/// A device was judged at another time than it gave.
///
/// @param key its [DeviceKey]
/// @param skippedFromMillis with `skippedToMillis`, the time that its clock was taken to have leapt
///   over. They are equal if the doubt was of another kind
public record ClockDoubt(byte[] key, long skippedFromMillis, long skippedToMillis) {}
