package dev.waypost.cluster.control;

/// A table of the control group: text keys, and records stored as JSON. Every node holds every row,
/// so tables are for what is small and changes rarely.
public record Table<T>(String name, Class<T> type) {}
