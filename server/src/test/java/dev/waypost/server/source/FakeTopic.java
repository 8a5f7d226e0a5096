package dev.waypost.server.source;

import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsResult;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.Uuid;

/// A topic in memory with one consumer at a time, for races that a real broker cannot be held in.
final class FakeTopic {
  private final String name;
  private final List<TopicPartition> partitions;
  private final Map<TopicPartition, List<ConsumerRecord<byte[], byte[]>>> logs = new HashMap<>();
  private final Map<TopicPartition, OffsetAndMetadata> commits = new HashMap<>();
  private boolean rebalances;
  private long polled;

  FakeTopic(String name, int count) {
    this.name = name;
    partitions = IntStream.range(0, count).mapToObj(i -> new TopicPartition(name, i)).toList();
    partitions.forEach(partition -> logs.put(partition, new ArrayList<>()));
  }

  synchronized void produce(byte[] key, byte[] value) {
    var partition = partitions.get(Math.floorMod(Arrays.hashCode(key), partitions.size()));
    var log = logs.get(partition);
    log.add(new ConsumerRecord<>(name, partition.partition(), log.size(), key, value));
  }

  /// The sum of the committed offsets.
  synchronized int committed() {
    return (int) commits.values().stream().mapToLong(OffsetAndMetadata::offset).sum();
  }

  /// Whether the commits say that every record has been read.
  synchronized boolean isAllNoted() {
    return commits.size() == partitions.size()
        && partitions.stream()
            .allMatch(
                each ->
                    commits
                        .get(each)
                        .metadata()
                        .matches("(?i).*read_?to\":" + logs.get(each).size() + ",.*"));
  }

  synchronized long polled() {
    return polled;
  }

  /// The next poll takes all partitions away, and gives them back.
  synchronized void rebalance() {
    rebalances = true;
  }

  Admin admin() {
    var broker = new Node(0, "none", 1);
    var infos =
        partitions.stream()
            .map(each -> new TopicPartitionInfo(each.partition(), broker, List.of(), List.of()))
            .toList();
    var described = new TopicDescription(name, false, infos, Set.of(), Uuid.ZERO_UUID);
    var result =
        new DescribeTopicsResult(null, Map.of(name, KafkaFuture.completedFuture(described))) {};
    return (Admin)
        Proxy.newProxyInstance(
            Admin.class.getClassLoader(), new Class<?>[] {Admin.class}, (_, _, _) -> result);
  }

  Consumer<byte[], byte[]> newConsumer() {
    return new Reader();
  }

  @SuppressWarnings("UnsynchronizedOverridesSynchronized") // One thread uses it.
  private final class Reader extends MockConsumer<byte[], byte[]> {
    private final Map<TopicPartition, Long> positions = new HashMap<>();
    private ConsumerRebalanceListener listener;

    Reader() {
      super("earliest");
    }

    @Override
    public void subscribe(Collection<String> topics, ConsumerRebalanceListener given) {
      listener = given;
      assign(partitions);
      FakeTopic.this.rebalance();
    }

    @Override
    public ConsumerRecords<byte[], byte[]> poll(Duration wait) {
      LockSupport.parkNanos(Math.min(wait.toNanos(), 5_000_000));
      synchronized (FakeTopic.this) {
        if (rebalances) {
          rebalances = false;
          listener.onPartitionsRevoked(Set.copyOf(positions.keySet()));
          partitions.forEach(partition -> positions.put(partition, 0L));
          listener.onPartitionsAssigned(partitions);
        }
        Map<TopicPartition, List<ConsumerRecord<byte[], byte[]>>> records = new HashMap<>();
        Map<TopicPartition, OffsetAndMetadata> ends = new HashMap<>();
        for (TopicPartition partition : partitions) {
          var log = logs.get(partition);
          int from = positions.get(partition).intValue();
          int to = Math.min(log.size(), from + 16);
          if (from < to && !paused().contains(partition)) {
            records.put(partition, List.copyOf(log.subList(from, to)));
            ends.put(partition, new OffsetAndMetadata(to, Optional.empty(), ""));
            positions.put(partition, (long) to);
            polled += to - from;
          }
        }
        return new ConsumerRecords<>(records, ends);
      }
    }

    @Override
    public void seek(TopicPartition partition, OffsetAndMetadata offset) {
      positions.put(partition, offset.offset());
    }

    @Override
    public void commitSync(Map<TopicPartition, OffsetAndMetadata> offsets) {
      synchronized (FakeTopic.this) {
        commits.putAll(offsets);
      }
    }

    @Override
    public Map<TopicPartition, OffsetAndMetadata> committed(Set<TopicPartition> asked) {
      synchronized (FakeTopic.this) {
        return Map.copyOf(commits);
      }
    }

    @Override
    public Map<TopicPartition, Long> endOffsets(Collection<TopicPartition> asked) {
      return Map.of();
    }

    @Override
    public OptionalLong currentLag(TopicPartition partition) {
      return OptionalLong.empty();
    }
  }
}
