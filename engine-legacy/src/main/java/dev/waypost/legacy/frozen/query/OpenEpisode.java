package dev.waypost.legacy.frozen.query;

/// A stay that has not ended. `deviceHash` is the hash of the device's key, which pages go by.
public record OpenEpisode(
    String device,
    long deviceHash,
    String zone,
    int revision,
    String episode,
    long enteredAtMillis,
    long lastInsideAtMillis,
    long unobservedMillis,
    boolean lingered) {}
