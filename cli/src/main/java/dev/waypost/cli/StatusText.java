package dev.waypost.cli;

import static java.util.stream.Collectors.joining;

import dev.waypost.cluster.membership.status.ClusterStatus;
import dev.waypost.cluster.membership.status.ClusterStatus.Group;
import dev.waypost.cluster.peer.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// A cluster's status as tables for a terminal.
final class StatusText {
  /// In a cluster with more groups than this, only those that are not simply serving are listed.
  private static final int MAX_GROUPS_LISTED = 30;

  private StatusText() {}

  static String of(ClusterStatus status) {
    List<String> parts = new ArrayList<>();
    parts.add(
        "%s: %d of %s up, %s"
            .formatted(
                verdict(status),
                status.nodes().stream().filter(ClusterStatus.Node::up).count(),
                Words.count(status.nodes().size(), "node"),
                Words.count(status.shards().size(), "shard")));
    parts.add(
        table(
            List.of("NODE", "ADDRESS", "RACK", "STATE", "SHARDS", "OWNS", "DISK FREE", "VERSION"),
            status.nodes().stream().map(StatusText::row)));
    parts.add(
        table(
            List.of("GROUP", "STATE", "OWNER", "REPLICAS", "TERM", "ENTRY"),
            Stream.concat(
                    Stream.of(status.control(), status.catalog()),
                    status.shards().stream()
                        .filter(
                            shard ->
                                status.shards().size() <= MAX_GROUPS_LISTED
                                    || !shard.state().equals("serving")))
                .map(StatusText::row)));
    if (!status.problems().isEmpty()) {
      parts.add(String.join("\n", status.problems()));
    }
    return String.join("\n\n", parts);
  }

  private static String verdict(ClusterStatus status) {
    if (!status.serving()) {
      return "Not all groups are serving";
    }
    if (!status.healthy()) {
      return "Serving, with replicas missing";
    }
    return status.settled() ? "Healthy" : "Healthy, and balancing";
  }

  private static List<String> row(ClusterStatus.Node node) {
    Long free = node.diskFreeBytes();
    return List.of(
        node.id().text(),
        node.address().toString(),
        node.rack().isEmpty() ? "-" : node.rack(),
        node.up() ? node.state() : node.state() + ", down",
        Integer.toString(node.replicas()),
        Integer.toString(node.owns()),
        free == null ? "-" : String.format(Locale.ROOT, "%.1f GiB", free / (double) (1 << 30)),
        Objects.requireNonNullElse(node.version(), "-"));
  }

  private static List<String> row(Group group) {
    return List.of(
        group.name(),
        group.state(),
        Objects.toString(group.owner(), "-"),
        names(group.replicas())
            + (group.movingTo().isEmpty() ? "" : " > " + names(group.movingTo())),
        Long.toString(group.term()),
        Long.toString(group.appliedIndex()));
  }

  private static String names(List<NodeId> nodes) {
    return nodes.stream().map(NodeId::text).collect(joining(" "));
  }

  private static String table(List<String> header, Stream<List<String>> body) {
    List<List<String>> rows = Stream.concat(Stream.of(header), body).toList();
    String format =
        IntStream.range(0, header.size())
            .map(column -> rows.stream().mapToInt(row -> row.get(column).length()).max().orElse(1))
            .mapToObj(width -> "%-" + width + "s")
            .collect(joining("  "));
    return rows.stream()
        .map(row -> format.formatted(row.toArray()).stripTrailing())
        .collect(joining("\n"));
  }
}
