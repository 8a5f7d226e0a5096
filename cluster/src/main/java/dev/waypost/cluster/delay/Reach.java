package dev.waypost.cluster.delay;

import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.peer.NodeId;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/// This node's [Contact] with each node that it watches: whom to ask next, and what is in doubt.
/// Thread-safe. Times are by [System#nanoTime].
final class Reach {
  /// Between questions to one node, while short waits may be running or an answer is missing.
  static final Duration QUICK = Duration.ofMillis(250);

  static final Duration IDLE = Duration.ofSeconds(1);

  /// The worst of all contacts.
  record Doubt(long overdueNanos, long latenessNanos) {}

  private final Map<NodeId, Contact> contacts = new LinkedHashMap<>();
  private long lookedNanos;

  Reach(long nowNanos) {
    lookedNanos = nowNanos;
  }

  /// Returns the questions that are due. To be called many times a second.
  synchronized Map<NodeId, Contact.Question> look(
      Collection<NodeId> watched, boolean quick, long nowNanos) {
    long stepNanos = Math.min(nowNanos - lookedNanos, OutageWatch.FROZEN.toNanos());
    lookedNanos = nowNanos;
    contacts.keySet().retainAll(watched);
    Map<NodeId, Contact.Question> questions = new LinkedHashMap<>();
    for (NodeId node : watched) {
      Contact contact = contacts.computeIfAbsent(node, _ -> new Contact(nowNanos));
      contact.await(stepNanos);
      Duration interval = quick || contact.isMissed(nowNanos) ? QUICK : IDLE;
      if (contact.isDue(interval, nowNanos)) {
        questions.put(node, contact.ask(interval, nowNanos));
      }
    }
    return questions;
  }

  synchronized void onAnswer(NodeId node, Contact.Question question, long nowNanos) {
    Contact contact = contacts.get(node);
    if (contact != null) {
      contact.onAnswer(question, nowNanos);
    }
  }

  /// Returns whether the node has just died.
  synchronized boolean onUnreachable(NodeId node, Contact.Question question, long nowNanos) {
    Contact contact = contacts.get(node);
    return contact != null && contact.onUnreachable(question, nowNanos);
  }

  synchronized Doubt doubt(long nowNanos) {
    long overdueNanos = 0;
    long latenessNanos = 0;
    for (Contact contact : contacts.values()) {
      overdueNanos = Math.max(overdueNanos, contact.overdueNanos(nowNanos));
      latenessNanos = Math.max(latenessNanos, contact.latenessNanos());
    }
    return new Doubt(overdueNanos, latenessNanos);
  }

  /// Of a shard whose voters are not our neighbours, it is known only when none of those answers.
  synchronized boolean isCutOffFrom(GroupPlacement shard, NodeId self) {
    return (mostAreCutOff(shard.replicas()) && mostAreCutOff(shard.wanted()))
        || (!shard.holders().contains(self)
            && !contacts.isEmpty()
            && contacts.values().stream().allMatch(Contact::isCutOff));
  }

  private boolean mostAreCutOff(List<NodeId> voters) {
    int silent = 0;
    for (NodeId voter : voters) {
      Contact contact = contacts.get(voter);
      silent += contact != null && contact.isCutOff() ? 1 : 0;
    }
    return silent > voters.size() / 2;
  }
}
