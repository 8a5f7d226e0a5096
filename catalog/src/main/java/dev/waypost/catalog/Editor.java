package dev.waypost.catalog;

/// The key that made an edit, as it was then.
///
/// @param label empty if it had none
public record Editor(String id, String label) {}
