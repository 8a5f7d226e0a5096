package dev.waypost.server.http;

import dev.waypost.server.problem.Problem;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// The query parameters that one request takes. Any other is refused, and so is a repeat of one
/// that takes a single value: passing over it would answer another question, or act for another
/// operator.
///
/// @param open whether the query belongs to a tracker's protocol, and may carry anything
record Parameters(Set<String> names, Set<String> repeatable, boolean open) {
  static final Parameters NONE = new Parameters(Set.of(), Set.of(), false);
  static final Parameters ANY = new Parameters(Set.of(), Set.of(), true);

  /// Passing over an empty one, as from an unset variable, would change what is asked.
  private static final Set<String> NARROWING =
      Set.of(
          "operator",
          "from",
          "to",
          "exited_from",
          "exited_to",
          "effective_at",
          "free_s",
          "hours",
          "join_gap_s",
          "min_dwell_s");

  /// Returns each parameter's values, or throws a 400.
  Map<String, List<String>> read(@Nullable String query) {
    if (query == null) {
      return Map.of();
    }
    if (open) {
      return QueryText.decodeLeniently(QueryText.ofRequest(query));
    }
    Map<String, List<String>> given = decode(query);
    given.forEach(this::check);
    return given;
  }

  boolean has(String name) {
    return open || names.contains(name);
  }

  private void check(String name, List<String> values) {
    if (!names.contains(name)) {
      throw Problem.badRequest(
          "this request has no parameter '%s'; it takes %s"
              .formatted(name, names.isEmpty() ? "none" : String.join(", ", names)));
    }
    if (NARROWING.contains(name) && values.contains("")) {
      throw Problem.badRequest(
          "the parameter '" + name + "' is empty; give it a value, or leave it out");
    }
    if (values.size() > 1 && !repeatable.contains(name)) {
      throw Problem.badRequest("the parameter '" + name + "' takes one value, and is repeated");
    }
  }

  private static Map<String, List<String>> decode(String query) {
    try {
      return QueryText.decode(QueryText.ofRequest(query));
    } catch (IllegalArgumentException _) {
      throw Problem.badRequest("the query has a malformed % escape");
    }
  }
}
