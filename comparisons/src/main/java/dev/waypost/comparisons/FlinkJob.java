package dev.waypost.comparisons;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.flink.api.common.JobExecutionResult;
import org.apache.flink.api.common.accumulators.LongCounter;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.api.java.tuple.Tuple6;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.datagen.source.DataGeneratorSource;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.apache.flink.util.Collector;

/**
 * Flink mini-cluster: keyBy device, heap keyed state, one JTS index shared by the JVM, exactly-once
 * checkpoints to files each second. The job runs several times; the first run is a warm-up.
 * PeerZone loading is not timed. Usage: FlinkJob DIR WORK_DIR PARALLELISM RUNS [BOOTSTRAP
 * BROKER_PID...]. KERNEL=jts-simple in the environment picks the unindexed JTS locator.
 */
@SuppressWarnings(
    "NullAway.Init") // Flink fills its functions' fields in open(), and main() the shared ones.
public final class FlinkJob {
  /** Device, operator, seq, time, lat, lon. Tuples have Flink's fastest stock serializer. */
  @SuppressWarnings("unchecked") // Tuple6.copy() is inherited so.
  public static final class Fix extends Tuple6<String, String, Long, Long, Double, Double> {
    static final TypeInformation<Fix> TYPE = TypeInformation.of(Fix.class);

    static Fix of(Positions p, int row) {
      Fix fix = new Fix();
      fix.setFields(
          p.deviceNames.get(p.device[row]),
          p.operatorNames.get(p.operator[row]),
          p.seq[row],
          p.time[row],
          p.lat[row],
          p.lon[row]);
      return fix;
    }
  }

  private static Positions positions;
  private static int[][] lanes;
  private static Map<String, ZoneIndex> indexes;
  private static String[] zoneIds;

  @SuppressWarnings("NullAway.Init")
  private static final class Evaluate extends KeyedProcessFunction<String, Fix, String> {
    private final LongCounter alerts = new LongCounter();
    private transient ValueState<Tuple2<Long, int[]>> state; // last seq, zones the device is in
    private transient Hits hits;

    @Override
    public void open(OpenContext context) {
      TypeInformation<Tuple2<Long, int[]>> type =
          Types.TUPLE(Types.LONG, Types.PRIMITIVE_ARRAY(Types.INT));
      state = getRuntimeContext().getState(new ValueStateDescriptor<>("inside", type));
      hits = new Hits();
      getRuntimeContext().addAccumulator("alerts", alerts);
    }

    @Override
    public void processElement(Fix fix, Context context, Collector<String> out) throws IOException {
      Tuple2<Long, int[]> last = state.value();
      if (last != null && fix.f2 <= last.f0) return;
      hits.size = 0;
      indexes.getOrDefault(fix.f1, ZoneIndex.EMPTY).find(fix.f4, fix.f5, hits);
      int[] inside =
          hits.diff(
              last == null ? Hits.NONE : last.f1,
              (zone, enter) -> {
                alerts.add(1L);
                out.collect(
                    fix.f0
                        + ","
                        + zoneIds[zone]
                        + (enter ? ",enter," : ",exit,")
                        + fix.f2
                        + ","
                        + fix.f3);
              });
      state.update(Tuple2.of(fix.f2, inside));
    }
  }

  public static void main(String[] args) throws Exception {
    Path dir = Path.of(args[0]), work = Path.of(args[1]);
    int parallelism = Integer.parseInt(args[2]), runs = Integer.parseInt(args[3]);
    List<Long> brokers = Stream.of(args).skip(5).map(Long::valueOf).toList();
    load(dir, parallelism);

    for (int run = 0; run < runs; run++) {
      StreamExecutionEnvironment env =
          StreamExecutionEnvironment.createLocalEnvironment(parallelism, config(work));
      env.enableCheckpointing(Duration.ofSeconds(1).toMillis());
      Topics topics = args.length > 4 ? new Topics(args[4]) : null;
      double cpu = CostMeter.cpuSeconds(), brokerCpu = CostMeter.cpuSeconds(brokers);
      if (topics != null) topics.produce(positions);
      double producer = CostMeter.cpuSeconds() - cpu;

      DataStream<Fix> fixes =
          topics == null
              ? memorySource(env)
              : env.fromSource(topics.source(), WatermarkStrategy.noWatermarks(), "fixes");
      fixes
          .keyBy(fix -> fix.f0, Types.STRING)
          .process(new Evaluate())
          .sinkTo(topics == null ? new DiscardingSink<>() : topics.sink());
      cpu = CostMeter.cpuSeconds();
      JobExecutionResult result = env.execute();
      cpu = CostMeter.cpuSeconds() - cpu;
      brokerCpu = CostMeter.cpuSeconds(brokers) - brokerCpu;

      System.out.printf(
          "%s flink x%d %s: %.0f fixes/CPU-s, %d alerts, %.1f s wall, Flink %.1f CPU-s",
          dir.getFileName(),
          parallelism,
          run == 0 ? "warm-up" : "run " + run,
          positions.size / (cpu + brokerCpu),
          result.<Long>getAccumulatorResult("alerts"),
          result.getNetRuntime() / 1e3,
          cpu);
      if (topics != null) {
        System.out.printf(
            ", brokers %.1f CPU-s, producer (not counted) %.1f CPU-s, %d alerts committed",
            brokerCpu, producer, topics.committedAlerts());
        topics.delete();
      }
      System.out.println();
    }
  }

  private static void load(Path dir, int parallelism) throws IOException {
    positions = new Positions(dir);
    lanes =
        IntStream.range(0, parallelism)
            .mapToObj(
                lane ->
                    IntStream.range(0, positions.size)
                        .filter(row -> positions.device[row] % parallelism == lane)
                        .toArray())
            .toArray(int[][]::new);
    List<PeerZone> zones = PeerZone.read(dir);
    zoneIds = zones.stream().map(PeerZone::id).toArray(String[]::new);
    // jts-simple saves the memory of an index for each zone. It is off since zones of many edges
    // need one. Turn it on to repeat the published comparisons. See journal/baseline.md.
    boolean indexed = !"jts-simple".equals(System.getenv("KERNEL"));
    indexes = ZoneIndex.perOperator(zones, own -> new JtsIndex(own, indexed));
    zones.clear();
    System.gc();
  }

  /** One source per lane of devices, so that each device's fixes stay in order. */
  private static DataStream<Fix> memorySource(StreamExecutionEnvironment env) {
    return IntStream.range(0, lanes.length)
        .<DataStream<Fix>>mapToObj(
            lane ->
                env.fromSource(
                        new DataGeneratorSource<>(
                            i -> Fix.of(positions, lanes[lane][i.intValue()]),
                            lanes[lane].length,
                            Fix.TYPE),
                        WatermarkStrategy.noWatermarks(),
                        "lane " + lane)
                    .setParallelism(1))
        .reduce((a, b) -> a.union(b))
        .orElseThrow();
  }

  private static Configuration config(Path work) {
    Configuration c = new Configuration();
    c.setString("pipeline.object-reuse", "true");
    c.setString("pipeline.generic-types", "false");
    c.setString("state.backend.type", "hashmap");
    c.setString("restart-strategy.type", "none");
    c.setString("execution.checkpointing.mode", "EXACTLY_ONCE");
    c.setString("execution.checkpointing.dir", work.resolve("checkpoints").toUri().toString());
    c.setString("io.tmp.dirs", work.toAbsolutePath().toString());
    for (String key :
        List.of(
            "rest.address",
            "rest.bind-address",
            "jobmanager.rpc.address",
            "jobmanager.bind-host",
            "taskmanager.host",
            "taskmanager.bind-host")) {
      c.setString(key, "127.0.0.1");
    }
    for (String key :
        List.of(
            "rest.bind-port",
            "blob.server.port",
            "taskmanager.rpc.port",
            "taskmanager.data.bind-port",
            "metrics.internal.query-service.port")) {
      c.setString(key, "23100-23199");
    }
    return c;
  }
}
