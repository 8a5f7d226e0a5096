package dev.waypost.e2e;

import dev.waypost.cluster.identity.Identity;
import dev.waypost.fleet.local.LocalNode;
import java.io.IOException;

/// Reads a node's id from its folder. The cluster's status ties an id to a process only if that
/// answered the very survey.
final class NodeIds {
  private NodeIds() {}

  static String of(LocalNode node) throws IOException {
    return Identity.read(node.dataFolder().resolve("state")).orElseThrow().id().text();
  }
}
