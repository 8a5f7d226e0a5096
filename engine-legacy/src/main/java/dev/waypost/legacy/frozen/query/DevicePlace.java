package dev.waypost.legacy.frozen.query;

/// A device's last believed position, and the number of zones that it is in.
public record DevicePlace(
    String device,
    long epoch,
    long seq,
    long timeMillis,
    int latE7,
    int lonE7,
    boolean moving,
    double exitMarginMeters,
    int zones) {}
