package dev.waypost.server.tracker;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/// What the brokers say of a topic just now. A consumer knows it only by name, and takes a topic
/// that was deleted and made again for the old one.
///
/// @param id empty if the brokers give none
/// @param partitions 0 if there is no such topic
/// @param leaderless the partitions that cannot be read
record KafkaTopic(String id, int partitions, List<Integer> leaderless) {
  static KafkaTopic describe(Admin admin, String name) {
    TopicDescription topic;
    try {
      topic =
          Objects.requireNonNull(
              admin
                  .describeTopics(List.of(name))
                  .allTopicNames()
                  .toCompletionStage()
                  .toCompletableFuture()
                  .join()
                  .get(name));
    } catch (CompletionException e) {
      if (e.getCause() instanceof UnknownTopicOrPartitionException) {
        return new KafkaTopic("", 0, List.of());
      }
      throw new IllegalStateException("cannot look up the topic " + name, e.getCause());
    }
    Uuid id = Objects.requireNonNullElse(topic.topicId(), Uuid.ZERO_UUID);
    return new KafkaTopic(
        id.equals(Uuid.ZERO_UUID) ? "" : id.toString(),
        topic.partitions().size(),
        topic.partitions().stream()
            .filter(partition -> partition.leader() == null)
            .map(TopicPartitionInfo::partition)
            .toList());
  }

  /// Whether two ids are known to be of different topics.
  static boolean differ(String id, String other) {
    return !id.isEmpty() && !other.isEmpty() && !id.equals(other);
  }
}
