package dev.waypost.fleet.bench;

import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.waypost.client.ClientOptions;
import dev.waypost.client.WaypostClient;
import dev.waypost.client.WaypostException;
import dev.waypost.fleet.local.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;

/// Adds up the CPU time of all server processes: user and system, collector and compiler included.
/// Of a node that has died, it keeps what it last saw.
public final class CpuMeter {
  private static final Pattern CPU_NANOS =
      Pattern.compile("(?m)^process_cpu_time_ns_total\\S* (\\S+)");
  private static final int SCRAPES_AT_ONCE = 64;

  private final Consumer<CpuMeter> sampler;
  private final Map<Object, Double> lastSeconds = new ConcurrentHashMap<>();
  private double totalSeconds;

  private CpuMeter(Consumer<CpuMeter> sampler) {
    this.sampler = sampler;
  }

  /// Always reads 0.
  public static CpuMeter none() {
    return new CpuMeter(_ -> {});
  }

  /// Asks the operating system.
  public static CpuMeter of(LocalCluster cluster) {
    return new CpuMeter(
        meter ->
            cluster
                .nodes()
                .forEach(
                    node ->
                        node.process()
                            .ifPresent(
                                process ->
                                    process
                                        .info()
                                        .totalCpuDuration()
                                        .ifPresent(
                                            cpu ->
                                                meter.note(process.pid(), cpu.toNanos() / 1e9)))));
  }

  /// Asks each member's `/metrics`.
  public static CpuMeter of(ClientOptions options) throws IOException {
    List<URI> urls;
    try (WaypostClient client = WaypostClient.connect(options)) {
      String scheme = options.urls().getFirst().getScheme();
      urls =
          new JsonMapper()
              .readTree(client.http().get("/v1/cluster"))
              .path("nodes")
              .valueStream()
              .map(node -> URI.create(scheme + "://" + node.path("address").asText()))
              .toList();
    }
    List<WaypostClient> nodes =
        urls.stream()
            .map(
                url ->
                    WaypostClient.connect(
                        options.withUrls(List.of(url)).withPatience(Duration.ofMillis(1))))
            .toList();
    return new CpuMeter(
        meter ->
            nodes.stream()
                .gather(
                    Gatherers.mapConcurrent(SCRAPES_AT_ONCE, node -> Map.entry(node, scrape(node))))
                .filter(sample -> !sample.getValue().isNaN())
                .forEach(sample -> meter.note(sample.getKey(), sample.getValue())));
  }

  /// CPU-seconds so far. Only differences mean anything.
  public synchronized double seconds() {
    sampler.accept(this);
    return totalSeconds;
  }

  /// A count that has fallen belongs to a process that has started since.
  private void note(Object process, double seconds) {
    Double last = lastSeconds.put(process, seconds);
    totalSeconds += last == null || last > seconds ? seconds : seconds - last;
  }

  /// NaN for a node that is down.
  private static double scrape(WaypostClient node) {
    try {
      Matcher line = CPU_NANOS.matcher(node.http().get("/metrics"));
      if (!line.find()) {
        throw new IllegalStateException("a node's /metrics has no process_cpu_time_ns_total");
      }
      return Double.parseDouble(line.group(1)) / 1e9;
    } catch (WaypostException e) {
      if (e.isTransient()) {
        return Double.NaN;
      }
      throw e;
    }
  }
}
