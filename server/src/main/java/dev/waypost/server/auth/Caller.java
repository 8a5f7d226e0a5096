package dev.waypost.server.auth;

import dev.waypost.catalog.Editor;
import dev.waypost.model.Ids;
import dev.waypost.server.problem.Problem;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// The holder of a valid key.
///
/// @param operator the one operator it may act for; null for the admin key, which acts for any
/// @param ignoresOperator whether an `operator` in its positions means something else, and is not
///   read
public record Caller(
    String keyId, @Nullable String operator, Set<Scope> scopes, boolean ignoresOperator) {
  public static final Caller ADMIN = new Caller(Editor.ADMIN, null, Set.of(Scope.values()));

  public Caller(String keyId, @Nullable String operator, Set<Scope> scopes) {
    this(keyId, operator, scopes, false);
  }

  /// Throws a 403 unless the key has `scope`.
  public Caller require(Scope scope) {
    if (!scopes.contains(scope)) {
      throw Problem.forbidden(
          scope == Scope.ADMIN
              ? "this needs the admin key"
              : "this key lacks the '" + scope.label() + "' scope");
    }
    return this;
  }

  /// Returns the operator that a request acts for, given the one it names, if any.
  public String actingFor(@Nullable String named) {
    return Objects.requireNonNullElse(actingForOrAll(named), Ids.DEFAULT_OPERATOR);
  }

  /// As [#actingFor], but null, meaning all operators, when the admin key names none.
  public @Nullable String actingForOrAll(@Nullable String named) {
    if (named == null) {
      return operator;
    }
    Ids.encode("operator", named);
    if (operator != null && !operator.equals(named)) {
      throw Problem.forbidden("this key belongs to operator '" + operator + "'");
    }
    return named;
  }
}
