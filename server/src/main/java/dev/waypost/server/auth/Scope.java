package dev.waypost.server.auth;

import java.util.Locale;
import java.util.Set;

/// What a key may do. No scope implies another.
public enum Scope {
  /// Send positions.
  SEND,
  /// Read alerts, positions, zones and devices.
  READ,
  /// Change zones, sinks and keys.
  MANAGE,
  /// Run the cluster and create operators. Only the admin key has it.
  ADMIN;

  /// All that an operator's key can have.
  public static final Set<Scope> OF_OPERATOR = Set.of(SEND, READ, MANAGE);

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
