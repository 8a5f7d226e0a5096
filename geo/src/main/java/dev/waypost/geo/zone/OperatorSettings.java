package dev.waypost.geo.zone;

/// What the engine must know about an operator. It is versioned with the zones, so that every
/// replica changes rules at the same log entry.
public record OperatorSettings(String name, boolean strict) {}
