package dev.waypost.client.protocol;

/// Where a node speaks the binary protocol.
public record BinaryAddress(String host, int port) {
  /// Returns the binary address of the node that serves HTTP on `httpPort`.
  public static BinaryAddress besideHttp(String host, int httpPort) {
    return new BinaryAddress(host, httpPort + 1);
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
