package dev.waypost.model;

import java.io.IOException;

/// Sound data of a version that this release does not read. Unlike damage, it is never set aside,
/// rebuilt or written over, since a newer release can still use it.
public final class UnknownFormatException extends IOException {
  private UnknownFormatException(String message) {
    super(message);
  }

  /// Call it after testing the checksum, and before reading anything else.
  public static void unlessEqual(Object what, Object found, Object known)
      throws UnknownFormatException {
    if (!found.equals(known)) {
      throw new UnknownFormatException(
          "%s has format '%s', and this release reads '%s'; use the newer release that wrote it"
              .formatted(what, found, known));
    }
  }
}
