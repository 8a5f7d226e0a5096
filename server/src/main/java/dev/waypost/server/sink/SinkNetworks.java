package dev.waypost.server.sink;

import dev.waypost.model.MalformedException;
import io.netty.handler.ipfilter.IpFilterRuleType;
import io.netty.handler.ipfilter.IpSubnetFilterRule;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.stream.Stream;

/// The addresses that webhooks may call: public ones, and the networks that an administrator lists.
/// Without it, any operator could make a node call the services around it.
public final class SinkNetworks {
  /// From IANA's registries of special-purpose addresses. All IPv6 outside 2000::/3 is among them.
  private static final List<IpSubnetFilterRule> NOT_PUBLIC =
      rules(
          Stream.of(
              "0.0.0.0/8",
              "10.0.0.0/8",
              "100.64.0.0/10",
              "127.0.0.0/8",
              "169.254.0.0/16",
              "172.16.0.0/12",
              "192.0.0.0/24",
              "192.0.2.0/24",
              "192.168.0.0/16",
              "198.18.0.0/15",
              "198.51.100.0/24",
              "203.0.113.0/24",
              "224.0.0.0/3",
              "::/3",
              "4000::/2",
              "8000::/1",
              "2001::/23",
              "2001:db8::/32",
              "2002::/16"));

  public static final SinkNetworks PUBLIC_ONLY = new SinkNetworks(List.of());

  @FunctionalInterface
  interface Names {
    InetAddress[] lookUp(String host) throws UnknownHostException;
  }

  private final List<IpSubnetFilterRule> allowed;
  private final Names names;

  /// Each is a network such as `10.1.0.0/16`, or `loopback`.
  public SinkNetworks(List<String> networks) {
    this(networks, InetAddress::getAllByName);
  }

  SinkNetworks(List<String> networks, Names names) {
    this.names = names;
    allowed =
        rules(
            networks.stream()
                .flatMap(
                    name ->
                        name.equals("loopback")
                            ? Stream.of("127.0.0.0/8", "::1/128")
                            : Stream.of(name)));
  }

  boolean allows(InetAddress address) {
    var socket = new InetSocketAddress(address, 0);
    return allowed.stream().anyMatch(rule -> rule.matches(socket))
        || NOT_PUBLIC.stream().noneMatch(rule -> rule.matches(socket));
  }

  /// Those of a name's addresses that may be called, of which there is at least one.
  List<InetAddress> addressesOf(String host) throws Backoff.Failure {
    try {
      List<InetAddress> addresses = Stream.of(names.lookUp(host)).filter(this::allows).toList();
      if (addresses.isEmpty()) {
        throw new Backoff.Failure(
            host
                + " is a private or loopback address; an administrator can allow it with the nodes' --sink-networks");
      }
      return addresses;
    } catch (UnknownHostException _) {
      throw new Backoff.Failure("the name " + host + " does not resolve");
    }
  }

  private static List<IpSubnetFilterRule> rules(Stream<String> networks) {
    return networks.map(SinkNetworks::rule).toList();
  }

  private static IpSubnetFilterRule rule(String network) {
    try {
      int slash = network.indexOf('/');
      return new IpSubnetFilterRule(
          InetAddress.ofLiteral(network.substring(0, slash)),
          Integer.parseInt(network.substring(slash + 1)),
          IpFilterRuleType.ACCEPT);
    } catch (IllegalArgumentException | IndexOutOfBoundsException _) {
      throw new MalformedException(
          "'" + network + "' is not a network such as 10.1.0.0/16, or loopback");
    }
  }
}
