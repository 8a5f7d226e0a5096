package dev.waypost.cluster.peer;

/// A node and the address at which the others reach it.
public record Peer(NodeId id, Address address) {
  @Override
  public String toString() {
    return id + " at " + address;
  }
}
