package dev.waypost.server.api;

import static io.vertx.core.http.HttpMethod.DELETE;
import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.POST;

import dev.waypost.model.Ids;
import dev.waypost.server.auth.Caller;
import dev.waypost.server.auth.Keys;
import dev.waypost.server.auth.Scope;
import dev.waypost.server.http.Call;
import dev.waypost.server.http.Routes;
import dev.waypost.server.problem.Problem;
import java.time.Instant;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// `/v1/keys`: making, listing and revoking an operator's keys, and replacing the admin key.
///
/// @param takeRoom throws if the disks have no room for one more
public record KeysApi(Keys keys, Runnable takeRoom) {
  record Wanted(
      @Nullable List<@Nullable Scope> scopes,
      @Nullable String label,
      @Nullable Boolean ignoreOperator) {}

  record Rotated(String key, @Nullable String unconfirmed) {}

  record Shown(
      String id,
      @Nullable String operator,
      Set<Scope> scopes,
      @Nullable String label,
      @Nullable Boolean ignoreOperator,
      @Nullable String createdAt,
      @Nullable String key) {
    static Shown of(Keys.Stored stored, @Nullable String key) {
      return new Shown(
          stored.id(),
          stored.operator(),
          EnumSet.copyOf(stored.scopes()),
          stored.label(),
          stored.ignoresOperator() ? true : null,
          Instant.ofEpochMilli(stored.createdMillis()).toString(),
          key);
    }
  }

  public void addTo(Routes routes) {
    routes.add(POST, "/v1/keys", Scope.MANAGE, this::issue);
    routes.add(GET, "/v1/keys", Scope.MANAGE, this::list);
    routes.add(POST, "/v1/keys/admin", Scope.ADMIN, this::rotateAdminKey);
    routes.add(GET, "/v1/keys/self", null, KeysApi::self);
    routes.add(DELETE, "/v1/keys/:id", Scope.MANAGE, this::revoke);
  }

  /// A key grants only what it has itself, and by default all of that.
  private void issue(Call call) {
    Wanted wanted = call.body(Wanted.class);
    Set<Scope> scopes = EnumSet.copyOf(Scope.OF_OPERATOR);
    if (wanted.scopes() == null) {
      scopes.retainAll(call.caller().scopes());
    } else if (wanted.scopes().isEmpty() || !scopes.containsAll(wanted.scopes())) {
      throw Problem.badRequest("scopes must be one or more of send, read and manage");
    } else {
      scopes.retainAll(wanted.scopes());
      scopes.forEach(call.caller()::require);
    }
    String label = Objects.requireNonNullElse(wanted.label(), "");
    if (!label.isEmpty()) {
      Ids.encode("label", label);
    }
    takeRoom.run();
    Keys.Issued issued =
        keys.actingFor(call)
            .issue(call.operator(), scopes, label, Boolean.TRUE.equals(wanted.ignoreOperator()));
    call.header("Cache-Control", "no-store").json(201, Shown.of(issued.stored(), issued.key()));
  }

  /// A 503 would be retried, and with a key that has revoked itself that only gets a 401.
  private void revoke(Call call) {
    keys.actingFor(call).revoke(call.operatorOrAll(), call.pathParam("id"));
    Optional<String> unconfirmed = keys.awaitRevoked();
    if (unconfirmed.isPresent()) {
      throw new Problem(409, unconfirmed.get());
    }
  }

  /// Once the old key is revoked the answer is a success, so that no client drops the next.
  private void rotateAdminKey(Call call) {
    var next = new Rotated(keys.actingFor(call).rotateAdminKey(), keys.awaitRevoked().orElse(null));
    call.header("Cache-Control", "no-store").json(next.unconfirmed() == null ? 201 : 202, next);
  }

  private void list(Call call) {
    List<Shown> shown =
        keys.list(call.operatorOrAll()).stream().map(key -> Shown.of(key, null)).toList();
    call.json(Map.of("keys", shown));
  }

  private static void self(Call call) {
    Caller self = call.caller();
    call.json(
        new Shown(
            self.keyId(),
            self.operator(),
            EnumSet.copyOf(self.scopes()),
            null,
            self.ignoresOperator() ? true : null,
            null,
            null));
  }
}
