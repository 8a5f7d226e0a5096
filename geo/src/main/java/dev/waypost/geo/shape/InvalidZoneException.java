package dev.waypost.geo.shape;

/// A zone that is refused. The message gives the cause in words fit for its author; the caller adds
/// the zone's name.
public final class InvalidZoneException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  public InvalidZoneException(String cause) {
    super(cause);
  }
}
