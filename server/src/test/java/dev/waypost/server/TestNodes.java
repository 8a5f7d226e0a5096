package dev.waypost.server;

import static org.awaitility.Awaitility.await;

import dev.waypost.client.ClientOptions;
import dev.waypost.client.protocol.BinaryAddress;
import dev.waypost.client.protocol.Message;
import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.PauseWatch;
import dev.waypost.cluster.delay.Holdup;
import dev.waypost.cluster.limit.MemoryBudget;
import dev.waypost.cluster.peer.JoinSecret;
import dev.waypost.server.api.KeysApi;
import dev.waypost.server.api.UploadApi;
import dev.waypost.server.auth.Keys;
import dev.waypost.server.binary.BinaryService;
import dev.waypost.server.binary.Spacing;
import dev.waypost.server.http.Budget;
import dev.waypost.server.http.Parsers;
import dev.waypost.server.http.Routes;
import dev.waypost.server.ingest.Credit;
import dev.waypost.server.ingest.Ingest;
import dev.waypost.server.ingest.Turns;
import dev.waypost.server.malformed.MalformedList;
import dev.waypost.server.mqtt.MqttService;
import dev.waypost.server.tracker.TrackerApi;
import dev.waypost.testing.ClaimedPorts;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.ChannelPipeline;
import io.vertx.core.Vertx;
import io.vertx.core.internal.net.NetSocketInternal;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/// The real listeners, gate and ingest on loopback ports, in front of [FakeShards].
public final class TestNodes implements AutoCloseable {
  final JoinSecret secret = JoinSecret.random();
  final OneNodeControl control = new OneNodeControl();
  private final AtomicLong pausedNanos = new AtomicLong();
  private final PauseWatch pauses = new PauseWatch(control, pausedNanos::get);
  final Keys keys = new Keys(control, pauses, secret);
  final Budget budget = new Budget(new MemoryBudget(1L << 30));
  final Credit credit = new Credit(32 << 20, System::nanoTime);
  final Queue<Holdup> reported = new ConcurrentLinkedQueue<>();
  final MalformedList malformed = new MalformedList(System::currentTimeMillis);
  final Spacing spacing = new Spacing();
  final FakeShards shards;
  final Routes routes;
  volatile boolean clocksAgree = true;
  final List<Integer> ports = new ArrayList<>();
  volatile ChannelPipeline lastMqttPipeline;
  volatile int lastFeedNode;
  volatile Consumer<Duration> onAlertWait = _ -> {};

  private final Vertx vertx = Vertx.vertx();
  private final List<List<String>> deployments = new ArrayList<>();
  private final Parsers parsers = new Parsers();
  private final Ingest ingest;
  private final ServerOptions.Tls tls;

  TestNodes(int count, long seed, ServerOptions.Tls tls) {
    this(count, seed, tls, Duration.ofMinutes(1));
  }

  TestNodes(int count, long seed, ServerOptions.Tls tls, Duration bodyPatience) {
    this.tls = tls;
    pauses.awaitNews();
    shards = new FakeShards(seed);
    ingest = new Ingest(shards, budget, credit);
    vertx.setPeriodic(Credit.TICK.toMillis(), _ -> reported.addAll(credit.tick()));
    routes =
        new Routes(
            vertx,
            keys,
            budget,
            new Turns(ingest),
            parsers,
            bodyPatience,
            new SimpleMeterRegistry());
    new UploadApi(
            ingest,
            malformed,
            (_, id) -> shards.saved().stream().anyMatch(row -> row.device().equals(id)),
            _ -> CompletableFuture.failedFuture(new UnsupportedOperationException()))
        .addTo(routes);
    new KeysApi(keys, () -> {}).addTo(routes);
    new TrackerApi(
            ingest,
            () -> clocksAgree ? OptionalLong.of(shards.nowMillis()) : OptionalLong.empty(),
            Path.of(System.getProperty("java.io.tmpdir")),
            malformed,
            new SimpleMeterRegistry())
        .addTo(routes);
    for (int i = 0; i < count; i++) {
      ports.add(freePorts());
      deployments.add(deploy(i));
    }
    shards.owners =
        ports.stream().map(port -> BinaryAddress.besideHttp("localhost", port)).toList();
  }

  TestNodes(int count, long seed) {
    this(count, seed, null);
  }

  String url(int node) {
    return (tls == null ? "http" : "https") + "://localhost:" + ports.get(node);
  }

  int mqttPort(int node) {
    return ports.get(node) + 2;
  }

  ClientOptions options(String key) {
    return ClientOptions.of(
        ports.stream().map(port -> url(ports.indexOf(port))).collect(Collectors.joining(",")), key);
  }

  /// Has the nodes find that they stood still for so long. Their clock runs only here.
  void thawAfter(Duration pause) {
    pausedNanos.addAndGet(pause.toNanos());
  }

  void stop(int node) {
    deployments.get(node).forEach(id -> vertx.undeploy(id).await());
    // A listener that is closed keeps its port until its event loop next looks at it.
    await().atMost(Duration.ofMinutes(1)).until(() -> areFree(ports.get(node)));
  }

  void start(int node) {
    deployments.set(node, deploy(node));
  }

  @Override
  public void close() {
    ingest.close();
    parsers.close();
    pauses.close();
    vertx.close().await();
  }

  private List<String> deploy(int node) {
    var binary =
        new BinaryService(
            keys,
            shards,
            (operator, request, wait) -> {
              lastFeedNode = node;
              onAlertWait.accept(wait);
              return new Message.Alerts(operator + ">" + request.cursor(), true, new byte[0], null);
            },
            budget,
            credit,
            spacing);
    var binding = new Listeners.Binding("127.0.0.1", ports.get(node), tls);
    var mqtt =
        new MqttService(
            keys, ingest, credit, budget, parsers, malformed, new SimpleMeterRegistry());
    var others =
        List.of(
            new Listeners.Port(ports.get(node) + 1, binary::serve),
            new Listeners.Port(
                mqttPort(node),
                (socket, _) -> {
                  lastMqttPipeline =
                      ((NetSocketInternal) socket).channelHandlerContext().pipeline();
                  mqtt.serve(socket);
                }));
    return List.of(
        vertx.deployVerticle(new HttpListener(binding, () -> routes)).await(),
        vertx.deployVerticle(new Listeners(binding, others)).await());
  }

  /// For HTTP, the binary protocol and MQTT.
  private static int freePorts() {
    try {
      return ClaimedPorts.next(3);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean areFree(int first) {
    try (var _ = new ServerSocket(first);
        var _ = new ServerSocket(first + 1);
        var _ = new ServerSocket(first + 2)) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  public static final class OneNodeControl implements Control {
    private final Map<String, Boolean> outcomes = new HashMap<>();
    private volatile ControlView view = ControlView.EMPTY;
    private volatile ControlView stale;

    /// The groups that are out of reach.
    volatile List<String> cutOff = List.of();

    /// Has the node show an older view until it next asks the group.
    void lagAt(ControlView older) {
      stale = older;
    }

    @Override
    public ControlView view() {
      return Objects.requireNonNullElse(stale, view);
    }

    @Override
    public ControlView refresh() {
      stale = null;
      return view;
    }

    @Override
    public List<String> spread() {
      return cutOff;
    }

    @Override
    public synchronized boolean commit(Change change) {
      return outcomes.computeIfAbsent(
          change.id(),
          _ -> {
            var next = view.with(change);
            view = next.orElse(view);
            return next.isPresent();
          });
    }

    @Override
    public void watch(Consumer<ControlView> listener) {
      throw new UnsupportedOperationException();
    }
  }
}
