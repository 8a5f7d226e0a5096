package dev.waypost.server.source;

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
/// @param partitions 0 if there is no such topic
/// @param leaderless the partitions that cannot be read
/// @param leaders how many brokers lead the others
record KafkaTopic(Id id, int partitions, List<Integer> leaderless, int leaders) {
  static final KafkaTopic NONE = new KafkaTopic(new Id("", ""), 0, List.of(), 0);

  /// Each part is empty if the brokers give none.
  record Id(String cluster, String topic) {
    /// Whether the two are known to be of different topics.
    boolean differsFrom(Id other) {
      return differ(topic, other.topic);
    }

    /// Whether they are of different clusters, as a topic and its mirror are.
    boolean isElsewhereThan(Id other) {
      return differ(cluster, other.cluster);
    }

    private static boolean differ(String one, String other) {
      return !one.isEmpty() && !other.isEmpty() && !one.equals(other);
    }
  }

  /// Asks for the cluster's id only if the topic is not the one that is `known`.
  static KafkaTopic describe(Admin admin, String name, Id known) {
    try {
      TopicDescription topic =
          Objects.requireNonNull(
              admin
                  .describeTopics(List.of(name))
                  .allTopicNames()
                  .toCompletionStage()
                  .toCompletableFuture()
                  .join()
                  .get(name));
      Uuid uuid = Objects.requireNonNullElse(topic.topicId(), Uuid.ZERO_UUID);
      String id = uuid.equals(Uuid.ZERO_UUID) ? "" : uuid.toString();
      return new KafkaTopic(
          id.equals(known.topic()) ? known : new Id(clusterOf(admin), id),
          topic.partitions().size(),
          topic.partitions().stream()
              .filter(partition -> partition.leader() == null)
              .map(TopicPartitionInfo::partition)
              .toList(),
          (int)
              topic.partitions().stream()
                  .map(TopicPartitionInfo::leader)
                  .filter(Objects::nonNull)
                  .distinct()
                  .count());
    } catch (CompletionException e) {
      if (e.getCause() instanceof UnknownTopicOrPartitionException) {
        return NONE;
      }
      throw new IllegalStateException("cannot look up the topic " + name, e.getCause());
    }
  }

  private static String clusterOf(Admin admin) {
    return Objects.requireNonNullElse(
        admin.describeCluster().clusterId().toCompletionStage().toCompletableFuture().join(), "");
  }
}
