package dev.waypost.catalog;

/// The key that made an edit, as it was then.
///
/// @param label empty if it had none
public record Editor(String id, String label) {
  /// How the id of every admin key begins. Any other key's is hexadecimal.
  public static final String ADMIN = "admin";

  boolean isAdmin() {
    return id.startsWith(ADMIN);
  }
}
