package dev.waypost.server.auth;

import dev.waypost.catalog.Editor;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.Table;
import dev.waypost.cluster.peer.JoinSecret;

/// Which of the keys that derive from the join secret is the admin key now. Every node can work it
/// out, so whoever steals and replaces it cannot lock the administrator out.
///
/// @param serial 0 at first. It rises by random steps, so that a cluster restored from an older
///   backup does not issue a key for a second time.
public record AdminKey(long serial) {
  public static final Table<AdminKey> TABLE = new Table<>("admin-key", AdminKey.class);
  static final String ROW = "current";
  public static final AdminKey FIRST = new AdminKey(0);

  public static AdminKey in(ControlView view) {
    return view.get(TABLE, ROW).orElse(FIRST);
  }

  public String text(JoinSecret secret) {
    return secret.adminKey(serial);
  }

  AdminKey next(long chance) {
    return new AdminKey(serial + 1 + Math.floorMod(chance, 1L << 40));
  }

  public Caller holder() {
    return new Caller(Editor.ADMIN + "-" + Long.toHexString(serial), null, Caller.ADMIN.scopes());
  }
}
