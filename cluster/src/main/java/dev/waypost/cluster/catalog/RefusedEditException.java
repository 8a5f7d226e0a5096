package dev.waypost.cluster.catalog;

/// An edit was refused, or an earlier copy of it was. See [Catalog#refuse].
public final class RefusedEditException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int reason;

  public RefusedEditException(int reason) {
    super("this edit has been refused", null, false, false);
    this.reason = reason;
  }

  /// As it was given for the first copy.
  public int reason() {
    return reason;
  }
}
