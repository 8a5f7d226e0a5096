package dev.waypost.cluster.membership.joining;

import dev.waypost.cluster.control.Member;
import dev.waypost.cluster.control.Mirror;
import dev.waypost.cluster.peer.Address;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/// Where nodes are: where their heartbeats say, or else where the control tables do. Thread-safe.
public final class AddressBook {
  private static final long ALIVE_NANOS = Duration.ofSeconds(4).toNanos();

  private record Contact(Address address, long nanos) {
    boolean isRecent() {
      return System.nanoTime() - nanos < ALIVE_NANOS;
    }
  }

  private final Mirror mirror;
  private final Map<NodeId, Contact> contacts = new ConcurrentHashMap<>();

  public AddressBook(Mirror mirror) {
    this.mirror = mirror;
  }

  public Optional<Address> addressOf(NodeId node) {
    Contact contact = contacts.get(node);
    return contact != null && contact.isRecent()
        ? Optional.of(contact.address())
        : mirror.view().member(node).map(Member::address);
  }

  void heardFrom(Peer peer) {
    if (contacts.put(peer.id(), new Contact(peer.address(), System.nanoTime())) == null) {
      contacts.values().removeIf(contact -> !contact.isRecent());
    }
  }

  /// Known only of nodes that share a group with this one.
  public boolean isAlive(NodeId node) {
    Contact contact = contacts.get(node);
    return contact != null && contact.isRecent();
  }

  List<Address> heardLately() {
    return contacts.values().stream().filter(Contact::isRecent).map(Contact::address).toList();
  }
}
