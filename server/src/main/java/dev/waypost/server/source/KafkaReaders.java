package dev.waypost.server.source;

import dev.waypost.cluster.control.Member;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.server.source.KafkaReader.Status;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/// Decides which sources this node reads, by asking the nodes that come before it whether they do.
/// Too many consumers do no harm, so a node that does not answer counts for none. For one thread.
final class KafkaReaders {
  /// One may be down to a pause of either node.
  private static final int MISSED_CALLS = 2;

  /// How a node's readers are doing, by their sources' names.
  record Report(Map<String, Status> sources) {}

  private static final class Contact {
    CompletableFuture<Report> call;
    Report last = new Report(Map.of());
    int missed;

    Contact(CompletableFuture<Report> call) {
      this.call = call;
    }
  }

  private final NodeId self;
  private final Function<NodeId, CompletableFuture<Report>> ask;
  private final Map<NodeId, Contact> contacts = new HashMap<>();

  KafkaReaders(NodeId self, Function<NodeId, CompletableFuture<Report>> ask) {
    this.self = self;
    this.ask = ask;
  }

  /// Never waits. To be called about twice a second.
  Set<KafkaSource> mine(Collection<KafkaSource> sources, Collection<Member> members) {
    Set<NodeId> asked = new HashSet<>();
    Set<KafkaSource> mine = new HashSet<>();
    for (KafkaSource source : sources) {
      int reading = 0;
      for (Member member : ranked(source, members)) {
        NodeId node = member.id();
        if (node.equals(self)) {
          if (isActive(member) || reading == 0) {
            mine.add(source);
          }
          break;
        }
        Contact contact = contacts.computeIfAbsent(node, _ -> new Contact(ask.apply(node)));
        if (asked.add(node)) {
          hear(node, contact);
        }
        // One that answers and has no reader is about to start it.
        Optional<Status> status = Optional.ofNullable(contact.last.sources().get(source.name()));
        if (contact.missed < MISSED_CALLS
            && status.map(Status::reading).orElse(true)
            && ++reading == source.consumers()) {
          break;
        }
      }
    }
    contacts.keySet().retainAll(asked);
    return mine;
  }

  private void hear(NodeId node, Contact contact) {
    if (contact.call.isCompletedExceptionally()) {
      contact.missed = Math.min(MISSED_CALLS, contact.missed + 1);
    } else if (contact.call.isDone()) {
      contact.missed = 0;
      contact.last = contact.call.resultNow();
    } else {
      return;
    }
    contact.call = ask.apply(node);
  }

  /// Each source ranks the nodes its own way, so a change of members moves few consumers. Nodes
  /// that are being drained come last.
  private static List<Member> ranked(KafkaSource source, Collection<Member> members) {
    return members.stream()
        .sorted(
            Comparator.comparing((Member member) -> !isActive(member))
                .thenComparingLong(
                    member ->
                        new SplittableRandom((source.name() + member.id()).hashCode()).nextLong()))
        .toList();
  }

  private static boolean isActive(Member member) {
    return member.state() == Member.State.ACTIVE;
  }
}
