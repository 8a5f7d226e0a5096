package dev.waypost.comparisons;

import dev.waypost.comparisons.FlinkJob.Fix;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.IntStream;
import org.apache.flink.api.common.serialization.SimpleStringSchema;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.connector.kafka.sink.KafkaRecordSerializationSchema;
import org.apache.flink.connector.kafka.sink.KafkaSink;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.connector.kafka.source.enumerator.initializer.OffsetsInitializer;
import org.apache.flink.connector.kafka.source.reader.deserializer.KafkaRecordDeserializationSchema;
import org.apache.flink.core.memory.DataInputDeserializer;
import org.apache.flink.core.memory.DataOutputSerializer;
import org.apache.flink.util.Collector;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Fresh fix and alert topics, replicated three times. One binary record per fix, keyed by device.
 */
final class Topics {
  private static final int PARTITIONS = 12;

  private final String bootstrap;
  private final String fixes = "fixes-" + System.currentTimeMillis();
  private final String alerts = "alerts-" + System.currentTimeMillis();

  Topics(String bootstrap) throws Exception {
    this.bootstrap = bootstrap;
    try (Admin admin = Admin.create(client())) {
      admin
          .createTopics(
              List.of(
                  new NewTopic(fixes, PARTITIONS, (short) 3),
                  new NewTopic(alerts, PARTITIONS, (short) 3)))
          .all()
          .get();
    }
    Thread.sleep(1500); // lets every broker learn of the new leaders
  }

  @SuppressWarnings(
      "FutureReturnValueIgnored") // The count of alerts shows that every send arrived.
  void produce(Positions p) throws IOException {
    DataOutputSerializer value = new DataOutputSerializer(64);
    try (var producer =
        new KafkaProducer<>(producer(), new ByteArraySerializer(), new ByteArraySerializer())) {
      for (int i = 0; i < p.size; i++) {
        value.clear();
        value.writeLong(p.seq[i]);
        value.writeLong(p.time[i]);
        value.writeDouble(p.lat[i]);
        value.writeDouble(p.lon[i]);
        value.writeUTF(p.operatorNames.get(p.operator[i]));
        producer.send(
            new ProducerRecord<>(
                fixes,
                p.deviceNames.get(p.device[i]).getBytes(StandardCharsets.UTF_8),
                value.getCopyOfBuffer()));
      }
    }
  }

  private static final class Decode implements KafkaRecordDeserializationSchema<Fix> {
    @Override
    public void deserialize(ConsumerRecord<byte[], byte[]> record, Collector<Fix> out)
        throws IOException {
      DataInputDeserializer in = new DataInputDeserializer(record.value());
      Fix fix = new Fix();
      fix.f0 = new String(record.key(), StandardCharsets.UTF_8);
      fix.f2 = in.readLong();
      fix.f3 = in.readLong();
      fix.f4 = in.readDouble();
      fix.f5 = in.readDouble();
      fix.f1 = in.readUTF();
      out.collect(fix);
    }

    @Override
    public TypeInformation<Fix> getProducedType() {
      return Fix.TYPE;
    }
  }

  KafkaSource<Fix> source() {
    return KafkaSource.<Fix>builder()
        .setBootstrapServers(bootstrap)
        .setTopics(fixes)
        .setGroupId(fixes)
        .setStartingOffsets(OffsetsInitializer.earliest())
        .setBounded(OffsetsInitializer.latest())
        .setProperty("max.poll.records", "5000")
        .setDeserializer(new Decode())
        .build();
  }

  KafkaSink<String> sink() {
    Properties config = producer();
    config.put("transaction.timeout.ms", "600000");
    return KafkaSink.<String>builder()
        .setBootstrapServers(bootstrap)
        .setKafkaProducerConfig(config)
        .setDeliveryGuarantee(DeliveryGuarantee.EXACTLY_ONCE)
        .setTransactionalIdPrefix(alerts)
        .setRecordSerializer(
            KafkaRecordSerializationSchema.<String>builder()
                .setTopic(alerts)
                .setKeySerializationSchema(
                    (String a) -> a.substring(0, a.indexOf(',')).getBytes(StandardCharsets.UTF_8))
                .setValueSerializationSchema(new SimpleStringSchema())
                .build())
        .build();
  }

  /** Counts what a read_committed consumer sees, until the topic has been quiet for two seconds. */
  long committedAlerts() {
    Properties config = client();
    config.put("isolation.level", "read_committed");
    try (var consumer =
        new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      consumer.assign(
          IntStream.range(0, PARTITIONS).mapToObj(p -> new TopicPartition(alerts, p)).toList());
      consumer.seekToBeginning(consumer.assignment());
      long count = 0;
      for (double quietAt = CostMeter.wallSeconds() + 2; CostMeter.wallSeconds() < quietAt; ) {
        int n = consumer.poll(Duration.ofMillis(200)).count();
        if (n > 0) quietAt = CostMeter.wallSeconds() + 2;
        count += n;
      }
      return count;
    }
  }

  void delete() throws Exception {
    try (Admin admin = Admin.create(client())) {
      admin.deleteTopics(List.of(fixes, alerts)).all().get();
    }
    Thread.sleep(3000); // keeps the brokers' clean-up out of the next run
  }

  private Properties client() {
    Properties config = new Properties();
    config.put("bootstrap.servers", bootstrap);
    return config;
  }

  private Properties producer() {
    Properties config = client();
    config.putAll(
        Map.of(
            "acks", "all", "linger.ms", "20", "batch.size", "262144", "compression.type", "lz4"));
    return config;
  }
}
