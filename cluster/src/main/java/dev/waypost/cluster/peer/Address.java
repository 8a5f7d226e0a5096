package dev.waypost.cluster.peer;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.Comparator;

/// Where a node listens. `port` serves HTTP, and the node's other ports follow it.
///
/// @param host a name, an IPv4 address, or an IPv6 address in brackets
public record Address(String host, int port) implements Comparable<Address> {
  /// How many consecutive ports a node uses.
  public static final int PORTS = 4;

  private static final int HIGHEST_PORT = 65_536 - PORTS;
  private static final Comparator<Address> ORDER =
      Comparator.comparing(Address::host).thenComparingInt(Address::port);

  public Address {
    if (port < 1 || port > HIGHEST_PORT) {
      throw new IllegalArgumentException(
          "expected a port from 1 to " + HIGHEST_PORT + ", found " + port);
    }
  }

  /// Reads `HOST:PORT`, or a node's URL.
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static Address parse(String text) {
    String problem = "expected HOST:PORT, such as 10.0.0.5:7400, found '" + text + "'";
    try {
      URI uri = new URI(text.contains("://") ? text.strip() : "tcp://" + text.strip());
      if (uri.getHost() == null || uri.getPort() < 0) {
        throw new IllegalArgumentException(problem);
      }
      return new Address(uri.getHost(), uri.getPort());
    } catch (URISyntaxException e) {
      throw new IllegalArgumentException(problem, e);
    }
  }

  public int binaryPort() {
    return port + 1;
  }

  public int peerPort() {
    return port + 2;
  }

  public int mqttPort() {
    return port + 3;
  }

  @Override
  public int compareTo(Address other) {
    return ORDER.compare(this, other);
  }

  @JsonValue
  @Override
  public String toString() {
    return host + ":" + port;
  }
}
