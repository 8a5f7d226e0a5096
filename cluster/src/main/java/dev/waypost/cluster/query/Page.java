package dev.waypost.cluster.query;

import org.jspecify.annotations.Nullable;

/// Part of an answer. `cursor` asks for the next part, and is null after the last.
public record Page<T>(T items, @Nullable String cursor) {}
