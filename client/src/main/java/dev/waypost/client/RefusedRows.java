package dev.waypost.client;

/// Takes back the positions of an operator that the cluster goes on refusing, so that they do not
/// fill the window of a sender that others share.
@FunctionalInterface
public interface RefusedRows {
  /// Runs on the sender's own thread, so it must not send, and holds the sender up while it runs.
  /// If it throws, the sender ends.
  ///
  /// @param cause names the [WaypostException#operator]
  /// @param rows may be sent again later, with a [PositionSender]. Each device's come in order
  void takeBack(WaypostException cause, byte[] rows);
}
