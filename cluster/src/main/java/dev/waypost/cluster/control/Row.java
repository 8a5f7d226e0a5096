package dev.waypost.cluster.control;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import org.jspecify.annotations.Nullable;

/// A row as it is logged and sent. No `value` means that the row is deleted.
@JsonInclude(JsonInclude.Include.NON_NULL)
record Row(String table, String key, long version, @Nullable JsonNode value) {}
