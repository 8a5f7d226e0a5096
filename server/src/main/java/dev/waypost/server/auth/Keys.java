package dev.waypost.server.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.CountedRows;
import dev.waypost.cluster.control.PauseWatch;
import dev.waypost.cluster.control.Table;
import dev.waypost.cluster.doubt.Doubt;
import dev.waypost.cluster.doubt.HeldBackException;
import dev.waypost.cluster.doubt.SuspendedKeys;
import dev.waypost.cluster.membership.joining.Founding;
import dev.waypost.cluster.peer.JoinSecret;
import dev.waypost.model.AlertIds;
import dev.waypost.server.problem.Problem;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Issues, checks and revokes operators' keys. The control group holds only their hashes, and every
/// node checks against its own copy, so keys keep working while that group is down.
///
/// ```
/// wp_ | 12 hex id | _ | 8 hex seal | 40 hex secret
/// ```
///
/// The seal is derived from the id and the cluster's secret. It grants nothing: it tells a key that
/// this node has yet to hear of from a wrong one, so that wrong ones never load the control group.
public final class Keys implements Authenticator {
  private static final int MAX_LIVE_PER_OPERATOR = 1_000;
  private static final int REVOKED_KEPT_PER_OPERATOR = 1_000;
  public static final Table<Stored> TABLE = new Table<>(SuspendedKeys.KEYS_TABLE, Stored.class);
  private static final String PREFIX = "wp_";
  private static final int ID_BYTES = 6;
  private static final int SEAL_BYTES = 4;
  private static final int SECRET_BYTES = 20;
  private static final int ID_END = PREFIX.length() + 2 * ID_BYTES;
  private static final HexFormat HEX = HexFormat.of();

  /// A key as the cluster remembers it. The newest revoked ones stay, to be refused without asking.
  public record Stored(
      String id,
      String operator,
      Set<Scope> scopes,
      String label,
      long createdMillis,
      boolean revoked,
      byte[] sha256,
      boolean ignoresOperator) {
    public Stored asRevoked() {
      return new Stored(id, operator, scopes, label, createdMillis, true, sha256, ignoresOperator);
    }
  }

  /// A new key. This is the only time that its text is known.
  public record Issued(Stored stored, String key) {}

  /// The admin key, worked out once for all requests.
  private record Admin(AdminKey key, byte[] text, Caller holder) {
    Admin(AdminKey key, JoinSecret secret) {
      this(key, key.text(secret).getBytes(UTF_8), key.holder());
    }
  }

  private final Control control;
  private final PauseWatch pauses;
  private final JoinSecret secret;
  private final Supplier<UUID> seeds;
  private volatile Admin admin;

  public Keys(Control control, PauseWatch pauses, JoinSecret secret) {
    this(control, pauses, secret, UUID::randomUUID);
  }

  private Keys(Control control, PauseWatch pauses, JoinSecret secret, Supplier<UUID> seeds) {
    this.seeds = seeds;
    this.control = control;
    this.pauses = pauses;
    this.secret = secret;
    this.admin = new Admin(AdminKey.FIRST, secret);
  }

  /// The keys as a request may change them: see [RequestControl]. All its copies issue one key.
  public Keys actingFor(Request request) {
    return new Keys(new RequestControl(control, request), pauses, secret, request::id);
  }

  /// Blocks until the key is stored.
  public Issued issue(String operator, Set<Scope> scopes, String label) {
    return issue(operator, scopes, label, false);
  }

  /// @param ignoresOperator as in [Caller]
  public Issued issue(String operator, Set<Scope> scopes, String label, boolean ignoresOperator) {
    String hex = HEX.formatHex(secret.derive("key " + seeds.get(), ID_BYTES + SECRET_BYTES));
    String id = hex.substring(0, 2 * ID_BYTES);
    String key = sealed(id) + hex.substring(id.length());
    var stored =
        new Stored(
            id,
            operator,
            EnumSet.copyOf(scopes),
            label,
            System.currentTimeMillis(),
            false,
            sha256(key.getBytes(UTF_8)),
            ignoresOperator);
    CountedRows.add(control, "keys of " + operator, view -> addition(view, stored));
    return new Issued(control.view().get(TABLE, id).orElse(stored), key);
  }

  private static Change addition(ControlView view, Stored stored) {
    Change change = new Change();
    if (view.get(TABLE, stored.id()).isPresent()) {
      return change;
    }
    Collection<Stored> own = view.ofOperator(TABLE, stored.operator());
    if (own.stream().filter(key -> !key.revoked()).count() >= MAX_LIVE_PER_OPERATOR) {
      throw new Problem(
          409, "an operator may have %d keys; revoke one first".formatted(MAX_LIVE_PER_OPERATOR));
    }
    own.stream()
        .filter(Stored::revoked)
        .sorted(Comparator.comparingLong(Stored::createdMillis).reversed())
        .skip(REVOKED_KEPT_PER_OPERATOR)
        .limit(MAX_LIVE_PER_OPERATOR)
        .forEach(old -> change.delete(TABLE, old.id()));
    return change.put(TABLE, stored.id(), stored);
  }

  /// Returns the live keys of `operator`, or of all if it is null, as the cluster has them now.
  public List<Stored> list(@Nullable String operator) {
    return control.refresh().ofOperator(TABLE, operator).stream()
        .filter(key -> !key.revoked())
        .toList();
  }

  /// Revokes a key of `operator`, or of any if it is null. Revoking again is harmless.
  public void revoke(@Nullable String operator, String id) {
    control.update(
        TABLE,
        id,
        found -> {
          Stored key =
              found
                  .filter(stored -> belongs(stored, operator))
                  .orElseThrow(() -> Problem.notFound("there is no key with id '" + id + "'"));
          return Optional.of(key.asRevoked());
        });
  }

  /// Revokes the admin key, and returns the one that replaces it.
  public String rotateAdminKey() {
    String cluster = Founding.in(control.view()).map(Founding::clusterId).orElse("");
    byte[] chance = secret.derive("admin step " + cluster + " " + seeds.get(), Long.BYTES);
    return control
        .update(
            AdminKey.TABLE,
            AdminKey.ROW,
            key -> Optional.of(key.orElse(AdminKey.FIRST).next(ByteBuffer.wrap(chance).getLong())))
        .orElseThrow()
        .text(secret);
  }

  /// Waits until no part of the cluster can save an edit for a key that this node knows to be
  /// revoked. Returns what to tell the caller if that could not be confirmed.
  public Optional<String> awaitRevoked() {
    return Optional.of(control.spread())
        .filter(unaware -> !unaware.isEmpty())
        .map(
            unaware ->
                "the revocation is stored, but most nodes of "
                    + String.join(", ", unaware)
                    + " have not confirmed it. If they are running, the revoked key works there"
                    + " until they rejoin");
  }

  @Override
  public @Nullable Caller recognise(String key) {
    Caller holder = holderOf(key);
    return holder == null || isSuspended(holder) ? null : holder;
  }

  private @Nullable Caller holderOf(String key) {
    pauses.awaitNews();
    byte[] bytes = key.getBytes(UTF_8);
    Admin current = admin();
    if (MessageDigest.isEqual(bytes, current.text())) {
      return current.holder();
    }
    Stored stored = find(idOf(key));
    return stored != null
            && !stored.revoked()
            && MessageDigest.isEqual(sha256(bytes), stored.sha256())
        ? new Caller(stored.id(), stored.operator(), stored.scopes(), stored.ignoresOperator())
        : null;
  }

  @Override
  public Caller authenticate(String key) {
    String id = idOf(key);
    if ((find(id) == null && key.startsWith(sealed(id)))
        || secret.serialOf(key) > admin().key().serial()) {
      control.refresh();
    }
    Caller caller = holderOf(key);
    if (caller == null) {
      throw new Problem(401, "this key is wrong, revoked, or from another cluster");
    }
    requireUnsuspended(caller);
    return caller;
  }

  @Override
  public String labelOf(Caller caller) {
    return control.view().get(TABLE, caller.keyId()).map(Stored::label).orElse("");
  }

  @Override
  public void checkLive(Caller caller) {
    pauses.awaitNews();
    if (!isLive(caller.keyId())) {
      throw new Problem(401, "this key has been revoked");
    }
    requireUnsuspended(caller);
  }

  private void requireUnsuspended(Caller caller) {
    if (isSuspended(caller)) {
      throw Problem.of(
          new HeldBackException("after a restore or an override, keys are suspended", Doubt.KEYS));
    }
  }

  private boolean isSuspended(Caller caller) {
    return caller.operator() != null && SuspendedKeys.in(control.view());
  }

  /// As far as this node has heard.
  public boolean isLive(String keyId) {
    Stored stored = find(keyId);
    return stored == null ? keyId.equals(admin().holder().keyId()) : !stored.revoked();
  }

  @Override
  public void checkAfresh(Caller caller) {
    control.newestInReach();
    checkLive(caller);
  }

  private Admin admin() {
    Admin known = admin;
    AdminKey current = AdminKey.in(control.view());
    if (!known.key().equals(current)) {
      known = new Admin(current, secret);
      admin = known;
    }
    return known;
  }

  private @Nullable Stored find(String id) {
    return control.view().get(TABLE, id).orElse(null);
  }

  private String sealed(String id) {
    return PREFIX + id + "_" + HEX.formatHex(secret.derive("key seal " + id, SEAL_BYTES));
  }

  private static boolean belongs(Stored key, @Nullable String operator) {
    return operator == null || key.operator().equals(operator);
  }

  private static String idOf(String key) {
    return key.length() < ID_END ? "" : key.substring(PREFIX.length(), ID_END);
  }

  /// A fast hash is enough: a key has 160 random bits, so there is no dictionary to try.
  private static byte[] sha256(byte[] key) {
    return AlertIds.sha256().digest(key);
  }
}
